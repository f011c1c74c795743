#include <gmock/gmock.h>

#include <algorithm>

#include "cli/status/status_json.h"
#include "cli/status/status_text.h"
#include "hypervisor/attach_arguments.h"

namespace walbd {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(NbdUriTest, SocketPathIsPercentEncoded) {
  EXPECT_EQ(FormatNbdUri("unix:/a b/x&y%\xC3\xA9.sock", "vm1"),
            "nbd+unix:///vm1?socket=/a%20b/x%26y%25%C3%A9.sock");
  EXPECT_EQ(FormatNbdUri("[::1]:10809", "vm1"), "nbd://[::1]:10809/vm1");
}

TEST(StatusJsonTest, EveryStatisticsFieldAppearsInOrder) {
  StoreStatistics statistics;
  uint64_t field_count = 0;
  auto number_fields = [&](auto&... fields) { ((fields = ++field_count), ...); };
  StoreStatistics::VisitFields(statistics, number_fields);
  uint64_t expected_value = 0;
  for (const Json& value : ToJson(statistics)) EXPECT_EQ(value, ++expected_value);
  EXPECT_EQ(expected_value, field_count);
}

TEST(StatusJsonTest, NodeThatDoesNotAnswerIsDownDespiteItsLease) {
  NodeStatus node = {.name = "node0", .is_live = true, .stores = {{.error = "refused"}}};
  EXPECT_EQ(ToJson(node)["state"], "down");
  EXPECT_EQ(ToJson(node)["stores"][0]["state"], "unreachable");
  node.stores[0].record.failure = "sync failed";
  EXPECT_EQ(ToJson(node)["state"], "up");
  EXPECT_EQ(ToJson(node)["stores"][0]["state"], "failed");
  EXPECT_EQ(ToJson(node)["stores"][0]["error"], "sync failed");
}

TEST(StatusTextTest, LargeClusterShowsOnlyTheWorstVolumes) {
  ClusterStatus cluster = {.health = Health::kUnavailable,
                           .volumes = std::vector<VolumeStatus>(1000)};
  for (size_t index = 0; index < cluster.volumes.size(); ++index) {
    VolumeStatus& volume = cluster.volumes[index];
    volume.record.layout.name = fmt::format("vm{:03}", index);
    volume.current_replica_count = index < 900 ? 3 : 2;
    if (index < 900) continue;
    volume.health = index == 999 ? Health::kUnavailable : Health::kDegraded;
    volume.resync_total_blocks = 1024;
    volume.resync_remaining_blocks = 256;
  }
  const std::string text = FormatClusterStatus(cluster);
  EXPECT_THAT(text,
              AllOf(HasSubstr("900 ok, 99 degraded, 1 unavailable"), HasSubstr("vm999"),
                    HasSubstr("75% of 4 MiB"), HasSubstr("and 90 more"), Not(HasSubstr("vm000"))));
  EXPECT_LT(std::ranges::count(text, '\n'), 30);
}

}  // namespace
}  // namespace walbd
