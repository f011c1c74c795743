#pragma once

// An NBD client that runs a Workload and records every request in a history file.
//
// It replaces all of its connections at once, so a request is never sent before an abandoned one's
// connection is closed. It never resends a request.

#include <chrono>
#include <csignal>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace walbd::history {

struct LoadOptions {
  std::vector<std::string> uris;  // Of one volume. A reconnect moves on to the next.
  std::string history_path;
  double duration_seconds = 600;
  uint32_t connection_count = 2;
  uint32_t queue_depth = 32;  // Over all connections.
  uint32_t read_percent = 40;
  bool has_whole_blocks_only = false;
  // The client drops its connections when no reply or handshake has completed for this long.
  double timeout_seconds = 600;
  // The client drops its connections, with requests in flight, after this long.
  double reconnect_interval_seconds = 600;
  // Read the whole volume once instead of running the workload.
  bool scan_only = false;
};

// Runs until the duration has passed or `stop_requested` is set. After the server has closed a
// connection, it reads the whole volume before it writes again, so that no lost write is hidden by
// an overwrite. It prints its counters to stdout as a line of JSON 20 times a second.
Status RunLoad(const LoadOptions& options, const volatile std::sig_atomic_t& stop_requested);

}  // namespace walbd::history
