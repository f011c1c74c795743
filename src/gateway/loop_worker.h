#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "gateway/export_worker.h"
#include "gateway/process_monitor.h"
#include "io/uring_loop.h"
#include "protocol/store_client.h"

namespace walbd {

// An event loop with its own store connections and exports. It is created and destroyed while no
// thread runs the loop. Destroying it closes its client connections and releases their volumes.
class LoopWorker final : public ExportWorker {
 public:
  struct Options {
    uint64_t cluster_id = 0;
    std::string owner_name;           // See WriterOptions.
    const ProcessMonitor& processes;  // It outlives the worker.
  };

  // `router_loop` outlives the worker.
  static Result<std::unique_ptr<LoopWorker>> Create(UringLoop& router_loop, const Options& options);

  UringLoop& GetLoop() const { return *loop_; }
  // For functions that run on the loop.
  const ExportTable& GetTable() const { return table_; }

  void Post(Callback<ExportTable&> function) override;
  void PostWithStream(std::unique_ptr<Stream> stream,
                      Callback<ExportTable&, std::unique_ptr<Stream>> function) override;
  void PostToRouter(Callback<> function) override { router_loop_.Post(std::move(function)); }

 private:
  LoopWorker(UringLoop& router_loop, std::unique_ptr<UringLoop> loop, const Options& options);

  UringLoop& router_loop_;
  std::unique_ptr<UringLoop> loop_;
  StoreClient client_;
  ExportTable table_;
};

}  // namespace walbd
