#include "cli/top/frame.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace walbd::top {
namespace {

std::optional<StoreInterval> Subtract(const StoreActivity& later, const StoreActivity& earlier) {
  if (later.boot_count != earlier.boot_count || later.time_ns <= earlier.time_ns) {
    return std::nullopt;
  }
  StoreInterval interval{Duration(later.time_ns - earlier.time_ns), later};
  StoreActivity& change = interval.change;
  change.volumes.clear();
  change.thread_busy_ns -= earlier.thread_busy_ns;
  change.journal_write_latency -= earlier.journal_write_latency;
  change.client_reads.byte_count -= earlier.client_reads.byte_count;
  change.client_reads.latency -= earlier.client_reads.latency;
  for (const auto total : {&StoreStatistics::appended_blocks, &StoreStatistics::flushed_bytes,
                           &StoreStatistics::throttle_delay_ns}) {
    change.statistics.*total -= earlier.statistics.*total;
  }
  return interval;
}

}  // namespace

Frame MakeFrame(const ClusterSample& earlier, const ClusterSample& later,
                const GetActivityRequest& request) {
  Frame frame;
  std::map<std::string_view, const ActiveVolume*> newest_reports;
  for (const auto& [store_id, store] : later) {
    StoreRow& row = frame.stores.emplace_back(store.node_name, store.address);
    if (frame.first_error.empty()) frame.first_error = store.error;
    if (!store.activity) continue;
    const auto previous = earlier.find(store_id);
    if (previous != earlier.end() && previous->second.activity) {
      row.interval = Subtract(*store.activity, *previous->second.activity);
    }
    for (const ActiveVolume& volume : store.activity->volumes) {
      const ActiveVolume*& newest = newest_reports[volume.name];
      if (newest == nullptr || volume.age_ns < newest->age_ns) newest = &volume;
    }
  }
  std::ranges::sort(frame.stores, {}, [](const StoreRow& row) {
    // Whole percentages keep idle stores in the order of their names.
    const int64_t busy_percent =
        row.interval ? 100 * Duration(row.interval->change.thread_busy_ns) / row.interval->duration
                     : INT64_MAX;
    return std::tuple(-busy_percent, std::string_view(row.node_name),
                      std::string_view(row.address));
  });
  frame.volumes.reserve(newest_reports.size());
  for (const auto& [name, volume] : newest_reports) frame.volumes.push_back(*volume);
  SelectVolumes(request, frame.volumes);
  return frame;
}

}  // namespace walbd::top
