#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "gateway/export_worker.h"
#include "gateway/process_monitor.h"
#include "gateway/saved_connection.h"
#include "io/uring_loop.h"
#include "protocol/store_client.h"

namespace walbd {

// An event loop with its own store connections and exports. It is created and destroyed while no
// thread runs the loop. Destroying it closes its client connections and releases their volumes.
class LoopWorker final : public ExportWorker {
 public:
  struct Options {
    uint64_t cluster_id = 0;
    std::string owner_name;                     // See WriterOptions.
    const ProcessMonitor& processes;            // Outlives the worker.
    MemoryBudget& memory_budget;                // Outlives the worker.
    bool connection_per_volume = false;         // See GatewayOptions.
    WitnessStorage* witness_storage = nullptr;  // Optional. Outlives the worker.
    AncestorCache* ancestor_cache = nullptr;    // Optional. Outlives the worker.
  };

  // `router_loop` outlives the worker.
  static Result<std::unique_ptr<LoopWorker>> Create(UringLoop& router_loop, const Options& options);

  UringLoop& GetLoop() const { return *loop_; }
  // For functions that run on the loop.
  const ExportTable& GetTable() const { return table_; }

  // Both are called on the router's thread, where `done` runs too. The first takes the connections
  // that no session uses, and the second precedes the first session.
  void SaveStoreConnections(Callback<SavedWorker> done);
  void ResumeStoreConnections(SavedWorker saved);

  void Post(Callback<ExportTable&> function) override;
  void PostWithStream(std::unique_ptr<Stream> stream,
                      Callback<ExportTable&, std::unique_ptr<Stream>> function) override;
  void PostToRouter(Callback<> function) override { router_loop_.Post(std::move(function)); }

 private:
  LoopWorker(UringLoop& router_loop, std::unique_ptr<UringLoop> loop, const Options& options);

  StoreClient& GetStoreClient(uint64_t key);

  const Options options_;
  UringLoop& router_loop_;
  std::unique_ptr<UringLoop> loop_;
  // By volume id with `connection_per_volume`, and otherwise one with the key 0. A client outlives
  // its writers, to send their last messages, and closes its unused connections by itself.
  std::map<uint64_t, StoreClient> clients_;
  ExportTable table_;
};

}  // namespace walbd
