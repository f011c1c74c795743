// A resync whose sources have damaged blocks.

#include "admin/damage_scan.h"
#include "admin/node_admin.h"
#include "controller/member_requests.h"
#include "replica/replica_metadata.h"
#include "tests/sim/checker/block_content.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"
#include "tests/sim/scenarios/warning_log.h"

namespace walbd::sim {
namespace {

class ResyncDamageTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ResyncDamageTest, ScenarioTest::GetSeeds());

constexpr uint64_t kResyncedBlockCount = 2 * kJournalBlocks;
// The convergence check overwrites the last block.
constexpr uint64_t kLateBlock = kResyncedBlockCount - 2;

// A resync of the whole volume takes about eight seconds.
ClusterOptions MakeOptions() {
  return {.volume_block_counts = {kResyncedBlockCount},
          .node = {.replica = {.resync_bytes_per_second = kMiB}}};
}

// Returns the offset of every version of `block` on `disk`.
std::vector<uint64_t> FindBlockOffsets(Disk& disk, uint64_t block) {
  std::vector<uint64_t> offsets;
  for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
    if (GetTaggedBlock(ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize))) == block) {
      offsets.push_back(offset);
    }
  }
  return offsets;
}

void DamageBlock(NodeHost& node, uint64_t block) {
  Disk& disk = node.GetDisk();
  for (const uint64_t offset : FindBlockOffsets(disk, block)) disk.FlipBit(offset + 100);
}

// Reads of `block` fail until Disk::CancelFailures.
void FailResyncedBlockReads(NodeHost& node, uint64_t block) {
  Disk& disk = node.GetDisk();
  for (const uint64_t offset : FindBlockOffsets(disk, block)) {
    disk.FailNextReads(offset, UINT32_MAX);
  }
}

// A store halves a failed read down to one block, and retries that once. So this many device reads
// cover a resync's first requests for a block.
constexpr uint32_t kMaxReadNumber = 20;

// As FailResyncedBlockReads, except for the device read with `read_number`, counted from 1.
// Resetting `get_extra_delay` ends the counting.
void FailBlockReadsExceptOne(NodeHost& node, uint64_t block, uint32_t read_number) {
  Disk& disk = node.GetDisk();
  disk.GetOptions().get_extra_delay = [&disk, read_number, offsets = FindBlockOffsets(disk, block),
                                       read_count = 0U](DiskOperation operation, uint64_t offset,
                                                        uint64_t size) mutable {
    for (const uint64_t block_offset : offsets) {
      if (operation == DiskOperation::kRead && block_offset - offset < size) {
        disk.FailNextReads(block_offset, ++read_count == read_number ? 0 : UINT32_MAX);
      }
    }
    return Duration::zero();
  };
}

// C has neither kept a copy of `block`, nor given up on its peers' copies.
void ExpectBlockIsDeferredOnC(Scenario& scenario, uint64_t block) {
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  const Member& member = *layout.FindMember(scenario.FetchReplicaStatus(kC).value().replica_id);
  HashBlocksRequest request;
  request.replica_id = member.replica_id;
  request.ranges = {{.first = block, .count = 1}};
  request.candidate_block.resize(kBlockSize);
  const HashBlocksReply reply = scenario.CallStore(member.store, request).value();
  EXPECT_FALSE(reply.hashes.at(0).has_value());
  EXPECT_GT(reply.unchanged_after_seq, 0);
}

void ExpectResyncWaitsForB(Scenario& scenario, Client& client, uint64_t write_id) {
  scenario.GetNode(kB).Kill();
  scenario.RunFor(60s);
  ExpectBlockIsDeferredOnC(scenario, kLateBlock);
  scenario.StartNodes({kB});
  EXPECT_EQ(scenario.ReadBlock(client, kLateBlock), write_id);
}

TEST_P(ResyncDamageTest, S9DamageOfOneBlockDoesNotExcludeThePeerForAnother) {
  Scenario scenario(GetParam(), MakeOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, kLateBlock);
  scenario.RunFor(5s);
  DamageBlock(scenario.GetNode(kB), 0);
  DamageBlock(scenario.GetNode(kA), kLateBlock);
  scenario.GetNetwork().Partition("node0", "node2");  // The first source is B.
  scenario.StartNodes({kC});
  scenario.WaitUntil("B repairs block 0",
                     [&] { return scenario.GetEventCount("replica.block_repaired") > 0; });
  scenario.GetNetwork().HealAll();
  scenario.RunFor(500ms);
  ExpectResyncWaitsForB(scenario, client, write_id);
}

TEST_P(ResyncDamageTest, S9BlockListBeyondTheOldSizeDoesNotExcludeAPeer) {
  Scenario scenario(GetParam(), MakeOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, kLateBlock);
  scenario.RunFor(5s);
  DamageBlock(scenario.GetNode(kA), kLateBlock);
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  scenario.RunFor(500ms);
  scenario.GetNode(kC).Kill();
  VolumeRecord record = scenario.FetchClusterStatus().value().volumes.at(0).record;
  record.layout.size_bytes *= 2;
  record.layout.AdvanceMembership();
  ASSERT_TRUE(
      scenario.GetSimulation().RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
  scenario.RunFor(10s);
  // C resumes its resync with the old size.
  scenario.Partition(kFirstGateway, {kC});
  scenario.GetControllers().front().Kill();
  scenario.StartNodes({kC});
  scenario.RunFor(1s);
  scenario.GetNetwork().HealAll();
  scenario.GetControllers().front().Start();
  ExpectResyncWaitsForB(scenario, client, write_id);
}

// Kills C after its resync has copied block 0. Returns the id of the write that the block holds.
uint64_t InterruptResyncOfC(Scenario& scenario, Client& client) {
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(1s);
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  scenario.RunFor(3s);
  scenario.GetNode(kC).Kill();
  return write_id;
}

// Damages block 0 on A and B. C then restarts its resync, whose copy set still has that block.
void RestartResyncFromDamagedPeers(Scenario& scenario, Client& client) {
  scenario.WriteBlocks(client, kJournalBlocks, kResyncedBlockCount, 2);
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) DamageBlock(scenario.GetNode(index), 0);
  scenario.StartNodes({kC});
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  EXPECT_GT(scenario.GetEventCount("replica.resync_restarted"), 0);
  EXPECT_GT(scenario.GetEventCount("replica.resync_source_damaged"), 0);
}

