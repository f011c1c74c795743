// Copies of a node's disk (P6): one machine at a time holds a store id.

#include <gmock/gmock.h>

#include "admin/catalog_rebuild.h"
#include "admin/store_adoption.h"
#include "metadata/keys.h"
#include "metadata/registration.h"
#include "node/damaged_store.h"
#include "tests/sim/cluster/disk_copies.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Duration kLeaseTimeout = 2 * kLeaseTimeToLive;

// Block 0 has been written, and that progress is published.
class DiskCopyTest : public ScenarioTest {
 protected:
  DiskCopyTest() {
    WriteInNewSession();
    scenario.RunFor(3s);
  }

  // The copies end before the scenario checks convergence, so each disk moves back to its node.
  void TearDown() override {
    copies.KeepOnlyHolders();
    for (size_t index = 0; index < scenario.GetNodes().size(); ++index) {
      NodeHost& holder = copies.FindHolder(copies.GetStoreIds()[index]);
      NodeHost& node = scenario.GetNode(index);
      if (&holder == &node) continue;
      Stop(holder);
      node.GetDisk().RestoreSnapshot(holder.GetDisk().TakeSnapshot());
      ExpectStart(node);
    }
    copies.KeepOnlyHolders();
  }

  void WriteInNewSession() {
    Client& client = scenario.Attach(kFirstGateway);
    last_write_id = scenario.WriteBlock(client, 0);
    client.session.Close();
  }

  void ExpectLastWriteIsRead() {
    Client& client = scenario.Attach(kSecondGateway, AttachMode::kForced);
    EXPECT_EQ(scenario.ReadBlock(client, 0), last_write_id);
    client.session.Close();
  }

  void Stop(NodeHost& machine) {
    machine.BeginStop();
    scenario.WaitUntil("a node stops", [&] { return !machine.IsRunning(); });
  }

  void ExpectStart(NodeHost& machine) {
    machine.Kill();
    machine.Start();
    scenario.WaitUntil("a node serves", [&] { return machine.IsServing(); });
  }

  // Returns the message, and checks that the disk has not been written.
  std::string ExpectRefusal(NodeHost& machine) {
    machine.Kill();
    uint64_t write_count = 0;
    machine.GetDisk().GetOptions().get_extra_delay = [&](DiskOperation type, uint64_t, uint64_t) {
      write_count += type == DiskOperation::kRead ? 0 : 1;
      return Duration::zero();
    };
    machine.Start();
    scenario.WaitUntil("a node is refused", [&] { return !machine.GetStartFailure().empty(); });
    scenario.RunFor(30s);
    EXPECT_EQ(write_count, 0);
    machine.ClearDiskFaults();
    return machine.GetStartFailure();
  }

  void CutOff(NodeHost& holder, const NodeHost& copy) {
    holder.SetMetadataFaults({.is_partitioned = true});
    scenario.GetNetwork().Partition(holder.GetName(), copy.GetName());
    scenario.GetNetwork().Partition(holder.GetName(), scenario.GetAdmin().GetName());
  }

  void ClearEtcd() {
    scenario.GetMetadataServer().Clear();
    Catalog catalog(scenario.GetAdmin().GetMetadata());
    ASSERT_TRUE(scenario.GetSimulation().RunTask(catalog.InitializeCluster(kClusterId)));
  }

  void RebuildCatalog() {
    scenario.RunFor(kLeaseTimeout);
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        walbd::RebuildCatalog(scenario.GetAdminAccess(), RebuildOptions())));
  }

  // Only B has the last write, and it is down.
  void ExpectReadWaitsForB() {
    Client& client = scenario.BeginAttach(kSecondGateway, AttachMode::kForced);
    scenario.RunFor(60s);
    EXPECT_FALSE(client.session.IsAttached());
    const VolumeStatus volume = scenario.FetchClusterStatus().value().volumes.at(0);
    EXPECT_EQ(volume.health, Health::kUnavailable);
    EXPECT_THAT(volume.problem, HasSubstr("moved or copied"));
    ExpectStart(scenario.GetNode(kB));
    scenario.WaitUntilIdle(client);
    EXPECT_EQ(scenario.ReadBlock(client, 0), last_write_id);
    client.session.Close();
  }

  Scenario scenario{GetParam()};
  DiskCopies copies{scenario};
  NodeHost& original = scenario.GetNode(kA);
  uint64_t last_write_id = 0;
};

