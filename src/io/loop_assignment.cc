#include "io/loop_assignment.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace walbd {
namespace {

// A loop below it has little more than heartbeats, and fits beside any other.
constexpr double kIdleLoopUtilization = 0.01;

}  // namespace

std::vector<size_t> AssignLoopsToThreads(std::span<const double> utilizations,
                                         size_t available_core_count, size_t max_thread_count) {
  std::vector<size_t> loop_indexes(utilizations.size());
  std::iota(loop_indexes.begin(), loop_indexes.end(), 0);
  std::ranges::stable_sort(loop_indexes, std::greater(),
                           [&](size_t index) { return utilizations[index]; });
  std::vector<size_t> thread_indexes(utilizations.size());
  for (size_t thread_count = 1;; ++thread_count) {
    std::vector<double> thread_utilizations(thread_count);
    const UtilizationLimits& limits =
        thread_count < available_core_count ? kLimitsWithIdleCores : kLimitsWithoutIdleCores;
    bool fits = true;
    for (const size_t index : loop_indexes) {
      const auto thread = std::ranges::min_element(thread_utilizations);
      fits &= *thread == 0 || utilizations[index] < kIdleLoopUtilization ||
              *thread + utilizations[index] <= limits.packed;
      *thread += utilizations[index];
      thread_indexes[index] = thread - thread_utilizations.begin();
    }
    if (fits || thread_count >= max_thread_count) return thread_indexes;
  }
}

}  // namespace walbd
