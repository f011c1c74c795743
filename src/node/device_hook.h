#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "io/device.h"

namespace walbd {

// A node passes the device of each store through this function if the executable defines it. Only
// the benchmark's `walbd_full_node` does.
[[gnu::weak]] Result<std::unique_ptr<Device>> WrapStoreDevice(EventLoop& loop,
                                                              const std::string& path,
                                                              std::unique_ptr<Device> device);

}  // namespace walbd
