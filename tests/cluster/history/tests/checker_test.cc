#include "tests/cluster/history/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <set>

namespace walbd::history {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum ViolationKind;

Event MakeWrite(uint64_t value, int64_t start_ns, int64_t end_ns, uint8_t first_sector = 0,
                uint8_t sector_count = kSectorsPerBlock) {
  return {start_ns, end_ns, value, 0, first_sector, sector_count, Operation::kWrite};
}

Event MakeRead(uint64_t value, int64_t start_ns, int64_t end_ns, uint8_t first_sector = 0,
               uint8_t sector_count = kSectorsPerBlock) {
  return {start_ns, end_ns, value, 0, first_sector, sector_count, Operation::kRead};
}

Event SetOutcome(Event event, Outcome outcome) {
  event.outcome = outcome;
  return event;
}

Event MakeAbandonedWrite(uint64_t value, int64_t start_ns, int64_t end_ns) {
  return SetOutcome(MakeWrite(value, start_ns, end_ns), Outcome::kAbandoned);
}

std::set<ViolationKind> FindViolations(std::vector<Event> events) {
  std::set<ViolationKind> kinds;
  for (const Violation& violation : CheckHistory(std::move(events)).violations) {
    kinds.insert(violation.kind);
  }
  return kinds;
}

TEST(CheckerTest, AcceptsEitherValueDuringWrite) {
  EXPECT_THAT(FindViolations(
                  {MakeWrite(1, 0, 1), MakeWrite(2, 2, 9), MakeRead(1, 3, 4), MakeRead(2, 5, 6)}),
              IsEmpty());
}

TEST(CheckerTest, RejectsLostAcknowledgedWrite) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeWrite(2, 2, 3), MakeRead(1, 4, 5)}),
              ElementsAre(kStaleRead));
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeRead(kZeroValue, 2, 3)}),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsDataThatReturnsAfterZeroing) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeWrite(kZeroValue, 2, 3), MakeRead(1, 4, 5)}),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsUnwrittenData) {
  EXPECT_THAT(FindViolations({MakeRead(kInvalidValue, 0, 1)}), ElementsAre(kUnwrittenData));
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeRead(2, 2, 3)}), ElementsAre(kUnwrittenData));
  EXPECT_THAT(FindViolations({MakeRead(1, 0, 1), MakeWrite(1, 2, 3)}), ElementsAre(kUnwrittenData));
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1, 0, 2), MakeRead(1, 2, 3)}),
              ElementsAre(kUnwrittenData));
}

TEST(CheckerTest, RejectsTornBlockDuringWrite) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeWrite(2, 2, 9), MakeRead(2, 3, 4, 0, 4),
                              MakeRead(1, 3, 4, 4, 4)}),
              ElementsAre(kTornBlock));
  EXPECT_THAT(FindViolations(
                  {MakeWrite(1, 2, 9), MakeRead(1, 3, 4, 0, 4), MakeRead(kZeroValue, 3, 4, 4, 4)}),
              ElementsAre(kTornBlock));
}

TEST(CheckerTest, RejectsWholeBlockWriteBeneathOlderSubBlockWrite) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1, 0, 4), MakeWrite(2, 2, 9), MakeRead(1, 3, 4, 0, 4),
                              MakeRead(2, 3, 4, 4, 4)}),
              ElementsAre(kTornBlock));
}

TEST(CheckerTest, RejectsSubBlockWriteThatRevertsItsNeighbor) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 3, 0, 4), MakeWrite(2, 1, 4, 4, 4),
                              MakeRead(kZeroValue, 5, 6, 0, 4), MakeRead(2, 5, 6, 4, 4)}),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsOldValueAfterNewValueWasRead) {
  EXPECT_THAT(FindViolations(
                  {MakeWrite(1, 0, 1), MakeWrite(2, 2, 9), MakeRead(2, 3, 4), MakeRead(1, 5, 6)}),
              Contains(kRevertedRead));
}

TEST(CheckerTest, RejectsReadersThatDisagreeOnConcurrentWrites) {
  EXPECT_THAT(FindViolations(
                  {MakeWrite(1, 0, 3), MakeWrite(2, 1, 4), MakeRead(1, 5, 6), MakeRead(2, 7, 8)}),
              ElementsAre(kRevertedRead));
}

