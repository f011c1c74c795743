#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/loop_thread.h"
#include "io/uring_loop.h"
#include "metadata/etcd_client.h"
#include "node/node_coordinator.h"
#include "node/node_options.h"
#include "node/thread_watchdog.h"

namespace walbd {

// A storage node: one thread, event loop and StoreHost per disk, and a NodeCoordinator on the
// caller's loop. `loop` must not run again once the node has been destroyed.
class Node {
 public:
  struct StoreThread {
    std::unique_ptr<LoopThread> thread;
    StoreHost* host = nullptr;  // Owned by `thread`, and used only there.
    std::unique_ptr<ThreadWatchdog> watchdog;
  };

  // `metadata` belongs to `loop` and outlives the node. Each thread has its own etcd client.
  Node(UringLoop& loop, KeyValueStore& metadata, uint64_t cluster_id, EtcdOptions etcd,
       NodeOptions options);

  // See NodeCoordinator::WaitUntilStarted and NodeCoordinator::Stop. A node that is superseded
  // stops `loop`.
  Task<Status> Start();
  Task<Status> Stop();

  // Requires a successful Start.
  const std::vector<StoreThread>& GetStoreThreads() const { return stores_; }

 private:
  Status StartStoreHost(size_t index);
  Task<> StopLoopWhenSuperseded();

  UringLoop& loop_;
  KeyValueStore& metadata_;
  const uint64_t cluster_id_;
  const EtcdOptions etcd_;
  const NodeOptions options_;
  std::unique_ptr<NodeCoordinator> coordinator_;
  std::vector<StoreThread> stores_;
  TaskGroup tasks_;
};

}  // namespace walbd
