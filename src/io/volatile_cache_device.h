#pragma once

#include <memory>

#include "io/device.h"
#include "io/event_loop.h"

namespace walbd {

// Wraps `backing` so that killing the process has the effect of a power cut: writes that are not
// yet durable stay in process memory, and a random subset of their 512-byte sectors reaches
// `backing` early. A kOnCompletion write in progress can be torn in the same way. It is for fault
// tests, and is slower than `backing`.
std::unique_ptr<Device> MakeVolatileCacheDevice(EventLoop& loop, std::unique_ptr<Device> backing);

}  // namespace walbd
