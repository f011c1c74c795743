// Acknowledged writes survive power cuts and the loss of one disk.

#include <algorithm>
#include <array>

#include "controller/member_requests.h"
#include "store/sector_stamp.h"
#include "tests/sim/random_run/disk_damager.h"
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

constexpr uint64_t kLargeVolumeBlocks = 2 * kJournalBlocks;

// From now on no sync completes, and every other disk operation takes `delay` longer.
void StallSyncs(Scenario& scenario, Duration delay) {
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [delay](DiskOperation type, uint64_t, uint64_t) {
      return type == DiskOperation::kSync ? Duration(1h) : delay;
    };
  }
  scenario.GetNetwork().GetOptions() = {
      .bytes_per_second = 100 * kGiB, .socket_buffer_bytes = 4 * kMiB, .split_probability = 0};
}

void FillJournalsAndCutPower(Scenario& scenario, Client& client) {
  const uint64_t completed_count = client.session.GetCompletedCount();
  for (uint64_t block = kJournalBlocks / 2; block < kLargeVolumeBlocks; block += kMaxEntryBlocks) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, kMaxEntryBlocks)});
  }
  scenario.RunFor(10s);
  EXPECT_GT(client.session.GetCompletedCount(), completed_count);
  EXPECT_GE(scenario.FetchStatistics(kA).journal_unflushed_bytes, kMinJournalSize / 8 * 7);
  scenario.CutAllPower();
}

TEST_P(DurabilityTest, P1PowerFailsWhileFullJournalsWaitForASync) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kLargeVolumeBlocks}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(1s);
  StallSyncs(scenario, 0ms);
  FillJournalsAndCutPower(scenario, client);
}

// The throttle leaves an eighth of the journal free, so a flush round that is freed before its sync
// is overwritten only if it is larger than that. A round is at least one batch.
TEST_P(DurabilityTest, S3PowerFailsWhileALargeFlushRoundWaitsForItsSync) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kLargeVolumeBlocks}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(1s);
  StallSyncs(scenario, 5ms);
  // These use up the journal writes in flight, so the next 1 MiB becomes one batch.
  constexpr uint64_t kSmallWriteCount = 4;
  for (uint64_t block = 0; block < kSmallWriteCount; ++block) {
    scenario.BeginWrite(client, block);
    scenario.RunFor(200us);
  }
  client.session.Submit(
      {RequestKind::kWrite, CellRange::FromBlocks(kSmallWriteCount, kMiB / kBlockSize)});
  scenario.RunFor(1s);
  FillJournalsAndCutPower(scenario, client);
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

TEST_P(DurabilityTest, R9DamagedByteInTheLastBatchLosesNothing) {
  Scenario scenario(GetParam());
  const uint64_t write_id = WriteToTwoReplicasAndCutPower(scenario, scenario.Attach(kFirstGateway));
  Disk& disk = scenario.GetNode(kA).GetDisk();
  const std::vector<uint64_t> offsets = ListBlockOffsets(disk, BlockClass::kGuestData);
  ASSERT_EQ(offsets.size(), 1);
  for (const int bit : {0, 7})
    disk.FlipBit(offsets.front() + (GetParam() * (kBlockSize - kStampSize - 1) / 3), bit);
  scenario.StartNodes({kA});
  scenario.GetNode(kA).Kill();  // The correction is durable.
  scenario.StartNodes({kA, kC});
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  EXPECT_EQ(scenario.GetEventCount("store.payload_corrected"), 1);
}

TEST_P(DurabilityTest, R9ReplicaWithAnErasedLastBatchWaitsForItsPeers) {
  Scenario scenario(GetParam());
  const uint64_t write_id = WriteToTwoReplicasAndCutPower(scenario, scenario.Attach(kFirstGateway));
  NodeHost& node = scenario.GetNode(kA);
  for (const uint64_t offset :
       ListSectorsOfLastBatch(node.GetDisk(), node.GetOptions().journal_size))
    node.GetDisk().WriteBytes(offset, std::vector<uint8_t>(kSectorSize));
  scenario.StartNodes({kA});
  node.Kill();  // The finding is durable.
  scenario.StartNodes({kA, kC});
  ExpectServiceOnlyAfterStarting(scenario, {kB}, write_id);
  EXPECT_EQ(scenario.GetEventCount("store.damaged_last_batch"), 1);
}

