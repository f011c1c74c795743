#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "node/replica_distribution.h"
#include "node/shard_host.h"
#include "replica/store_server.h"
#include "store/store.h"

namespace walbd {

// Opens, serves and closes all shards of a store together. It belongs to the loop of shard 0, and
// is created and destroyed while no thread runs any of the loops. After one of its tasks has been
// cancelled, only Close or Drop may follow.
class StoreShards {
 public:
  // Shard `i` runs on loop `i` modulo the number of loops, of which `loop` is the first.
  // `on_failure` runs on `loop` when a write or sync of any shard has failed.
  StoreShards(EventLoop& loop, std::span<EventLoop* const> further_loops,
              Callback<Error> on_failure);

  // Fails as Store::Open does. Every handle of the device is closed after a failure.
  //
  // It distributes the replicas that a split has left in shard 0, if the store was closed cleanly.
  // If the device cannot complete that, it fails with kIo, and the next opening omits it.
  Task<Status> Open(std::unique_ptr<Device> device, StoreOptions options);
  // Starts the replicas of every shard. The server does not listen yet.
  Task<Status> StartServer(ReplicaOptions options);
  void StopServer();
  // Stops the server, and closes the store if it is open. It drops a store whose opening or closing
  // was cancelled.
  Task<Status> Close();
  // Destroys the store as a crash would. Other threads close their devices shortly afterwards.
  void Drop();
  // Resumes when they have.
  Task<> WaitUntilDropped();

  // These require an open store.
  Task<> MarkAllReplicasUnverified();
  Task<uint64_t> SumReplicaIds();

  // Shard 0. Null unless the store is open.
  Store* GetFirstShard() const { return first_shard_.get(); }
  // Null unless the server is started.
  StoreServer* GetServer() const { return server_.get(); }
  // Those of every shard after the first that a store can have. The sequence never changes.
  const std::deque<ShardHost>& GetShardHosts() const { return hosts_; }

 private:
  // Starts `function(ShardHost&)` for each further shard of this opening, and returns the futures.
  auto CallHosts(const auto& function);
  Task<Status> OpenShards(std::unique_ptr<Device> device, std::shared_ptr<SharedStore> shared);
  Task<Status> DistributeReplicas(Store& first_shard);
  Task<std::vector<ShardMove>> PlanMoves(Store& first_shard);
  // Returns why some shard cannot complete a checkpoint, or an empty string.
  Task<std::string> DescribeCheckpointFault(Store& first_shard);
  Task<> MoveReplica(Store& first_shard, ShardMove move, size_t& moved_count);

  EventLoop& loop_;
  const size_t thread_count_;
  Callback<Error> on_failure_;
  std::deque<ShardHost> hosts_;
  size_t used_host_count_ = 0;  // By the last opening.
  uint64_t drop_count_ = 0;     // Identifies the opening that a failure belongs to.
  bool is_closing_ = false;
  std::unique_ptr<Store> first_shard_;
  std::unique_ptr<StoreServer> server_;
  LoopHandle<StoreShards>::Owner handle_{loop_, *this};
};

}  // namespace walbd
