#pragma once

// A client that runs a Workload and records every request in a history file.
//
// It replaces all of its connections at once, so a request is never sent before an abandoned one's
// connection is closed. It never resends a request, but a restarted vhost-user back end executes
// the outstanding ones again.

#include <chrono>
#include <csignal>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "tests/cluster/history/workload.h"

namespace walbd::history {

struct LoadOptions {
  // NBD URIs or "vhost-user:SOCKET_PATH", all of one volume. A reconnect moves on to the next,
  // unless a vhost-user back end has closed the connection.
  std::vector<std::string> uris;
  std::string history_path;
  double duration_seconds = 600;
  uint32_t connection_count = 2;
  uint32_t queue_depth = 32;  // Over all connections.
  WorkloadOptions workload;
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
