#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace walbd {

// Shares of a core. The gap between the two keeps an assignment stable.
struct UtilizationLimits {
  double packed;      // What loops may need together to be put on one thread.
  double overloaded;  // A thread above it gives loops away.
};

// Idle cores are spent on shorter queues. Without one, another thread would preempt a polling
// thread, which delays requests for longer than a queue does (journal/tail-latency.md).
inline constexpr UtilizationLimits kLimitsWithIdleCores = {.packed = 0.55, .overloaded = 0.7};
inline constexpr UtilizationLimits kLimitsWithoutIdleCores = {.packed = 0.8, .overloaded = 0.92};

// Returns the thread index of each loop, given the share of a core that it needs. The loops are
// spread evenly over the fewest threads on which only a single loop exceeds the packed utilization.
// kLimitsWithIdleCores applies while there are fewer threads than `available_core_count`.
std::vector<size_t> AssignLoopsToThreads(std::span<const double> utilizations,
                                         size_t available_core_count, size_t max_thread_count);

}  // namespace walbd
