// Faults of one store, as the clients of a whole cluster see them.

#include <array>
#include <map>
#include <vector>

#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class StoreFaultTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, StoreFaultTest, ScenarioTest::GetSeeds());

TEST_P(StoreFaultTest, S1FullJournalWithEpochChangesAndResync) {
  ClusterOptions options;
  options.node.replica.resync_bytes_per_second = kMiB;
  Scenario scenario(GetParam(), options);
  scenario.ForceResync(scenario.Attach(kFirstGateway), kC);
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation type, uint64_t, uint64_t) {
      return type == DiskOperation::kSync ? 50ms : 0ms;
    };
  }
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  const uint64_t earlier_delay_ns = scenario.FetchStatistics(kA).throttle_delay_ns;
  for (size_t epoch = 0; epoch < 6; ++epoch) {
    Client& client = scenario.Attach(epoch % 2, AttachMode::kForced,
                                     {.queue_depth = 64, .multi_block_probability = 1});
    client.workload.AddRequests(1000);
    scenario.WaitUntil("requests complete in the new epoch",
                       [&] { return client.session.GetCompletedCount() >= 400; });
  }
  EXPECT_GT(scenario.FetchStatistics(kA).throttle_delay_ns, earlier_delay_ns);
}

TEST_P(StoreFaultTest, S7FileSystemFillsUnderOneStoreAndThenUnderAll) {
  Scenario scenario(GetParam(), {.volume_block_counts = {8 * kJournalBlocks}});
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {.read_probability = 0});
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.GetNode(kC).GetDisk().SetFileSystemFull(true);
  scenario.WriteBlocks(client, 1, 2 * kJournalBlocks);
  EXPECT_GT(scenario.GetEventCount("disk.no_space"), 0);

  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(true);
  for (uint64_t block = 2 * kJournalBlocks; block < 4 * kJournalBlocks; ++block) {
    scenario.BeginWrite(client, block);
  }
  scenario.RunFor(20s);
  ASSERT_GT(client.session.GetPendingCount(), 0);
  bool has_read = false;
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)}, [&] { has_read = true; });
  scenario.WaitUntil("a read completes", [&] { return has_read; });
  EXPECT_EQ(client.session.GetLastReadContent(), write_id);

  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(false);
  scenario.WaitUntilIdle(client);
}

TEST_P(StoreFaultTest, S7ReadCompletesWhileAnOverlappingUnalignedWriteWaitsForSpace) {
  Scenario scenario(GetParam(), {.volume_block_counts = {8 * kJournalBlocks}});
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(true);
  for (uint64_t block = 2; block < 4 * kJournalBlocks; ++block) scenario.BeginWrite(client, block);
  client.session.Submit({RequestKind::kWrite, {0, kCellsPerBlock + 1}});
  scenario.RunFor(20s);
  bool has_read = false;
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)}, [&] { has_read = true; });
  scenario.WaitUntil("the read completes", [&] { return has_read; });
  EXPECT_EQ(client.session.GetLastReadContent(), write_id);

  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().SetFileSystemFull(false);
  scenario.WaitUntilIdle(client);
}

TEST_P(StoreFaultTest, S8DiscardsRaceWithCrashAndResyncOnFullStore) {
  ClusterOptions options{.volume_block_counts = {}};
  options.node.disk_size = 48 * kMiB;
  options.node.replica.resync_bytes_per_second = 16 * kMiB;
  Scenario scenario(GetParam(), options);
  // The largest volume that fits.
  uint64_t block_count = scenario.FetchStatistics(kA).capacity_bytes / kBlockSize;
  while (!scenario.GetSimulation().RunTask(scenario.AddVolume(block_count))) {
    ASSERT_GT(block_count, 256);
    block_count -= 256;
  }
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient,
                                   {.zero_probability = 0.3,
                                    .unaligned_probability = 0.2,
                                    .multi_block_probability = 0.5,
                                    .max_request_blocks = 64});
  scenario.ForceResync(client, kC);
  scenario.StartNodes({kC});
  for (const size_t node_index : {kA, kC, kB, kC}) {
    client.workload.AddRequests(300);
    scenario.RunFor(scenario.GetSimulation().GetRandom().GenerateDuration(1ms, 20ms));
    scenario.GetNode(node_index).Kill();
    scenario.StartNodes({node_index});
    scenario.WaitUntilIdle(client);
  }
  scenario.WriteBlocks(client, 0, block_count);
}

