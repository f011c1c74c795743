// Acknowledged writes survive power cuts and the loss of one disk.

#include <algorithm>
#include <array>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class DurabilityTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, DurabilityTest, ScenarioTest::GetSeeds());

// Returns the id of a write of block 0 that only A and B hold. All hosts are then down.
uint64_t WriteToTwoReplicasAndCutPower(Scenario& scenario, Client& client) {
  scenario.Partition(kFirstGateway, {kC});
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.CutAllPower();
  return write_id;
}

// Expects no service until the nodes in `node_indexes` start, and `write_id` in block 0 afterwards.
void ExpectServiceOnlyAfterStarting(Scenario& scenario, std::initializer_list<size_t> node_indexes,
                                    uint64_t write_id) {
  scenario.GetControllers().front().Start();
  Client& client = scenario.BeginAttach(kFirstGateway);
  scenario.RunFor(60s);
  EXPECT_FALSE(client.session.IsAttached());
  scenario.StartNodes(node_indexes);
  scenario.WaitUntilIdle(client);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(DurabilityTest, R1WriteOnTwoReplicasSurvivesRestartOfEachPair) {
  for (const auto& [first, second] : {std::pair(kA, kB), std::pair(kA, kC), std::pair(kB, kC)}) {
    Scenario scenario(GetParam());
    const uint64_t write_id =
        WriteToTwoReplicasAndCutPower(scenario, scenario.Attach(kFirstGateway));
    scenario.StartNodes({first, second});
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  }
}

TEST_P(DurabilityTest, R1SingleReplicaRefusesToServe) {
  Scenario scenario(GetParam());
  const uint64_t write_id = WriteToTwoReplicasAndCutPower(scenario, scenario.Attach(kFirstGateway));
  scenario.StartNodes({kC});
  ExpectServiceOnlyAfterStarting(scenario, {kA}, write_id);
}

// Large batches make a flush round so large that freeing it early lets the journal overwrite it.
TEST_P(DurabilityTest, P1PowerFailsWhileFullJournalsWaitForASync) {
  constexpr uint64_t kVolumeBlocks = 2 * kJournalBlocks;
  Scenario scenario(GetParam(), {.volume_block_counts = {kVolumeBlocks}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(1s);
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation type, uint64_t, uint64_t) {
      return type == DiskOperation::kSync ? 1h : 0h;
    };
  }
  scenario.GetNetwork().GetOptions() = {
      .bytes_per_second = 100 * kGiB, .socket_buffer_bytes = 4 * kMiB, .split_probability = 0};
  for (uint64_t block = 0; block < kVolumeBlocks; block += kMaxEntryBlocks) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, kMaxEntryBlocks)});
  }
  scenario.RunFor(10s);
  EXPECT_GT(client.session.GetCompletedCount(), 0);
  EXPECT_GE(scenario.FetchStatistics(kA).journal_unflushed_bytes, kMinJournalSize / 8 * 7);
  scenario.CutAllPower();
}

TEST_P(DurabilityTest, R2EveryOrderOfStopAndRejoin) {
  std::array stop_order = {kA, kB, kC};
  std::array rejoin_order = stop_order;
  do {
    do {
      Scenario scenario(GetParam(), {.volume_block_counts = {64}});
      Client& client =
          scenario.Attach(kFirstGateway, AttachMode::kClient, {.zero_probability = 0.1});
      for (const size_t index : stop_order) {
        client.workload.AddRequests(40);
        scenario.RunFor(GetParam() % 2 == 0 ? 600us : 100ms);
        scenario.GetNode(index).Kill();
      }
      if (GetParam() >= 2) scenario.GetGateway(kFirstGateway).Kill();
      for (const size_t index : rejoin_order) {
        scenario.StartNodes({index});
        client.workload.AddRequests(40);
        scenario.RunFor(7s);
      }
    } while (std::ranges::next_permutation(rejoin_order).found);
  } while (std::ranges::next_permutation(stop_order).found);
}

TEST_P(DurabilityTest, R9EmptyDiskDoesNotVote) {
  Scenario scenario(GetParam());
  const uint64_t write_id = WriteToTwoReplicasAndCutPower(scenario, scenario.Attach(kFirstGateway));
  scenario.GetNode(kA).GetDisk().Wipe();
  scenario.StartNodes({kA, kC});
  ExpectServiceOnlyAfterStarting(scenario, {kB}, write_id);
}

TEST_P(DurabilityTest, R9OldCopyOfDiskDoesNotVote) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const DiskImage old_copy = scenario.GetNode(kA).GetDisk().TakeSnapshot();
  scenario.RunWorkload(client, 10);
  scenario.RunFor(120s);
  const uint64_t write_id = WriteToTwoReplicasAndCutPower(scenario, client);
  scenario.GetNode(kA).GetDisk().RestoreSnapshot(old_copy);
  scenario.StartNodes({kA, kC});
  ExpectServiceOnlyAfterStarting(scenario, {kB}, write_id);
}

// etcd cannot reveal these two rollbacks. The writer's memory and the third replica must.
TEST_P(DurabilityTest, R9UnpublishedRollbackIsCaughtByTheWriterOrTheOtherCopy) {
  for (const bool keeps_writer : {true, false}) {
    Scenario scenario(GetParam());
    Client& client = scenario.Attach(kFirstGateway);
    scenario.RunFor(5s);
    scenario.GetNode(kA).SetMetadataFaults({.is_partitioned = true});
    const DiskImage old_copy = scenario.GetNode(kA).GetDisk().TakeSnapshot();
    scenario.GetNode(kC).Kill();
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
    if (!keeps_writer) scenario.GetGateway(kFirstGateway).Kill();
    scenario.GetNode(kA).GetDisk().RestoreSnapshot(old_copy);
    scenario.GetNode(kA).SetMetadataFaults({});
    scenario.StartNodes({kA, kC});
    Client& reader = keeps_writer ? client : scenario.BeginAttach(kFirstGateway);
    scenario.RunFor(keeps_writer ? 60s : 8s);
    scenario.StartNodes({kB});
    scenario.WaitUntilIdle(reader);
    EXPECT_EQ(scenario.ReadBlock(reader, 0), write_id);
  }
}

}  // namespace
}  // namespace walbd::sim
