#pragma once

#include <cstdint>
#include <functional>

#include "store/checkpointer.h"
#include "store/flush_plan.h"
#include "store/store_core.h"

namespace walbd {

struct FlushOptions {
  std::function<uint64_t()> get_window;  // Returns the most writes in flight.
  uint64_t entry_count = 0;              // In the round's batches.
  // Receives the fraction of the writes that is complete.
  std::function<void(double)> on_progress;
};

// Carries out `plan`, without a sync, and adds to `result` what its checkpoint needs. Until the
// call, the block region has the content that the plan replaces.
//
// - The writes start after all earlier block-region reads have completed.
// - An entry leaves the dirty map only after its blocks and checksums are in place.
Task<> ExecuteFlushPlan(StoreCore& core, FlushPlan plan, FlushOptions options, RoundResult& result);

}  // namespace walbd
