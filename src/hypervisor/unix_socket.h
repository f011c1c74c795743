#pragma once

// Blocking Unix sockets, for programs that have no event loop.

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"
#include "io/file_descriptor.h"

namespace walbd {

// The socket has mode 0600, and replaces one that no process listens on.
Result<FileDescriptor> ListenOnUnixSocket(const std::filesystem::path& path);

// Returns a non-blocking socket. Fails at once if the listener is absent or its backlog is full.
Result<FileDescriptor> ConnectToUnixSocket(const std::filesystem::path& path);

// Whether no process listens on `path`. It is false for a listener that is paused or overloaded.
bool IsListenerAbsent(const std::filesystem::path& path);

// Sends one line on a new connection, and returns the reply's line. Neither has its newline.
Result<std::string> ExchangeLine(const std::filesystem::path& path, std::string_view request,
                                 size_t max_reply_size, TimePoint deadline);

}  // namespace walbd
