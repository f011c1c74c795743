#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace walbd {

// The share of a core that loops may need together to be put on one thread.
inline constexpr double kMaxPackedUtilization = 0.7;
// A thread above it is overloaded. The gap between the two keeps an assignment stable.
inline constexpr double kMaxThreadUtilization = 0.85;

// Returns the thread index of each loop, given the share of a core that it needs. The loops are
// spread evenly over the fewest threads, at most `max_thread_count`, on which only a single loop
// exceeds kMaxPackedUtilization.
std::vector<size_t> AssignLoopsToThreads(std::span<const double> utilizations,
                                         size_t max_thread_count);

}  // namespace walbd