TEST_P(ResyncDamageTest, S9ResyncKeepsACopyThatMatchesTheStoredHash) {
  Scenario scenario(GetParam(), MakeOptions());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = InterruptResyncOfC(scenario, client);
  RestartResyncFromDamagedPeers(scenario, client);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9ResyncWaitsUntilItsLastIntactCopyIsReadable) {
  Scenario scenario(GetParam(), MakeOptions());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = InterruptResyncOfC(scenario, client);
  scenario.WriteBlocks(client, kJournalBlocks, kResyncedBlockCount, 2);
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) DamageBlock(scenario.GetNode(index), 0);
  scenario.GetControllers().front().Kill();
  scenario.Partition(kFirstGateway, {kC});
  scenario.StartNodes({kC});
  scenario.RunFor(1s);
  scenario.GetNode(kC).GetDisk().GetOptions().read_error_probability = 1;
  scenario.GetNetwork().HealAll();
  scenario.RunFor(45s);
  EXPECT_GT(scenario.GetEventCount("replica.resync_source_damaged"), 0);
  scenario.GetNode(kC).GetDisk().GetOptions().read_error_probability = 0;
  scenario.RunFor(5s);
  scenario.GetControllers().front().Start();
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

void ExpectOutdatedCopyIsStoredAsDamaged(uint64_t seed, const ClusterOptions& options) {
  Scenario scenario(seed, options);
  Client& client = scenario.Attach(kFirstGateway);
  InterruptResyncOfC(scenario, client);
  scenario.WriteBlock(client, 0);
  RestartResyncFromDamagedPeers(scenario, client);
  for (const Member& member : scenario.GetLayout(scenario.GetVolume()).members) {
    HashBlocksRequest request;
    request.replica_id = member.replica_id;
    request.ranges = {{.first = 0, .count = 1}};
    EXPECT_FALSE(scenario.CallStore(member.store, request).value().hashes.at(0).has_value());
  }
  scenario.WriteBlock(client, 0);  // The convergence check reads every block.
}

TEST_P(ResyncDamageTest, S9ResyncDoesNotKeepAnOutdatedCopyWithTheSameCrc) {
  SetCrcCollisions(true);
  for (const uint32_t version : {kMinRunningFormatVersion, kFormatVersion}) {
    SCOPED_TRACE(version);
    ClusterOptions options = MakeOptions();
    options.initial_format_version = version;
    options.controller_count = 0;  // A controller would raise the version.
    ExpectOutdatedCopyIsStoredAsDamaged(GetParam(), options);
  }
  SetCrcCollisions(false);
}

void ExceedSavedEpochCount(Scenario& scenario) {
  for (size_t index = 0; index < kMaxSavedEpochCount + 4; ++index) {
    scenario.RunFor(100ms);
    scenario.Attach(kFirstGateway).session.Close();
  }
  scenario.RunFor(1s);
}

// Stops C for more epochs than its peers remember. Returns the id of a write of block 0 that it
// has.
uint64_t StopCForManyEpochs(Scenario& scenario) {
  const uint64_t write_id = scenario.WriteAndDetach();
  scenario.GetNode(kC).BeginStop();
  ExceedSavedEpochCount(scenario);
  return write_id;
}

// The restart drops the entries that the node has in memory.
void RestartWithDamagedBlock(Scenario& scenario, size_t node_index, uint64_t block) {
  NodeHost& node = scenario.GetNode(node_index);
  node.BeginStop();
  scenario.WaitUntil("a node stops", [&node] { return !node.IsRunning(); });
  DamageBlock(node, block);
  scenario.StartNodes({node_index});
}

