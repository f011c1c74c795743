// The controller and the administrative operations, against real stores, replicas and writers.

#include <gmock/gmock.h>

#include "admin/store_adoption.h"
#include "controller/member_requests.h"
#include "io/concurrency.h"
#include "metadata/keys.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

class ControlPlaneTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ControlPlaneTest, ScenarioTest::GetSeeds());

template <typename T>
T Await(Scenario& scenario, Task<T> task) {
  return scenario.GetSimulation().RunTask(std::move(task));
}

// Returns the id of the last write, which is to block 0.
uint64_t FillAndDetach(Scenario& scenario, size_t volume_index = 0) {
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, volume_index);
  scenario.WriteBlocks(client, 0, client.session.GetBlockCount());
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  client.session.Close();
  scenario.RunFor(3s);
  return write_id;
}

void ReplaceDisk(Scenario& scenario, size_t node_index, DiskImage image = {}) {
  scenario.GetNode(node_index).Kill();
  scenario.GetNode(node_index).GetDisk().RestoreSnapshot(std::move(image));
  scenario.StartNodes({node_index});
}

bool HasMemberOn(Scenario& scenario, size_t node_index) {
  return std::ranges::any_of(
      scenario.GetLayout(scenario.GetVolume()).members, [&](const Member& member) {
        return member.store.address == scenario.GetNode(node_index).GetAddress();
      });
}

size_t FindNode(Scenario& scenario, bool has_member) {
  size_t node_index = 0;
  while (HasMemberOn(scenario, node_index) != has_member) ++node_index;
  return node_index;
}

TEST_P(ControlPlaneTest, DetachedVolumeCatchesUpAndTheMaintenanceWriterLeaves) {
  Scenario scenario(GetParam());
  scenario.GetNode(kC).Kill();
  FillAndDetach(scenario);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  scenario.RunFor(5s);
  const uint64_t writer_count = scenario.GetEventCount("controller.maintenance_writer_started");
  EXPECT_GT(writer_count, 0);
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.GetEventCount("controller.maintenance_writer_started"), writer_count);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value().owner_session_id, 0);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).generation, 1);
}

TEST_P(ControlPlaneTest, EmptyDiskIsRebuiltOnTheSameNodeForEveryVolume) {
  constexpr size_t kVolumeCount = 20;
  Scenario scenario(GetParam(), {.volume_block_counts = std::vector<uint64_t>(kVolumeCount, 64),
                                 .node = {.disk_size = 4 * kGiB}});
  FillAndDetach(scenario, 1);
  Client& client =
      scenario.Attach(kFirstGateway, AttachMode::kClient, {.background_interval = 2ms});
  ReplaceDisk(scenario, kC);
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  CheckHealthBecomesOk(scenario);
  EXPECT_LT(scenario.GetSimulation().GetTime() - start_time, 10s);
  EXPECT_EQ(scenario.GetEventCount("controller.replica_replaced"), kVolumeCount);
  EXPECT_TRUE(client.session.IsAttached());
}

TEST_P(ControlPlaneTest, SuspectReplicaIsDeletedOnlyAfterItsReplacementIsComplete) {
  Scenario scenario(GetParam());
  DiskImage old_copy = scenario.GetNode(kC).GetDisk().TakeSnapshot();
  FillAndDetach(scenario);
  ReplaceDisk(scenario, kC, std::move(old_copy));
  // A new command has no connection from before the power cut.
  scenario.GetAdmin().Kill();
  scenario.GetAdmin().Start();
  scenario.WaitUntil("the old replica is deleted",
                     [&] { return scenario.GetEventCount("controller.orphan_deleted") > 0; });
  EXPECT_EQ(scenario.GetEventCount("controller.replica_replaced"), 1);
  EXPECT_EQ(scenario.FetchClusterStatus()->volumes.at(0).problem, "");
}

TEST_P(ControlPlaneTest, SuspectReplicaGivesItsUnusedReservationToItsReplacement) {
  // The disk has room for one reservation of this volume, not for two.
  Scenario scenario(GetParam(),
                    {.volume_block_counts = {32768}, .node = {.disk_size = 240 * kMiB}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  DiskImage old_copy = scenario.GetNode(kC).GetDisk().TakeSnapshot();
  scenario.WriteBlock(client, 1);
  client.session.Close();
  scenario.RunFor(3s);
  ReplaceDisk(scenario, kC, std::move(old_copy));
  scenario.WaitUntil("the replica is replaced",
                     [&] { return scenario.GetEventCount("controller.replica_replaced") > 0; });
  CheckHealthBecomesOk(scenario);
}

TEST_P(ControlPlaneTest, DeadNodeIsReplacedAfterTheTimeout) {
  Scenario scenario(GetParam(), {.node_count = 4, .controller = {.node_down_timeout = 60s}});
  FillAndDetach(scenario);
  const size_t dead_index = FindNode(scenario, true);
  scenario.GetNode(dead_index).Kill();
  scenario.RunFor(55s);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).generation, 1);
  CheckHealthBecomesOk(scenario);
  EXPECT_FALSE(HasMemberOn(scenario, dead_index));
}

