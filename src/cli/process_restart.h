#pragma once

// Replaces a running gateway with the executable that is now at the path that started it. The
// process keeps its id, its arguments and its clients' sockets (journal/gateway-restart.md).

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/saved_connection.h"
#include "io/uring_loop.h"

namespace walbd {

// Runs that executable as a child process, with this process's arguments and `--check`. Fails
// unless it exits with status 0.
Task<Status> CheckNextExecutable(UringLoop& loop);

// Returns only if it fails.
Error ExecuteNextExecutable(std::span<const SavedConnection> connections);

// Returns the connections of the ExecuteNextExecutable that has started this executable, or nothing
// if none has. It must be called before the process has a second thread.
Result<std::optional<std::vector<SavedConnection>>> TakeSavedConnections();

}  // namespace walbd
