#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "io/event_loop.h"
#include "io/socket_stream.h"

namespace walbd {

// Listens on `address`, and fails with kConflict if another socket does. A host name is resolved
// inside the call. A Unix socket file has mode 0600, replaces one that no process listens on, and
// is removed with the listener.
Result<std::unique_ptr<Listener>> CreateSocketListener(SocketContext& context,
                                                       const std::string& address,
                                                       EventLoop::AcceptHandler on_accept);

}  // namespace walbd
