// A sustained write rate above that of one replica.

#include <gmock/gmock.h>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

// A disk sustains about 3,500 writes/s, and 350 when it is ten times slower.
const DiskOptions kDisk{.min_latency = 200us, .max_latency = 1ms, .bytes_per_second = 32 * kMiB};
constexpr uint64_t kHighWriteRate = 1'500;
constexpr uint64_t kLowWriteRate = 100;

class SlowReplicaTest : public ::testing::Test {
 protected:
  explicit SlowReplicaTest(size_t node_count = 4, const ReplicaOptions& replica_options = {},
                           uint64_t journal_size = kMinJournalSize)
      : scenario_(
            0, {.node_count = node_count,
                .volume_block_counts = {2048},
                .node = {.journal_size = journal_size, .disk = kDisk, .replica = replica_options},
                .controller = {.node_down_timeout = 5s, .rebalance_delay = 1s}}) {}

  void SlowDownDisk() {
    DiskOptions& disk = node_.GetDisk().GetOptions();
    disk.min_latency *= 10;
    disk.max_latency *= 10;
    disk.bytes_per_second /= 10;
  }

  // Writes until the event `event_name` has occurred `event_count` times in total.
  void WriteUntilEvent(uint64_t writes_per_second, std::string_view event_name,
                       uint64_t event_count) {
    const TimePoint deadline = scenario_.GetSimulation().GetTime() + 60s;
    while (scenario_.GetEventCount(event_name) < event_count) {
      ASSERT_LT(scenario_.GetSimulation().GetTime(), deadline) << event_name;
      ASSERT_FALSE(scenario_.HasViolation());
      client_.workload.RaiseLoadTo((writes_per_second / 100) - 1);
      scenario_.RunFor(10ms);
    }
  }

  // The client does not read, so these are the blocks that resyncs and the scrub have read.
  uint64_t CountReadBlocks() {
    uint64_t block_count = 0;
    for (size_t index = 0; index < scenario_.GetNodes().size(); ++index) {
      block_count += scenario_.FetchStatistics(index).read_blocks;
    }
    return block_count;
  }

  Scenario scenario_;
  Client& client_ = scenario_.Attach(kFirstGateway, AttachMode::kClient, {.read_probability = 0});
  const Member member_ = scenario_.GetLayout(scenario_.GetVolume()).members.front();
  NodeHost& node_ = scenario_.GetMemberNode(member_);
};

TEST_F(SlowReplicaTest, R15ReplicaIsReplacedAndBalancingDoesNotRefillItsNode) {
  SlowDownDisk();
  WriteUntilEvent(kHighWriteRate, "controller.replica_replaced", 1);
  EXPECT_EQ(scenario_.GetLayout(scenario_.GetVolume()).FindMember(member_.replica_id), nullptr);
  EXPECT_LT(client_.session.GetMaxLatency(), 1s);

  // The new volumes avoid the node while it is down, which leaves the stores uneven.
  node_.Kill();
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(scenario_.GetSimulation().RunTask(scenario_.AddVolume(2048)));
  }
  node_.Start();
  scenario_.RunFor(30s);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 1);
}

TEST_F(SlowReplicaTest, R15SlowPathFromTheGatewayReplacesNothing) {
  scenario_.GetNetwork().SetPathBandwidth("gateway0", node_.GetName(), kMiB);
  WriteUntilEvent(kHighWriteRate, "replica.resync_ended", 6);
  EXPECT_EQ(scenario_.GetEventCount("replica.overrun"), 0);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 0);
}

class LongResyncTest : public SlowReplicaTest {
 protected:
  LongResyncTest() : SlowReplicaTest(4, {.resync_bytes_per_second = 64 * kKiB}) {}
};

TEST_F(LongResyncTest, ReplicaThatMakesProgressIsNotReplaced) {
  node_.Kill();
  scenario_.WriteBlocks(client_, 0, 2048);
  node_.Start();
  const TimePoint start_time = scenario_.GetSimulation().GetTime();
  WriteUntilEvent(kLowWriteRate, "replica.resync_ended", 1);
  EXPECT_GT(scenario_.GetSimulation().GetTime() - start_time, 30s);
  EXPECT_EQ(scenario_.GetEventCount("replica.overrun"), 0);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 0);
}

class NoSpareNodeTest : public SlowReplicaTest {
 protected:
  NoSpareNodeTest() : SlowReplicaTest(3) {}
};

TEST_F(NoSpareNodeTest, R15CopyWaitsUntilTheWriteRateDrops) {
  SlowDownDisk();
  WriteUntilEvent(kHighWriteRate, "replica.resync_restarted", 3);
  const uint64_t initial_read_blocks = CountReadBlocks();
  WriteUntilEvent(kHighWriteRate, "replica.resync_restarted", 6);
  EXPECT_LT(CountReadBlocks() - initial_read_blocks, 2048);  // Three attempts copy less than one.
  EXPECT_THAT(scenario_.FetchClusterStatus().value().volumes.at(0).problem,
              testing::HasSubstr("too slow for the write rate"));

  const TimePoint start_time = scenario_.GetSimulation().GetTime();
  WriteUntilEvent(kLowWriteRate, "replica.resync_ended", 1);
  EXPECT_LT(scenario_.GetSimulation().GetTime() - start_time, 15s);
  EXPECT_LT(client_.session.GetMaxLatency(), 1s);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 0);
  scenario_.RunFor(61s);
  EXPECT_THAT(scenario_.FetchMemberStatus(member_),
              testing::Optional(testing::Field(&ReplicaStatus::overrun_duration_ms, 0)));
}

class LongReplayTest : public SlowReplicaTest {
 protected:
  LongReplayTest() : SlowReplicaTest(4, {}, 256 * kMiB) {}
};

TEST_F(LongReplayTest, R15ReplicaWhoseLagGrowsIsReplacedBeforeItNeedsAResync) {
  SlowDownDisk();
  WriteUntilEvent(kHighWriteRate, "controller.replica_replaced", 1);
  EXPECT_EQ(scenario_.GetLayout(scenario_.GetVolume()).FindMember(member_.replica_id), nullptr);
  EXPECT_EQ(scenario_.GetEventCount("replica.resync_started"), 0);
}

}  // namespace
}  // namespace walbd::sim
