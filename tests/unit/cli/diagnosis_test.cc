#include "cli/status/diagnosis.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "cli/status/status_text.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto HasDescription(const std::string& text) { return Field(&Problem::description, text); }

// Its first member is on `node_name` and has `condition`. The other two are current.
VolumeStatus& AddVolume(ClusterStatus& cluster, const std::string& node_name,
                        MemberCondition condition) {
  VolumeStatus& volume = cluster.volumes.emplace_back();
  volume.record.state = VolumeState::kActive;
  volume.record.layout.name = fmt::format("vm{}", cluster.volumes.size());
  volume.record.layout.members.resize(kReplicaCount);
  volume.members.assign(kReplicaCount, {.node_name = "up", .condition = MemberCondition::kCurrent});
  volume.members[0] = {.node_name = node_name, .condition = condition};
  const bool is_healthy = condition == MemberCondition::kCurrent;
  volume.current_replica_count = is_healthy ? 3 : 2;
  volume.health = is_healthy ? Health::kOk : Health::kDegraded;
  return volume;
}

// It has copied 25 of 100 MiB at 5 MiB/s.
void AddLearner(VolumeStatus& volume) {
  constexpr uint64_t kBlocksPerMiB = kMiB / kBlockSize;
  volume.resync_total_blocks = 100 * kBlocksPerMiB;
  volume.resync_remaining_blocks = 75 * kBlocksPerMiB;
  volume.members.push_back(
      {.member = {.role = MemberRole::kLearner},
       .node_name = "new",
       .condition = MemberCondition::kResyncing,
       .replica = ReplicaStatus{.resync_total_blocks = 100 * kBlocksPerMiB,
                                .resync_blocks_per_second = 5 * kBlocksPerMiB}});
}

TEST(DiagnosisTest, UnreachableNodeHasNoRepairUntilAReplacementStarts) {
  ClusterStatus cluster;
  for (int index = 0; index < 3; ++index) AddVolume(cluster, "down", MemberCondition::kUnreachable);
  Diagnosis diagnosis = DiagnoseCluster(cluster);
  EXPECT_THAT(diagnosis.problems, ElementsAre(HasDescription("Unreachable replicas: 3 (on down)")));
  EXPECT_EQ(diagnosis.repair.waiting_count, 0);
  EXPECT_EQ(diagnosis.repair.remaining_time, std::nullopt);

  AddLearner(cluster.volumes.back());
  diagnosis = DiagnoseCluster(cluster);
  EXPECT_EQ(diagnosis.repair.running_count, 1);
  EXPECT_EQ(diagnosis.repair.waiting_count, 2);
  EXPECT_EQ(diagnosis.repair.remaining_time, 55s);  // 275 MiB at 5 MiB/s.
}

TEST(DiagnosisTest, UnreachableNodeSaysWhenItsReplacementStarts) {
  ClusterStatus cluster;
  AddVolume(cluster, "down", MemberCondition::kUnreachable);
  const auto get_action = [&] { return DiagnoseCluster(cluster).problems.at(0).action; };
  cluster.nodes.resize(3);
  EXPECT_THAT(get_action(), HasSubstr("No other node"));
  cluster.nodes.resize(5);
  EXPECT_THAT(get_action(), HasSubstr("after node_down_timeout_seconds"));
  cluster.replacement_delays = {{"down", 7min}, {"returned", 1min}};
  EXPECT_THAT(get_action(), HasSubstr("starts within 7 min"));
  cluster.replacement_delays = {{"down", 0min}};
  EXPECT_THAT(get_action(), HasSubstr("timeout has passed"));
}

TEST(DiagnosisTest, BlockedResyncNamesForcedRecovery) {
  ClusterStatus cluster;
  AddVolume(cluster, "target", MemberCondition::kResyncing).members[0].replica =
      ReplicaStatus{.is_resync_blocked = true};
  EXPECT_THAT(DiagnoseCluster(cluster).problems.at(0).action, HasSubstr("force-recover"));
}

