#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "gateway/export_router.h"
#include "io/loop_thread.h"

namespace walbd {

// A thread with its own loop, store connections and exports. Destroying it closes their client
// connections, releases their volumes and joins the thread.
class WorkerThread final : public ExportWorker {
 public:
  struct Options {
    std::string thread_name;
    uint64_t cluster_id = 0;
    std::string owner_name;  // See WriterOptions.
  };

  // `router_loop` is the calling thread's loop, and outlives the worker.
  static Result<std::unique_ptr<WorkerThread>> Start(UringLoop& router_loop,
                                                     const Options& options);

  void Post(Callback<ExportTable&> function) override;
  void PostWithStream(std::unique_ptr<Stream> stream,
                      Callback<ExportTable&, std::unique_ptr<Stream>> function) override;
  void PostToRouter(Callback<> function) override { router_loop_.Post(std::move(function)); }

  // Stops the thread while its exports can still call PostToRouter.
  ~WorkerThread() override { thread_.reset(); }

 private:
  WorkerThread(UringLoop& router_loop, std::unique_ptr<LoopThread> thread, ExportTable& table)
      : router_loop_(router_loop), thread_(std::move(thread)), table_(table) {}

  UringLoop& router_loop_;
  std::unique_ptr<LoopThread> thread_;
  ExportTable& table_;  // Owned by the thread.
};

}  // namespace walbd
