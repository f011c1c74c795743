// A restore of etcd gives a layout two successors, and each reaches some replicas or a writer.

#include <gtest/gtest.h>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "controller/attachment_admin.h"
#include "controller/member_requests.h"
#include "controller/settings_update.h"
#include "controller/snapshot_admin.h"
#include "io/concurrency.h"
#include "metadata/keys.h"
#include "tests/sim/cluster/virtual_machine.h"
#include "tests/sim/scenarios/scenario.h"
#include "writer/quorum_reader.h"

namespace walbd::sim {
namespace {

class LayoutForkTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, LayoutForkTest, ScenarioTest::GetSeeds());

// Writes `layout` to etcd only, and returns it with its signature.
VolumeLayout RecordLayout(Scenario& scenario, const VolumeLayout& layout) {
  Simulation& simulation = scenario.GetSimulation();
  Catalog catalog(scenario.GetAdmin().GetMetadata());
  VolumeRecord record = simulation.RunTask(catalog.GetVolume(layout.name)).value();
  record.layout = layout;
  record.move.reset();
  return simulation.RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)).value().layout;
}

// Returns the next generation of the recorded layout, with a setting that ChangeLayout leaves
// alone.
VolumeLayout MakeSuccessor(Scenario& scenario) {
  VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  layout.AdvanceMembership();
  layout.settings.byte_limit = {.per_second = kTiB, .burst = kTiB};
  layout.signature = ComputeSignature(layout, kLayoutKey);
  return layout;
}

void DeliverLayout(Scenario& scenario, const Member& member, const VolumeLayout& layout) {
  ASSERT_TRUE(scenario.CallStore(member.store, SetLayoutRequest{member.replica_id, layout}));
}

// Returns a larger layout that only its first member has. That member and the controller are down,
// and another change has taken its generation.
VolumeLayout ForkAtResize(Scenario& scenario) {
  VolumeLayout lost = MakeSuccessor(scenario);
  lost.size_bytes *= 2;
  scenario.GetControllers().front().Kill();
  DeliverLayout(scenario, lost.members[0], lost);
  scenario.GetMemberNode(lost.members[0]).Kill(KillMode::kCrash);
  scenario.ChangeLayout();
  return lost;
}

// The joint layout replaces C with D. A writer uses A and D under its lost successor, while the
// controller, which cannot reach D, takes its own step from the joint layout.
TEST_P(LayoutForkTest, WriteUnderALostSuccessorOfAJointLayoutSurvives) {
  Scenario scenario(GetParam(), {.node_count = 4});
  const std::string leaving_name =
      scenario.GetMemberNode(scenario.GetLayout(scenario.GetVolume()).members[kC]).GetName();
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      StartDrain(scenario.GetAdminAccess(), NodeNames{leaving_name}, false)));
  scenario.WaitUntil("the layout is joint",
                     [&] { return scenario.GetEventCount("controller.joint_entered") > 0; });
  Host& controller = scenario.GetControllers().front();
  controller.Kill();
  const VolumeLayout joint = scenario.GetLayout(scenario.GetVolume());
  const auto get_node = [&](size_t index) -> NodeHost& {
    return scenario.GetMemberNode(joint.members.at(index));
  };
  constexpr size_t kD = 3;
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);

  VolumeLayout lost = joint;
  lost.AdvanceMembership();
  lost.members[kD].role = MemberRole::kVoter;
  lost.members.erase(lost.members.begin() + kC);
  lost.signature = ComputeSignature(lost, kLayoutKey);
  scenario.GetNetwork().Partition(controller.GetName(), get_node(kD).GetName());
  controller.Start();
  scenario.WaitUntil("the controller takes a step", [&] {
    return scenario.GetLayout(scenario.GetVolume()).generation == lost.generation;
  });
  scenario.GetNetwork().Partition(controller.GetName(), get_node(kA).GetName());
  for (const size_t index : {kB, kC}) {
    scenario.GetNetwork().Partition(scenario.GetGateway(kFirstGateway).GetName(),
                                    get_node(index).GetName());
  }
  for (const size_t index : {kA, kD}) DeliverLayout(scenario, joint.members[index], lost);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  client.session.Close();

  for (const size_t index : {kA, kD}) get_node(index).Kill();
  Client& reader = scenario.BeginAttach(kSecondGateway, AttachMode::kForced);
  scenario.RunFor(15s);
  EXPECT_FALSE(reader.session.IsAttached()) << "B and C lack the write";
  scenario.GetNetwork().HealAll();
  get_node(kD).Start();
  scenario.WaitUntil("the reader attaches", [&] { return reader.session.IsAttached(); });
  EXPECT_EQ(scenario.ReadBlock(reader, 0), write_id);
}

