#include "node/node.h"

#include <utility>

#include "io/file_device.h"
#include "io/host_identity.h"
#include "io/tls/revocation.h"
#include "io/volatile_cache_device.h"

namespace walbd {

Node::Node(UringLoop& loop, KeyValueStore& metadata, uint64_t cluster_id, EtcdOptions etcd,
           NodeOptions options)
    : loop_(loop),
      metadata_(metadata),
      cluster_id_(cluster_id),
      etcd_(std::move(etcd)),
      options_(std::move(options)),
      stores_(options_.stores.size()) {}

Task<Status> Node::Start() {
  for (size_t index = 0; index < stores_.size(); ++index) {
    Result<std::unique_ptr<LoopThread>> thread = LoopThread::Start(fmt::format("store{}", index));
    if (!thread) co_return std::unexpected(thread.error());
    stores_[index].thread = std::move(*thread);
    stores_[index].watchdog = std::make_unique<ThreadWatchdog>(
        loop_, *stores_[index].thread, "store " + options_.stores[index].path);
    const Status status =
        stores_[index].thread->Call([this, index] { return StartStoreHost(index); });
    if (!status) co_return status;
  }
  // Reports are posted to `loop_`, which has not run since the first host was created.
  coordinator_ = std::make_unique<NodeCoordinator>(
      loop_, metadata_, options_.name, options_.rack, stores_.size(),
      [this](size_t index, StoreCommand command) {
        StoreThread& store = stores_[index];
        store.thread->GetLoop().Post([host = store.host, command] { host->Execute(command); });
      });
  const Status started = co_await coordinator_->WaitUntilStarted();
  if (started) tasks_.Spawn(StopLoopWhenSuperseded());
  co_return started;
}

Task<> Node::StopLoopWhenSuperseded() {
  co_await coordinator_->WaitUntilSuperseded();
  loop_.Stop();
}

Task<Status> Node::Stop() {
  tasks_.CancelAll();
  if (!coordinator_) co_return Status();
  co_return co_await coordinator_->Stop();
}

// Runs on the store's thread.
Status Node::StartStoreHost(size_t index) {
  LoopThread& thread = *stores_[index].thread;
  UringLoop& store_loop = thread.GetLoop();
  Result<std::unique_ptr<KeyValueStore>> metadata = CreateEtcdClient(store_loop, etcd_);
  if (!metadata) return std::unexpected(metadata.error());

  StoreHostOptions options = {.cluster_id = cluster_id_,
                              .node_name = options_.name,
                              .disk = options_.stores[index],
                              .store = options_.store,
                              .replica = options_.replica};
  for (const NodeStoreOptions& disk : options_.stores) {
    options.node_addresses.push_back(disk.advertised_address);
  }
  options.get_device_id = [path = options.disk.path] { return ReadFileId(path); };
  options.open_device = [this, index, &store_loop]() -> Result<std::unique_ptr<Device>> {
    const NodeStoreOptions& disk = options_.stores[index];
    Result<std::unique_ptr<Device>> device =
        OpenFileDevice(store_loop, disk.path, disk.create_size);
    if (!device || !options_.volatile_cache) return device;
    return MakeVolatileCacheDevice(store_loop, std::move(*device));
  };
  options.enforce_revocations = tls::RevokeCertificates;
  options.on_report = [this, index](const StoreReport& report) {
    loop_.Post([this, index, report] {
      if (coordinator_) coordinator_->HandleReport(index, report);
    });
  };
  KeyValueStore& store_metadata = thread.Own(std::move(*metadata));
  stores_[index].host =
      &thread.Own(std::make_unique<StoreHost>(store_loop, store_metadata, std::move(options)));
  return {};
}

}  // namespace walbd
