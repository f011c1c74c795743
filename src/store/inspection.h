#pragma once

#include "base/result.h"
#include "base/task.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "protocol/status.h"

namespace walbd {

// The state in which a store's last run has left it.
struct StoreInspection {
  StoreProgress progress;
  bool was_closed_cleanly = false;
};

// Recovers the store in memory, and writes nothing to `device`. It fails as Store::Open would.
Task<Result<StoreInspection>> InspectStore(EventLoop& loop, Device& device);

}  // namespace walbd