TEST_P(DiskCopyTest, R17CopyOfARunningNodeIsRefusedWithBothNames) {
  EXPECT_THAT(ExpectRefusal(copies.CopyMachine(original, /*keeps_node_name=*/false)),
              AllOf(HasSubstr("node copy0 at copy0:1"), HasSubstr("node node0 at node0:1"),
                    HasSubstr("walbd node adopt")));
}

TEST_P(DiskCopyTest, R17CopiesOfIdleNodesAreRefusedWhileTheOriginalsAreCutOffOrKilled) {
  std::vector<NodeHost*> machines;
  for (NodeHost& node : scenario.GetNodes()) {
    machines.push_back(&copies.CopyMachine(node, /*keeps_node_name=*/machines.size() % 2 == 0));
    CutOff(node, *machines.back());
  }
  WriteInNewSession();
  scenario.RunFor(kLeaseTimeout);
  for (NodeHost* copy : machines) EXPECT_THAT(ExpectRefusal(*copy), HasSubstr("stopped cleanly"));
  for (NodeHost& node : scenario.GetNodes()) node.Kill();
  for (NodeHost* copy : machines) EXPECT_THAT(ExpectRefusal(*copy), HasSubstr("stopped cleanly"));
  copies.KeepOnlyHolders();
  ExpectLastWriteIsRead();
  EXPECT_EQ(scenario.GetEventCount("store.old_copy"), 0);
}

TEST_P(DiskCopyTest, R17CleanStopPassesTheStoreToWhicheverStartsFirst) {
  Stop(original);
  NodeHost& first = copies.CopyMachine(original, /*keeps_node_name=*/false);
  NodeHost& second = copies.CopyMachine(original, /*keeps_node_name=*/true);
  ExpectStart(first);
  EXPECT_THAT(ExpectRefusal(original), HasSubstr("held by node copy0"));
  Stop(first);
  EXPECT_THAT(ExpectRefusal(original), HasSubstr("old copy"));
  EXPECT_THAT(ExpectRefusal(second), HasSubstr("old copy"));
  ExpectStart(first);
  EXPECT_EQ(scenario.GetEventCount("store.old_copy"), 0);
}

TEST_P(DiskCopyTest, R17CleanStopThatEtcdMissedStillAllowsAMove) {
  original.SetMetadataFaults({.is_partitioned = true});
  WriteInNewSession();
  Stop(original);
  ExpectStart(copies.CopyMachine(original, /*keeps_node_name=*/false));
}

TEST_P(DiskCopyTest, R17OfTwoThatStartAtOnceOneIsRefused) {
  Stop(original);
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  original.Start();
  copy.Start();
  scenario.RunFor(kLeaseTimeout);
  EXPECT_NE(original.IsServing(), copy.IsServing());
  EXPECT_NE(original.GetStartFailure().empty(), copy.GetStartFailure().empty());
}

TEST_P(DiskCopyTest, R17AdoptionFencesAHolderThatIsOnlyCutOff) {
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  EXPECT_THAT(copies.AdoptStore(copy).error().message, HasSubstr("stop it first"));
  CutOff(original, copy);
  scenario.GetNode(kC).Kill();
  WriteInNewSession();  // Only the original and B have it.
  scenario.RunFor(kLeaseTimeout);
  EXPECT_THAT(copies.AdoptStore(copy).error().message, HasSubstr("cannot fence"));

  ExpectStart(scenario.GetNode(kC));
  ASSERT_TRUE(copies.AdoptStore(copy));
  scenario.GetNode(kB).Kill();
  ExpectStart(copy);
  ExpectLastWriteIsRead();

  original.SetMetadataFaults({});
  scenario.WaitUntil("the old holder exits", [&] { return !original.IsRunning(); });
  Stop(copy);
  EXPECT_THAT(ExpectRefusal(original), HasSubstr("has adopted the store"));
}

