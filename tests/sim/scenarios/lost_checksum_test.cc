// Replicas whose checksums are wrong in a way that their own store cannot detect or repair.

#include "metadata/format_status.h"
#include "replica/block_data.h"
#include "tests/sim/checker/block_content.h"
#include "tests/sim/cluster/snapshot_operator.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kUnwrittenBlock = 900;

BlockData MakeHoleData() { return {.checksums = {kHoleChecksum}}; }

BlockData MakeLostChecksumData() {
  return MaterializeDamage({.checksums = {kHoleChecksum}, .damaged_indexes = {0}});
}

BlockData MakeForeignData(uint64_t write_id, uint64_t block) {
  const Buffer content = GenerateContent(write_id, CellRange::FromBlocks(block));
  return {.checksums = {ComputeBlockChecksum(content.data())}, .payload = content};
}

std::vector<uint64_t> FindCopiesOfBlock0(const Disk& disk) {
  std::vector<uint64_t> offsets = ListBlockOffsets(disk, BlockClass::kGuestData);
  std::erase_if(offsets, [&disk](uint64_t offset) {
    return GetTaggedBlock(ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize))) != 0;
  });
  return offsets;
}

Task<> OverwriteStoredBlock(Process& process, Disk& disk, uint64_t block, BlockData data,
                            bool is_doubtful) {
  const StoreOptions options;
  const Result<std::unique_ptr<Store>> store =
      co_await Store::Open(process, disk.Open(process), options);
  ReplicaLog& log = *store.value()->GetReplicas().at(0);
  Future<> flushed;
  log.Flush(flushed.MakeCallback());
  co_await flushed;
  std::unique_ptr<ReplicaLog::Copier> copier = log.CreateCopier();
  std::vector<BlockRange> ranges;
  AppendBlock(ranges, block);
  Future<> written;
  is_doubtful ? copier->WriteDoubtful(ranges, data, written.MakeCallback())
              : copier->Write(ranges, data, written.MakeCallback());
  co_await written;
  co_await Sleep(process, Duration::zero());
  copier.reset();
  const Status closed = co_await (*store)->Close();
  EXPECT_TRUE(closed);
  co_await Sleep(process, Duration::zero());
}

// No controller runs, because it would raise the format version.
class LostChecksumTest : public ScenarioTest {
 protected:
  void StartCluster(uint32_t format_version) {
    scenario_.emplace(GetParam(), ClusterOptions{.initial_format_version = format_version,
                                                 .controller_count = 0});
    write_id_ = scenario_->WriteAndDetach();
  }

  void StopNode(size_t node_index) {
    NodeHost& node = scenario_->GetNode(node_index);
    node.BeginStop();
    scenario_->WaitUntil("a node stops", [&node] { return !node.IsRunning(); });
  }

  // Leaves the node down.
  void OverwriteBlock(size_t node_index, uint64_t block, BlockData data, bool is_doubtful = false) {
    StopNode(node_index);
    Simulation& simulation = scenario_->GetSimulation();
    simulation.RunTask(OverwriteStoredBlock(simulation.CreateProcess("tool"),
                                            scenario_->GetNode(node_index).GetDisk(), block,
                                            std::move(data), is_doubtful));
  }

  Member GetMember(size_t node_index) {
    const std::vector<Member> members = scenario_->GetLayout(scenario_->GetVolume()).members;
    return *std::ranges::find(members, scenario_->GetNode(node_index).GetAddress(),
                              [](const Member& member) { return member.store.address; });
  }

  HashBlocksReply HashBlock(size_t node_index, uint64_t block, bool has_candidate = false) {
    HashBlocksRequest request;
    request.replica_id = GetMember(node_index).replica_id;
    AppendBlock(request.ranges, block);
    if (has_candidate) request.candidate_block.resize(kBlockSize, 1);
    return scenario_->CallStore(GetMember(node_index).store, request).value();
  }

  // Block 0 is in C's copy set, and has no checksum on A and B. Returns a client.
  Client& ResyncCFromPeersWithoutChecksum() {
    Client& client = scenario_->Attach(kFirstGateway);
    scenario_->ForceResync(client, kC);
    scenario_->WriteBlock(client, 0);
    scenario_->RunFor(1s);
    for (const size_t index : {kA, kB}) OverwriteBlock(index, 0, MakeLostChecksumData());
    scenario_->StartNodes({kA, kB, kC});
    scenario_->RunFor(30s);
    return client;
  }

  void RaiseFormatVersion() {
    KeyValueStore& metadata = scenario_->GetAdmin().GetMetadata();
    Simulation& simulation = scenario_->GetSimulation();
    const FormatStatus status = simulation.RunTask(ReadFormatStatus(metadata)).value();
    ASSERT_TRUE(simulation.RunTask(RaiseClusterFormatVersion(metadata, status)));
    scenario_->RunFor(10s);
  }

