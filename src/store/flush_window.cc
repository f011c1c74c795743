#include "store/flush_window.h"

#include <algorithm>

namespace walbd {
namespace {

// A thread submits writes once in an iteration, in which it can append a block in about this time.
constexpr Duration kIterationTimePerWrite = 3us;
constexpr uint64_t kMaxWritesPerFlusher = 16;
// A flusher that keeps up has about one round, a 32nd of the journal, left to write.
constexpr double kFillPerDoubling = 1.0 / 32;

}  // namespace

uint64_t ComputeFlushWindow(const FlushDemand& demand) {
  const uint64_t extra_count = demand.queueing_delay / kIterationTimePerWrite;
  const uint64_t limit =
      std::min(demand.flusher_count + extra_count, demand.flusher_count * kMaxWritesPerFlusher);
  if (!demand.yields_to_journal) return limit;
  const auto step = static_cast<int>(std::min(demand.journal_fill, 1.0) / kFillPerDoubling);
  return std::min(uint64_t{1} << std::max(step - 1, 0), limit);
}

}  // namespace walbd