TEST_P(DiskCopyTest, R17SupersededHolderOfTheSameNameDoesNotPublishItsProgress) {
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/true);
  CutOff(original, copy);
  for (int count = 0; count < 20; ++count) WriteInNewSession();
  scenario.RunFor(kLeaseTimeout);
  ASSERT_TRUE(copies.AdoptStore(copy));
  original.SetMetadataFaults({});
  scenario.WaitUntil("the old holder exits", [&] { return !original.IsRunning(); });
  ExpectStart(copy);
  EXPECT_EQ(scenario.GetEventCount("store.old_copy"), 0);
}

TEST_P(DiskCopyTest, R17AdoptedOldCopyIsSuspect) {
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/true);
  WriteInNewSession();
  Stop(original);
  ASSERT_TRUE(copies.AdoptStore(copy));
  ExpectStart(copy);
  EXPECT_EQ(scenario.GetEventCount("store.old_copy"), 1);
}

TEST_P(DiskCopyTest, R17DisksOfAllCrashedNodesMoveByForce) {
  for (NodeHost& node : scenario.GetNodes()) node.Kill();
  scenario.RunFor(kLeaseTimeout);
  for (NodeHost& node : scenario.GetNodes()) {
    NodeHost& moved = copies.CopyMachine(node, /*keeps_node_name=*/false);
    ASSERT_TRUE(copies.AdoptStore(moved, /*is_forced=*/true));
    ExpectStart(moved);
  }
  ExpectLastWriteIsRead();
  EXPECT_EQ(scenario.GetEventCount("store.old_copy"), 0);
}

TEST_P(DiskCopyTest, R17DiskNamesItsHolderAfterEtcdHasLostItsData) {
  Stop(original);
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(original);
  WriteInNewSession();
  original.Kill();
  ClearEtcd();
  EXPECT_THAT(ExpectRefusal(copy), HasSubstr("held by node node0 at node0:1"));
  ExpectStart(original);
  RebuildCatalog();
  ExpectLastWriteIsRead();
}

TEST_P(DiskCopyTest, R17FormerHolderYieldsAfterEtcdHasLostItsData) {
  Stop(original);
  NodeHost& moved = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(moved);
  scenario.WaitUntil("the layout has the new address",
                     [&] { return scenario.GetLayout(scenario.GetVolume()).generation > 1; });
  WriteInNewSession();
  copies.AllowTwoServers();  // Neither can know of the other, and no layout names the former.
  moved.SetMetadataFaults({.is_partitioned = true});
  ClearEtcd();
  ExpectStart(original);
  moved.SetMetadataFaults({});
  scenario.WaitUntil("the former holder exits", [&] { return !original.IsRunning(); });
  EXPECT_TRUE(moved.IsServing());
  RebuildCatalog();
  ExpectLastWriteIsRead();
}

TEST_P(DiskCopyTest, R17RestoredRecordOfACleanStopDoesNotAdmitACopyOfARunningNode) {
  Stop(original);
  const auto backup = scenario.GetMetadataServer().TakeSnapshot();
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(original);
  WriteInNewSession();
  original.SetMetadataFaults({.is_partitioned = true});
  scenario.GetMetadataServer().Restore(backup);
  EXPECT_THAT(ExpectRefusal(copy), HasSubstr("it is running"));
  ExpectLastWriteIsRead();
}

