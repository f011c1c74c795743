#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "io/loop_handle.h"
#include "replica/shard_server.h"

namespace walbd {

// A request on its way from the shard of its connection to the shards that execute it.
struct ForwardedRequest {
  Message message;
  PeerIdentity peer;
  uint32_t format_version = 0;  // See ClientLink.
  Callback<Message> on_reply;   // Any thread may call it.
};

// Knows the shard of each replica of a store, and passes requests to it. It belongs to the loop of
// shard 0, and is on no write's path. A replica keeps its shard for as long as the store serves.
//
// Everything that it posts to one shard runs in order. So a request that it sends to a replica's
// shard finds the replica there, if that exists.
class ShardRouter {
 public:
  // Shard `i` runs on thread `i % thread_count`.
  ShardRouter(EventLoop& loop, size_t thread_count);

  // Every shard is added, in order, before any other call.
  void AddShard(const ShardDescription& shard);
  // Follows the last AddShard, and precedes the first connection.
  void ResumePendingRollback();

  void Route(ForwardedRequest request);
  // Returns nothing for an unknown replica.
  std::optional<uint8_t> Locate(uint64_t replica_id) const;
  void MarkAllReplicasSuspect();
  void MarkAllReplicasUnverified();

  const LoopHandle<ShardServer>& GetShard(size_t index) const { return shards_[index].server; }
  std::vector<uint64_t> ListReplicaIds() const;
  size_t GetShardCount() const { return shards_.size(); }
  const LoopHandle<ShardRouter>& GetHandle() const { return handle_.GetHandle(); }

 private:
  struct Shard {
    bool IsFull() const { return replica_count >= max_replica_count; }

    LoopHandle<ShardServer> server;
    uint64_t max_replica_count = 0;
    uint64_t replica_count = 0;
  };

  // It may outlast its replica.
  struct Location {
    uint8_t shard_index = 0;
    uint64_t volume_id = 0;
    uint32_t pending_change_count = 0;  // Unanswered creations and deletions.
  };

  Task<> ClearRollbackOnceDurable();
  void RouteToReplica(uint64_t replica_id, ForwardedRequest request);
  // Only of the shards that take new replicas.
  std::vector<uint64_t> CountReplicasByShard() const;
  uint8_t SelectShard(uint64_t volume_id) const;
  void AddLocation(uint64_t replica_id, Location location);
  void OnChangeAnswered(uint64_t replica_id, bool exists);
  Future<Message> Execute(size_t shard_index, ForwardedRequest request);
  template <typename Request>
  Task<> Gather(ForwardedRequest forwarded);

  EventLoop& loop_;
  const size_t thread_count_;
  std::vector<Shard> shards_;
  absl::btree_map<uint64_t, Location> locations_;  // By replica id.
  bool has_pending_rollback_ = false;              // As the shards were added.
  TaskGroup tasks_;
  LoopHandle<ShardRouter>::Owner handle_{loop_, *this};
};

}  // namespace walbd