  std::optional<Scenario> scenario_;
  uint64_t write_id_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostChecksumTest, ScenarioTest::GetSeeds());

TEST_P(LostChecksumTest, AuditKeepsDataThatTwoPeersHaveAsAHole) {
  StartCluster(kMinRunningFormatVersion);
  OverwriteBlock(kB, kUnwrittenBlock, MakeForeignData(write_id_, kUnwrittenBlock));
  scenario_->StartNodes({kB});
  Client& client = scenario_->Attach(kFirstGateway);
  for (const uint64_t doubtful_count : {0, 1}) {
    doubtful_count == 0 ? scenario_->RunFor(10s) : RaiseFormatVersion();
    EXPECT_EQ(scenario_->FetchReplicaStatus(kB).value().damaged_block_count, 1);
    EXPECT_EQ(scenario_->FetchReplicaStatus(kB).value().doubtful_block_count, doubtful_count);
    scenario_->Partition(kFirstGateway, {kA});
    EXPECT_EQ(scenario_->ReadBlock(client, kUnwrittenBlock), kZeroContent);
    scenario_->GetNetwork().HealAll();
  }
  client.session.Submit({RequestKind::kWriteZeroes, CellRange::FromBlocks(kUnwrittenBlock)});
  scenario_->RunFor(10s);
  EXPECT_EQ(scenario_->FetchReplicaStatus(kB).value().damaged_block_count, 0);
}

TEST_P(LostChecksumTest, AuditRestoresALostWriteAndRunsOnce) {
  StartCluster(kMinRunningFormatVersion);
  OverwriteBlock(kA, 0, MakeHoleData());
  scenario_->StartNodes({kA});
  scenario_->RunFor(10s);
  EXPECT_EQ(scenario_->GetEventCount("replica.hole_filled"), 1);
  EXPECT_EQ(HashBlock(kA, 0).hashes, HashBlock(kC, 0).hashes);
  RaiseFormatVersion();
  EXPECT_EQ(scenario_->GetEventCount("replica.holes_audited"), 3);
  scenario_->CutAllPower();
  scenario_->ClearFaults();
  EXPECT_EQ(scenario_->ReadBlock(scenario_->Attach(kFirstGateway), 0), write_id_);
  scenario_->RunFor(10s);
  EXPECT_EQ(scenario_->GetEventCount("replica.holes_audited"), 3);
}

TEST_P(LostChecksumTest, HoleOnWhichTwoReplicasDisagreeWaitsForTheThird) {
  StartCluster(kMinRunningFormatVersion);
  for (const size_t index : {kB, kC}) StopNode(index);
  OverwriteBlock(kA, 0, MakeHoleData());
  scenario_->StartNodes({kA, kB});
  Client& client = scenario_->Attach(kFirstGateway);
  EXPECT_EQ(scenario_->ReadBlock(client, kUnwrittenBlock), kZeroContent);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario_->RunFor(30s);
  EXPECT_FALSE(client.workload.IsIdle());
  EXPECT_EQ(scenario_->FetchReplicaStatus(kA).value().damaged_block_count, 1);
  scenario_->StartNodes({kC});
  scenario_->WaitUntilIdle(client);
  EXPECT_EQ(client.session.GetLastReadContent(), write_id_);
}

TEST_P(LostChecksumTest, RepairDoesNotCopyAHoleBeforeItsAudit) {
  StartCluster(kMinRunningFormatVersion);
  OverwriteBlock(kA, 0, MakeHoleData());
  OverwriteBlock(kB, 0, MakeLostChecksumData());
  scenario_->StartNodes({kA, kB});
  EXPECT_FALSE(HashBlock(kB, 0).hashes.at(0));
  scenario_->RunFor(10s);
  for (const size_t index : {kA, kB}) {
    EXPECT_EQ(HashBlock(index, 0).hashes, HashBlock(kC, 0).hashes);
  }
  EXPECT_EQ(scenario_->ReadBlock(scenario_->Attach(kFirstGateway), 0), write_id_);
}

