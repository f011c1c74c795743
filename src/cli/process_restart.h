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

// What an executable has received through the exec that started it.
struct InheritedState {
  // Absent unless ExecuteNextExecutable has started it.
  std::optional<SavedGateway> saved_gateway;
  // The other open file descriptors. They belong to the process's launcher, and may hold its locks.
  std::vector<int> launcher_descriptors;
};

// It must be called before the process has a second thread.
Result<InheritedState> TakeInheritedState();

// Closes every file descriptor above the standard streams, except `launcher_descriptors` and those
// of `saved`. Returns only if it fails.
Error ExecuteNextExecutable(const SavedGateway& saved, std::span<const int> launcher_descriptors);

}  // namespace walbd
