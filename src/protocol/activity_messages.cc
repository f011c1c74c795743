#include "protocol/activity_messages.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace walbd {
namespace {

double GetSortKey(const VolumeActivity& activity, VolumeOrder order) {
  RequestTotals totals = activity.reads;
  totals += activity.writes;
  const auto interval_ns = static_cast<double>(std::max<uint64_t>(activity.interval_ns, 1));
  switch (order) {
    case VolumeOrder::kRequests:
      return static_cast<double>(totals.latency.GetCount()) / interval_ns;
    case VolumeOrder::kBytes:
      return static_cast<double>(totals.byte_count) / interval_ns;
    case VolumeOrder::kLatency:
      // The requests of a volume that completed none have waited for the whole interval.
      return totals.latency.GetCount() == 0 && activity.outstanding_count > 0
                 ? interval_ns
                 : static_cast<double>(totals.latency.GetMean().count());
  }
  std::unreachable();
}

}  // namespace

void SelectVolumes(const GetActivityRequest& request, std::vector<ActiveVolume>& volumes) {
  std::ranges::stable_sort(volumes, std::greater(), [&](const ActiveVolume& volume) {
    return GetSortKey(volume.activity, request.order);
  });
  volumes.resize(std::min<size_t>(volumes.size(), request.max_volume_count));
}

}  // namespace walbd
