#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/poller.h"

namespace walbd {

// Resumes when `descriptor` has one of the EPOLL* bits in `events`.
Task<Status> WaitForEvents(Poller& poller, int descriptor, uint32_t events);

// Connects to the first endpoint of `address` that accepts, without blocking the loop. The attempts
// are staggered and overlap, so an unresponsive endpoint only delays the next. Every failure except
// a malformed address is kUnavailable.
Task<Result<FileDescriptor>> ConnectSocket(EventLoop& loop, Poller& poller, std::string address);

}  // namespace walbd
