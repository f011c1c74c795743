// Reads from replicas that have damaged blocks or are overloaded.

#include <malloc.h>

#include <functional>

#include "controller/attachment_admin.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"
#include "writer/quorum_reader.h"

namespace walbd::sim {
namespace {

class ReplicaReadTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaReadTest, ScenarioTest::GetSeeds());

// Every read of `block` fails, even after a repair, until the disk's faults are cleared.
void FailBlockReads(NodeHost& node, uint64_t block) {
  Disk& disk = node.GetDisk();
  std::vector<uint64_t> offsets = ListBlockOffsets(disk, BlockClass::kGuestData);
  std::erase_if(offsets, [&](uint64_t offset) {
    return GetTaggedBlock(ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize))) != block;
  });
  ASSERT_FALSE(offsets.empty());
  for (const uint64_t offset : offsets) disk.FailNextReads(offset, UINT32_MAX);
}

// Makes block i unreadable on node i.
Client& AttachWithDistinctBadBlocks(Scenario& scenario) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 4);
  scenario.RunFor(5s);
  for (const size_t index : {kA, kB, kC}) FailBlockReads(scenario.GetNode(index), index);
  return client;
}

TEST_P(ReplicaReadTest, S9ReadMergesTheIntactBlocksOfSeveralReplicas) {
  Scenario scenario(GetParam());
  Client& client = AttachWithDistinctBadBlocks(scenario);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0, 8)});
  scenario.WaitUntilIdle(client);
  EXPECT_GT(scenario.GetEventCount("writer.unusable_read_reply"), 0);
}

TEST_P(ReplicaReadTest, S9QuorumReadMergesTheIntactBlocksOfSeveralReplicas) {
  Scenario scenario(GetParam());
  AttachWithDistinctBadBlocks(scenario);
  StoreClient& store_client = scenario.GetAdmin().GetStoreClient();
  const QuorumSample sample = scenario.GetSimulation().RunTask(
      SampleQuorum(store_client, scenario.GetLayout(scenario.GetVolume())));
  std::vector<BlockRange> holes;
  const Result<Buffer> data = scenario.GetSimulation().RunTask(
      ReadAfterBarrier(store_client, sample, 0, 4 * kBlockSize, holes));
  ASSERT_TRUE(data);
  for (uint64_t block = 0; block < 4; ++block) {
    EXPECT_EQ(GetTaggedBlock(ReadContentTag(data->data() + block * kBlockSize)), block);
  }
}

Client& AttachWithFlushedBlock(Scenario& scenario) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  scenario.WriteBlocks(client, 8, kJournalBlocks);  // Block 0 is no longer in memory.
  scenario.RunFor(5s);
  return client;
}

void ExpectReadOutlastsBriefErrors(Scenario& scenario, Client& client) {
  for (NodeHost& node : scenario.GetNodes()) FailBlockReads(node, 0);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario.RunFor(1s);
  EXPECT_FALSE(client.workload.IsIdle());
  scenario.GetNode(kB).ClearDiskFaults();
  scenario.WaitUntilIdle(client);
}

TEST_P(ReplicaReadTest, S9BriefReadErrorsOnAllDisksFailNoRead) {
  Scenario scenario(GetParam());
  ExpectReadOutlastsBriefErrors(scenario, AttachWithFlushedBlock(scenario));
}

TEST_P(ReplicaReadTest, S9BriefReadErrorsOnAllDisksFailNoReadOfADestination) {
  Scenario scenario(GetParam());
  AttachWithFlushedBlock(scenario);
  Simulation& simulation = scenario.GetSimulation();
  CheckedVolume& volume = scenario.GetVolume();
  const std::string& gateway_name = scenario.GetGateway(kSecondGateway).GetName();
  volume.handover_destinations.insert(gateway_name);
  ASSERT_TRUE(
      simulation.RunTask(StartHandover(scenario.GetAdminAccess(), volume.name, gateway_name)));
  ExpectReadOutlastsBriefErrors(scenario, scenario.Attach(kSecondGateway));
  EXPECT_EQ(scenario.GetEventCount("writer.read_beside_owner"), 1);
  ASSERT_TRUE(simulation.RunTask(EndHandover(scenario.GetAdminAccess(), volume.name)));
}