TEST_P(ResyncDamageTest, S9ReplicaWithAnUnprovenLogKeepsTheLastIntactCopy) {
  Scenario scenario(GetParam());
  const uint64_t write_id = StopCForManyEpochs(scenario);
  for (const size_t index : {kA, kB}) RestartWithDamagedBlock(scenario, index, 0);
  scenario.StartNodes({kC});
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  EXPECT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST_P(ResyncDamageTest, S9ReplicaWithAnUnprovenLogDoesNotKeepAnOutdatedCopy) {
  Scenario scenario(GetParam());
  StopCForManyEpochs(scenario);
  const uint64_t write_id = scenario.WriteAndDetach();
  RestartWithDamagedBlock(scenario, kA, 0);
  for (const char* peer : {"node0", "node2"}) scenario.GetNetwork().Partition("node1", peer);
  scenario.StartNodes({kC});
  scenario.RunFor(30s);
  EXPECT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  ExpectBlockIsDeferredOnC(scenario, 0);
  scenario.GetNetwork().HealAll();
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST_P(ResyncDamageTest, S9ResyncDefersABlockBesideASuspectOrEmptyDisk) {
  for (const bool is_suspect : {true, false}) {
    SCOPED_TRACE(is_suspect);
    Scenario scenario(GetParam());
    NodeHost& node = scenario.GetNode(kB);
    const DiskImage old_image = is_suspect ? node.GetDisk().TakeSnapshot() : DiskImage();
    const uint64_t write_id = StopCForManyEpochs(scenario);
    Client& writer = scenario.Attach(kFirstGateway);
    scenario.WriteBlocks(writer, 1, kJournalBlocks, 2);
    writer.session.Close();
    scenario.RunFor(5s);
    node.Kill();
    node.GetDisk().RestoreSnapshot(old_image);
    RestartWithDamagedBlock(scenario, kA, 1);
    scenario.StartNodes({kB, kC});
    Client& client = scenario.Attach(kFirstGateway);
    EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
    EXPECT_GT(scenario.GetEventCount("replica.resync_block_deferred"), 0);
    scenario.WriteBlock(client, 1);  // The convergence check reads every block.
  }
}

TEST_P(ResyncDamageTest, S9ResyncDoesNotStartFromAnUnreadableDevice) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.RunFor(5s);
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kA).GetDisk().GetOptions().read_error_probability = 1;
  scenario.StartNodes({kC});
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
  scenario.GetNode(kA).GetDisk().GetOptions().read_error_probability = 0;
  scenario.WriteBlock(client, 0);
  EXPECT_GT(scenario.GetEventCount("replica.resync_ended"), 0);
}

// Leaves C down with the only intact copy of block 0, whose commit it has not learned of. Returns
// the id of that write, once B has finished a resync.
uint64_t DeferBlockOnB(Scenario& scenario) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  scenario.RunFor(1s);
  scenario.GetNode(kB).Kill();
  scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.GetNode(kC).Kill();
  scenario.RunFor(5s);
  RestartWithDamagedBlock(scenario, kA, 0);
  scenario.StartNodes({kB});
  scenario.WriteBlock(client, 1);
  EXPECT_GT(scenario.GetEventCount("replica.resync_block_deferred"), 0);
  client.session.Close();
  scenario.RunFor(1s);
  return write_id;
}

TEST_P(ResyncDamageTest, S9StatusCountsADeferredBlockUntilItIsRepaired) {
  Scenario scenario(GetParam());
  DeferBlockOnB(scenario);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().deferred_block_count, 0);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().deferred_block_count, 1);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().deferred_block_count, 0);
}

// No read and no scrub reaches the block in these tests.
void ExpectRestartKeepsDamage(ClusterOptions options, uint64_t seed, uint64_t damaged_count_on_a) {
  options.node.replica.scrub_bytes_per_second = 0;
  Scenario scenario(seed, options);
  const uint64_t write_id = DeferBlockOnB(scenario);
  scenario.GetNode(kA).Kill();
  scenario.GetNode(kB).Kill();
  scenario.StartNodes({kA});
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().damaged_block_count, damaged_count_on_a);
  scenario.StartNodes({kB});
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().damaged_block_count, 1);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().deferred_block_count, 1);
  scenario.StartNodes({kC});
  Client& client = scenario.Attach(kFirstGateway);  // C needs a writer to commit its last entry.
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().damaged_block_count, 0);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().repaired_block_count, 1);
  scenario.GetNode(kC).Kill();
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9RestartKeepsDamagedAndDeferredBlocks) {
  ExpectRestartKeepsDamage({}, GetParam(), 1);
}

// Format version 3 records no other damage. A controller would raise the version.
TEST_P(ResyncDamageTest, S9RestartFindsTheDeferredBlocksOfFormatVersion3) {
  ExpectRestartKeepsDamage(
      {.initial_format_version = kMinRunningFormatVersion, .controller_count = 0}, GetParam(), 0);
}

TEST_P(ResyncDamageTest, S9RestartKeepsDamageAfterAttachesHaveUsedUpTheirReserve) {
  Scenario scenario(GetParam(), {.volume_block_counts = {256, 4 * kJournalBlocks, 256}});
  Client& client = scenario.Attach(kFirstGateway);
  Client& filler = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  scenario.WriteBlock(client, 0);
  scenario.WriteBlocks(filler, 1, kJournalBlocks, 2);
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) scenario.GetNode(index).GetDisk().SetFileSystemFull(true);
  for (uint64_t block = kJournalBlocks; block < 4 * kJournalBlocks; ++block)
    scenario.BeginWrite(filler, block);
  scenario.RunFor(20s);
  bool is_attached = true;
  for (int count = 0; is_attached; ++count) {
    ASSERT_LT(count, 2000);
    Client& other = scenario.BeginAttach(kSecondGateway, AttachMode::kClient, {}, 2);
    scenario.RunFor(1s);
    is_attached = other.session.IsAttached();
    other.session.Close();
  }
  scenario.GetNode(kC).Kill();
  for (const size_t index : {kA, kB}) DamageBlock(scenario.GetNode(index), 0);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario.RunFor(5s);
  scenario.GetGateway(kFirstGateway).Kill();
  for (const size_t index : {kA, kB}) {
    ASSERT_EQ(scenario.FetchReplicaStatus(index).value().damaged_block_count, 1);
  }
  for (const size_t index : {kA, kB}) {
    scenario.GetNode(index).Kill();
    scenario.GetNode(index).ClearDiskFaults();
  }
  scenario.StartNodes({kA, kB});
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB}) {
    scenario.FetchReplicaStatus(index);  // It may meet the connection from before the power cut.
    EXPECT_EQ(scenario.FetchReplicaStatus(index).value().damaged_block_count, 1);
  }
}

