#include "replica/store_server.h"

#include <algorithm>
#include <utility>

#include "protocol/authorization.h"

namespace walbd {

StoreServer::StoreServer(EventLoop& loop, Store& store, const ReplicaOptions& options,
                         size_t thread_count)
    : loop_(loop),
      run_{.id = loop.GenerateRandom() | 1,
           .initial_progress = store.GetProgress(),
           .scrub_progress = std::make_shared<ScrubProgress>(store),
           .budget = options.budget
                         ? options.budget
                         : std::make_shared<BackgroundBudget>(options.resync_bytes_per_second)},
      first_shard_(loop, store, options, run_) {
  if (store.GetShardCount() == 1) return;
  router_.emplace(loop, std::min<size_t>(thread_count, store.GetShardCount()));
  first_shard_.SetRouter(router_->GetHandle(), 0);
}

Status StoreServer::Load() {
  const Status loaded = first_shard_.GetReplicas().Load();
  if (loaded && router_) router_->AddShard(first_shard_.Describe());
  return loaded;
}

Status StoreServer::Listen(const std::string& address) {
  auto listener =
      loop_.Listen(address, [this](std::unique_ptr<Stream> stream) { Accept(std::move(stream)); });
  if (!listener) return std::unexpected(std::move(listener.error()));
  listener_ = std::move(*listener);
  return {};
}

void StoreServer::Accept(std::unique_ptr<Stream> stream) {
  stream->Authenticate(kStoreServerAuthentication);
  if (!router_) return first_shard_.AddConnection(std::move(stream));
  const auto reader = hello_readers_.emplace(hello_readers_.end(), loop_, std::move(stream));
  reader->Start([this, reader](const Result<uint8_t>& shard_index) {
    if (shard_index) {
      PassToShard(reader->TakeStream(), *shard_index);
    } else {
      first_shard_.LogClosedConnection(shard_index.error());
    }
    hello_readers_.erase(reader);
  });
}

// A client may remember a shard of a disk that has since been restored from before its split.
void StoreServer::PassToShard(std::unique_ptr<Stream> stream, uint8_t shard_index) {
  if (shard_index == 0 || shard_index >= router_->GetShardCount()) {
    stream->SetReceivePaused(false);
    return first_shard_.AddConnection(std::move(stream));
  }
  const LoopHandle<ShardServer>& shard = router_->GetShard(shard_index);
  loop_.MoveStream(std::move(stream), shard.GetLoop(), [shard](std::unique_ptr<Stream> moved) {
    if (ShardServer* server = shard.GetObject()) server->AddConnection(std::move(moved));
  });
}

}  // namespace walbd