TEST_P(ReplicaReadTest, S9ReadWaitsWhileAllDevicesFailEveryRead) {
  for (const bool is_destination : {false, true}) {
    SCOPED_TRACE(is_destination);
    Scenario scenario(GetParam());
    Client* client = &AttachWithFlushedBlock(scenario);
    Simulation& simulation = scenario.GetSimulation();
    CheckedVolume& volume = scenario.GetVolume();
    const std::string& gateway_name = scenario.GetGateway(kSecondGateway).GetName();
    volume.handover_destinations.insert(gateway_name);
    ASSERT_TRUE(
        simulation.RunTask(StartHandover(scenario.GetAdminAccess(), volume.name, gateway_name)));
    if (is_destination) client = &scenario.Attach(kSecondGateway);
    for (NodeHost& node : scenario.GetNodes())
      node.GetDisk().GetOptions().read_error_probability = 1;
    client->session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
    scenario.RunFor(60s);
    EXPECT_FALSE(client->workload.IsIdle());
    for (NodeHost& node : scenario.GetNodes()) node.ClearDiskFaults();
    scenario.WaitUntilIdle(*client);
    scenario.RunFor(5s);
    ASSERT_TRUE(simulation.RunTask(EndHandover(scenario.GetAdminAccess(), volume.name)));
  }
}

TEST_P(ReplicaReadTest, WaitingReadRetainsNoCompletedReads) {
  constexpr size_t kReadCount = 10'000;
  bool is_read_complete = false;
  Scenario scenario(GetParam());
  Client& client = AttachWithFlushedBlock(scenario);
  scenario.GetNode(kC).Kill();
  const auto measure_heap_growth = [&] {
    const size_t initial_bytes = mallinfo2().uordblks;
    for (size_t index = 0; index < kReadCount; ++index) {
      is_read_complete = false;
      client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(1)},
                            [&is_read_complete] { is_read_complete = true; });
      scenario.WaitUntil("block 1 is read", [&] { return is_read_complete; });
    }
    return std::max(mallinfo2().uordblks, initial_bytes) - initial_bytes;
  };
  const size_t baseline_bytes = measure_heap_growth();
  for (const size_t index : {kA, kB}) FailBlockReads(scenario.GetNode(index), 0);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  EXPECT_LT(measure_heap_growth(), baseline_bytes + 50 * kReadCount);
  EXPECT_FALSE(client.workload.IsIdle());
}

TEST_P(ReplicaReadTest, S9WaitingReadsDoNotDelayOtherReads) {
  bool is_read_complete = false;
  Scenario scenario(GetParam());
  Client& client = AttachWithFlushedBlock(scenario);
  scenario.GetNode(kC).Kill();
  for (const size_t index : {kA, kB}) FailBlockReads(scenario.GetNode(index), 0);
  for (int index = 0; index < 20; ++index)
    client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0, kMaxReadBlocks)});
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(1)},
                        [&is_read_complete] { is_read_complete = true; });
  scenario.RunFor(3s);
  EXPECT_TRUE(is_read_complete);
  EXPECT_FALSE(client.workload.IsIdle());
}

TEST_P(ReplicaReadTest, R15ReadsAvoidASlowDiskAfterAPauseOfTheOtherNodes) {
  for (const size_t slow_index : {kA, kB, kC}) {
    Scenario scenario(GetParam());
    Client& client = scenario.Attach(kFirstGateway);
    scenario.WriteBlocks(client, 0, kJournalBlocks);  // Block 0 is no longer in memory.
    scenario.RunFor(5s);
    const auto delay_reads = [&](size_t index, Duration delay) {
      scenario.GetNode(index).GetDisk().GetOptions().get_extra_delay =
          [delay](DiskOperation operation, uint64_t, uint64_t) {
            return operation == DiskOperation::kRead ? delay : Duration::zero();
          };
    };
    for (const size_t index : {kA, kB, kC}) delay_reads(index, index == slow_index ? 700ms : 1s);
    scenario.ReadBlock(client, 0);
    for (const size_t index : {kA, kB, kC}) delay_reads(index, index == slow_index ? 700ms : 0s);
    scenario.RunFor(500ms);
    client.session.ResetMaxLatency();
    for (int index = 0; index < 20; ++index) scenario.ReadBlock(client, 0);
    EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  }
}

TEST_P(ReplicaReadTest, HedgedReadsDoNotMultiplyTheLoadOfASaturatedLink) {
  constexpr uint64_t kBytesPerSecond = 8 * kMiB;
  constexpr uint64_t kReadBlocks = 32;
  constexpr uint64_t kReadCount = 512;
  uint64_t submitted_count = 0;
  std::function<void()> submit_read;
  Scenario scenario(GetParam(), {.network = {.max_segment_bytes = 32 * kKiB}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, kReadBlocks);
  scenario.GetNetwork().SetIngressBandwidth(scenario.GetGateway(kFirstGateway).GetName(),
                                            kBytesPerSecond);
  submit_read = [&] {
    if (++submitted_count > kReadCount) return;
    client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0, kReadBlocks)}, submit_read);
  };
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  for (int slot = 0; slot < 16; ++slot) submit_read();
  scenario.WaitUntilIdle(client);
  const Duration transfer_time = kReadCount * kReadBlocks * kBlockSize / kBytesPerSecond * 1s;
  EXPECT_LT(scenario.GetSimulation().GetTime() - start_time, transfer_time * 5 / 4);
}

}  // namespace
}  // namespace walbd::sim
