// The members of a volume expose a disk that was rolled back in place, without etcd and without
// the gateway that wrote.

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using CommitWitnessTest = ScenarioTest;
INSTANTIATE_TEST_SUITE_P(Seeds, CommitWitnessTest, ScenarioTest::GetSeeds());

// Each write is later than WitnessKeeper::kSendInterval after the previous one.
void WriteWithWitnesses(Scenario& scenario, Client& client) {
  for (int index = 0; index < 3; ++index) {
    scenario.WriteBlock(client, 0);
    scenario.RunFor(1100ms);
  }
}

TEST_P(CommitWitnessTest, R9LaggingMemberExposesAnImageFromBeforeItsFailure) {
  Scenario scenario(GetParam());
  scenario.GetControllers().front().Kill();
  NodeHost& node = scenario.GetNode(kA);
  Client& client = scenario.Attach(kFirstGateway);
  node.SetMetadataFaults({.is_partitioned = true});
  const DiskImage image = node.GetDisk().TakeSnapshot();
  // Every commit needs A, so its acknowledgements count.
  scenario.GetNode(kB).Kill();
  WriteWithWitnesses(scenario, client);
  scenario.StartNodes({kB});
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.GetGateway(kFirstGateway).Kill();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  node.GetDisk().RestoreSnapshot(image);
  node.SetMetadataFaults({});
  scenario.StartNodes({kA, kC});
  ASSERT_EQ(scenario.GetEventCount("store.old_copy"), 0);

  Client& reader = scenario.BeginAttach(kSecondGateway);
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().state, ReplicaState::kSuspect);
  EXPECT_FALSE(reader.session.IsAttached());
  scenario.StartNodes({kB});
  scenario.WaitUntilIdle(reader);
  EXPECT_EQ(scenario.ReadBlock(reader, 0), write_id);
}

// Rolls A back to `image` after a write that only A and B have. C must expose A.
void CheckLaggingMemberExposesImage(Scenario& scenario, const DiskImage& image, uint64_t write_id) {
  scenario.GetGateway(kFirstGateway).Kill();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kA).GetDisk().RestoreSnapshot(image);
  scenario.GetNode(kA).SetMetadataFaults({});
  scenario.StartNodes({kA, kC});
  ASSERT_EQ(scenario.GetEventCount("store.old_copy"), 0);
  Client& reader = scenario.BeginAttach(kSecondGateway);
  scenario.RunFor(30s);
  EXPECT_FALSE(reader.session.IsAttached());
  scenario.StartNodes({kB});
  scenario.WaitUntilIdle(reader);
  EXPECT_EQ(scenario.ReadBlock(reader, 0), write_id);
}

TEST_P(CommitWitnessTest, R9LastWriteBeforeAPauseOrADetachIsWitnessed) {
  for (const bool detaches : {false, true}) {
    Scenario scenario(GetParam());
    scenario.GetControllers().front().Kill();
    scenario.GetNode(kA).SetMetadataFaults({.is_partitioned = true});
    const DiskImage image = scenario.GetNode(kA).GetDisk().TakeSnapshot();
    scenario.GetNode(kB).Kill();
    Client* client = &scenario.Attach(kFirstGateway);
    scenario.WriteBlock(*client, 0);
    if (detaches) client->session.Close();
    scenario.RunFor(2s);
    scenario.GetNode(kC).Kill();
    scenario.StartNodes({kB});
    if (detaches) client = &scenario.Attach(kFirstGateway);
    CheckLaggingMemberExposesImage(scenario, image, scenario.WriteBlock(*client, 0));
  }
}

TEST_P(CommitWitnessTest, R9MemberThatReturnsToAnIdleWriterExposesTheImage) {
  Scenario scenario(GetParam());
  scenario.GetControllers().front().Kill();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(2s);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kA).SetMetadataFaults({.is_partitioned = true});
  const DiskImage image = scenario.GetNode(kA).GetDisk().TakeSnapshot();
  scenario.WriteBlocks(client, 1, 256);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  scenario.StartNodes({kC});  // It follows the writer, and finds no source of the entries.
  scenario.RunFor(5s);
  CheckLaggingMemberExposesImage(scenario, image, write_id);
}

// Only the witnesses of volume 1 are ahead of A's image, which also lacks a write of volume 0.
void CheckWitnessOfAnotherVolume(uint64_t seed, ClusterOptions options, bool is_attach_waiting) {
  options.volume_block_counts = {256, 256};
  Scenario scenario(seed, options);
  Client& client = scenario.Attach(kFirstGateway);
  Client& other_client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  scenario.RunFor(5s);
  scenario.GetControllers().front().Kill();
  NodeHost& node = scenario.GetNode(kA);
  node.SetMetadataFaults({.is_partitioned = true});
  const DiskImage image = node.GetDisk().TakeSnapshot();
  scenario.GetNode(kB).Kill();
  WriteWithWitnesses(scenario, other_client);
  scenario.StartNodes({kB});
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.GetGateway(kFirstGateway).Kill();
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  node.GetDisk().RestoreSnapshot(image);
  node.SetMetadataFaults({});
  scenario.StartNodes({kA, kC});
  ASSERT_EQ(scenario.GetEventCount("store.old_copy"), 0);

  Client* reader = nullptr;
  if (is_attach_waiting) {
    reader = &scenario.BeginAttach(kSecondGateway);
    scenario.RunFor(kUnconfirmedPromiseGrace / 2);
    ASSERT_FALSE(reader->session.IsAttached());
  }
  scenario.BeginAttach(kSecondGateway, AttachMode::kClient, {}, 1);
  scenario.WaitUntil("the rollback is detected",
                     [&] { return scenario.GetEventCount("replica.rollback_detected") > 0; });
  if (reader == nullptr) reader = &scenario.BeginAttach(kSecondGateway);
  scenario.RunFor(30s);
  EXPECT_FALSE(reader->session.IsAttached());
  scenario.StartNodes({kB});
  scenario.WaitUntilIdle(*reader);
  EXPECT_EQ(scenario.ReadBlock(*reader, 0), write_id);
}

TEST_P(CommitWitnessTest, R9WitnessOfAnotherVolumeExposesTheDisk) {
  for (const bool is_attach_waiting : {false, true})
    CheckWitnessOfAnotherVolume(GetParam(), {}, is_attach_waiting);
}

TEST_P(CommitWitnessTest, R9WitnessOnAnotherShardExposesTheDisk) {
  ClusterOptions options;
  options.node.disk_size = 4 * kGiB;
  options.node.SetShards(2, 2);
  CheckWitnessOfAnotherVolume(GetParam(), options, /*is_attach_waiting=*/true);
}

TEST_P(CommitWitnessTest, R1AnyTwoReplicasServeAfterAPowerCut) {
  for (const size_t absent_index : {kA, kB, kC}) {
    Scenario scenario(GetParam());
    Client& client = scenario.Attach(kFirstGateway);
    WriteWithWitnesses(scenario, client);
    scenario.GetNode(kC).Kill();
    WriteWithWitnesses(scenario, client);
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    scenario.GetGateway(kFirstGateway).Kill();
    scenario.CutAllPower();
    scenario.StartNodes({(absent_index + 1) % 3, (absent_index + 2) % 3});
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
    EXPECT_EQ(scenario.GetEventCount("replica.rollback_detected"), 0);
  }
}

}  // namespace
}  // namespace walbd::sim