TEST_P(ControlPlaneTest, DeadLearnerIsAbandoned) {
  Scenario scenario(GetParam(), {.node_count = 5, .controller = {.node_down_timeout = 20s}});
  FillAndDetach(scenario);
  scenario.GetNode(FindNode(scenario, true)).Kill();
  scenario.WaitUntil("a learner is added",
                     [&] { return scenario.GetEventCount("controller.learner_added") > 0; });
  const Member learner = scenario.GetLayout(scenario.GetVolume()).members.back();
  std::ranges::find(scenario.GetNodes(), learner.store.address, &NodeHost::GetAddress)->Kill();
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetEventCount("controller.learner_dropped"), 1);
}

TEST_P(ControlPlaneTest, MovedDiskKeepsItsReplicaAndTheWriterLearnsItsAddress) {
  Scenario scenario(GetParam(), {.node_count = 4});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunWorkload(client, 200);
  const size_t old_index = FindNode(scenario, true);
  const size_t new_index = FindNode(scenario, false);
  NodeHost& old_node = scenario.GetNode(old_index);
  old_node.Kill();
  DiskImage image = old_node.GetDisk().TakeSnapshot();
  old_node.GetDisk().Wipe();
  scenario.RunFor(2 * kLeaseTimeToLive);
  const NodeHost& new_node = scenario.GetNode(new_index);
  const StoreAdoption adoption = {
      .node_name = new_node.GetName(),
      .store = {old_node.GetReport().record.store.store_id, new_node.GetAddress()}};
  ASSERT_TRUE(Await(scenario, AdoptStore(scenario.GetAdminAccess(), adoption)));
  ReplaceDisk(scenario, new_index, std::move(image));
  scenario.RunWorkload(client, 200);
  CheckHealthBecomesOk(scenario);
  EXPECT_TRUE(HasMemberOn(scenario, new_index));
  EXPECT_EQ(scenario.GetEventCount("controller.learner_added"), 0);
}

TEST_P(ControlPlaneTest, RecordFromAnEtcdBackupIsRestoredFromTheReplicas) {
  Scenario scenario(GetParam());
  FillAndDetach(scenario);
  const std::string key = keys::GetVolumeKey(scenario.GetVolume().name);
  const std::string backup = scenario.GetMetadataServer().GetEntries().at(key).value;
  ReplaceDisk(scenario, kC);
  CheckHealthBecomesOk(scenario);
  scenario.RunFor(5s);
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  ASSERT_TRUE(
      Await(scenario, scenario.GetAdmin().GetMetadata().Commit({.mutations = {{key, backup}}})));
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()), layout);
  EXPECT_EQ(scenario.GetEventCount("controller.orphan_deleted"), 0);
}

TEST_P(ControlPlaneTest, ResizeReachesAnAttachedWriterAndDeletionWaitsForItsDetach) {
  Scenario scenario(GetParam());
  const std::string name = scenario.GetVolume().name;
  const uint64_t block_count = 2 * scenario.GetVolume().block_count;
  Client& client = scenario.Attach(kFirstGateway);
  ASSERT_TRUE(
      Await(scenario, ResizeVolume(scenario.GetAdminAccess(), name, block_count * kBlockSize)));
  scenario.WaitUntil("the volume grows",
                     [&] { return client.session.GetBlockCount() == block_count; });
  scenario.WriteBlock(client, block_count - 1);

  EXPECT_EQ(Await(scenario, DeleteVolume(scenario.GetAdminAccess(), name)).error().code,
            ErrorCode::kConflict);
  client.session.Close();
  scenario.RunFor(10ms);
  scenario.GetVolumes().clear();
  EXPECT_TRUE(Await(scenario, DeleteVolume(scenario.GetAdminAccess(), name)));
  EXPECT_EQ(scenario.FetchStatistics(kA).reserved_bytes, 0);
}

TEST_P(ControlPlaneTest, VerificationPassesWhileBlocksAreRewrittenAndDiscarded) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient,
                                   {.read_probability = 0,
                                    .zero_probability = 0.02,
                                    .hot_block_count = 4,
                                    .hot_probability = 0.7});
  scenario.RunWorkload(client, 2000);
  client.workload.AddRequests(10'000'000);
  for (int pass = 0; pass < 20; ++pass) {
    const Result<VerifyReport> report =
        Await(scenario, VerifyVolume(scenario.GetAdminAccess(), scenario.GetVolume().name));
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_THAT(report->bad_blocks, testing::IsEmpty());
    EXPECT_GT(report->compared_block_count, 0);
    EXPECT_EQ(scenario.FetchClusterStatus()->volumes.at(0).problem, "");
  }
  EXPECT_GT(scenario.GetEventCount("controller.verify_reread"), 0);
}

