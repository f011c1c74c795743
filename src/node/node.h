#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/loop_scheduler.h"
#include "io/uring_loop.h"
#include "metadata/etcd_client.h"
#include "node/node_coordinator.h"
#include "node/node_options.h"
#include "node/thread_watchdog.h"

namespace walbd {

// A storage node: a StoreHost with its loops and threads for each disk, and a NodeCoordinator on
// the caller's loop. `loop` must not run again once the node has been destroyed.
class Node {
 public:
  struct HostedStore {
    std::string address;                            // The advertised one.
    std::vector<std::unique_ptr<UringLoop>> loops;  // Of the shards.
    // While threads run the loops, these two are used only on the first loop.
    std::unique_ptr<KeyValueStore> metadata;
    std::unique_ptr<StoreHost> host;
    std::unique_ptr<LoopScheduler> scheduler;
    std::list<ThreadWatchdog> watchdogs;
  };

  // `metadata` belongs to `loop` and outlives the node. Each store has its own etcd client.
  Node(UringLoop& loop, KeyValueStore& metadata, uint64_t cluster_id, EtcdOptions etcd,
       NodeOptions options);

  // See NodeCoordinator::WaitUntilStarted and NodeCoordinator::Stop. A node that is superseded
  // stops `loop`.
  Task<Status> Start();
  Task<Status> Stop();

  // Requires a successful Start.
  const std::vector<HostedStore>& GetStores() const { return stores_; }

 private:
  // Divides the cores among the stores. A thread without a shard sleeps.
  size_t CountThreadsPerStore() const;
  Status StartStore(size_t index);
  Status StartThreads(size_t index);
  Task<> StopLoopWhenSuperseded();

  UringLoop& loop_;
  KeyValueStore& metadata_;
  const uint64_t cluster_id_;
  const EtcdOptions etcd_;
  const NodeOptions options_;
  std::unique_ptr<NodeCoordinator> coordinator_;
  std::vector<HostedStore> stores_;
  TaskGroup tasks_;
};

}  // namespace walbd
