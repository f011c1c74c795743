#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "tests/sim/checker/durability_checker.h"
#include "tests/sim/checker/volume_history.h"
#include "tests/sim/runtime/random.h"

namespace walbd::sim {
namespace {

using ::testing::HasSubstr;
using Bytes = std::vector<uint8_t>;

constexpr CellRange kBlock{0, kCellsPerBlock};
constexpr CellRange kFirstHalf{0, 3};
constexpr CellRange kSecondHalf{3, kCellsPerBlock};

// Returns `bytes` with `cells` replaced by the content of `write_id`.
Bytes ApplyWrite(Bytes bytes, uint64_t write_id, CellRange cells = kBlock) {
  std::ranges::copy(GenerateContent(write_id, cells).span(), bytes.data() + cells.GetOffset());
  return bytes;
}

Bytes MakeBlock(uint64_t write_id) { return ApplyWrite(Bytes(kBlockSize), write_id); }

std::string GetMessage(const Status& status) { return status ? "ok" : status.error().message; }

class VolumeHistoryTest : public ::testing::Test {
 protected:
  VolumeHistoryTest() { history_.RecordAttach(session_); }

  void BeginWrite(uint64_t write_id, CellRange cells = kBlock, bool is_zero = false) {
    history_.BeginWrite(session_, write_id, cells, is_zero);
  }
  void CompleteWrite(uint64_t write_id, CellRange cells = kBlock, bool is_zero = false) {
    BeginWrite(write_id, cells, is_zero);
    ASSERT_TRUE(history_.AcknowledgeWrite(write_id));
  }
  std::string CheckRead(const Bytes& bytes) {
    return GetMessage(history_.CompleteRead(history_.BeginRead(kBlock), bytes));
  }
  void AttachNewSession() { history_.RecordAttach(history_.BeginSession()); }

