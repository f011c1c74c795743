// The two phases of a volume's deletion, against real replicas and writers.

#include <gmock/gmock.h>

#include "io/concurrency.h"
#include "metadata/keys.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class DeletionTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, DeletionTest, ScenarioTest::GetSeeds());

// The client's claims have lapsed when the command looks. It then regains the one on A, and C
// pauses.
TEST_P(DeletionTest, CanceledDeletionRemovesNoReplica) {
  Scenario scenario(GetParam());
  const std::string name = scenario.GetVolume().name;
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(1s);
  scenario.GetControllers().front().Kill();
  scenario.Partition(kFirstGateway, {kA, kB, kC});
  scenario.RunFor(10s);

  Status status;
  TaskGroup tasks;
  tasks.Spawn(AssignResult(DeleteVolume(scenario.GetAdminAccess(), name), status));
  scenario.WaitUntil("the state is deleting", [&] {
    const KeyValue& entry = scenario.GetMetadataServer().GetEntries().at(keys::GetVolumeKey(name));
    return DecodeRecord<VolumeRecord>(entry).value().state == VolumeState::kDeleting;
  });
  scenario.GetAdmin().Pause();
  scenario.GetNetwork().Heal(scenario.GetGateway(kFirstGateway).GetName(),
                             scenario.GetNode(kA).GetName());
  scenario.RunFor(3s);
  scenario.GetNode(kC).Pause();
  scenario.GetAdmin().Resume();
  scenario.WaitUntil("the command ends", [&] { return tasks.GetTaskCount() == 0; });
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("was attached during its deletion"));

  scenario.GetNode(kC).Resume();
  scenario.GetNetwork().HealAll();
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB, kC}) ASSERT_TRUE(scenario.FetchReplicaStatus(index));
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// The record is active, as after a restore of etcd between the two phases.
TEST_P(DeletionTest, FirstPhaseOutlastsAPowerCutUntilAControllerUndoesIt) {
  Scenario scenario(GetParam());
  const uint64_t write_id = scenario.WriteAndDetach();
  scenario.GetControllers().front().Kill();
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  for (const Member& member : layout.members) {
    const PrepareDeletionRequest request{{member.replica_id, layout.generation}};
    ASSERT_TRUE(scenario.CallStore(member.store, request));
  }
  for (NodeHost& node : scenario.GetNodes()) node.Kill();
  scenario.StartNodes({kA, kB, kC});
  Client& client = scenario.BeginAttach(kFirstGateway);
  scenario.RunFor(20s);
  EXPECT_FALSE(client.session.IsAttached());
  EXPECT_EQ(scenario.FetchClusterStatus().value().health, Health::kUnavailable);

  scenario.ClearFaults();
  scenario.WaitUntil("the client attaches", [&] { return client.session.IsAttached(); });
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(DeletionTest, S7AttachesLeaveJournalSpaceForADeletion) {
  constexpr uint64_t kBlockCount = 8 * kJournalBlocks;
  Scenario scenario(GetParam(), {.volume_block_counts = {kBlockCount, kBlockCount, kBlockCount}});
  Client& writer = scenario.Attach(kFirstGateway);
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(true);
  for (uint64_t block = 0; writer.session.GetPendingCount() == 0; scenario.RunFor(1s)) {
    for (int count = 0; count < 16; ++count) scenario.BeginWrite(writer, block++);
  }
  Client* reader = nullptr;
  do {
    if (reader != nullptr) reader->session.Close();
    reader = &scenario.BeginAttach(kSecondGateway, AttachMode::kForced, {}, 1);
    scenario.RunFor(2s);
  } while (reader->session.IsAttached());
  scenario.RunFor(30s);

  const std::string name = scenario.GetVolumes().back()->name;
  scenario.GetVolumes().pop_back();
  EXPECT_TRUE(scenario.GetSimulation().RunTask(DeleteVolume(scenario.GetAdminAccess(), name)));
  EXPECT_GT(scenario.GetEventCount("store.deleted_replica_discarded"), 0);

  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(false);
  scenario.WaitUntil("the attach completes", [&] { return reader->session.IsAttached(); });
}

}  // namespace
}  // namespace walbd::sim