TEST_P(DiskCopyTest, R17MovedDiskRestartsAfterEtcdHasForgottenTheMove) {
  const auto backup = scenario.GetMetadataServer().TakeSnapshot();
  Stop(original);
  NodeHost& moved = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(moved);
  WriteInNewSession();
  moved.Kill();
  scenario.GetMetadataServer().Restore(backup);
  ExpectStart(moved);
  EXPECT_THAT(ExpectRefusal(original), HasSubstr("held by node copy0"));
  ExpectLastWriteIsRead();
}

TEST_P(DiskCopyTest, R17CopyOfARestoredCleanStopDoesNotFormAQuorum) {
  Stop(original);
  const auto backup = scenario.GetMetadataServer().TakeSnapshot();
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(original);
  scenario.GetNode(kC).Kill();
  WriteInNewSession();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.GetMetadataServer().Restore(backup);
  ExpectStart(copy);
  ExpectStart(copy);  // The mark survives a crash.
  ExpectStart(scenario.GetNode(kC));
  ExpectReadWaitsForB();
}

TEST_P(DiskCopyTest, R17FormerHolderDoesNotFormAQuorumAfterARestoreOfEtcd) {
  const auto backup = scenario.GetMetadataServer().TakeSnapshot();
  Stop(original);
  NodeHost& new_holder = copies.CopyMachine(original, /*keeps_node_name=*/false);
  ExpectStart(new_holder);
  scenario.RunFor(30s);
  scenario.GetNode(kC).Kill();
  WriteInNewSession();
  new_holder.Kill();
  scenario.GetNode(kB).Kill();
  scenario.GetMetadataServer().Restore(backup);
  ExpectStart(scenario.GetNode(kC));
  ExpectStart(original);
  scenario.RunFor(30s);
  ExpectReadWaitsForB();
  // The restored etcd does not list the new holder's node.
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      ConfirmCatalog(scenario.GetAdminAccess(), /*ignores_absent_stores=*/true)));
}

TEST_P(DiskCopyTest, R17ImageInAnotherFileDoesNotFormAQuorumAfterAnOutageOfEtcd) {
  original.SetMetadataFaults({.is_partitioned = true});
  const DiskImage image = original.GetDisk().TakeSnapshot();
  scenario.GetNode(kC).Kill();
  WriteInNewSession();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  original.GetDisk().RestoreSnapshot(image);
  original.ReplaceFile();
  original.SetMetadataFaults({});
  scenario.StartNodes({kA, kC});
  ExpectReadWaitsForB();

  // It counts again once it has caught up.
  CheckHealthBecomesOk(scenario);
  scenario.CutAllPower();
  scenario.StartNodes({kA, kC});
  ExpectLastWriteIsRead();
  scenario.ClearFaults();
}

TEST_P(DiskCopyTest, R17CopiesThatAreAdoptedByForceDoNotFormAQuorum) {
  original.SetMetadataFaults({.is_partitioned = true});
  scenario.GetNode(kC).Kill();
  NodeHost& first = copies.CopyMachine(original, /*keeps_node_name=*/false);
  NodeHost& second = copies.CopyMachine(scenario.GetNode(kC), /*keeps_node_name=*/false);
  WriteInNewSession();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.RunFor(kLeaseTimeout);
  for (NodeHost* copy : {&first, &second}) {
    ASSERT_TRUE(copies.AdoptStore(*copy, /*is_forced=*/true));
    ExpectStart(*copy);
  }
  ExpectReadWaitsForB();
}

TEST_P(DiskCopyTest, R17AdoptionAtTheHoldersAddressNeedsForce) {
  original.Kill();
  scenario.RunFor(kLeaseTimeout);
  const StoreAdoption adoption{.node_name = "node7", .store = original.GetReport().record.store};
  const Status adopted =
      scenario.GetSimulation().RunTask(AdoptStore(scenario.GetAdminAccess(), adoption));
  ASSERT_FALSE(adopted);
  EXPECT_THAT(adopted.error().message, AllOf(HasSubstr("same address"), HasSubstr("--force")));
}

