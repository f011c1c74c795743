// Nodes that cannot read their journals when they start.

#include <array>

#include "store/superblock.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class UnreadableJournalTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, UnreadableJournalTest, ScenarioTest::GetSeeds());

// Makes the next `count` reads of the write's payload fail.
void FailPayloadReads(NodeHost& node, uint64_t write_id, uint32_t count) {
  Disk& disk = node.GetDisk();
  for (uint64_t offset = kHeaderRegionSize; offset < kHeaderRegionSize + kMinJournalSize;
       offset += kBlockSize) {
    if (GetTaggedWriteId(ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize))) == write_id)
      return disk.FailNextReads(offset, count);
  }
  ADD_FAILURE() << "write " << write_id << " is not in the journal of " << node.GetName();
}

TEST_P(UnreadableJournalTest, S9OnlyCopiesOfAWriteSurviveAMinuteOfReadErrors) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kC).Kill();
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.CutAllPower();
  for (const size_t index : {kA, kB})
    FailPayloadReads(scenario.GetNode(index), write_id, UINT32_MAX);
  for (Host* host : scenario.GetHosts()) host->Start();
  scenario.RunFor(1min);
  for (const size_t index : {kA, kB}) FailPayloadReads(scenario.GetNode(index), write_id, 0);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  EXPECT_EQ(scenario.GetEventCount("store.lost_header"), 0);
}

// Neither store has a quorum elsewhere while the other is closed.
TEST_P(UnreadableJournalTest, S9TwoStoresWithDifferentBadSectorsOpenAndRepairEachOther) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const std::array write_ids = {scenario.WriteBlock(client, 0), scenario.WriteBlock(client, 1)};
  for (uint64_t block = 2; block < 5; ++block) {
    scenario.RunFor(10ms);
    scenario.WriteBlock(client, block);
  }
  scenario.CutAllPower();
  for (const size_t index : {kA, kB})
    FailPayloadReads(scenario.GetNode(index), write_ids.at(index), UINT32_MAX);
  for (Host* host : scenario.GetHosts()) host->Start();
  scenario.RunFor(3min);
  EXPECT_TRUE(scenario.GetNode(kA).IsServing() && scenario.GetNode(kB).IsServing());
  Client& reader = scenario.Attach(kFirstGateway);
  for (const uint64_t block : {0, 1})
    EXPECT_EQ(scenario.ReadBlock(reader, block), write_ids.at(block));
}

}  // namespace
}  // namespace walbd::sim