// Leaves entries in C's journal that are not flushed, and are older than its published progress.
void WriteUnflushedEntries(Scenario& scenario, Client& client) {
  scenario.GetNode(kC).GetDisk().GetOptions().get_extra_delay =
      [](DiskOperation type, uint64_t, uint64_t) { return type == DiskOperation::kSync ? 1h : 0h; };
  for (uint64_t block = 0; block < 4; ++block) scenario.WriteBlock(client, block);
  scenario.RunFor(5s);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kC).ClearDiskFaults();
}

TEST_P(StoreFaultTest, S9DamagedBlocksAreServedFromPeerAndRepaired) {
  // The convergence check writes the last block, so that one is left out.
  Scenario scenario(GetParam(), {.volume_block_counts = {65}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 64);
  scenario.RunFor(5s);
  Disk& disk = scenario.GetNode(kC).GetDisk();
  for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
    disk.FlipBit(offset + 100);
  }
  for (uint64_t block = 0; block < 64; ++block) scenario.ReadBlock(client, block);
  CheckConvergence(scenario);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value_or(ReplicaStatus()).repaired_block_count, 64);
}

TEST_P(StoreFaultTest, S9DamagedJournalPayloadIsFetchedFromPeer) {
  Scenario scenario(GetParam(), {.volume_block_counts = {64}});
  Client& client = scenario.Attach(kFirstGateway);
  WriteUnflushedEntries(scenario, client);
  Disk& disk = scenario.GetNode(kC).GetDisk();
  const std::vector<uint64_t> offsets = ListBlockOffsets(disk, BlockClass::kGuestData);
  ASSERT_GE(offsets.size(), 4);
  for (const uint64_t offset : offsets) disk.FlipBit(offset + 100);
  scenario.StartNodes({kC});
  scenario.RunWorkload(client, 100);
}

// The superblock copies, checkpoints and journal headers are the blocks that hold no guest data.
TEST_P(StoreFaultTest, S9EachMetadataBlockIsDamagedInTurn) {
  for (size_t index = 0; !HasFailure(); index += kIsSanitized ? 3 : 1) {
    Scenario scenario(GetParam(), {.volume_block_counts = {64}});
    Client& client = scenario.Attach(kFirstGateway);
    scenario.WriteBlocks(client, 0, 64);
    scenario.RunFor(5s);
    WriteUnflushedEntries(scenario, client);
    Disk& disk = scenario.GetNode(kC).GetDisk();
    const std::vector<uint64_t> offsets = ListBlockOffsets(disk, BlockClass::kMetadata);
    ASSERT_GE(offsets.size(), 4);
    if (index >= offsets.size()) break;
    SCOPED_TRACE(fmt::format("offset {}", offsets[index]));
    disk.FlipBit(offsets[index] + (GetParam() * 8) + 1);
    scenario.GetNode(kC).Start();
    scenario.RunWorkload(client, 100);
  }
}

// C resyncs while A, which has the only good copies, is down. Then A must resync too.
TEST_P(StoreFaultTest, S9DamageDoesNotSpreadThroughTwoResyncs) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.RunFor(5s);
  Disk& disk = scenario.GetNode(kB).GetDisk();
  for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData))
    disk.FlipBit(offset + 100);
  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kC});
  for (uint64_t count = 0; count < 2 * kJournalBlocks; ++count) scenario.BeginWrite(client, 0);
  scenario.RunFor(20s);
}

