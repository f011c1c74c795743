#include "gateway/loop_worker.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "gateway/saved_store_client.h"

namespace walbd {

Result<std::unique_ptr<LoopWorker>> LoopWorker::Create(UringLoop& router_loop,
                                                       const Options& options) {
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(std::move(loop.error()));
  return std::unique_ptr<LoopWorker>(new LoopWorker(router_loop, std::move(*loop), options));
}

LoopWorker::LoopWorker(UringLoop& router_loop, std::unique_ptr<UringLoop> loop,
                       const Options& options)
    : options_(options),
      router_loop_(router_loop),
      loop_(std::move(loop)),
      table_(*loop_, options.memory_budget, [this, options](WriterOptions writer_options) {
        writer_options.owner_name = options.owner_name;
        writer_options.is_vm_gone = std::bind_front(&ProcessMonitor::HasExited, &options.processes);
        writer_options.ancestor_access.cache = options.ancestor_cache;
        const uint64_t key = options.connection_per_volume ? writer_options.layout.volume_id : 0;
        return Writer::Create(GetStoreClient(key), std::move(writer_options));
      }) {}

StoreClient& LoopWorker::GetStoreClient(uint64_t key) {
  StoreClient& client = clients_.try_emplace(key, *loop_, options_.cluster_id).first->second;
  client.SetWitnessStorage(options_.witness_storage);
  return client;
}

void LoopWorker::SaveStoreConnections(Callback<SavedWorker> done) {
  loop_->Post([this, done = std::move(done)]() mutable {
    SavedWorker saved;
    std::vector<SavedStoreClient> clients;
    clients.reserve(clients_.size());
    for (auto& [key, client] : clients_) {
      clients.push_back(SaveStoreClient(*loop_, client, key, saved.descriptors));
    }
    saved.store_clients = Encode(clients);
    PostToRouter(
        [done = std::move(done), saved = std::move(saved)]() mutable { done(std::move(saved)); });
  });
}

void LoopWorker::ResumeStoreConnections(SavedWorker saved) {
  loop_->Post([this, saved = std::move(saved)]() mutable {
    std::vector<SavedStoreClient> clients;
    if (!Decode(saved.store_clients, clients))
      return spdlog::warn("the saved connections to the stores are malformed");
    for (SavedStoreClient& client : clients) {
      ResumeStoreClient(*loop_, client, saved.descriptors, GetStoreClient(client.key));
    }
  });
}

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
