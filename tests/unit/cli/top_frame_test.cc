#include <gmock/gmock.h>

#include "cli/top/frame.h"

namespace walbd::top {
namespace {

using testing::ElementsAre;
using testing::Field;

ActiveVolume MakeVolume(const std::string& name, int write_count, Duration latency) {
  ActiveVolume volume{.name = name, .activity = {.interval_ns = 2'000'000'000}};
  for (int index = 0; index < write_count; ++index)
    volume.activity.writes.Record(kBlockSize, latency);
  return volume;
}

auto HasName(const std::string& name) { return Field(&ActiveVolume::name, name); }

TEST(TopFrameTest, StoreRatesAreDifferencesWithinOneBoot) {
  const StoreActivity earlier{.time_ns = 1'000'000'000, .statistics = {.flushed_bytes = 100}};
  StoreActivity later{.time_ns = 3'000'000'000,
                      .thread_busy_ns = 500'000'000,
                      .statistics = {.flushed_bytes = 700}};
  const auto get_activity = [&] {
    const Frame frame = MakeFrame({{1, {.activity = earlier}}}, {{1, {.activity = later}}}, {});
    return ToJson(frame)["stores"][0]["activity"];
  };
  EXPECT_EQ(get_activity()["flushed_bytes_per_second"], 300);
  EXPECT_EQ(get_activity()["busy_fraction"], 0.25);
  ++later.boot_count;
  EXPECT_TRUE(get_activity().is_null());
}

TEST(TopFrameTest, VolumeAppearsOnceWithItsNewestReport) {
  ActiveVolume stale = MakeVolume("vm", 10, 1ms);
  stale.age_ns = 5;
  const ClusterSample sample = {
      {1, {.activity = StoreActivity{.volumes = {stale}}}},
      {2, {.activity = StoreActivity{.volumes = {MakeVolume("vm", 80, 1ms)}}}}};
  const Json volumes = ToJson(MakeFrame({}, sample, {.max_volume_count = 9}))["volumes"];
  ASSERT_EQ(volumes.size(), 1);
  EXPECT_EQ(volumes[0]["writes"]["requests_per_second"], 40);
}

TEST(TopFrameTest, StalledVolumeHasTheHighestLatency) {
  ActiveVolume stalled = MakeVolume("stalled", 0, {});
  stalled.activity.outstanding_count = 1;
  const ClusterSample sample = {
      {1,
       {.activity = StoreActivity{
            .volumes = {MakeVolume("busy", 9, 1ms), stalled, MakeVolume("slow", 2, 9ms)}}}}};
  EXPECT_THAT(MakeFrame({}, sample, {VolumeOrder::kLatency, 2}).volumes,
              ElementsAre(HasName("stalled"), HasName("slow")));
  EXPECT_THAT(MakeFrame({}, sample, {VolumeOrder::kRequests, 1}).volumes,
              ElementsAre(HasName("busy")));
}

}  // namespace
}  // namespace walbd::top