TEST_P(LostChecksumTest, P9MemberThatMissedACreationKeepsNoFalseHoleInTheSnapshot) {
  StartCluster(kMinRunningFormatVersion);
  OverwriteBlock(kA, 0, MakeHoleData());
  RaiseFormatVersion();
  // A follows the writer, but cannot audit, and the creation does not reach it.
  Network& network = scenario_->GetNetwork();
  const std::string name = scenario_->GetNode(kA).GetName();
  const auto partition_from_peers = [&] {
    for (const size_t index : {kB, kC})
      network.Partition(name, scenario_->GetNode(index).GetName());
  };
  partition_from_peers();
  network.Partition(name, "admin");
  scenario_->StartNodes({kA});
  scenario_->RunFor(30s);
  Client& client = scenario_->Attach(kFirstGateway);
  Simulation& simulation = scenario_->GetSimulation();
  SnapshotOperator snapshots(*scenario_);
  SnapshotOperator::Snapshot& snapshot =
      *simulation.RunTask(snapshots.Create(scenario_->GetVolume())).value();
  ASSERT_TRUE(simulation.RunTask(snapshots.Read(snapshot, GetMember(kB))));
  scenario_->WriteBlock(client, 0);
  network.HealAll();
  partition_from_peers();
  scenario_->RunFor(10s);
  EXPECT_FALSE(simulation.RunTask(snapshots.Read(snapshot, GetMember(kA))));
  EXPECT_EQ(scenario_->FetchReplicaStatus(kA).value().damaged_snapshot_count, 1);
  network.HealAll();
  scenario_->ChangeLayout();  // No controller sends A the layout that it has missed.
  snapshots.CheckConvergence();
  EXPECT_EQ(scenario_->GetEventCount("replica.snapshot_imported"), 1);
}

TEST_P(LostChecksumTest, S9ResyncKeepsTheLastIntactCopyUntilItCanBeMarkedDoubtful) {
  StartCluster(kMinRunningFormatVersion);
  Client& client = ResyncCFromPeersWithoutChecksum();
  EXPECT_TRUE(scenario_->FetchReplicaStatus(kC).value().is_resync_blocked);
  RaiseFormatVersion();
  EXPECT_EQ(scenario_->FetchReplicaStatus(kC).value().doubtful_block_count, 1);
  scenario_->WriteBlock(client, 0);
}

TEST_P(LostChecksumTest, S9ResyncKeepsAnUnreadableCopyThatNoPeerHasAChecksumFor) {
  StartCluster(kMinRunningFormatVersion);
  Client& client = ResyncCFromPeersWithoutChecksum();
  Disk& disk = scenario_->GetNode(kC).GetDisk();
  for (const uint64_t offset : FindCopiesOfBlock0(disk)) disk.FailNextReads(offset, UINT32_MAX);
  RaiseFormatVersion();
  EXPECT_TRUE(scenario_->FetchReplicaStatus(kC).value().is_resync_blocked);
  disk.CancelFailures();
  scenario_->RunFor(10s);
  EXPECT_EQ(scenario_->FetchReplicaStatus(kC).value().doubtful_block_count, 1);
  scenario_->WriteBlock(client, 0);
}

TEST_P(LostChecksumTest, S9DamagedDoubtfulCopyProvesNoOtherCopyOutdated) {
  StartCluster(kFormatVersion);
  Client& client = ResyncCFromPeersWithoutChecksum();
  ASSERT_TRUE(HashBlock(kC, 0, /*has_candidate=*/true).is_doubtful);
  StopNode(kC);
  Disk& disk = scenario_->GetNode(kC).GetDisk();
  for (const uint64_t offset : FindCopiesOfBlock0(disk)) disk.FlipBit(offset + 100);
  scenario_->StartNodes({kC});
  const HashBlocksReply reply = HashBlock(kC, 0, /*has_candidate=*/true);
  EXPECT_FALSE(reply.is_doubtful || reply.hashes.at(0));
  EXPECT_FALSE(reply.is_candidate_different);
  scenario_->WriteBlock(client, 0);
}

TEST_P(LostChecksumTest, S9OfTwoConcurrentAcceptancesOfABlockAtMostOneSucceeds) {
  StartCluster(kFormatVersion);
  OverwriteBlock(kA, 0, MakeLostChecksumData());
  for (const size_t index : {kB, kC}) {
    OverwriteBlock(index, 0, MakeForeignData(index, 0), /*is_doubtful=*/true);
  }
  scenario_->StartNodes({kA, kB, kC});
  std::array<std::optional<Result<DoneReply>>, 3> replies;
  for (const size_t index : {kB, kC}) ASSERT_TRUE(HashBlock(index, 0, true).is_doubtful);
  TaskGroup calls;
  for (const size_t index : {kB, kC}) {
    const AcceptDoubtfulBlockRequest request{
        .replica_id = GetMember(index).replica_id,
        .content_hash = ComputeHash128(MakeForeignData(index, 0).payload.span())};
    calls.Spawn(StoreResult(
        scenario_->GetAdmin().GetStoreClient().Call(GetMember(index).store, request, 10s),
        replies[index]));
  }
  scenario_->RunFor(15s);
  EXPECT_FALSE(replies[kB].value() && replies[kC].value());
  scenario_->WriteBlock(scenario_->Attach(kFirstGateway), 0);
}

}  // namespace
}  // namespace walbd::sim
