// The creation of snapshots: of several volumes, at their limits, and when it is interrupted.

#include "protocol/validation.h"
#include "tests/sim/scenarios/snapshot_scenario.h"
#include "writer/snapshot_source.h"

namespace walbd::sim {
namespace {

class SnapshotCreationTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotCreationTest, ScenarioTest::GetSeeds());

constexpr uint64_t kChainBlockCount = 3000;

Task<Result<std::vector<SnapshotRecord>>> CreateForAllVolumes(Cluster& cluster, std::string name) {
  SnapshotSpec spec{.name = std::move(name)};
  for (const CheckedVolume* volume : cluster.GetVolumes())
    spec.volume_names.push_back(volume->name);
  return CreateSnapshots(cluster.GetAdminAccess(), std::move(spec));
}

Task<Status> RetryForever(SnapshotSource::Failure /*failure*/) { co_return Status(); }

uint64_t CountSnapshotBlocks(Scenario& scenario, size_t volume_index, uint64_t snapshot_id) {
  SnapshotSource source(scenario.GetAdminAccess().stores, snapshot_id,
                        scenario.GetLayout(scenario.GetVolume(volume_index)).members, RetryForever);
  const BlockList list = scenario.GetSimulation().RunTask(source.ListBlocks(0, 0)).value();
  EXPECT_EQ(list.end_block, kMaxVolumeBlocks);
  return CountBlocks(list.ranges);
}

// Writes block 0 of each volume, then block 1 of each, and so on, one write at a time.
class WriteChain {
 public:
  explicit WriteChain(Scenario& scenario)
      : clients_{&scenario.Attach(kFirstGateway),
                 &scenario.Attach(kSecondGateway, AttachMode::kClient, {}, 1)} {}

  void Start() {
    is_stopped_ = false;
    SubmitWrite();
  }
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return completed_count_ == submitted_count_; }
  uint64_t GetCompletedCount() const { return completed_count_; }
  Duration GetMaxLatency() const {
    return std::max(clients_[0]->session.GetMaxLatency(), clients_[1]->session.GetMaxLatency());
  }

 private:
  void SubmitWrite() {
    if (is_stopped_ || submitted_count_ == 2 * kChainBlockCount) return;
    const uint64_t index = submitted_count_++;
    clients_[index % 2]->session.Submit({RequestKind::kWrite, CellRange::FromBlocks(index / 2)},
                                        [this] {
                                          ++completed_count_;
                                          SubmitWrite();
                                        });
  }

  std::array<Client*, 2> clients_;
  bool is_stopped_ = false;
  uint64_t submitted_count_ = 0;
  uint64_t completed_count_ = 0;
};

TEST_P(SnapshotCreationTest, P9VolumesOfTwoGatewaysShareOneInstant) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kChainBlockCount, kChainBlockCount}});
  WriteChain chain(scenario);
  for (int count = 0; count < 6; ++count) {
    // From the second on, the markers are further apart than the first hold lasts.
    scenario.GetNetwork().GetOptions().max_latency = count == 0 ? 100us : 4ms;
    if (count == 4) scenario.GetNode(kC).Kill();
    const uint64_t min_write_count = chain.GetCompletedCount();
    chain.Start();
    const auto snapshots =
        scenario.GetSimulation().RunTask(CreateForAllVolumes(scenario, fmt::format("s{}", count)));
    chain.Stop();
    ASSERT_TRUE(snapshots) << snapshots.error().message;
    ASSERT_LT(chain.GetCompletedCount(), 2 * kChainBlockCount) << "the writes have ended early";
    if (count == 0) {
      EXPECT_LT(chain.GetMaxLatency(), 10ms);
    }
    scenario.WaitUntil("the chain stops", [&chain] { return chain.IsIdle(); });
    const uint64_t first_count = CountSnapshotBlocks(scenario, 0, snapshots->at(0).id);
    const uint64_t second_count = CountSnapshotBlocks(scenario, 1, snapshots->at(1).id);
    EXPECT_LE(first_count - second_count, 1U) << first_count << " and " << second_count;
    EXPECT_GE(first_count + second_count, min_write_count);
  }
  EXPECT_GT(scenario.GetEventCount("controller.snapshot_attempt_repeated"), 0U);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).settings.snapshots.records.size(), 6U);
}

// The writes start after the markers, so each member learns of their commit from a mark alone.
TEST_P(SnapshotCreationTest, GroupIsCreatedWithinTheFirstHold) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kChainBlockCount, kChainBlockCount}});
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().GetOptions().long_delay_probability = 0;
  WriteChain chain(scenario);
  scenario.RunFor(100ms);
  TaskResult<Result<std::vector<SnapshotRecord>>> result;
  TaskGroup command;
  command.Spawn(StoreResult(CreateForAllVolumes(scenario, "daily"), result));
  while (!result && scenario.GetEventCount("writer.marker_appended") < 2) scenario.RunFor(50us);
  chain.Start();
  scenario.WaitUntil("the creation ends", [&result] { return result.has_value(); });
  chain.Stop();
  scenario.WaitUntil("the chain stops", [&chain] { return chain.IsIdle(); });
  EXPECT_TRUE(result && *result);
  EXPECT_EQ(scenario.GetEventCount("controller.snapshot_attempt_repeated"), 0U);
  EXPECT_LT(chain.GetMaxLatency(), 5ms);
}

