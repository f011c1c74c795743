// What a store logs about a request that waits.

#include <gmock/gmock.h>

#include "tests/sim/scenarios/scenario.h"
#include "tests/sim/scenarios/warning_log.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

class SlowRequestTest : public testing::Test {
 public:
  SlowRequestTest() { scenario.RunFor(1s); }

 protected:
  void DelayOperations(DiskOperation delayed_type) {
    for (NodeHost& node : scenario.GetNodes()) {
      node.GetDisk().GetOptions().get_extra_delay = [=](DiskOperation type, uint64_t, uint64_t) {
        return type == delayed_type ? 5s : 0s;
      };
    }
  }

  Scenario scenario{0, {.volume_block_counts = {2 * kJournalBlocks}}};
  Client& client = scenario.Attach(kFirstGateway);
  WarningLog log;
};

TEST_F(SlowRequestTest, QuickRequestsAreNotLogged) {
  for (int step = 0; step < 30; ++step) {
    scenario.RunWorkload(client, 20);
    scenario.RunFor(100ms);
  }
  EXPECT_EQ(scenario.GetEventCount("replica.slow_request"), 0);
}

TEST_F(SlowRequestTest, WriteWaitsForTheDevice) {
  DelayOperations(DiskOperation::kWrite);
  scenario.WriteBlock(client, 0);
  EXPECT_THAT(log.GetText(), HasSubstr("waits for the device to complete a journal write"));
}

TEST_F(SlowRequestTest, ReadWaitsForTheDevice) {
  scenario.WriteBlock(client, 0);
  scenario.RunFor(10s);
  DelayOperations(DiskOperation::kRead);
  scenario.ReadBlock(client, 0);
  EXPECT_THAT(log.GetText(), HasSubstr("a read waits for the device"));
}

TEST_F(SlowRequestTest, WriteWaitsForTheFlusher) {
  DelayOperations(DiskOperation::kSync);
  for (uint64_t block = 0; block < 2 * kJournalBlocks; block += kMaxEntryBlocks) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, kMaxEntryBlocks)});
  }
  scenario.RunFor(4s);
  EXPECT_THAT(log.GetText(), HasSubstr("waits for admission to the journal"));
}

}  // namespace
}  // namespace walbd::sim
