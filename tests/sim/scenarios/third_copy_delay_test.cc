// The third copy of a write, which the writer may delay.

#include "writer/third_copy_delay.h"

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kWriteCount = 100;

class ThirdCopyDelayTest : public ScenarioTest {
 protected:
  // With fixed latencies, no quorum is late once the writer has measured them.
  ThirdCopyDelayTest()
      : scenario_(GetParam(), {.node = {.disk = {.min_latency = 100us,
                                                 .max_latency = 100us,
                                                 .long_delay_probability = 0}}}) {
    scenario_.GetNetwork().GetOptions() = {.min_latency = 50us, .max_latency = 50us};
    WriteSerially();
    scenario_.RunFor(1s);
  }

  // Returns the longest latency.
  Duration WriteSerially(uint64_t write_count = kWriteCount) {
    client_.session.ResetMaxLatency();
    for (uint64_t block = 0; block < write_count; ++block) scenario_.WriteBlock(client_, block);
    return client_.session.GetMaxLatency();
  }

  std::vector<uint64_t> FetchCounters(uint64_t StoreStatistics::* counter) {
    std::vector<uint64_t> values;
    for (const size_t node : {kA, kB, kC})
      values.push_back(scenario_.FetchStatistics(node).*counter);
    return values;
  }

  // Writes until one node lacks the last write.
  void StartDeferral() {
    for (uint64_t block = 0; block < 3; ++block) scenario_.WriteBlock(client_, block);
    const std::vector<uint64_t> block_counts = FetchCounters(&StoreStatistics::appended_blocks);
    ASSERT_LT(std::ranges::min(block_counts), kWriteCount + 3);
  }

  void ExpectAllCopies(uint64_t block_count) {
    EXPECT_EQ(FetchCounters(&StoreStatistics::appended_blocks), std::vector(3, block_count));
  }

  Scenario scenario_;
  Client& client_ = scenario_.Attach(kFirstGateway);
};

INSTANTIATE_TEST_SUITE_P(, ThirdCopyDelayTest, ScenarioTest::GetSeeds());

TEST_P(ThirdCopyDelayTest, OneMemberOfABusyVolumeJournalsSeveralWritesAtOnce) {
  std::vector<uint64_t> batch_counts = FetchCounters(&StoreStatistics::journal_batch_count);
  WriteSerially();
  std::ranges::transform(FetchCounters(&StoreStatistics::journal_batch_count), batch_counts,
                         batch_counts.begin(), std::minus());
  std::ranges::sort(batch_counts);
  EXPECT_LT(batch_counts[0], kWriteCount / 2);
  EXPECT_GE(batch_counts[1], kWriteCount);
}

TEST_P(ThirdCopyDelayTest, WriteAfterAPauseIsNotDeferred) {
  scenario_.WriteBlock(client_, 0);
  ExpectAllCopies(kWriteCount + 1);
}

TEST_P(ThirdCopyDelayTest, NothingIsDeferredOnASlowNetwork) {
  scenario_.GetNetwork().GetOptions() = {.min_latency = 1100us, .max_latency = 1100us};
  WriteSerially();
  std::vector<uint64_t> batch_counts = FetchCounters(&StoreStatistics::journal_batch_count);
  WriteSerially();
  for (size_t node = 0;
       const uint64_t count : FetchCounters(&StoreStatistics::journal_batch_count)) {
    EXPECT_GE(count - batch_counts[node++], kWriteCount);
  }
}

TEST_P(ThirdCopyDelayTest, DeferredCopyLeavesWithinTheMaximumDelay) {
  StartDeferral();
  scenario_.RunFor(ThirdCopyDelay::kMaxDelay);
  ExpectAllCopies(kWriteCount + 3);
}

TEST_P(ThirdCopyDelayTest, ReadCarriesTheDeferredCopy) {
  StartDeferral();
  scenario_.ReadBlock(client_, 0);
  ExpectAllCopies(kWriteCount + 3);
}

TEST_P(ThirdCopyDelayTest, CloseSendsTheDeferredCopy) {
  StartDeferral();
  client_.session.Close();
  scenario_.RunFor(200us);
  ExpectAllCopies(kWriteCount + 3);
}

TEST_P(ThirdCopyDelayTest, SilentMemberDelaysOnlyOneWriteAndByLittle) {
  for (const size_t node : {kA, kB, kC}) {
    const Duration healthy_latency = WriteSerially();
    const uint64_t late_count = scenario_.GetEventCount("writer.quorum_late");
    scenario_.Partition(kFirstGateway, {node});
    EXPECT_LE(WriteSerially(20), 4 * healthy_latency);
    EXPECT_LE(scenario_.GetEventCount("writer.quorum_late"), late_count + 1);
    scenario_.GetNetwork().HealAll();
    scenario_.RunFor(1s);
  }
  EXPECT_GE(scenario_.GetEventCount("writer.quorum_late"), 2);
}

}  // namespace
}  // namespace walbd::sim
