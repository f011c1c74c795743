#include "gateway/worker_thread.h"

#include <utility>

#include "protocol/store_client.h"

namespace walbd {

Result<std::unique_ptr<WorkerThread>> WorkerThread::Start(UringLoop& router_loop,
                                                          const Options& options) {
  Result<std::unique_ptr<LoopThread>> started = LoopThread::Start(options.thread_name);
  if (!started) return std::unexpected(std::move(started.error()));
  LoopThread& thread = **started;
  ExportTable* table = thread.Call([&thread, &options] {
    StoreClient& client =
        thread.Own(std::make_unique<StoreClient>(thread.GetLoop(), options.cluster_id));
    auto create_writer = [&client, owner_name = options.owner_name](WriterOptions writer_options) {
      writer_options.owner_name = owner_name;
      return Writer::Create(client, std::move(writer_options));
    };
    return &thread.Own(std::make_unique<ExportTable>(thread.GetLoop(), std::move(create_writer)));
  });
  return std::unique_ptr<WorkerThread>(new WorkerThread(router_loop, std::move(*started), *table));
}

void WorkerThread::Post(Callback<ExportTable&> function) {
  thread_->GetLoop().Post(
      [&table = table_, function = std::move(function)]() mutable { function(table); });
}

void WorkerThread::PostWithStream(std::unique_ptr<Stream> stream,
                                  Callback<ExportTable&, std::unique_ptr<Stream>> function) {
  Post([&loop = thread_->GetLoop(), detached = router_loop_.DetachStream(std::move(stream)),
        function = std::move(function)](ExportTable& table) mutable {
    function(table, detached ? loop.AdoptStream(std::move(*detached)) : nullptr);
  });
}

}  // namespace walbd
