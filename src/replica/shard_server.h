#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "io/loop_handle.h"
#include "replica/client_connection.h"
#include "replica/replica_set.h"

namespace walbd {

class ShardRouter;
class ShardServer;

struct ShardDescription {
  LoopHandle<ShardServer> server;
  absl::btree_map<uint64_t, uint64_t> volume_ids;  // By replica id.
  uint64_t max_replica_count = 0;
  bool has_pending_rollback = false;  // See ReplicaMetadata.
};

// The connections and the replicas of one shard of a store. It belongs to the shard's loop. A
// writer's messages and the transfers of blocks stay on that loop, and every other request goes to
// the store's ShardRouter.
class ShardServer {
 public:
  // Of one connection. A client that follows the protocol stays far below it.
  static constexpr size_t kMaxForwardedRequestCount = 16384;

  // `store` is the shard's view of the store, and outlives the server.
  ShardServer(EventLoop& loop, Store& store, const ReplicaOptions& options, const StoreRun& run);

  // Until this call, the shard is its store's only one.
  void SetRouter(LoopHandle<ShardRouter> router, uint8_t shard_index);
  // `stream` belongs to the shard's loop. It is authenticated, and has delivered no message.
  void AddConnection(std::unique_ptr<Stream> stream);
  void OnRequest(Message& message, const ReplyAddress& client);
  void LogClosedConnection(const Error& error);

  ShardDescription Describe() const;
  ReplicaSet& GetReplicas() { return replicas_; }
  const ReplicaSet& GetReplicas() const { return replicas_; }
  TaskGroup& GetTasks() { return tasks_; }
  const LoopHandle<ShardServer>& GetHandle() const { return handle_.GetHandle(); }

 private:
  void Forward(Message& message, const ReplyAddress& client);
  // Answers a ShardBoundRequest for a replica that this shard does not have.
  void Redirect(uint64_t replica_id, Message& message, const ReplyAddress& client);
  // Counts a request of `client` that waits for the router. Refuses it above the limit.
  static bool AdmitForwardedRequest(const ReplyAddress& client);

  EventLoop& loop_;
  Store& store_;
  ReplicaSet replicas_;
  std::optional<LoopHandle<ShardRouter>> router_;
  uint8_t shard_index_ = 0;
  std::string last_warning_;
  TimePoint last_warning_time_;
  std::list<ClientConnection> connections_;
  TaskGroup tasks_;
  LoopHandle<ShardServer>::Owner handle_{loop_, *this};
};

}  // namespace walbd