TEST(DamageRecordTest, CoversEveryBlockWithABoundedRegionCount) {
  constexpr uint64_t kStride = 4'294'967;
  DamageRecord record;
  for (uint64_t index = 0; index <= 1000; ++index) record.AddBlock(index * kStride);
  EXPECT_LE(record.region_indexes.size(), DamageRecord::kMaxRegionCount);
  for (uint64_t index = 0; index <= 1000; ++index) EXPECT_FALSE(record.AddBlock(index * kStride));
}

enum class ExtraFault : uint8_t {
  kNone,
  kSecondUnreadableBlock,
  kUnreportedUnreadableBlock,  // As after a restart, its store has not read it.
  kMissingThirdReplica,
  kMissingThirdReplicaAndHole,  // The lagging replica has no earlier version of the block.
};

void ExpectRecoveryKeepsUnreadableBlock(uint64_t seed, ExtraFault fault) {
  Scenario scenario(seed, {.node_count = 5});
  scenario.GetControllers().front().Kill();
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& lagging_node = scenario.GetMemberNode(members[0]);
  NodeHost& source_node = scenario.GetMemberNode(members[1]);
  Client& client = scenario.Attach(kFirstGateway);
  const bool has_hole = fault == ExtraFault::kMissingThirdReplicaAndHole;
  scenario.WriteBlock(client, has_hole ? 1 : 0);
  scenario.RunFor(1s);
  lagging_node.Kill();
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
  scenario.RunFor(5s);
  if (fault == ExtraFault::kMissingThirdReplica || has_hole) {
    const DeleteReplicaRequest request{
        .replica_id = members[2].replica_id,
        .generation = scenario.GetLayout(scenario.GetVolume()).generation,
        .force = true};
    ASSERT_TRUE(scenario.CallStore(members[2].store, request));
  } else {
    scenario.GetMemberNode(members[2]).Kill();
  }
  FailResyncedBlockReads(source_node, 0);
  lagging_node.Start();
  scenario.WriteBlock(client, 1);
  EXPECT_GT(scenario.GetEventCount("replica.resync_block_deferred"), 0);
  client.session.Close();
  const bool has_second_fault = fault == ExtraFault::kSecondUnreadableBlock ||
                                fault == ExtraFault::kUnreportedUnreadableBlock;
  if (has_second_fault) FailResyncedBlockReads(source_node, 2);
  if (fault == ExtraFault::kSecondUnreadableBlock) {
    const ReadBlocksRequest request{.replica_id = members[1].replica_id,
                                    .ranges = {{.first = 2, .count = 1}}};
    ASSERT_TRUE(scenario.CallStore(members[1].store, request));
  }
  scenario.RunFor(10s);
  Simulation& simulation = scenario.GetSimulation();
  const auto plan_recovery = [&] {
    return simulation.RunTask(
        PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  };
  if (has_second_fault) {
    const Result<RecoveryPlan> refusal = plan_recovery();
    ASSERT_FALSE(refusal);
    EXPECT_TRUE(refusal.error().message.contains("may have blocks that the other lacks"));
    lagging_node.Kill();
  }
  const RecoveryPlan plan = plan_recovery().value();
  const RecoveryOptions options{.is_client_stopped = true, .unix_time = scenario.GetUnixTime()};
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), plan, options)));
  source_node.GetDisk().CancelFailures();
  scenario.GetControllers().front().Start();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryPrefersAnUnreadableBlockToADeferredBlock) {
  ExpectRecoveryKeepsUnreadableBlock(GetParam(), ExtraFault::kNone);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryRefusesToRankTwoUnreadableBlocksAndADeferredOne) {
  ExpectRecoveryKeepsUnreadableBlock(GetParam(), ExtraFault::kSecondUnreadableBlock);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryKeepsAnUnreadableBlockBesideAMissingReplica) {
  ExpectRecoveryKeepsUnreadableBlock(GetParam(), ExtraFault::kMissingThirdReplica);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryFindsAnUnreadableBlockThatNoStoreHasReported) {
  ExpectRecoveryKeepsUnreadableBlock(GetParam(), ExtraFault::kUnreportedUnreadableBlock);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryKeepsAnUnreadableBlockThatWasAHoleOnThePeer) {
  ExpectRecoveryKeepsUnreadableBlock(GetParam(), ExtraFault::kMissingThirdReplicaAndHole);
}

// The third replica is missing from its store. One read of the source's block succeeds.
TEST_P(ResyncDamageTest, S9ResyncCopiesOrDefersABlockThatItsSourceCanReadOnce) {
  for (uint32_t read_number = 1; read_number <= kMaxReadNumber; ++read_number) {
    SCOPED_TRACE(read_number);
    Scenario scenario(GetParam(), {.node = {.replica = {.scrub_bytes_per_second = 0}}});
    scenario.GetControllers().front().Kill();
    const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
    NodeHost& source_node = scenario.GetMemberNode(layout.members[0]);
    NodeHost& lagging_node = scenario.GetMemberNode(layout.members[1]);
    Client& client = scenario.Attach(kFirstGateway);
    scenario.WriteBlock(client, 0);
    scenario.RunFor(1s);
    lagging_node.Kill();
    scenario.WriteBlock(client, 0);
    scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
    scenario.RunFor(5s);
    const DeleteReplicaRequest deletion{
        .replica_id = layout.members[2].replica_id, .generation = layout.generation, .force = true};
    ASSERT_TRUE(scenario.CallStore(layout.members[2].store, deletion));
    FailBlockReadsExceptOne(source_node, 0, read_number);
    lagging_node.Start();
    scenario.WriteBlock(client, 1);
    scenario.RunFor(10s);
    const ReplicaStatus status =
        scenario.CallStore(layout.members[1].store, GetStatusRequest()).value().replicas.at(0);
    EXPECT_EQ(status.deferred_block_count, status.damaged_block_count);
    source_node.GetDisk().GetOptions().get_extra_delay = nullptr;
  }
}