ReplicaState FetchState(Scenario& scenario, size_t node_index, size_t volume_index) {
  return scenario.FetchReplicaStatus(node_index, volume_index).value().state;
}

// Leaves A down, with a copy of its disk from before a write. Only the writer can reveal that.
void RollBackWithoutPublishing(Scenario& scenario) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(5s);
  scenario.GetControllers().front().Kill();
  NodeHost& node = scenario.GetNode(kA);
  node.SetMetadataFaults({.is_partitioned = true});
  const DiskImage old_copy = node.GetDisk().TakeSnapshot();
  scenario.WriteBlock(client, 0);
  scenario.RunFor(100ms);
  node.Kill(KillMode::kCrash);
  node.GetDisk().RestoreSnapshot(old_copy);
  node.SetMetadataFaults({});
}

TEST_P(DurabilityTest, R9RollbackThatOneWriterCatchesMakesTheWholeStoreSuspect) {
  Scenario scenario(GetParam(), {.volume_block_counts = {64, 64}});
  RollBackWithoutPublishing(scenario);
  scenario.StartNodes({kA});
  scenario.RunFor(2s);
  EXPECT_EQ(FetchState(scenario, kA, 1), ReplicaState::kSuspect);
}

TEST_P(DurabilityTest, R9WriterCatchesARollbackAfterALayoutChange) {
  Scenario scenario(GetParam());
  RollBackWithoutPublishing(scenario);
  VolumeRecord record = scenario.FetchClusterStatus().value().volumes.at(0).record;
  record.layout.AdvanceMembership();
  Simulation& simulation = scenario.GetSimulation();
  const VolumeLayout layout =
      simulation.RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)).value().layout;
  simulation.RunTask(SendLayout(scenario.GetAdmin().GetStoreClient(), layout.members, layout));
  scenario.RunFor(1s);
  ASSERT_EQ(scenario.GetEventCount("writer.layout_changed"), 1);
  scenario.StartNodes({kA});
  scenario.RunFor(2s);
  EXPECT_EQ(FetchState(scenario, kA, 0), ReplicaState::kSuspect);
}

struct ReplyRecorder final : Exchange::Handler {
  void OnMessage(Message& message) override { last_reply = message; }
  void OnBroken(const Error& error) override { ADD_FAILURE() << error.message; }

  Message last_reply;
};

TEST_P(DurabilityTest, FalseRollbackReportAffectsNoOtherVolume) {
  for (const bool has_promise : {true, false}) {
    Scenario scenario(GetParam(), {.volume_block_counts = {64, 64}});
    scenario.GetControllers().front().Kill();
    const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume(0));
    const StoreAddress store = scenario.GetNode(kA).GetReport().record.store;
    AttachRequest request{
        .replica_id = std::ranges::find(layout.members, store, &Member::store)->replica_id,
        .epoch = 100,
        .session_id = 1,
        .layout = layout};
    ReplyRecorder recorder;
    Exchange exchange(scenario.GetAdmin().GetStoreClient(), store, recorder);
    if (has_promise) {
      exchange.Send(request);
      scenario.RunFor(100ms);
      request.acknowledged_run_id = std::get<AttachReply>(recorder.last_reply).run_id;
    }
    request.acknowledged = {.epoch = request.epoch, .seq = 1000};
    exchange.Send(request);
    scenario.RunFor(100ms);
    EXPECT_EQ(FetchState(scenario, kA, 0), ReplicaState::kSuspect);
    EXPECT_NE(FetchState(scenario, kA, 1), ReplicaState::kSuspect);
  }
}

}  // namespace
}  // namespace walbd::sim
