#include "io/load_balancing.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace walbd {
namespace {

// A thread of their own would not serve the waiting events sooner than this.
constexpr Duration kMinSplitWait = 20us;
// A longer wait means that the thread is saturated, however deep its clients' queues are.
constexpr Duration kMaxSplitWait = 500us;
constexpr int kLatencyPerWait = 8;
// One thread makes larger batches than two, so it needs less than their sum.
constexpr double kMaxMergedUtilization = 1.3;
constexpr int kLatencyPerCoalescingDelay = 12;
// A shorter sleep costs as much CPU time as polling.
constexpr Duration kMinCoalescingDelay = 50us;
constexpr Duration kMaxCoalescingDelay = 200us;

Duration GetWaitLimit(Duration request_latency) {
  return std::clamp(request_latency / kLatencyPerWait, kMinSplitWait, kMaxSplitWait);
}

}  // namespace

bool ShouldSplit(const ThreadLoad& load) {
  return load.mean_wait > GetWaitLimit(load.request_latency);
}

bool ShouldMerge(const ThreadLoad& first, const ThreadLoad& second) {
  return first.utilization + second.utilization < kMaxMergedUtilization &&
         first.mean_wait + second.mean_wait <
             GetWaitLimit(std::min(first.request_latency, second.request_latency));
}

Duration GetCoalescingDelay(const ThreadLoad& load) {
  if (load.request_latency == Duration::max()) return Duration::zero();
  const Duration delay =
      std::min(load.request_latency / kLatencyPerCoalescingDelay, kMaxCoalescingDelay);
  return delay >= kMinCoalescingDelay ? delay : Duration::zero();
}

std::vector<size_t> SelectLoopsToMove(std::span<const Duration> busy_times) {
  std::vector<size_t> indexes(busy_times.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater(), [&](size_t index) { return busy_times[index]; });
  std::vector<size_t> moved_indexes;
  Duration kept_time{};
  Duration moved_time{};
  for (const size_t index : indexes) {
    if (moved_time < kept_time && busy_times[index] > Duration::zero()) {
      moved_time += busy_times[index];
      moved_indexes.push_back(index);
    } else {
      kept_time += busy_times[index];
    }
  }
  return moved_indexes;
}

}  // namespace walbd
