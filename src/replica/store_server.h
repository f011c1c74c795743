#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "io/event_loop.h"
#include "replica/hello_reader.h"
#include "replica/replica_options.h"
#include "replica/shard_router.h"
#include "replica/shard_server.h"
#include "store/store.h"

namespace walbd {

// Serves the replicas of one store to writers, peers and the controller, until it is destroyed. It
// has the listener and the server of shard 0, and passes each connection to the shard that its
// client names. `store`, which is shard 0, outlives it.
class StoreServer {
 public:
  // Shard `i` runs on thread `i % thread_count`.
  StoreServer(EventLoop& loop, Store& store, const ReplicaOptions& options,
              size_t thread_count = 1);

  // Starts the replicas of shard 0. The caller then adds each further shard to the router.
  Status Load();
  // It may be called again after a failure.
  Status Listen(const std::string& address);

  const StoreRun& GetRun() const { return run_; }
  const ShardServer& GetFirstShard() const { return first_shard_; }
  // Null if the store has one shard.
  ShardRouter* GetRouter() { return router_ ? &*router_ : nullptr; }

 private:
  void Accept(std::unique_ptr<Stream> stream);
  void PassToShard(std::unique_ptr<Stream> stream, uint8_t shard_index);

  EventLoop& loop_;
  const StoreRun run_;
  ShardServer first_shard_;
  std::optional<ShardRouter> router_;
  std::list<HelloReader> hello_readers_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walbd