TEST_P(SnapshotCreationTest, GroupThatOneVolumeRefusesLeavesNoSnapshot) {
  Scenario scenario(GetParam(), {.volume_block_counts = {1024, 1024}});
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      CreateSnapshot(scenario.GetAdminAccess(), scenario.GetVolume(1).name, "daily")));
  EXPECT_EQ(scenario.GetSimulation().RunTask(CreateForAllVolumes(scenario, "daily")).error().code,
            ErrorCode::kAlreadyExists);
  EXPECT_TRUE(scenario.GetLayout(scenario.GetVolume(0)).settings.snapshots.records.empty());
  EXPECT_TRUE(scenario.GetSimulation().RunTask(CreateForAllVolumes(scenario, "detached")));
}

// A command that is killed is a task that is destroyed.
TEST_P(SnapshotCreationTest, InterruptionAtAnyTimeStallsNoWriteAndLeavesOneSnapshotPerName) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kChainBlockCount, kChainBlockCount}});
  Simulation& simulation = scenario.GetSimulation();
  WriteChain chain(scenario);
  const auto get_settings = [&](size_t index) {
    return scenario.GetLayout(scenario.GetVolume(index)).settings.snapshots;
  };
  const auto is_confirmed = [&](size_t index) {
    const SnapshotSettings settings = get_settings(index);
    return !settings.records.empty() && !settings.records.front().IsCreating();
  };
  size_t unfinished_count = 0;
  for (Duration delay = 200us; !is_confirmed(0) && !is_confirmed(1); delay += delay / 32) {
    TaskResult<Result<std::vector<SnapshotRecord>>> result;
    TaskGroup command;
    chain.Start();
    command.Spawn(StoreResult(CreateForAllVolumes(scenario, "daily"), result));
    scenario.RunFor(delay);
    command.CancelAll();
    chain.Stop();
    scenario.RunFor(3s);
    ASSERT_TRUE(chain.IsIdle());
    for (const size_t index : {0, 1}) ASSERT_LE(get_settings(index).records.size(), 1U);
    unfinished_count += get_settings(0).requested_id != 0;
  }
  EXPECT_GT(unfinished_count, 2U);
  EXPECT_LT(chain.GetMaxLatency(), kMaxStall);
  for (const CheckedVolume* volume : scenario.GetVolumes())
    EXPECT_TRUE(
        simulation.RunTask(DeleteSnapshot(scenario.GetAdminAccess(), volume->name, "daily")));
  scenario.RunFor(5s);
  for (const CheckedVolume* volume : scenario.GetVolumes()) {
    for (const Member& member : scenario.GetLayout(*volume).members) {
      const auto reply = scenario.CallStore(member.store, ListSnapshotsRequest{member.replica_id});
      EXPECT_TRUE(reply.value().list.snapshots.empty());
    }
  }
}

TEST_P(SnapshotCreationTest, CreationDoesNotWaitForTheFlusher) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 8);
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation operation, uint64_t, uint64_t) {
      return operation == DiskOperation::kSync ? Duration(1s) : Duration::zero();
    };
  }
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  SnapshotScenario::Snapshot& snapshot = scenario.Create();
  EXPECT_LT(scenario.GetSimulation().GetTime() - start_time, 100ms);
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().GetOptions().get_extra_delay = nullptr;
  scenario.CutAllPower();
  scenario.ClearFaults();
  scenario.RunFor(15s);
  EXPECT_TRUE(scenario.Read(snapshot, kA));
}

TEST_P(SnapshotCreationTest, LongestNamesLowerTheLimitAndSurviveARestart) {
  Scenario scenario(GetParam());
  Result<SnapshotRecord> snapshot;
  for (size_t count = 0; snapshot; ++count) {
    snapshot = scenario.GetSimulation().RunTask(CreateSnapshot(
        scenario.GetAdminAccess(), scenario.GetVolume().name, fmt::format("{:0>128}", count)));
  }
  EXPECT_EQ(snapshot.error().code, ErrorCode::kNoSpace);
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  EXPECT_EQ(layout.settings.snapshots.records.size(), 94U);
  scenario.WriteAndDetach();
  scenario.CutAllPower();
  scenario.ClearFaults();
  scenario.RunFor(15s);
  for (const Member& member : layout.members) {
    const auto reply = scenario.CallStore(member.store, GetLayoutRequest{member.replica_id});
    EXPECT_EQ(reply.value().layout.settings.snapshots, layout.settings.snapshots);
  }
}

}  // namespace
}  // namespace walbd::sim