TEST_P(LayoutForkTest, ReplicaWithAConflictingLayoutRejoinsAndTheLargerSizePrevails) {
  Scenario scenario(GetParam());
  const VolumeLayout lost = ForkAtResize(scenario);
  NodeHost& node = scenario.GetMemberNode(lost.members[0]);
  node.Start();
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.FetchClusterStatus()->volumes.at(0).problem,
            fmt::format("the replica on {} has not accepted layout generation 2", node.GetName()));

  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetControllers().front().Start();
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetEventCount("controller.layout_conflict_resolved"), 1);
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  EXPECT_EQ(layout.size_bytes, lost.size_bytes);
  EXPECT_EQ(layout.settings.byte_limit, RateLimit());
  scenario.GetMemberNode(lost.members[1]).Kill();
  scenario.WriteBlock(client, layout.GetBlockCount() - 1);
}

TEST_P(LayoutForkTest, DeletionOfASnapshotOutlastsTheLossOfOneOfItsTwoReplicas) {
  Scenario scenario(GetParam(), {.node_count = 4});
  Simulation& simulation = scenario.GetSimulation();
  CheckedVolume& volume = scenario.GetVolume();
  ASSERT_TRUE(simulation.RunTask(CreateSnapshot(scenario.GetAdminAccess(), volume.name, "daily")));
  scenario.RunFor(5s);
  const VolumeLayout lost = MakeSuccessor(scenario);
  scenario.GetControllers().front().Kill();
  DeliverLayout(scenario, lost.members[0], lost);
  scenario.GetMemberNode(lost.members[0]).Kill(KillMode::kCrash);
  ASSERT_TRUE(simulation.RunTask(DeleteSnapshot(scenario.GetAdminAccess(), volume.name, "daily")));
  scenario.GetMemberNode(lost.members[1]).Kill();
  scenario.GetMemberNode(lost.members[1]).GetDisk().Wipe();
  scenario.ClearFaults();
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetEventCount("controller.layout_conflict_resolved"), 1);
  EXPECT_TRUE(scenario.GetLayout(volume).settings.snapshots.records.empty());
}

TEST_P(LayoutForkTest, ResizeFailsIfALaterLayoutOfTheReplicasUndoesIt) {
  Scenario scenario(GetParam());
  Host& controller = scenario.GetControllers().front();
  controller.Kill();
  const VolumeLayout backup = scenario.GetLayout(scenario.GetVolume());
  VolumeLayout live = backup;  // Two changes that a restore has removed from etcd.
  live.AdvanceMembership();
  live.AdvanceMembership();
  live.signature = ComputeSignature(live, kLayoutKey);
  scenario.GetAdmin().SetMetadataFaults({.max_delay = 1s});
  TaskGroup command;
  Result<VolumeLayout> resized;
  command.Spawn(AssignResult(
      ResizeVolume(scenario.GetAdminAccess(), backup.name, 2 * backup.size_bytes), resized));
  scenario.WaitUntil("etcd has the new size", [&] {
    return scenario.GetLayout(scenario.GetVolume()).size_bytes > backup.size_bytes;
  });
  ASSERT_TRUE(scenario.GetSimulation()
                  .RunTask(SendLayout(scenario.GetAdmin().GetStoreClient(), live.members, live))
                  .front());
  controller.Start();
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  scenario.GetAdmin().SetMetadataFaults({});
  // The command can end before the killed controller's lease, and so before any controller leads.
  scenario.WaitUntil("etcd has the replicas' layout", [&] {
    return scenario.GetLayout(scenario.GetVolume()).generation == live.generation;
  });
  CheckHealthBecomesOk(scenario);
  ASSERT_EQ(scenario.GetLayout(scenario.GetVolume()).size_bytes, backup.size_bytes);
  EXPECT_FALSE(resized);
}

TEST_P(LayoutForkTest, HandoverThatARestoreUndidStaysEndedWhenItIsDeliveredLate) {
  Scenario scenario(GetParam());
  VolumeLayout lost = MakeSuccessor(scenario);
  lost.settings.handover = Handover{"gateway1", lost.generation};
  lost.signature = ComputeSignature(lost, kLayoutKey);
  ASSERT_TRUE(scenario.GetSimulation().RunTask(EndHandover(scenario.GetAdminAccess(), lost.name)));
  for (const Member& member : lost.members) {
    EXPECT_FALSE(scenario.CallStore(member.store, SetLayoutRequest{member.replica_id, lost}));
  }
  scenario.RunFor(5s);
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).settings.handover, std::nullopt);
}

