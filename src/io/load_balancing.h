#pragma once

// When the loops of a LoopPool share a thread (journal/gateway-threads.md).

#include <cstddef>
#include <span>
#include <vector>

#include "base/units.h"

namespace walbd {

// What one thread did during one sampling period.
struct ThreadLoad {
  double utilization = 0;
  // The mean time that an event arriving at a random moment waited for the thread.
  Duration mean_wait{};
  // The lowest mean request latency among its loops. It is the maximum if none served a request.
  Duration request_latency = Duration::max();
};

// Whether waiting for the thread is a significant part of its requests' latency.
bool ShouldSplit(const ThreadLoad& load);
// Whether one thread is expected to serve both loads without being split again.
bool ShouldMerge(const ThreadLoad& first, const ThreadLoad& second);
// Returns the argument of EventWaiter::SetCoalescingDelay.
Duration GetCoalescingDelay(const ThreadLoad& load);
// Divides loops into two groups of similar total busy time, and returns the indexes of the group
// that does not have the busiest loop. It is empty unless two loops were busy.
std::vector<size_t> SelectLoopsToMove(std::span<const Duration> busy_times);

}  // namespace walbd