// One replica has never held data. The only good copies are on a node that is down for longer than
// `node_down_timeout`.
TEST_P(StoreFaultTest, S9LastGoodCopyIsNotReplacedWhileItsNodeIsDown) {
  Scenario scenario(GetParam(), {.node_count = 4, .controller = {.node_down_timeout = 20s}});
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  NodeHost& good_node = scenario.GetMemberNode(layout.members[0]);
  NodeHost& empty_node = scenario.GetMemberNode(layout.members[1]);
  Disk& damaged_disk = scenario.GetMemberNode(layout.members[2]).GetDisk();
  empty_node.Kill();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, kJournalBlocks, 2);
  scenario.RunFor(2s);
  for (const uint64_t offset : ListBlockOffsets(damaged_disk, BlockClass::kGuestData))
    damaged_disk.FlipBit(offset + 100);
  good_node.Kill();
  empty_node.Start();
  scenario.RunFor(120s);
}

TEST_P(StoreFaultTest, S9ForcedRecoveryFinishesFromADamagedSurvivor) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, kJournalBlocks, 2);
  client.session.Close();
  scenario.RunFor(5s);
  scenario.CutAllPower();
  Disk& disk = scenario.GetNode(kA).GetDisk();
  for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
    if (offset > 2 * kMinJournalSize) disk.FlipBit(offset + 100);  // In the block region.
  }
  for (const size_t index : {kB, kC}) scenario.GetNode(index).GetDisk().Wipe();
  scenario.StartNodes({kA, kB, kC});
  scenario.RunFor(10s);  // The operator's connections from before the power cut time out.
  Simulation& simulation = scenario.GetSimulation();
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_TRUE(plan);
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan)));
  scenario.WriteBlocks(scenario.Attach(kFirstGateway), 0, kJournalBlocks);
  EXPECT_GT(scenario.GetEventCount("replica.resync_source_damaged"), 0);
}

// Damages a write of block 0 that only A has, and replaces the disk of C. Returns the write's id.
uint64_t DamageUncommittedEntry(Scenario& scenario, uint64_t damaged_byte_count) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(1s);
  for (const size_t index : {kB, kC}) scenario.GetNode(index).Kill();
  const uint64_t write_id = scenario.BeginWrite(client, 0);
  scenario.RunFor(2s);
  client.session.Close();
  NodeHost& node = scenario.GetNode(kA);
  node.BeginStop();
  scenario.WaitUntil("A stops", [&node] { return !node.IsRunning(); });
  for (const uint64_t offset : ListBlockOffsets(node.GetDisk(), BlockClass::kGuestData)) {
    for (uint64_t index = 0; index < damaged_byte_count; ++index)
      node.GetDisk().FlipBit(offset + 100 + index);
  }
  scenario.GetNode(kC).GetDisk().Wipe();
  scenario.StartNodes({kA, kB, kC});
  return write_id;
}

TEST_P(StoreFaultTest, S9OneDamagedByteOfAnUncommittedEntryIsCorrected) {
  Scenario scenario(GetParam());
  const uint64_t write_id = DamageUncommittedEntry(scenario, 1);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST_P(StoreFaultTest, S9DamagedUncommittedEntryIsReportedAndAllowsAForcedRecovery) {
  Scenario scenario(GetParam());
  DamageUncommittedEntry(scenario, 2);
  scenario.RunFor(60s);
  const VolumeStatus status = scenario.FetchClusterStatus().value().volumes.at(0);
  EXPECT_EQ(status.health, Health::kUnavailable);
  EXPECT_TRUE(status.problem.contains("damaged write")) << status.problem;
  EXPECT_TRUE(status.problem.contains("force-recover")) << status.problem;
  Simulation& simulation = scenario.GetSimulation();
  const Result<RecoveryPlan> plan =
      simulation.RunTask(PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_TRUE(plan);
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan)));
  scenario.WriteAndDetach();
}

