#pragma once

#include <cstdint>

#include "base/units.h"

namespace walbd {

// The state of a shard that decides how many block writes it keeps in flight.
struct FlushDemand {
  uint32_t flusher_count = 1;  // The shard's share of StoreOptions::flusher_count.
  Duration queueing_delay{};   // See EventLoop::GetQueueingDelay.
  double journal_fill = 0;     // The fraction of its journal that is not flushed.
  // Whether small requests wait for journal writes in the device, and none waits for the flusher.
  bool yields_to_journal = false;
};

// Returns the most block writes in flight (journal/flush-window.md). That is `flusher_count`, or
// more on a saturated thread. A journal write queues in the device behind those writes, so a
// flusher that yields to the journal gets more only as its journal fills.
uint64_t ComputeFlushWindow(const FlushDemand& demand);

}  // namespace walbd
