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

// Returns the most block writes in flight, which is at least 1 (journal/flush-window.md).
//
// A journal write queues in the device behind those writes. So a flusher that yields to the journal
// has only as many as it needs to keep up: the count doubles as the journal fills, and reaches its
// limit before the throttle starts. That limit is `flusher_count`, or more on a saturated thread.
uint64_t ComputeFlushWindow(const FlushDemand& demand);

}  // namespace walbd
