#pragma once

#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/file_descriptor.h"
#include "io/poller.h"

namespace walbd {

// Connects to the first endpoint of `address` that accepts, without blocking the loop. Every
// failure except a malformed address is kUnavailable.
Task<Result<FileDescriptor>> ConnectSocket(Poller& poller, std::string address);

}  // namespace walbd
