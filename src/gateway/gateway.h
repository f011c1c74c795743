#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/memory_budget.h"
#include "gateway/saved_connection.h"
#include "io/uring_loop.h"
#include "metadata/key_value_store.h"

namespace walbd {

class LoopWorker;

struct GatewayOptions {
  std::string name;  // Unique in the cluster. Shown as the owner of attached volumes.
  // At least one. Each is "unix:PATH" or "HOST:PORT". See nbd::RequiresTls.
  std::vector<std::string> nbd_addresses;
  // An absolute path. It holds the vhost-user sockets. Empty disables vhost-user.
  std::string vhost_user_directory;
  // Shared with `walbd vmstate-relay` (relay_protocol.h). If it is empty, no VM can migrate.
  std::string relay_directory;
  std::string state_directory = ".";    // Holds the files of gateway/process_file.h.
  bool is_confined = false;             // The gateway's certificate permits only granted volumes.
  std::string legacy_certificate_name;  // See GatewayRecord.
  // Differs if the certificate, the authorities or the encryption of local connections do.
  std::string credentials_digest;
  size_t thread_count = 0;  // Threads that serve I/O. Zero derives it from the number of cores.
  uint64_t memory_limit_bytes = MemoryBudget::kDefaultLimitBytes;
  uint64_t clone_cache_size_bytes = 256 * kMiB;  // See AncestorCache.
  // No two volumes share a connection to a store, as if each were on its own host.
  bool connection_per_volume = false;
};

Status ValidateGatewayOptions(const GatewayOptions& options);

// Exports the cluster's volumes to the clients on this host. Connections are accepted and
// negotiated on the caller's loop, and served on the gateway's own threads.
class Gateway {
 public:
  // Listens on `options.nbd_addresses` and registers the gateway. `key_value_store` belongs to
  // `loop`, and both outlive the gateway. It waits for as long as the store is unavailable.
  // `saved_gateway` is the result of SaveConnections if the process has restarted in place.
  static Task<Result<std::unique_ptr<Gateway>>> Start(
      UringLoop& loop, KeyValueStore& key_value_store, GatewayOptions options,
      std::optional<SavedGateway> saved_gateway = std::nullopt);

  // Closes all connections at once, releases all volumes and joins the threads. No acknowledged
  // write is lost, so Stop is optional.
  virtual ~Gateway() = default;

  // Stops listening, closes the connections, and releases each volume when its outstanding
  // requests have completed or a bounded time has passed.
  virtual Task<> Stop() = 0;
  // Stops listening and taking requests, and returns the clients' connections whose requests
  // complete within a bounded time, and the idle connections to the stores. Only Stop or the
  // replacement of the executable may follow.
  virtual Task<SavedGateway> SaveConnections() = 0;

  virtual const std::vector<std::unique_ptr<LoopWorker>>& GetWorkers() const = 0;
};

}  // namespace walbd