TEST_P(ControlPlaneTest, VerificationPassesAfterAnInterruptedResize) {
  Scenario scenario(GetParam());
  FillAndDetach(scenario);
  scenario.GetControllers().front().Kill();
  const ClusterAccess access = scenario.GetAdminAccess();
  const uint64_t written_block_count = scenario.GetVolume().block_count;
  const VolumeLayout layout = scenario.CommitResize(16);
  // Zero, one and then two replicas have the new size.
  for (const Member& member : layout.members) {
    const Result<VerifyReport> report = Await(scenario, VerifyVolume(access, layout.name));
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_TRUE(report->IsIdentical());
    EXPECT_EQ(report->compared_block_count, written_block_count);
    ASSERT_TRUE(Await(scenario, SendLayout(access.stores, {member}, layout)).front());
  }
}

TEST_P(ControlPlaneTest, VerificationFailsIfASmallerReplicaLacksAnAddedBlock) {
  Scenario scenario(GetParam());
  FillAndDetach(scenario);
  scenario.GetControllers().front().Kill();
  scenario.GetNode(kC).Kill();
  const ClusterAccess access = scenario.GetAdminAccess();
  const VolumeLayout layout = scenario.CommitResize(16);
  Await(scenario, SendLayout(access.stores, layout.members, layout));
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, layout.GetBlockCount() - 1);
  client.session.Close();
  scenario.RunFor(3s);
  scenario.StartNodes({kC});
  scenario.RunFor(3s);
  const Result<VerifyReport> report = Await(scenario, VerifyVolume(access, layout.name));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("lacks entries that a peer has"));

  // If A and B miss the survey, the log of C is the newest one that it finds.
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Pause();
  Result<VerifyReport> second_report = VerifyReport{};
  TaskGroup command;
  command.Spawn(AssignResult(VerifyVolume(access, layout.name), second_report));
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Resume();
  scenario.RunFor(60s);
  EXPECT_FALSE(second_report);
}

TEST_P(ControlPlaneTest, HealthIsNotOkUntilAResumedNodeHasCaughtUp) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kC).Pause();
  scenario.WriteBlocks(client, 0, scenario.GetVolume().block_count, 4);
  const uint64_t commit_seq = scenario.FetchReplicaStatus(kA).value().commit_seq;
  scenario.GetNode(kC).Resume();
  ClusterStatus status{.health = Health::kDegraded};
  ASSERT_TRUE(scenario.PollUntil(
      [&] { return (status = scenario.FetchClusterStatus().value()).health == Health::kOk; }, 60s));
  for (const MemberStatus& member : status.volumes.at(0).members) {
    EXPECT_GE(member.replica->last_position.seq, commit_seq);
  }
}

TEST_P(ControlPlaneTest, TwoLostDisksNeedAForcedRecovery) {
  for (const bool is_survivor_suspect : {false, true}) {
    Scenario scenario(GetParam());
    const std::string name = scenario.GetVolume().name;
    const uint64_t write_id = FillAndDetach(scenario);
    EXPECT_EQ(Await(scenario, PlanForcedRecovery(scenario.GetAdminAccess(), name)).error().code,
              ErrorCode::kConflict);
    for (const size_t index : {kB, kC}) scenario.GetNode(index).Kill();
    if (is_survivor_suspect) {
      const DiskImage old_copy = scenario.GetNode(kA).GetDisk().TakeSnapshot();
      for (int boot = 0; boot < 2; ++boot) ReplaceDisk(scenario, kA, old_copy);
    }
    for (const size_t index : {kB, kC}) ReplaceDisk(scenario, index);
    scenario.RunFor(60s);
    EXPECT_EQ(scenario.FetchClusterStatus()->health, Health::kUnavailable);
    EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).generation, 1);

    const RecoveryPlan plan =
        Await(scenario, PlanForcedRecovery(scenario.GetAdminAccess(), name)).value();
    EXPECT_THAT(plan.description, HasSubstr("its replica on node0"));
    EXPECT_EQ(plan.description.contains("suspect"), is_survivor_suspect);
    ASSERT_TRUE(Await(scenario, ForceRecovery(scenario.GetAdminAccess(), plan)));
    EXPECT_FALSE(Await(scenario, ForceRecovery(scenario.GetAdminAccess(), plan)));
    CheckHealthBecomesOk(scenario);
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  }
}

}  // namespace
}  // namespace walbd::sim