TEST(DiagnosisTest, ReplicaThatIsTooSlowIsNotListedAsResyncing) {
  ClusterStatus cluster;
  AddVolume(cluster, "slow", MemberCondition::kResyncing).members[0].replica =
      ReplicaStatus{.overrun_duration_ms = 1};
  EXPECT_THAT(
      DiagnoseCluster(cluster).problems,
      ElementsAre(HasDescription("Replicas that are too slow for the write rate: 1 (on slow)")));
}

TEST(DiagnosisTest, DrainIsProgressAndNoProblem) {
  ClusterStatus cluster = {.nodes = {{.name = "old", .mode = {.is_draining = true}}}};
  AddVolume(cluster, "old", MemberCondition::kCurrent);
  VolumeStatus& moving = AddVolume(cluster, "old", MemberCondition::kCurrent);
  moving.record.move.emplace();
  AddLearner(moving);
  EXPECT_THAT(DiagnoseCluster(cluster).problems, IsEmpty());
  EXPECT_THAT(FormatClusterStatus(cluster),
              HasSubstr("1 copying, 1 waiting, 1 moving; 25% of 100 MiB at 5 MiB/s; about 35 s"));
}

TEST(DiagnosisTest, LostQuorumComesFirstAndNamesTheCommand) {
  ClusterStatus cluster;
  AddVolume(cluster, "slow", MemberCondition::kBehind);
  VolumeStatus& lost = AddVolume(cluster, "broken", MemberCondition::kStoreFailed);
  lost.members[1].condition = MemberCondition::kSuspect;
  lost.health = Health::kUnavailable;
  const Diagnosis diagnosis = DiagnoseCluster(cluster);
  EXPECT_EQ(diagnosis.problems.at(0).description, "Volumes that have lost two replicas: 1 (vm2)");
  EXPECT_THAT(diagnosis.problems.at(0).action, HasSubstr("force-recover"));
  EXPECT_EQ(diagnosis.repair.waiting_count, 0);
}

TEST(DiagnosisTest, UnavailableVolumeWithAQuorumGetsItsOwnCause) {
  ClusterStatus cluster;
  AddVolume(cluster, "up", MemberCondition::kCurrent).record.layout.settings.rollback = {1, 2, 3};
  AddVolume(cluster, "up", MemberCondition::kCurrent).record.layout.settings.clone.ancestors = {{}};
  for (VolumeStatus& volume : cluster.volumes) volume.health = Health::kUnavailable;
  EXPECT_THAT(DiagnoseCluster(cluster).problems,
              ElementsAre(HasDescription("Clones whose parent cannot be read: 1 (vm2)"),
                          HasDescription("Volumes in a rollback: 1 (vm1)")));
}

TEST(DiagnosisTest, DamagedSnapshotIsAProblem) {
  ClusterStatus cluster;
  VolumeStatus& volume = AddVolume(cluster, "worn", MemberCondition::kCurrent);
  volume.members[0].replica = ReplicaStatus{.damaged_snapshot_count = 1};
  volume.health = Health::kDegraded;
  EXPECT_THAT(DiagnoseCluster(cluster).problems,
              ElementsAre(HasDescription("Replicas with damaged blocks: 1 (on worn)")));
}

TEST(DiagnosisTest, LostRackOfALargeClusterFitsOnOneScreen) {
  ClusterStatus cluster;
  for (int index = 0; index < 600; ++index) {
    NodeStatus& node = cluster.nodes.emplace_back(fmt::format("node{:03}", index));
    node.stores.resize(1);
    if (index >= 20) node.stores[0].statistics.emplace();
    if (index < 20) cluster.warnings.emplace_back("a store is unreachable");
  }
  for (size_t index = 0; index < 40'000; ++index) {
    AddVolume(cluster, cluster.nodes[index % 200].name,
              index % 200 < 20 ? MemberCondition::kUnreachable : MemberCondition::kCurrent);
  }
  const std::string text = FormatClusterStatus(cluster);
  EXPECT_THAT(text,
              HasSubstr("replicas: 4000 (on node000, node001, node002, node003 and 16 more)"));
  EXPECT_LE(std::ranges::count(text, '\n'), 40);
}

}  // namespace
}  // namespace walbd
