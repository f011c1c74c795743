// What a store logs about a request that waits.

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

class SlowRequestTest : public testing::Test {
 public:
  SlowRequestTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
    spdlog::default_logger()->set_level(spdlog::level::warn);
    scenario.RunFor(1s);
  }
  ~SlowRequestTest() override { spdlog::set_default_logger(previous_logger); }

 protected:
  void DelayOperations(DiskOperation delayed_type) {
    for (NodeHost& node : scenario.GetNodes()) {
      node.GetDisk().GetOptions().get_extra_delay = [=](DiskOperation type, uint64_t, uint64_t) {
        return type == delayed_type ? 5s : 0s;
      };
    }
  }

  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  Scenario scenario{0, {.volume_block_counts = {2 * kJournalBlocks}}};
  Client& client = scenario.Attach(kFirstGateway);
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
  EXPECT_THAT(log.str(), HasSubstr("waits for the device to complete a journal write"));
}

TEST_F(SlowRequestTest, ReadWaitsForTheDevice) {
  scenario.WriteBlock(client, 0);
  scenario.RunFor(10s);
  DelayOperations(DiskOperation::kRead);
  scenario.ReadBlock(client, 0);
  EXPECT_THAT(log.str(), HasSubstr("a read waits for the device"));
}

TEST_F(SlowRequestTest, WriteWaitsForTheFlusher) {
  DelayOperations(DiskOperation::kSync);
  for (uint64_t block = 0; block < 2 * kJournalBlocks; block += kMaxEntryBlocks) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, kMaxEntryBlocks)});
  }
  scenario.RunFor(4s);
  EXPECT_THAT(log.str(), HasSubstr("waits for admission to the journal"));
}

}  // namespace
}  // namespace walbd::sim