  VolumeHistory history_;
  size_t session_ = history_.BeginSession();
};

TEST_F(VolumeHistoryTest, RejectsOverwrittenValue) {
  CompleteWrite(1);
  CompleteWrite(2);
  EXPECT_EQ(CheckRead(MakeBlock(2)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(1)), HasSubstr("overwritten"));
  EXPECT_THAT(CheckRead(MakeBlock(kZeroContent)), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, AcceptsValueThatWasCurrentWhenReadBegan) {
  CompleteWrite(1);
  const VolumeHistory::Read read = history_.BeginRead(kBlock);
  for (uint64_t write_id = 2; write_id < 50; ++write_id) CompleteWrite(write_id);
  EXPECT_TRUE(history_.CompleteRead(read, MakeBlock(1)));
}

TEST_F(VolumeHistoryTest, RejectsOldValueAfterUnacknowledgedWriteWasSeen) {
  CompleteWrite(1);
  BeginWrite(2);
  EXPECT_EQ(CheckRead(MakeBlock(1)), "ok");
  EXPECT_EQ(CheckRead(MakeBlock(2)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(1)), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, RejectsAlternatingConcurrentWrites) {
  BeginWrite(1);
  BeginWrite(2);
  EXPECT_EQ(CheckRead(MakeBlock(2)), "ok");
  EXPECT_EQ(CheckRead(MakeBlock(1)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(2)), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, RejectsTornBlock) {
  CompleteWrite(1);
  BeginWrite(2);
  EXPECT_THAT(CheckRead(ApplyWrite(MakeBlock(1), 2, kFirstHalf)), HasSubstr("torn"));
}

TEST_F(VolumeHistoryTest, RejectsPartialWriteThatLosesItsNeighbor) {
  BeginWrite(1, kFirstHalf);
  CompleteWrite(2, kSecondHalf);
  ASSERT_TRUE(history_.AcknowledgeWrite(1));
  const Bytes first_only = ApplyWrite(Bytes(kBlockSize), 1, kFirstHalf);
  EXPECT_EQ(CheckRead(ApplyWrite(first_only, 2, kSecondHalf)), "ok");
  EXPECT_THAT(CheckRead(first_only), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, RejectsCorruptOrMisplacedBytes) {
  CompleteWrite(1, CellRange::FromBlocks(0, 2));
  Bytes corrupt = MakeBlock(1);
  corrupt.back() ^= 1;
  EXPECT_THAT(CheckRead(corrupt), HasSubstr("nobody wrote"));
  const Buffer next_block = GenerateContent(1, CellRange::FromBlocks(1));
  EXPECT_THAT(CheckRead({next_block.span().begin(), next_block.span().end()}),
              HasSubstr("nobody wrote"));
}

TEST_F(VolumeHistoryTest, RejectsDataThatReturnsAfterZeroes) {
  CompleteWrite(1);
  CompleteWrite(2, kBlock, /*is_zero=*/true);
  EXPECT_EQ(CheckRead(MakeBlock(kZeroContent)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(1)), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, RejectsHoleOverData) {
  CompleteWrite(1);
  const std::vector<AllocationExtent> hole = {{.size = kBlockSize, .is_hole = true}};
  EXPECT_TRUE(history_.CompleteAllocationQuery(history_.BeginRead(CellRange::FromBlocks(1)), hole));
  EXPECT_FALSE(history_.CompleteAllocationQuery(history_.BeginRead(kBlock), hole));
}

TEST_F(VolumeHistoryTest, RejectsFencedWriteThatLandsLater) {
  CompleteWrite(1);
  BeginWrite(2);
  AttachNewSession();
  EXPECT_EQ(CheckRead(MakeBlock(1)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(2)), HasSubstr("fenced"));
}

TEST_F(VolumeHistoryTest, RejectsAcknowledgementFromFencedSession) {
  BeginWrite(1);
  AttachNewSession();
  BeginWrite(2);
  EXPECT_TRUE(history_.AcknowledgeWrite(1));
  EXPECT_FALSE(history_.AcknowledgeWrite(2));
}

// Requests of a correct register begin, take effect and complete in a random interleaving.
TEST_F(VolumeHistoryTest, AcceptsEveryLinearizableHistory) {
  Random random(7);
  Bytes content(kBlockSize);
  std::vector<std::function<void()>> steps;
  const auto begin_request = [&](uint64_t write_id) {
    if (random.GenerateBool()) {
      steps.emplace_back([&, read = history_.BeginRead(kBlock)] {
        steps.emplace_back([&, read, seen = content] {
          ASSERT_EQ(GetMessage(history_.CompleteRead(read, seen)), "ok");
        });
      });
      return;
    }
    const uint64_t begin = random.GenerateBelow(kCellsPerBlock);
    const CellRange cells =
        random.GenerateBool() ? kBlock
                              : CellRange{begin, random.GenerateBetween(begin + 1, kCellsPerBlock)};
    const bool is_zero = random.GenerateBool(0.2);
    BeginWrite(write_id, cells, is_zero);
    steps.emplace_back([&, write_id, cells, is_zero] {
      content = ApplyWrite(content, is_zero ? kZeroContent : write_id, cells);
      steps.emplace_back([&, write_id] { ASSERT_TRUE(history_.AcknowledgeWrite(write_id)); });
    });
  };
  for (uint64_t write_id = 1; write_id < 20'000 && !HasFailure(); ++write_id) {
    begin_request(write_id);
    while (steps.size() > random.GenerateBelow(12)) {
      std::swap(random.ChooseElement(steps), steps.back());
      const std::function<void()> step = std::move(steps.back());
      steps.pop_back();
      step();
    }
  }
}

TEST_F(VolumeHistoryTest, RollbackRequiresExactlyTheSurvivorsContent) {
  for (uint64_t write_id = 1; write_id < 50; ++write_id) CompleteWrite(write_id);
  BeginWrite(50);
  ASSERT_EQ(GetMessage(history_.RollBackTo(MakeBlock(2))), "ok");
  EXPECT_EQ(CheckRead(MakeBlock(2)), "ok");
  EXPECT_THAT(CheckRead(MakeBlock(1)), HasSubstr("overwritten"));
  EXPECT_THAT(CheckRead(MakeBlock(49)), HasSubstr("overwritten"));
  ASSERT_TRUE(history_.AcknowledgeWrite(50));
  EXPECT_THAT(CheckRead(MakeBlock(2)), HasSubstr("overwritten"));
}

TEST_F(VolumeHistoryTest, RollbackRejectsAMixOfTwoPointsInTime) {
  CompleteWrite(1, kFirstHalf);
  CompleteWrite(2, kFirstHalf);
  CompleteWrite(3, kSecondHalf);
  const Bytes mixed = ApplyWrite(ApplyWrite(Bytes(kBlockSize), 1, kFirstHalf), 3, kSecondHalf);
  EXPECT_THAT(GetMessage(history_.RollBackTo(mixed)), HasSubstr("lacks write 2"));
}

TEST(DurabilityCheckerTest, RequiresTwoDistinctNodes) {
  DurabilityChecker checker;
  const Bytes block = MakeBlock(1);
  checker.RecordDurableBlock(0, block.data());
  checker.RecordDurableBlock(0, block.data());
  EXPECT_FALSE(checker.CheckAcknowledgedWrite(1, kBlock));
  checker.RecordDurableBlock(2, block.data());
  EXPECT_TRUE(checker.CheckAcknowledgedWrite(1, kBlock));
  EXPECT_FALSE(checker.CheckAcknowledgedWrite(1, CellRange::FromBlocks(0, 2)));
}

TEST(DurabilityCheckerTest, DistinguishesNodesOfALargeCluster) {
  DurabilityChecker checker;
  const Bytes block = MakeBlock(1);
  checker.RecordDurableBlock(1, block.data());
  checker.RecordDurableBlock(513, block.data());
  EXPECT_TRUE(checker.CheckAcknowledgedWrite(1, kBlock));
}

}  // namespace
}  // namespace walbd::sim
