#include <gmock/gmock.h>

#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

using ActivityMeterTest = GatewayFixture;

TEST_F(ActivityMeterTest, VolumeReportsItsRequestsOnceAndThenStaysSilent) {
  const auto client = Attach();
  client->Write(0, "data");
  client->Write(4, "more");
  client->Read(0, 3);
  simulation.RunFor(60s);
  ASSERT_EQ(disk.reports.size(), 1);
  EXPECT_EQ(disk.reports[0].writes.latency.GetCount(), 2);
  EXPECT_EQ(disk.reports[0].writes.byte_count, 8);
  EXPECT_EQ(disk.reports[0].reads.byte_count, 3);
}

TEST_F(ActivityMeterTest, ReportOfAQuietVolumeLeavesWithItsNextRequest) {
  const auto client = Attach();
  client->Write(0, "data");
  simulation.RunFor(1200ms);
  EXPECT_EQ(disk.reports.size(), 0);
  client->Write(4, "more");
  ASSERT_EQ(disk.reports.size(), 1);
  EXPECT_EQ(disk.reports[0].writes.latency.GetCount(), 1);
  EXPECT_EQ(disk.reports[0].outstanding_count, 0);
  simulation.RunFor(60s);
  ASSERT_EQ(disk.reports.size(), 2);
  EXPECT_EQ(disk.reports[1].writes.latency.GetCount(), 1);
}

TEST_F(ActivityMeterTest, StalledVolumeKeepsReportingItsQueue) {
  const auto client = Attach();
  disk.has_quorum = false;
  client->SendWrite(0, "data");
  simulation.RunFor(3500ms);
  ASSERT_EQ(disk.reports.size(), 3);
  EXPECT_EQ(disk.reports.back().outstanding_count, 1);
  EXPECT_EQ(disk.reports.back().writes.latency.GetCount(), 0);
  disk.has_quorum = true;
  simulation.RunFor(10s);
  ASSERT_EQ(disk.reports.size(), 4);
  EXPECT_GT(disk.reports.back().writes.latency.GetMean(), 3s);
}

}  // namespace
}  // namespace walbd::nbd