enum class LatentFault : uint8_t { kUnreadableOnOne, kUnreadableOnBoth, kRepairable };

// The third replica is lost, and block 0 is damaged on the other two. No store has read the blocks
// that `fault` affects. If `has_lagging_peer`, the second replica lacks the last epoch start.
void ExpectRecoveryKeepsOtherBlocks(uint64_t seed, LatentFault fault, bool has_lagging_peer) {
  Scenario scenario(seed, {.node_count = 5, .node = {.replica = {.scrub_bytes_per_second = 0}}});
  scenario.GetControllers().front().Kill();
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& first_node = scenario.GetMemberNode(members[0]);
  NodeHost& second_node = scenario.GetMemberNode(members[1]);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  const std::array write_ids{scenario.WriteBlock(client, 1), scenario.WriteBlock(client, 2)};
  scenario.WriteBlocks(client, 3, kJournalBlocks, 2);
  scenario.RunFor(5s);
  client.session.Close();
  if (has_lagging_peer) {
    scenario.GetNetwork().Partition(scenario.GetGateway(kFirstGateway).GetName(),
                                    second_node.GetName());
    scenario.RunFor(10s);
    scenario.Attach(kFirstGateway).session.Close();
  }
  scenario.GetMemberNode(members[2]).Kill();
  for (const Member& member : {members[0], members[1]}) {
    DamageBlock(scenario.GetMemberNode(member), 0);
    const ReadBlocksRequest request{.replica_id = member.replica_id,
                                    .ranges = {{.first = 0, .count = 1}}};
    ASSERT_TRUE(scenario.CallStore(member.store, request));
  }
  const auto inject_fault =
      fault == LatentFault::kRepairable ? DamageBlock : FailResyncedBlockReads;
  inject_fault(first_node, 1);
  if (fault != LatentFault::kUnreadableOnOne) inject_fault(second_node, 2);
  scenario.RunFor(10s);
  Simulation& simulation = scenario.GetSimulation();
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  if (fault == LatentFault::kUnreadableOnBoth || has_lagging_peer) {
    EXPECT_TRUE(!plan && plan.error().message.contains("may have blocks that the other lacks"));
  } else {
    const RecoveryOptions options{.is_client_stopped = true, .unix_time = scenario.GetUnixTime()};
    ASSERT_TRUE(
        simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), plan.value(), options)));
    EXPECT_TRUE(fault == LatentFault::kRepairable || plan->survivor == members[1]);
  }
  scenario.ClearFaults();
  Client& next_client = scenario.Attach(kFirstGateway);
  for (const uint64_t block : {1, 2}) {
    EXPECT_EQ(scenario.ReadBlock(next_client, block), write_ids.at(block - 1));
  }
  scenario.WriteBlock(next_client, 0);  // The convergence check reads every block.
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryReadsBothReplicasBeforeItChooses) {
  for (const LatentFault fault :
       {LatentFault::kUnreadableOnOne, LatentFault::kUnreadableOnBoth, LatentFault::kRepairable}) {
    SCOPED_TRACE(std::to_underlying(fault));
    ExpectRecoveryKeepsOtherBlocks(GetParam(), fault, /*has_lagging_peer=*/false);
  }
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryRefusesAFailingDiskBesideAPeerThatCanCatchUp) {
  ExpectRecoveryKeepsOtherBlocks(GetParam(), LatentFault::kUnreadableOnOne,
                                 /*has_lagging_peer=*/true);
}

// C is lost. Only A has an overwrite of block 0, which is damaged. No store has read A's block 1.
TEST_P(ResyncDamageTest, S9ForcedRecoveryScansASurvivorWithADamagedUncommittedEntry) {
  Scenario scenario(GetParam(),
                    {.node_count = 5, .node = {.replica = {.scrub_bytes_per_second = 0}}});
  scenario.GetControllers().front().Kill();
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  const uint64_t write_id = scenario.WriteBlock(client, 1);
  scenario.WriteBlocks(client, 3, kJournalBlocks, 2);
  scenario.RunFor(5s);
  for (const size_t index : {kB, kC}) scenario.GetMemberNode(members[index]).Kill();
  NodeHost& node = scenario.GetMemberNode(members[kA]);
  const std::vector<uint64_t> flushed_offsets = FindBlockOffsets(node.GetDisk(), 0);
  scenario.BeginWrite(client, 0);
  scenario.RunFor(2s);
  client.session.Close();
  node.BeginStop();
  scenario.WaitUntil("A stops", [&node] { return !node.IsRunning(); });
  for (const uint64_t offset : FindBlockOffsets(node.GetDisk(), 0)) {
    if (std::ranges::count(flushed_offsets, offset) > 0) continue;
    for (const uint64_t index : {100, 101}) node.GetDisk().FlipBit(offset + index);
  }
  DamageBlock(node, 1);
  for (const size_t index : {kA, kB}) scenario.GetMemberNode(members[index]).Start();
  scenario.RunFor(5s);
  Client& blocked_client = scenario.BeginAttach(kFirstGateway);
  scenario.RunFor(60s);
  blocked_client.session.Close();
  Simulation& simulation = scenario.GetSimulation();
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_TRUE(plan) << plan.error().message;
  const RecoveryOptions options{.is_client_stopped = true, .unix_time = scenario.GetUnixTime()};
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan, options)));
  scenario.ClearFaults();
  Client& next_client = scenario.Attach(kFirstGateway);
  EXPECT_EQ(scenario.ReadBlock(next_client, 1), write_id);
  scenario.WriteBlock(next_client, 0);  // The convergence check reads every block.
}