TEST_P(DiskCopyTest, R17AdoptionDoesNotSkipAVolumeWithoutARecord) {
  NodeHost& copy = copies.CopyMachine(original, /*keeps_node_name=*/false);
  CutOff(original, copy);
  scenario.RunFor(kLeaseTimeout);
  KeyValueStore& metadata = scenario.GetAdmin().GetMetadata();
  Transaction removal;
  const RangePage page =
      scenario.GetSimulation().RunTask(metadata.ReadPrefix(keys::kVolumePrefix)).value();
  removal.mutations.push_back({page.entries.at(0).key, std::nullopt});
  ASSERT_TRUE(scenario.GetSimulation().RunTask(metadata.Commit(removal)));
  const Status adopted = copies.AdoptStore(copy);
  ASSERT_FALSE(adopted);
  EXPECT_THAT(adopted.error().message, HasSubstr("catalog rebuild"));

  // While both peers are down, nothing shows that the volume exists.
  for (const size_t index : {kB, kC}) scenario.GetNode(index).Kill();
  ASSERT_TRUE(copies.AdoptStore(copy));
  original.Kill();
  for (const size_t index : {kB, kC}) ExpectStart(scenario.GetNode(index));
  ExpectStart(copy);
  EXPECT_EQ(scenario.GetEventCount("node.store_unverified"), 1);
  RebuildCatalog();
  ExpectLastWriteIsRead();
}

TEST_P(DiskCopyTest, R17FencedAdoptionCanBeRepeated) {
  original.Kill();
  scenario.RunFor(kLeaseTimeout);
  NodeHost& moved = copies.CopyMachine(original, /*keeps_node_name=*/false);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(copies.AdoptStore(moved));
  ExpectStart(moved);
  EXPECT_EQ(scenario.GetEventCount("node.store_unverified"), 0);
}

TEST(MovedDiskTest, R17ForcedRecoveryEndsTheWaitForALostPeer) {
  Scenario scenario(/*seed=*/1);
  const uint64_t write_id = scenario.WriteAndDetach();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.GetNode(kA).ReplaceFile();
  scenario.GetNode(kB).GetDisk().Wipe();
  scenario.StartNodes({kA, kB});
  scenario.RunFor(10s);
  Simulation& simulation = scenario.GetSimulation();
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_TRUE(plan) << plan.error().message;
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan)));
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST(MovedDiskTest, R17MovedDiskCountsBesideASuspectPeer) {
  Scenario scenario(/*seed=*/1);
  const DiskImage old_image = scenario.GetNode(kB).GetDisk().TakeSnapshot();
  const uint64_t write_id = scenario.WriteAndDetach();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.GetNode(kA).ReplaceFile();
  scenario.GetNode(kB).GetDisk().RestoreSnapshot(old_image);
  scenario.StartNodes({kA, kB});
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST(MovedDiskTest, R17MovedDiskDoesNotMakeAnotherStoreRedundant) {
  Scenario scenario(/*seed=*/1);
  scenario.WriteAndDetach();
  const uint64_t store_id = scenario.GetNode(kB).GetReport().record.store.store_id;
  const auto check_redundancy = [&] {
    return scenario.GetSimulation().RunTask(CheckStoreIsRedundant(
        scenario.GetAdmin().GetStoreClient(), scenario.GetAdmin().GetMetadata(), store_id));
  };
  scenario.GetNode(kB).Kill();
  ASSERT_TRUE(check_redundancy());
  scenario.GetNode(kA).Kill();
  scenario.GetNode(kA).ReplaceFile();
  scenario.StartNodes({kA});
  scenario.RunFor(10s);
  const Status status = check_redundancy();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("has no quorum without it"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskCopyTest, ScenarioTest::GetSeeds());

}  // namespace
}  // namespace walbd::sim
