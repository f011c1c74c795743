#include "gateway/loop_worker.h"

#include <functional>
#include <utility>

namespace walbd {

Result<std::unique_ptr<LoopWorker>> LoopWorker::Create(UringLoop& router_loop,
                                                       const Options& options) {
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(std::move(loop.error()));
  return std::unique_ptr<LoopWorker>(new LoopWorker(router_loop, std::move(*loop), options));
}

LoopWorker::LoopWorker(UringLoop& router_loop, std::unique_ptr<UringLoop> loop,
                       const Options& options)
    : router_loop_(router_loop),
      loop_(std::move(loop)),
      table_(*loop_, options.memory_budget, [this, options](WriterOptions writer_options) {
        writer_options.owner_name = options.owner_name;
        writer_options.is_vm_gone = std::bind_front(&ProcessMonitor::HasExited, &options.processes);
        const uint64_t key = options.connection_per_volume ? writer_options.layout.volume_id : 0;
        StoreClient& client = clients_.try_emplace(key, *loop_, options.cluster_id).first->second;
        client.SetWitnessStorage(options.witness_storage);
        return Writer::Create(client, std::move(writer_options));
      }) {}

void LoopWorker::Post(Callback<ExportTable&> function) {
  loop_->Post([this, function = std::move(function)]() mutable { function(table_); });
}

void LoopWorker::PostWithStream(std::unique_ptr<Stream> stream,
                                Callback<ExportTable&, std::unique_ptr<Stream>> function) {
  Post([&loop = *loop_, detached = router_loop_.DetachStream(std::move(stream)),
        function = std::move(function)](ExportTable& table) mutable {
    function(table, detached ? loop.AdoptStream(std::move(*detached)) : nullptr);
  });
}

}  // namespace walbd