TEST_P(ResyncDamageTest, S9DrainKeepsALastCopyWithIntermittentReadErrors) {
  for (uint32_t read_number = 1; read_number <= kMaxReadNumber; ++read_number) {
    SCOPED_TRACE(read_number);
    Scenario scenario(GetParam(),
                      {.node_count = 4, .node = {.replica = {.scrub_bytes_per_second = 0}}});
    const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
    NodeHost& drained_node = scenario.GetMemberNode(members[0]);
    Client& client = scenario.Attach(kFirstGateway);
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
    scenario.RunFor(5s);
    for (const size_t index : {kB, kC}) {
      NodeHost& node = scenario.GetMemberNode(members[index]);
      DamageBlock(node, 0);
      scenario.GetNetwork().Partition(node.GetName(), drained_node.GetName());  // Prevents repairs.
    }
    FailBlockReadsExceptOne(drained_node, 0, read_number);
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        StartDrain(scenario.GetAdminAccess(), NodeNames{drained_node.GetName()}, false)));
    scenario.RunFor(60s);
    drained_node.GetDisk().GetOptions().get_extra_delay = nullptr;
    scenario.ClearFaults();
    EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
  }
}

TEST_P(ResyncDamageTest, S9WaitingResyncNamesEachBlockInTurn) {
  Scenario scenario(GetParam(), {.node_count = 4});
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& drained_node = scenario.GetMemberNode(members[0]);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, kJournalBlocks, 2);
  scenario.RunFor(5s);
  for (const uint64_t block : {0, 5}) {
    FailResyncedBlockReads(drained_node, block);
    for (const size_t index : {kB, kC}) DamageBlock(scenario.GetMemberNode(members[index]), block);
  }
  const WarningLog log;
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      StartDrain(scenario.GetAdminAccess(), NodeNames{drained_node.GetName()}, false)));
  for (const uint64_t block : {0, 5}) {
    scenario.RunFor(30s);
    EXPECT_TRUE(log.GetText().contains(fmt::format("supplied block {},", block))) << log.GetText();
    scenario.WriteBlock(client, block);
  }
}

TEST_P(ResyncDamageTest, S9DrainWaitsUntilTheLastIntactCopyIsReadable) {
  Scenario scenario(GetParam(), {.node_count = 4});
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& drained_node = scenario.GetMemberNode(members[0]);
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
  scenario.RunFor(5s);
  FailResyncedBlockReads(drained_node, 0);
  for (const size_t index : {kB, kC}) DamageBlock(scenario.GetMemberNode(members[index]), 0);
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      StartDrain(scenario.GetAdminAccess(), NodeNames{drained_node.GetName()}, false)));
  scenario.RunFor(20s);
  EXPECT_GT(scenario.GetEventCount("replica.resync_source_damaged"), 0);
  drained_node.GetDisk().CancelFailures();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).FindMember(members[0].replica_id), nullptr);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9DeferredBlockCanBeOverwritten) {
  Scenario scenario(GetParam());
  DeferBlockOnB(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9UnprovenLogKeepsTheEntryOfADeferredBlock) {
  for (const size_t stopped_index : {kA, kB}) {
    Scenario scenario(GetParam());
    const uint64_t write_id = DeferBlockOnB(scenario);
    ExceedSavedEpochCount(scenario);
    scenario.GetNode(stopped_index).Kill();
    scenario.StartNodes({kC});
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
    EXPECT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  }
}

constexpr uint64_t kLargeBlockCount = 128 * kJournalBlocks;

// Discards every second block, until A and B have coarsened their change records. These then
// cover block 0, which is unchanged.
void CoarsenChangeRecords(Scenario& scenario, Client& client) {
  const uint64_t end_count = scenario.GetEventCount("store.change_record_coarsened") + 2;
  for (uint64_t index = 0; !scenario.HasViolation() &&
                           scenario.GetEventCount("store.change_record_coarsened") < end_count;) {
    for (const uint64_t end_index = index + 256; index < end_index; ++index) {
      const uint64_t block = (2 * index + 1) % kLargeBlockCount;
      client.session.Submit(
          {RequestKind::kWriteZeroes, {block * kCellsPerBlock, (block + 1) * kCellsPerBlock}});
    }
    scenario.WaitUntilIdle(client);
  }
}

// An unproven log makes C compare every block.
void ExpectResyncKeepsDeferredBlock(uint64_t seed, bool is_full_resync) {
  Scenario scenario(seed, {.volume_block_counts = {kLargeBlockCount}});
  const uint64_t write_id = DeferBlockOnB(scenario);
  if (is_full_resync) ExceedSavedEpochCount(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  CoarsenChangeRecords(scenario, client);
  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kC});
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_full") > 0, is_full_resync);
  EXPECT_GT(scenario.GetEventCount("replica.resync_stored_hash_matched"), 0);
}

TEST_P(ResyncDamageTest, S9ResyncKeepsABlockThatItsOnlySourceHasDeferred) {
  ExpectResyncKeepsDeferredBlock(GetParam(), /*is_full_resync=*/false);
}

TEST_P(ResyncDamageTest, S9FullResyncKeepsABlockThatItsOnlySourceHasDeferred) {
  ExpectResyncKeepsDeferredBlock(GetParam(), /*is_full_resync=*/true);
}