TEST(CheckerTest, AcceptsAbandonedWriteThatTakesEffectLateOrNever) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeAbandonedWrite(2, 2, 3), MakeRead(1, 4, 5),
                              MakeRead(2, 6, 7)}),
              IsEmpty());
}

TEST(CheckerTest, RejectsAbandonedWriteThatDisappears) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeAbandonedWrite(2, 2, 3), MakeRead(2, 4, 5),
                              MakeRead(1, 6, 7)}),
              ElementsAre(kRevertedRead));
}

TEST(CheckerTest, RejectsAbandonedWriteOverNewerWrite) {
  for (const uint64_t value : {uint64_t{1}, kZeroValue}) {
    EXPECT_THAT(FindViolations(
                    {MakeAbandonedWrite(value, 0, 1), MakeWrite(2, 2, 3), MakeRead(value, 4, 5)}),
                ElementsAre(kStaleRead));
  }
}

TEST(CheckerTest, RejectsErrorReply) {
  EXPECT_THAT(FindViolations({SetOutcome(MakeWrite(1, 0, 1), Outcome::kFailed)}),
              ElementsAre(kErrorReply));
}

// Decides by exhaustive search whether whole-block events have a legal sequential order.
bool IsLinearizable(const std::vector<Event>& events) {
  std::vector<size_t> order(events.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    uint64_t value = kZeroValue;
    int64_t latest_start_ns = 0;
    if (std::ranges::all_of(order, [&](size_t index) {
          const Event& event = events[index];
          latest_start_ns = std::max(latest_start_ns, event.start_ns);
          if (event.operation == Operation::kWrite) value = event.value;
          return event.value == value && event.end_ns >= latest_start_ns;
        })) {
      return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

TEST(CheckerTest, AgreesWithExhaustiveSearch) {
  std::mt19937_64 random(1);
  std::array<int, 2> count_by_verdict{};
  for (int iteration = 0; iteration < 20000; ++iteration) {
    std::array<int64_t, 12> times{};
    std::iota(times.begin(), times.end(), 1);
    std::ranges::shuffle(times, random);
    std::vector<Event> events;
    for (size_t index = 0; index < 6; ++index) {
      const auto [start_ns, end_ns] = std::minmax(times[2 * index], times[2 * index + 1]);
      events.push_back(index < 3 ? MakeWrite(index + 1, start_ns, end_ns)
                                 : MakeRead(random() % 4, start_ns, end_ns));
    }
    const bool is_linearizable = IsLinearizable(events);
    ASSERT_EQ(FindViolations(events).empty(), is_linearizable) << "iteration " << iteration;
    ++count_by_verdict[is_linearizable];
  }
  EXPECT_GT(std::ranges::min(count_by_verdict), 2000);
}

TEST(CheckerTest, AcceptsRandomExecutionsOfAtomicBlock) {
  std::mt19937_64 random(1);
  std::array<uint64_t, kSectorsPerBlock> content{};
  std::vector<Event> events;
  for (int64_t now_ns = 1000; now_ns < 2'000'000; now_ns += 100) {
    const int64_t start_ns = now_ns - 100 * static_cast<int64_t>(random() % 8);
    const int64_t end_ns = now_ns + 100 * static_cast<int64_t>(random() % 8) + now_ns / 100 % 97;
    const uint8_t first_sector = random() % kSectorsPerBlock;
    const uint8_t sector_count = 1 + random() % (kSectorsPerBlock - first_sector);
    if (random() % 2 == 0) {
      for (uint8_t sector = first_sector; sector < first_sector + sector_count; ++sector) {
        events.push_back(MakeRead(content[sector], start_ns, end_ns, sector, 1));
      }
      continue;
    }
    const uint64_t value = random() % 4 == 0 ? kZeroValue : now_ns;
    const Outcome outcome = random() % 4 == 0 ? Outcome::kAbandoned : Outcome::kAcknowledged;
    events.push_back(
        SetOutcome(MakeWrite(value, start_ns, end_ns, first_sector, sector_count), outcome));
    if (outcome == Outcome::kAcknowledged || random() % 2 == 0) {
      std::fill_n(content.begin() + first_sector, sector_count, value);
    }
  }
  EXPECT_THAT(FindViolations(events), IsEmpty());
}

}  // namespace
}  // namespace walbd::history
