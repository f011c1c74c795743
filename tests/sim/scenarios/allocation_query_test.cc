#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class AllocationQueryTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, AllocationQueryTest, ScenarioTest::GetSeeds());

// Each listing needs the extent's checksums, so the pending reads of those count the listings.
TEST_P(AllocationQueryTest, NodeBuildsFewListsAtOnce) {
  constexpr size_t kQueryCount = 2000;
  Scenario scenario(GetParam(), {.volume_block_counts = {8 * kJournalBlocks}});
  Client& writer = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(writer, 0);
  while (scenario.GetEventCount("store.compaction") < 9 && !scenario.HasViolation())
    scenario.WriteBlocks(writer, kJournalBlocks, 2 * kJournalBlocks);
  scenario.CutAllPower();
  for (Host* host : scenario.GetHosts()) host->Start();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(2s);
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation type, uint64_t, uint64_t) {
      return type == DiskOperation::kRead ? 1s : 0s;
    };
  }
  for (size_t index = 0; index < kQueryCount; ++index)
    client.session.Submit({RequestKind::kGetAllocation, CellRange::FromBlocks(0)});
  scenario.RunFor(500ms);
  size_t read_count = 0;
  for (NodeHost& node : scenario.GetNodes())
    read_count += node.GetDisk().GetPendingOperationCount();
  EXPECT_GT(read_count, 0U);
  EXPECT_LT(read_count, kQueryCount / 4);
  scenario.WaitUntilIdle(client);
}

}  // namespace
}  // namespace walbd::sim
