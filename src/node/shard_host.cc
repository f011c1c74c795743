#include "node/shard_host.h"

#include <utility>

namespace walbd {

Status ShardHost::CreateDevice(const DeviceFactory& create_device) {
  Result<std::unique_ptr<Device>> device = create_device(loop_);
  if (!device) return std::unexpected(std::move(device.error()));
  device_ = std::move(*device);
  return {};
}

Task<Status> ShardHost::Open(std::shared_ptr<SharedStore> shared, Callback<Error> on_failure) {
  Task<Result<std::unique_ptr<Store>>> opening =
      Store::OpenShard(loop_, std::move(device_), std::move(shared), shard_index_);
  Result<std::unique_ptr<Store>> store = co_await std::move(opening);
  if (!store) co_return std::unexpected(store.error());
  store_ = std::move(*store);
  store_->SetFailureHandler(std::move(on_failure));
  co_return Status();
}

Result<ShardDescription> ShardHost::StartServer(const ReplicaOptions& options, const StoreRun& run,
                                                const LoopHandle<ShardRouter>& router) {
  server_ = std::make_unique<ShardServer>(loop_, *store_, options, run);
  server_->SetRouter(router, shard_index_);
  const Status loaded = server_->GetReplicas().Load();
  if (!loaded) return std::unexpected(loaded.error());
  return server_->Describe();
}

void ShardHost::Drop() {
  tasks_.CancelAll();
  server_.reset();
  store_.reset();
  device_.reset();
}

}  // namespace walbd
