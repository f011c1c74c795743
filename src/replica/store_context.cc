#include "replica/store_context.h"

#include <algorithm>

namespace walbd {
namespace {

constexpr uint64_t kMaxResyncInFlightBytes = 32 * kMiB;
constexpr Duration kUtilizationSamplePeriod = 200ms;

}  // namespace

StoreContext::StoreContext(EventLoop& loop, Store& store, const ReplicaOptions& options)
    : loop_(loop),
      store_(store),
      peers_(loop, store.GetIdentity().cluster_id),
      resync_limiter_(loop, options.resync_bytes_per_second, kMaxResyncInFlightBytes),
      sample_time_(loop.GetTime()) {}

uint8_t StoreContext::GetUtilizationPercent() {
  const Duration elapsed = loop_.GetTime() - sample_time_;
  if (elapsed < kUtilizationSamplePeriod) return utilization_percent_;
  const Duration loop_time = loop_.GetBusyTime();
  const Duration flusher_time(store_.GetStatistics().flusher_busy_ns);
  const Duration busy_time =
      std::max(loop_time - sampled_loop_time_, flusher_time - sampled_flusher_time_);
  utilization_percent_ = static_cast<uint8_t>(100 * std::min(busy_time, elapsed) / elapsed);
  sample_time_ += elapsed;
  sampled_loop_time_ = loop_time;
  sampled_flusher_time_ = flusher_time;
  return utilization_percent_;
}

}  // namespace walbd