// A resync's copies are in checkpoints only, so the journal cannot make up for a lost checkpoint.
TEST_P(StoreFaultTest, S9BothCopiesOfEachCheckpointAreDamagedInTurn) {
  for (size_t index = 0; !HasFailure(); ++index) {
    Scenario scenario(GetParam(), {.volume_block_counts = {256}});
    Client& client = scenario.Attach(kFirstGateway);
    scenario.ForceResync(client, kC);
    scenario.StartNodes({kC});
    scenario.RunFor(5s);
    scenario.GetNode(kC).Kill();
    Disk& disk = scenario.GetNode(kC).GetDisk();
    std::map<std::vector<uint8_t>, std::vector<uint64_t>> offsets_by_content;
    for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kMetadata)) {
      // The blocks before the end of the journal are not checkpoints.
      if (offset > kMinJournalSize)
        offsets_by_content[disk.ReadBytes(offset, kBlockSize)].push_back(offset);
    }
    std::erase_if(offsets_by_content, [](const auto& entry) { return entry.second.size() != 2; });
    ASSERT_GE(offsets_by_content.size(), 3);
    if (index == offsets_by_content.size()) break;
    for (const uint64_t offset : std::next(offsets_by_content.begin(), index)->second)
      disk.FlipBit(offset + 1);
  }
}

TEST_P(StoreFaultTest, S11UncommittedTailOutlastsTenJournalWraps) {
  Scenario scenario(GetParam(), {.volume_block_counts = {64, kJournalBlocks}});
  scenario.GetControllers().front().Kill();  // It would commit the tail.
  Client& dying_client = scenario.Attach(kFirstGateway);
  scenario.Partition(kFirstGateway, {kB, kC});
  std::array<uint64_t, 32> write_ids{};
  for (uint64_t block = 0; block < 32; ++block) {
    write_ids[block] = scenario.BeginWrite(dying_client, block);
  }
  scenario.RunFor(1s);
  scenario.GetGateway(kFirstGateway).Kill();

  Client& busy_client = scenario.Attach(kSecondGateway, AttachMode::kClient, {}, 1);
  scenario.WriteBlocks(busy_client, 0, kJournalBlocks, 10);
  EXPECT_LT(busy_client.session.GetMaxLatency(), kMaxStall);
  EXPECT_GE(scenario.FetchStatistics(kA).spilled_bytes, 32 * kBlockSize);

  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kA});
  scenario.GetNode(kC).Kill();  // The quorum must include A.
  Client& next_client = scenario.Attach(kSecondGateway, AttachMode::kForced);
  for (uint64_t block = 0; block < 32; ++block) {
    EXPECT_EQ(scenario.ReadBlock(next_client, block), write_ids[block]);
  }
}

TEST_P(StoreFaultTest, S7NewClientReadsWithOneNodeDownAndOneFileSystemFull) {
  Scenario scenario(GetParam(), {.volume_block_counts = {8 * kJournalBlocks}});
  Client& writer = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(writer, 0);
  scenario.GetNode(kA).Kill();
  scenario.GetNode(kB).GetDisk().SetFileSystemFull(true);
  for (uint64_t block = 1; writer.session.GetPendingCount() == 0; scenario.RunFor(1s)) {
    for (int count = 0; count < 16; ++count) scenario.BeginWrite(writer, block++);
  }
  scenario.GetGateway(kFirstGateway).Kill();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), 0), write_id);
}

TEST_P(StoreFaultTest, UnalignedDiscardOfAHoleAllocatesNothing) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  CellRange cells = CellRange::FromBlocks(0, 4);
  ++cells.begin;
  client.session.Submit({RequestKind::kWriteZeroes, cells}, [] {});
  scenario.WaitUntilIdle(client);
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.FetchStatistics(kA).allocated_bytes, 0);
}

TEST_P(StoreFaultTest, S9ScrubReachesTheEndOfAReplicaAcrossRestarts) {
  ClusterOptions options{.volume_block_counts = {2048}};
  options.node.replica.scrub_interval = 1s;
  options.node.replica.scrub_bytes_per_second = 256 * kKiB;  // A pass takes 32 s.
  Scenario scenario(GetParam(), options);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 2046);
  const uint64_t write_id = scenario.WriteBlock(client, 2046);
  scenario.RunFor(2s);
  Disk& disk = scenario.GetNode(kC).GetDisk();
  for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
    if (GetTaggedWriteId(ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize))) == write_id)
      disk.FlipBit(offset + 100);
  }
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    scenario.GetNode(kC).Kill();
    scenario.StartNodes({kC});
    scenario.RunFor(12s);
  }
  EXPECT_GT(scenario.GetEventCount("replica.scrub_found_damage"), 0);
}

}  // namespace
}  // namespace walbd::sim
