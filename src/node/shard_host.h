#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/task.h"
#include "io/loop_handle.h"
#include "replica/shard_router.h"
#include "replica/shard_server.h"
#include "store/store.h"

namespace walbd {

// Owns the objects of one shard after the first, on that shard's loop. It serves every opening of
// its store. It is created and destroyed while no thread runs the loop.
class ShardHost {
 public:
  ShardHost(EventLoop& loop, uint8_t shard_index) : loop_(loop), shard_index_(shard_index) {}

  // The steps of an opening, in order.
  Status CreateDevice(const DeviceFactory& create_device);
  Task<Status> Open(std::shared_ptr<SharedStore> shared, Callback<Error> on_failure);
  Result<ShardDescription> StartServer(const ReplicaOptions& options, const StoreRun& run,
                                       const LoopHandle<ShardRouter>& router);
  void StopServer() { server_.reset(); }
  // Destroys the shard as a crash would, and cancels its tasks.
  void Drop();

  // Requires an open shard.
  Store& GetStore() { return *store_; }
  // Null unless the shard is serving.
  const ShardServer* GetServer() const { return server_.get(); }
  TaskGroup& GetTasks() { return tasks_; }
  const LoopHandle<ShardHost>& GetHandle() const { return handle_.GetHandle(); }

 private:
  EventLoop& loop_;
  const uint8_t shard_index_;
  std::unique_ptr<Device> device_;  // Until the store takes it.
  std::unique_ptr<Store> store_;
  std::unique_ptr<ShardServer> server_;
  TaskGroup tasks_;
  LoopHandle<ShardHost>::Owner handle_{loop_, *this};
};

}  // namespace walbd