TEST_P(ResyncDamageTest, S9ResyncKeepsItsUnreadableCopyOfADeferredBlock) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kLargeBlockCount}});
  const uint64_t write_id = DeferBlockOnB(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  CoarsenChangeRecords(scenario, client);
  scenario.Partition(kFirstGateway, {kC});
  scenario.StartNodes({kC});
  scenario.RunFor(1s);
  scenario.GetNode(kC).GetDisk().GetOptions().read_error_probability = 1;
  scenario.GetNetwork().HealAll();
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 1; });
  scenario.GetNode(kC).GetDisk().GetOptions().read_error_probability = 0;
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// The copy on A may be unreadable only for a while, and a finished replacement lets A be replaced.
TEST_P(ResyncDamageTest, S9LearnerDoesNotCopyADeferredBlockAsDamaged) {
  Scenario scenario(GetParam());
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  const Member& member = *layout.FindMember(scenario.FetchReplicaStatus(kC).value().replica_id);
  DeferBlockOnB(scenario);
  for (const char* peer : {"node0", "node1"}) scenario.GetNetwork().Partition("node2", peer);
  scenario.StartNodes({kC});
  scenario.RunFor(10s);
  const DeleteReplicaRequest request{
      .replica_id = member.replica_id, .generation = layout.generation, .force = true};
  ASSERT_TRUE(scenario.CallStore(member.store, request));
  scenario.GetNetwork().HealAll();
  scenario.RunFor(20s);
  const VolumeStatus status = scenario.FetchClusterStatus().value().volumes.at(0);
  EXPECT_TRUE(std::ranges::any_of(status.members, [](const MemberStatus& other) {
    return other.replica && other.replica->is_resync_blocked;
  }));
  scenario.WriteAndDetach();
}

TEST_P(ResyncDamageTest, S9OverwrittenBlockIsNoLongerDeferred) {
  Scenario scenario(GetParam());
  DeferBlockOnB(scenario);
  const uint64_t write_id = scenario.WriteAndDetach();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
  RestartWithDamagedBlock(scenario, kB, 0);
  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kC});
  scenario.WriteBlock(client, 1);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_stored_hash_matched"), 0);
  scenario.StartNodes({kA});
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9ForcedRecoveryEndsAReplacementThatWaitsForADeferredBlock) {
  Scenario scenario(GetParam());
  DeferBlockOnB(scenario);
  Simulation& simulation = scenario.GetSimulation();
  scenario.GetNode(kC).GetDisk().Wipe();
  scenario.StartNodes({kC});
  scenario.RunFor(30s);
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_TRUE(plan);
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan)));
  scenario.WriteAndDetach();
}

bool HasBlockedResync(Scenario& scenario) {
  const VolumeStatus status = scenario.FetchClusterStatus().value().volumes.at(0);
  return std::ranges::any_of(status.members, [](const MemberStatus& member) {
    return member.replica && member.replica->is_resync_blocked;
  });
}

// `node` has the only intact copy of block 0, which holds `write_id`, and cannot read it. The wait
// ends with the fault, or with a write of the block if `overwrites_block`.
void ExpectResyncWaitsForReadError(Scenario& scenario, Client& client, NodeHost& node,
                                   uint64_t write_id, bool overwrites_block) {
  scenario.RunFor(2min);
  EXPECT_TRUE(HasBlockedResync(scenario));
  scenario.WriteBlock(client, 1);
  if (overwrites_block) {
    write_id = scenario.WriteBlock(client, 0);
  } else {
    node.GetDisk().CancelFailures();
  }
  scenario.RunFor(30s);
  EXPECT_FALSE(HasBlockedResync(scenario));
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(ResyncDamageTest, S9DrainKeepsAnUnreadableLastCopyWithoutATimeout) {
  for (const bool overwrites_block : {false, true}) {
    Scenario scenario(GetParam(), {.node_count = 4});
    const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
    NodeHost& drained_node = scenario.GetMemberNode(members[0]);
    Client& client = scenario.Attach(kFirstGateway);
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
    scenario.RunFor(5s);
    FailResyncedBlockReads(drained_node, 0);
    for (const size_t index : {kB, kC}) DamageBlock(scenario.GetMemberNode(members[index]), 0);
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        StartDrain(scenario.GetAdminAccess(), NodeNames{drained_node.GetName()}, false)));
    ExpectResyncWaitsForReadError(scenario, client, drained_node, write_id, overwrites_block);
    EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).FindMember(members[0].replica_id), nullptr);
  }
}

TEST_P(ResyncDamageTest, S9ResyncKeepsItsUnreadableLastCopyWithoutATimeout) {
  for (const bool overwrites_block : {false, true}) {
    Scenario scenario(GetParam(), MakeOptions());
    Client& client = scenario.Attach(kFirstGateway);
    const uint64_t write_id = InterruptResyncOfC(scenario, client);
    scenario.WriteBlocks(client, kJournalBlocks, kResyncedBlockCount, 2);
    scenario.RunFor(5s);
    for (const size_t index : {kA, kB}) DamageBlock(scenario.GetNode(index), 0);
    FailResyncedBlockReads(scenario.GetNode(kC), 0);
    scenario.StartNodes({kC});
    ExpectResyncWaitsForReadError(scenario, client, scenario.GetNode(kC), write_id,
                                  overwrites_block);
  }
}