TEST_P(LayoutForkTest, LearnerOfALostLayoutIsDeleted) {
  Scenario scenario(GetParam());
  VolumeLayout lost = MakeSuccessor(scenario);
  const Member learner{1, lost.members[0].store, MemberRole::kLearner};
  lost.members.push_back(learner);
  ASSERT_TRUE(scenario.CallStore(
      learner.store, CreateReplicaRequest{
                         .replica_id = learner.replica_id, .layout = lost, .needs_resync = true}));
  scenario.WaitUntil("the learner is deleted",
                     [&] { return scenario.GetEventCount("controller.orphan_deleted") > 0; });
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).settings, VolumeSettings());
}

TEST_P(LayoutForkTest, GatewayReplacesALostLayoutThatNoReplicaHas) {
  for (const bool is_handover_lost : {false, true}) {
    Scenario scenario(GetParam());
    scenario.GetControllers().front().Kill();
    GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
    const VolumeLayout backup = scenario.GetLayout(scenario.GetVolume());
    VolumeLayout lost = MakeSuccessor(scenario);
    if (is_handover_lost) {
      lost.settings.handover = Handover{gateway.GetName(), lost.generation};
      scenario.GetVolume().handover_destinations.insert(gateway.GetName());
    }
    RecordLayout(scenario, lost);
    scenario.Partition(kFirstGateway, {kA, kB, kC});
    Client& client = gateway.AddNbdClient(scenario.GetVolume(), {});
    scenario.RunFor(1s);
    RecordLayout(scenario, backup);
    scenario.ChangeLayout();
    scenario.GetNetwork().HealAll();
    scenario.WaitUntil("the client attaches", [&] { return client.session.IsAttached(); });
    EXPECT_EQ(scenario.ReadBlock(client, 0), kZeroContent);
    scenario.WriteBlock(client, 0);
  }
}

TEST_P(LayoutForkTest, HandoverDestinationDoesNotReadUnderAConflictingLayout) {
  Scenario scenario(GetParam());
  const VolumeLayout lost = MakeSuccessor(scenario);
  scenario.ChangeLayout();
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  const auto can_read = [&](const VolumeLayout& layout) {
    return scenario.GetSimulation()
        .RunTask(SampleQuorum(scenario.GetAdmin().GetStoreClient(), layout))
        .barrier_seq.has_value();
  };
  EXPECT_TRUE(can_read(scenario.GetLayout(scenario.GetVolume())));
  EXPECT_FALSE(can_read(lost));
}

TEST_P(LayoutForkTest, CommandDeliversAnInterruptedChangeBeforeItMakesItsOwn) {
  Scenario scenario(GetParam());
  scenario.GetControllers().front().Kill();
  const VolumeLayout interrupted = RecordLayout(scenario, MakeSuccessor(scenario));
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    for (const MemberStatus& member : volume.members) {
      EXPECT_EQ(member.replica.value().generation, interrupted.generation);
    }
    settings = {};
    return Status();
  };
  const Result<VolumeLayout> layout = scenario.GetSimulation().RunTask(
      UpdateSettings(scenario.GetAdminAccess(), interrupted.name, edit));
  EXPECT_EQ(layout.value().generation, interrupted.generation + 1);
}

TEST_P(LayoutForkTest, ReplicaReportsALayoutAsDurableOnlyAfterItsJournalWrite) {
  Scenario scenario(GetParam());
  scenario.GetNode(kA).GetDisk().GetOptions().get_extra_delay = [](DiskOperation, uint64_t,
                                                                   uint64_t) { return 1s; };
  const VolumeLayout layout = RecordLayout(scenario, MakeSuccessor(scenario));
  ASSERT_TRUE(scenario.PollUntil(
      [&] { return scenario.FetchReplicaStatus(kA).value().generation == layout.generation; },
      10s));
  EXPECT_FALSE(scenario.FetchReplicaStatus(kA).value().is_layout_durable);
  scenario.RunFor(3s);
  EXPECT_TRUE(scenario.FetchReplicaStatus(kA).value().is_layout_durable);
}

