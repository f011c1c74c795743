#pragma once

// Registers a node's stores in etcd and tells each when it may serve. The stores may run on other
// event loops. On a single loop, as in the simulator, a node is:
//
//   NodeCoordinator coordinator(loop, metadata, name, rack, /*store_count=*/1,
//                               [&](size_t, StoreCommand command) { host->Execute(command); });
//   options.on_report = [&](const StoreReport& report) { coordinator.HandleReport(0, report); };
//   host = std::make_unique<StoreHost>(loop, metadata, std::move(options));
//   Status started = co_await coordinator.WaitUntilStarted();

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/node_agent.h"
#include "node/store_host.h"

namespace walbd {

// Invariants: a store is told to open only after the node's name is known to be free, and to serve
// only after etcd has its record and its current boot count.
class NodeCoordinator {
 public:
  using CommandSender = std::move_only_function<void(size_t store_index, StoreCommand command)>;

  NodeCoordinator(EventLoop& loop, KeyValueStore& metadata, std::string name, std::string rack,
                  size_t store_count, CommandSender send_command);

  void HandleReport(size_t store_index, const StoreReport& report);

  // Resumes when the node is registered and each store serves, has failed, or is far slower to open
  // than another. It fails if no store is usable, if another process has a store's device or
  // address, or if two stores are copies of each other. Only Stop may follow a failure.
  Task<Status> WaitUntilStarted();
  // Resumes when another node has become the holder of a store that served here, which has stopped.
  // Only Stop may follow, and it returns the cause.
  Task<> WaitUntilSuperseded();
  // Closes the stores and makes one attempt to publish their final progress. It fails if a store
  // could not be closed.
  Task<Status> Stop();

 private:
  Task<> Run();
  // Waits until no store is in `phase`, or for a limited time once another is in `next_phase`.
  Task<> WaitForStores(StorePhase phase, StorePhase next_phase);
  void OpenIdentifiedStores();
  Task<> PublishAndServe();
  Status CheckStoresAreUsable() const;
  void UpdateAgent();
  void OnSuperseded(uint64_t store_id, const Error& error);
  bool HasStoreInPhase(StorePhase phase) const;

  EventLoop& loop_;
  KeyValueStore& metadata_;
  CommandSender send_command_;
  std::vector<StoreReport> reports_;
  std::set<size_t> opening_indexes_;  // Of the stores that were sent kOpen.
  NodeRecord record_;                 // As `agent_` has it.
  std::unique_ptr<NodeAgent> agent_;
  std::optional<Status> start_status_;
  std::optional<Error> supersession_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace walbd