TEST_P(ResyncDamageTest, S9DrainEndsIfTheLastCopyOfADeferredBlockIsDamaged) {
  Scenario scenario(GetParam(), {.node_count = 4});
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& source_node = scenario.GetMemberNode(members[0]);
  NodeHost& lagging_node = scenario.GetMemberNode(members[1]);
  NodeHost& absent_node = scenario.GetMemberNode(members[2]);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, lagging_node);
  scenario.WriteBlocks(client, 1, kJournalBlocks, 2);
  scenario.RunFor(5s);
  absent_node.Kill();
  for (NodeHost* node : {&source_node, &absent_node}) DamageBlock(*node, 0);
  lagging_node.Start();
  scenario.WriteBlock(client, 1);
  EXPECT_GT(scenario.GetEventCount("replica.resync_block_deferred"), 0);
  absent_node.Start();
  scenario.RunFor(10s);
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      StartDrain(scenario.GetAdminAccess(), NodeNames{source_node.GetName()}, false)));
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).FindMember(members[0].replica_id), nullptr);
  scenario.WriteBlock(client, 0);  // The convergence check reads every block.
}

// In the end, only the mark on B proves that the copy on C is current.
TEST_P(ResyncDamageTest, S9SecondResyncKeepsABlockDeferred) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kLargeBlockCount}});
  const uint64_t write_id = DeferBlockOnB(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kB).Kill();
  scenario.Partition(kFirstGateway, {kC});
  scenario.StartNodes({kC});
  FailResyncedBlockReads(scenario.GetNode(kC), 0);
  scenario.GetNetwork().HealAll();
  CoarsenChangeRecords(scenario, client);
  scenario.StartNodes({kB});
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.GetEventCount("replica.block_repaired"), 0);
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().deferred_block_count, 1);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kC).GetDisk().CancelFailures();
  CoarsenChangeRecords(scenario, client);
  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kC});
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// C defers block 0, and the epoch changes before it reaches the block that B has deferred.
TEST_P(ResyncDamageTest, S9SecondDeferralKeepsTheProofOfTheFirst) {
  Scenario scenario(GetParam(), {.volume_block_counts = {kLargeBlockCount},
                                 .node = {.replica = {.resync_bytes_per_second = kMiB}}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kB).Kill();
  const uint64_t write_id = scenario.WriteBlock(client, kLateBlock);
  scenario.WriteBlocks(client, 0, kLateBlock);
  scenario.RunFor(5s);
  scenario.GetNode(kC).Kill();
  RestartWithDamagedBlock(scenario, kA, kLateBlock);
  scenario.StartNodes({kB});
  scenario.WriteBlock(client, 0);
  ASSERT_EQ(scenario.GetEventCount("replica.resync_block_deferred"), 1);
  CoarsenChangeRecords(scenario, client);
  scenario.WriteBlocks(client, 1, kLateBlock);
  scenario.RunFor(5s);
  scenario.GetNode(kA).Kill();
  DamageBlock(scenario.GetNode(kB), 0);
  scenario.StartNodes({kC});
  scenario.WaitUntil("C defers block 0",
                     [&] { return scenario.GetEventCount("replica.resync_block_deferred") > 1; });
  scenario.GetGateway(kFirstGateway).Kill();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), kLateBlock),
            write_id);
}

TEST_P(ResyncDamageTest, S9ResyncOfAnUnprovenLogDoesNotStartFromAnUnreadableDevice) {
  Scenario scenario(GetParam());
  const uint64_t write_id = StopCForManyEpochs(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kA).GetDisk().GetOptions().read_error_probability = 1;
  scenario.StartNodes({kC});
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
  scenario.GetNode(kA).GetDisk().GetOptions().read_error_probability = 0;
  scenario.WriteBlock(client, 1);
  EXPECT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// A's damaged block 0 is in one chunk with blocks at and beyond the end of C.
TEST_P(ResyncDamageTest, DamageScanReadsAPeerThatMissedAResize) {
  Scenario scenario(GetParam(), MakeOptions());
  Simulation& simulation = scenario.GetSimulation();
  const ClusterAccess access = scenario.GetAdminAccess();
  const CheckedVolume& volume = scenario.GetVolume();
  scenario.WriteAndDetach();
  scenario.GetControllers().front().Kill();
  scenario.GetNode(kC).Kill();
  const VolumeLayout layout = scenario.CommitResize(16);
  simulation.RunTask(SendLayout(access.stores, layout.members, layout));
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, kResyncedBlockCount - 1, kResyncedBlockCount + 1);
  scenario.WriteBlock(client, volume.block_count - 1);
  scenario.WriteBlock(client, 0);  // A would repair an unchanged block from C.
  client.session.Close();
  scenario.RunFor(5s);
  scenario.GetNode(kB).Kill();
  RestartWithDamagedBlock(scenario, kA, 0);
  scenario.StartNodes({kC});
  scenario.RunFor(3s);
  const std::vector<MemberStatus> members =
      scenario.FetchClusterStatus().value().volumes.at(0).members;
  const auto get_member = [&](size_t node_index) {
    return *std::ranges::find(members, scenario.GetNode(node_index).GetName(),
                              &MemberStatus::node_name);
  };
  for (const auto& [scanned_index, peer_index] : {std::pair(kA, kC), std::pair(kC, kA)}) {
    const Result<bool> has_exclusive_damage = simulation.RunTask(
        ScanForExclusiveDamage(access.stores, scenario.GetLayout(scenario.GetVolume()),
                               get_member(scanned_index), {get_member(peer_index)}));
    ASSERT_TRUE(has_exclusive_damage) << has_exclusive_damage.error().message;
    EXPECT_EQ(*has_exclusive_damage, scanned_index == kA);
  }
}

}  // namespace
}  // namespace walbd::sim