TEST_P(LayoutForkTest, CatalogRebuildDoesNotCountAConflictingReplica) {
  Scenario scenario(GetParam(), {.node_count = 4});
  Simulation& simulation = scenario.GetSimulation();
  scenario.GetControllers().front().Kill();
  VolumeLayout base = scenario.GetLayout(scenario.GetVolume());
  std::ranges::sort(base.members, std::greater(), &Member::store);
  for (NodeHost& node : scenario.GetNodes()) {
    const StoreAddress store = node.GetReport().record.store;
    if (std::ranges::count(base.members, store, &Member::store) == 0)
      base.members.push_back({1, store, MemberRole::kLearner});
  }
  constexpr size_t kD = 3;
  base.AdvanceMembership();
  base = RecordLayout(scenario, base);
  ASSERT_TRUE(scenario.CallStore(
      base.members[kD].store,
      CreateReplicaRequest{.replica_id = 1, .layout = base, .needs_resync = true}));
  const auto get_node = [&](size_t index) -> NodeHost& {
    return scenario.GetMemberNode(base.members[index]);
  };
  scenario.WriteAndDetach(3s);
  VolumeLayout lost = base;  // Drops the learner, reaches only C, and is undone by a restore.
  lost.AdvanceMembership();
  lost.members.pop_back();
  DeliverLayout(scenario, base.members[kC], RecordLayout(scenario, lost));
  get_node(kC).Kill();
  VolumeLayout live = base;
  live.AdvanceMembership();
  live.members[kC].role = MemberRole::kLeaving;
  live.members[kD].role = MemberRole::kJoining;
  RecordLayout(scenario, live);
  scenario.WriteAndDetach(3s);
  get_node(kB).Kill();
  live.AdvanceMembership();
  live.members[kD].role = MemberRole::kVoter;
  live.members.erase(live.members.begin() + kC);
  RecordLayout(scenario, live);
  const uint64_t write_id = scenario.WriteAndDetach(3s);
  for (const size_t index : {kA, kD}) get_node(index).Kill();
  const Transaction erase_record{.mutations = {{keys::GetVolumeKey(base.name), std::nullopt}}};
  ASSERT_TRUE(simulation.RunTask(scenario.GetAdmin().GetMetadata().Commit(erase_record)));
  for (const size_t index : {kB, kC}) get_node(index).Start();
  scenario.RunFor(5s);
  const auto volumes = simulation.RunTask(
      RebuildCatalog(scenario.GetAdminAccess(), {.ignores_absent_stores = true}));
  if (volumes.value().volumes.at(0).outcome != RebuildOutcome::kRestored) {
    for (const size_t index : {kA, kD}) get_node(index).Start();
    scenario.RunFor(5s);
    ASSERT_TRUE(simulation.RunTask(RebuildCatalog(scenario.GetAdminAccess(), {})));
  }
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
}

TEST_P(LayoutForkTest, ReleaseUnderAnUndoneResizeIsNotReportedAsDone) {
  Scenario scenario(GetParam());
  VirtualMachine vm(scenario, scenario.GetGateway(kFirstGateway), scenario.GetVolume());
  scenario.WaitUntil("the VM attaches", [&] { return vm.IsAttached(); });
  scenario.GetControllers().front().Kill();
  vm.Exit(20s);
  VolumeLayout lost = MakeSuccessor(scenario);
  lost.size_bytes *= 2;
  lost.signature = ComputeSignature(lost, kLayoutKey);
  scenario.ChangeLayout();
  const Holder holder = scenario.FetchReplicaStatus(kA).value().ownership.ListHolders().at(0);
  bool is_released = false;
  std::unique_ptr<Writer> writer =
      Writer::Create(scenario.GetAdmin().GetStoreClient(),
                     {.layout = lost,
                      .owner_name = holder.gateway_name,
                      .holder = HolderRequest{.vm = holder.vm},
                      .command = LeaveCommand(),
                      .on_attached = [&is_released] { is_released = true; },
                      .on_stopped = [&is_released](const Error&) { is_released = true; }});
  scenario.RunFor(10s);
  EXPECT_FALSE(is_released);
  writer.reset();
  scenario.WaitUntil("the gateway releases the VM", [&] { return vm.IsReleased(); });
}

TEST_P(LayoutForkTest, ReplicaWithAnUndoneResizeIsTargetAndSourceOfAResync) {
  Scenario scenario(GetParam());
  const VolumeLayout lost = ForkAtResize(scenario);
  NodeHost& node = scenario.GetMemberNode(lost.members[0]);
  RecordLayout(scenario, MakeSuccessor(scenario));
  scenario.GetControllers().front().Start();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, node);
  node.Start();
  scenario.RunFor(30s);
  CheckHealthBecomesOk(scenario);

  const size_t source_index =
      std::ranges::find(scenario.GetNodes(), node.GetName(), &NodeHost::GetName) -
      scenario.GetNodes().begin();
  const size_t target_index = (source_index + 1) % kReplicaCount;
  const uint64_t resync_count = scenario.GetEventCount("replica.resync_incremental");
  scenario.ForceResync(client, target_index);
  scenario.GetNode((source_index + 2) % kReplicaCount).Kill();
  scenario.StartNodes({target_index});
  scenario.WriteBlock(client, 0);
  EXPECT_GT(scenario.GetEventCount("replica.resync_incremental"), resync_count);
}

}  // namespace
}  // namespace walbd::sim
