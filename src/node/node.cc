#include "node/node.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "io/file_device.h"
#include "io/host_identity.h"
#include "io/thread.h"
#include "io/tls/revocation.h"
#include "io/volatile_cache_device.h"
#include "node/device_hook.h"
#include "replica/background_budget.h"

namespace walbd {
namespace {

NodeOptions AddBackgroundBudget(NodeOptions options) {
  options.replica.budget =
      std::make_shared<BackgroundBudget>(options.replica.resync_bytes_per_second.transform(
          [&](uint64_t rate) { return std::min(rate, kTiB) * options.stores.size(); }));
  return options;
}

}  // namespace

Node::Node(UringLoop& loop, KeyValueStore& metadata, uint64_t cluster_id, EtcdOptions etcd,
           NodeOptions options)
    : loop_(loop),
      metadata_(metadata),
      cluster_id_(cluster_id),
      etcd_(std::move(etcd)),
      options_(AddBackgroundBudget(std::move(options))),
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
        store.loops.front()->Post([&host = *store.host, command] { host.Execute(command); });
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

size_t Node::CountThreadsPerStore() const {
  return std::clamp<size_t>(DivideRoundingUp(CountUsableCores(), stores_.size()), 1,
                            kMaxShardCount);
}

Status Node::StartStore(size_t index) {
  HostedStore& store = stores_[index];
  store.address = options_.stores[index].advertised_address;
  while (store.loops.size() < CountThreadsPerStore()) {
    Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
    if (!loop) return std::unexpected(loop.error());
    store.loops.push_back(std::move(*loop));
  }
  UringLoop& store_loop = *store.loops.front();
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
    Result<std::unique_ptr<Device>> device =
        OpenFileDevice(store_loop, disk.path, disk.create_size);
    if (device && WrapStoreDevice != nullptr)
      device = WrapStoreDevice(store_loop, disk.path, std::move(*device));
    if (!device || !options_.volatile_cache) return device;
    return MakeVolatileCacheDevice(store_loop, std::move(*device));
  };
  for (const auto& loop : store.loops | std::views::drop(1))
    options.further_loops.push_back(loop.get());
  options.enforce_revocations = tls::RevokeCertificates;
  options.on_report = [this, index](const StoreReport& report) {
    loop_.Post([this, index, report] {
      if (coordinator_) coordinator_->HandleReport(index, report);
    });
  };
  store.metadata = std::move(*metadata);
  store.host = std::make_unique<StoreHost>(store_loop, *store.metadata, std::move(options));

  return StartThreads(index);
}

Status Node::StartThreads(size_t index) {
  HostedStore& store = stores_[index];
  std::vector<UringLoop*> loops;
  for (const auto& loop : store.loops) {
    loops.push_back(loop.get());
    store.watchdogs.emplace_back(loop_, *loop, "store " + options_.stores[index].path);
  }
  Result<std::unique_ptr<LoopScheduler>> scheduler =
      LoopScheduler::Start(fmt::format("store{}-io", index), loops);
  if (!scheduler) return std::unexpected(scheduler.error());
  store.scheduler = std::move(*scheduler);
  return {};
}

}  // namespace walbd
