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
    if (Status started = StartStore(index); !started) co_return started;
  }
  // Reports are posted to `loop_`, which has not run since the first host was created.
  coordinator_ = std::make_unique<NodeCoordinator>(
      loop_, metadata_, options_.name, options_.rack, stores_.size(),
      [this](size_t index, StoreCommand command) {
        const HostedStore& store = stores_[index];
        store.loops->GetStoreLoop().Post([&host = *store.host, command] { host.Execute(command); });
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

Status Node::StartStore(size_t index) {
  HostedStore& store = stores_[index];
  Result<std::unique_ptr<StoreLoops>> loops = StoreLoops::Create();
  if (!loops) return std::unexpected(loops.error());
  store.loops = std::move(*loops);
  UringLoop& store_loop = store.loops->GetStoreLoop();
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
  options.machine_generation = HashFileContent(options_.generation_id_file);
  options.get_file_identity = [path = options.disk.path] { return ReadFileIdentity(path); };
  options.open_device = [this, index, &store_loop]() -> Result<std::unique_ptr<Device>> {
    const NodeStoreOptions& disk = options_.stores[index];
    Result<DeviceFile> file = OpenDeviceFile(disk.path, disk.create_size);
    if (!file) return std::unexpected(file.error());
    Result<std::unique_ptr<Device>> device =
        stores_[index].loops->GetDeviceRelay().CreateDevice(std::move(*file));
    if (!device || !options_.volatile_cache) return device;
    return MakeVolatileCacheDevice(store_loop, std::move(*device));
  };
  options.stream_relay = &store.loops->GetStreamRelay();
  options.enforce_revocations = tls::RevokeCertificates;
  options.on_report = [this, index](const StoreReport& report) {
    loop_.Post([this, index, report] {
      if (coordinator_) coordinator_->HandleReport(index, report);
    });
  };
  store.metadata = std::move(*metadata);
  store.host = std::make_unique<StoreHost>(store_loop, *store.metadata, std::move(options));

  Result<std::unique_ptr<LoopPool>> threads =
      LoopPool::Start(fmt::format("store{}-io", index), store.loops->ListLoops());
  if (!threads) return std::unexpected(threads.error());
  store.threads = std::move(*threads);
  const std::string& path = options_.stores[index].path;
  store.watchdogs.emplace_back(loop_, store_loop, "store " + path);
  store.watchdogs.emplace_back(loop_, store.loops->GetDeviceLoop(), "the device of store " + path);
  return {};
}

}  // namespace walbd
