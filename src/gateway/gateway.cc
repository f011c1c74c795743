#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <utility>

#include "gateway/export_router.h"
#include "gateway/loop_worker.h"
#include "gateway/nbd/server.h"
#include "gateway/relay_protocol.h"
#include "gateway/relay_server.h"
#include "gateway/stall_monitor.h"
#include "gateway/vhost_user/server.h"
#include "gateway/vhost_user/socket_directory.h"
#include "gateway/vm_registry.h"
#include "gateway/witness_file.h"
#include "gateway/witness_presenter.h"
#include "io/address.h"
#include "io/loop_scheduler.h"
#include "io/system_error.h"
#include "io/thread.h"
#include "metadata/access_policy.h"
#include "metadata/catalog.h"
#include "metadata/gateway_name.h"
#include "metadata/registration.h"
#include "protocol/format_version.h"
#include "writer/ancestor_cache.h"

namespace walbd {
namespace {

constexpr size_t kMaxThreadCount = 256;
constexpr Duration kVmReportInterval = 500ms;
constexpr Duration kClusterIdRetryDelay = 200ms;
constexpr Duration kDenialRetryDelay = 500ms;
// All clients wait for this long if one volume has outstanding requests and no quorum.
constexpr Duration kSaveTimeout = 1s;
// A reload closes the connections that have not resumed since the previous one. The gateway serves
// the others while it waits for those.
constexpr Duration kResumptionTimeout = 20s;

// Unused threads cost nothing, but each loop has its own connections to the stores.
size_t GetDefaultThreadCount() {
  constexpr size_t kCoresPerThread = 2;
  constexpr size_t kMaxDefaultThreadCount = 8;
  return std::clamp<size_t>(CountUsableCores() / kCoresPerThread, 1, kMaxDefaultThreadCount);
}

Task<Result<uint64_t>> WaitForClusterId(EventLoop& loop, KeyValueStore& store) {
  Catalog catalog(store);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<uint64_t> cluster_id = co_await catalog.GetClusterId();
    if (cluster_id) co_return cluster_id;
    const ErrorCode code = cluster_id.error().code;
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout &&
        code != ErrorCode::kNotFound) {
      co_return cluster_id;
    }
    if (is_first_attempt) spdlog::warn("waiting for the cluster: {}", cluster_id.error().message);
    co_await Sleep(loop, kClusterIdRetryDelay);
  }
}

// ApplyAccessPolicy enables authentication before it creates the gateways' users, and grants their
// permissions one by one. So etcd may deny `operation` although earlier requests succeeded.
template <typename Operation>
std::invoke_result_t<Operation> RetryWhileDenied(EventLoop& loop, Operation operation) {
  std::optional<TimePoint> deadline;
  while (true) {
    auto result = co_await operation();
    if (result || !IsDeniedByEtcd(result.error())) co_return result;
    if (!deadline) {
      spdlog::warn("waiting up to {} s for a controller to create this gateway's etcd user: {}",
                   kEnrollmentTimeout / 1s, result.error().message);
      deadline = loop.GetTime() + kEnrollmentTimeout;
    }
    if (loop.GetTime() >= *deadline) co_return result;
    co_await Sleep(loop, kDenialRetryDelay);
  }
}

// A directory under /run is gone after each boot. The socket's own mode restricts access.
Status CreateSocketDirectory(const std::string& nbd_address) {
  const Result<Address> address = ParseAddress(nbd_address);
  if (!address) return std::unexpected(address.error());
  const std::filesystem::path directory = std::filesystem::path(address->unix_path).parent_path();
  if (directory.empty() || ::mkdir(directory.c_str(), 0755) == 0 || errno == EEXIST) return {};
  return MakeSystemError(errno, fmt::format("cannot create the directory of {}", nbd_address));
}

// In the unit of ProcessStart::ticks.
uint64_t ReadTicksSinceBoot() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)) /
         (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

class ThreadedGateway final : public Gateway {
 public:
  explicit ThreadedGateway(const GatewayOptions& options)
      : memory_budget_(options.memory_limit_bytes),
        ancestor_cache_(options.clone_cache_size_bytes) {}

  Task<Status> Initialize(UringLoop& loop, KeyValueStore& store, GatewayOptions options,
                          std::optional<SavedGateway> saved_gateway) {
    const auto read_cluster_id = [&] { return WaitForClusterId(loop, store); };
    const Result<uint64_t> cluster_id = co_await RetryWhileDenied(loop, read_cluster_id);
    if (!cluster_id) co_return std::unexpected(cluster_id.error());
    for (const std::string& address : options.nbd_addresses) {
      if (Status created = CreateSocketDirectory(address); !created) co_return created;
    }
    processes_ = ProcessMonitor::Create(loop);
    if (Status started = StartWorkers(loop, options, *cluster_id); !started) co_return started;
    saved_.store_connection_settings =
        fmt::format("{} {} {} {} {} {}", kWireVersion, kFormatVersion, *cluster_id, workers_.size(),
                    options.connection_per_volume, options.credentials_digest);
    std::vector<ExportWorker*> workers;
    workers.reserve(workers_.size());
    for (const auto& worker : workers_) workers.push_back(worker.get());
    router_.emplace(loop, store, workers, options.is_confined ? options.name : "");
    if (saved_gateway) ResumeStoreConnections(*saved_gateway);
    record_ = {.name = options.name,
               .nbd_addresses = options.nbd_addresses,
               .vhost_user_directory = options.vhost_user_directory,
               .legacy_certificate_name = options.legacy_certificate_name};
    record_.relay_directory = options.relay_directory;
    const std::string own_process = DescribeOwnProcess();
    const auto claim_name = [&] { return ClaimGatewayName(store, record_, own_process); };
    const Status claimed = co_await RetryWhileDenied(loop, claim_name);
    if (!claimed) co_return claimed;
    ProcessStart start = processes_->GetGatewayStart();
    // The previous executable may have served VMs that are younger than this process.
    if (saved_gateway) start.ticks = ReadTicksSinceBoot();
    if (Status started = StartRegistry(loop, options, *cluster_id, start); !started) {
      co_return started;
    }

    const std::filesystem::path epoch_path =
        std::filesystem::path(options.state_directory) /
        fmt::format("catalog-epoch-{:016x}-{}", *cluster_id, options.name);
    router_->SetCatalogGate(catalog_gate_.emplace(store, store_client_.emplace(loop, *cluster_id),
                                                  options.name, LoadCatalogEpoch(epoch_path),
                                                  std::bind_front(SaveCatalogEpoch, epoch_path)));
    witness_presenter_.emplace(store, *store_client_, options.name);

    nbd_server_.emplace(loop, *registry_);
    for (const std::string& address : options.nbd_addresses) {
      if (Status listening = nbd_server_->Listen(address); !listening) co_return listening;
      spdlog::info("gateway {}: serving NBD on {}", options.name, address);
    }
    if (Status started = StartVhostUser(loop, options); !started) co_return started;
    if (saved_gateway) ResumeConnections(std::move(saved_gateway->connections));
    registration_.emplace(loop, store, record_, own_process);
    stall_monitor_.emplace(loop, std::move(workers), [this](std::vector<StalledVolume> volumes) {
      stalled_sessions_ = std::move(volumes);
      PublishRecord();
    });
    report_task_.Spawn(ReportVms(loop));
    co_await registration_->WaitUntilRegistered();
    co_return Status();
  }

  Task<SavedGateway> SaveConnections() override {
    co_await nbd_server_->WaitUntilResumed(kResumptionTimeout);
    if (vhost_user_server_) saved_.connections = vhost_user_server_->SaveDevices();
    StopAccepting();
    std::vector<std::vector<uint64_t>> volume_ids = router_->ListVolumeIdsByWorker();
    for (const auto& worker : workers_) {
      worker->Post([this, &worker = *worker](ExportTable& table) {
        table.SaveConnections([this, &worker](SavedConnection saved) {
          worker.PostToRouter([this, saved = std::move(saved)]() mutable {
            saved_.connections.push_back(std::move(saved));
          });
        });
      });
    }
    co_await router_->WaitUntilSessionsEnd(kSaveTimeout);
    std::vector<Future<SavedWorker>> saved_workers(workers_.size());
    for (size_t index = 0; index < workers_.size(); ++index) {
      workers_[index]->SaveStoreConnections(saved_workers[index].MakeCallback());
    }
    for (size_t index = 0; index < workers_.size(); ++index) {
      SavedWorker worker = co_await saved_workers[index];
      worker.volume_ids = std::move(volume_ids[index]);
      saved_.workers.push_back(std::move(worker));
    }
    co_return std::exchange(saved_, {});
  }

  Task<> Stop() override {
    StopAccepting();
    co_await router_->CloseExports();
    // When a host shuts down, its VMs exit just before the gateway.
    co_await registry_->WaitForLeavingDisks(Export::kAttachRetryTimeout);
    if (const Status stopped = co_await registration_->Stop(); !stopped) {
      spdlog::warn("cannot revoke the gateway's lease: {}", stopped.error().message);
    }
  }

  const std::vector<std::unique_ptr<LoopWorker>>& GetWorkers() const override { return workers_; }

 private:
  void ResumeStoreConnections(SavedGateway& saved) {
    std::vector<SavedWorker> workers = std::move(saved.workers);
    if (saved.store_connection_settings != saved_.store_connection_settings) {
      spdlog::info(
          "the release, certificates or settings have changed: reconnecting to the stores");
      return;
    }
    for (size_t index = 0; index < workers.size(); ++index) {
      router_->ReserveWorker(index, workers[index].volume_ids);
      workers_.at(index)->ResumeStoreConnections(std::move(workers[index]));
    }
  }

  void ResumeConnections(std::vector<SavedConnection> connections) {
    spdlog::info("gateway {}: resuming {} connections", record_.name, connections.size());
    scheduler_->SpreadLoops();  // All their volumes attach at once.
    for (SavedConnection& saved : connections) {
      if (!saved.is_vhost_user) {
        nbd_server_->ResumeConnection(std::move(saved));
      } else if (vhost_user_server_) {
        vhost_user_server_->ResumeDevice(std::move(saved));
      }
    }
  }

  void StopAccepting() {
    stall_monitor_.reset();
    report_task_.CancelAll();
    witness_presenter_.reset();
    relay_server_.reset();
    nbd_server_.reset();
    vhost_user_sockets_.reset();
    vhost_user_server_.reset();
    registry_->ReleaseHandles();
  }

  Status StartRegistry(UringLoop& loop, const GatewayOptions& options, uint64_t cluster_id,
                       ProcessStart gateway_start) {
    if (::mkdir(options.state_directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return MakeSystemError(
          errno, fmt::format("cannot create state_directory '{}'", options.state_directory));
    }
    const std::filesystem::path state_directory = options.state_directory;
    const std::string suffix = fmt::format("{:016x}-{}", cluster_id, options.name);
    VmRegistry::Options registry_options{.directory = state_directory / ("processes-" + suffix),
                                         .gateway_name = options.name};
    Result<ProcessDirectory> content =
        OpenProcessDirectory(loop, registry_options.directory,
                             state_directory / fmt::format("vms-{}.json", suffix), gateway_start);
    if (!content) return std::unexpected(std::move(content.error()));
    if (ListenForRelay(loop, options)) {
      registry_options.relay_directory = options.relay_directory;
    } else if (!options.relay_directory.empty()) {
      for (const ProcessState& process : content->processes) {
        ::unlink(relay::GetSavedTokenPath(options.relay_directory, process.vm.process_id).c_str());
      }
    }
    registry_.emplace(loop, *router_, *processes_, std::move(registry_options), *content);
    relay_server_.emplace(loop, *registry_);
    return {};
  }

  // A gateway without a relay still serves the VMs that boot on its host.
  bool ListenForRelay(UringLoop& loop, const GatewayOptions& options) {
    if (options.relay_directory.empty()) return false;
    const std::string address =
        fmt::format("unix:{}/{}", options.relay_directory, relay::kGatewaySocketName);
    Result<std::unique_ptr<Listener>> listener;
    if (const Status created = CreateSocketDirectory(address); !created) {
      listener = std::unexpected(created.error());
    } else {
      listener = loop.Listen(address, [this](std::unique_ptr<Stream> stream) {
        // The socket outlasts the sessions, because its absence tells the relay that none runs.
        if (relay_server_) relay_server_->Accept(std::move(stream));
      });
    }
    if (!listener) {
      spdlog::warn("no VM can migrate to or from gateway {}, which cannot use relay_directory: {}",
                   options.name, listener.error().message);
      return false;
    }
    relay_listener_ = std::move(*listener);
    return true;
  }

  Status StartVhostUser(UringLoop& loop, const GatewayOptions& options) {
    if (options.vhost_user_directory.empty()) return {};
    vhost_user_server_.emplace(loop, *registry_);
    auto sockets = vhost_user::SocketDirectory::Open(
        loop, options.vhost_user_directory,
        std::bind_front(&vhost_user::Server::AddFrontEnd, &*vhost_user_server_));
    if (!sockets) return std::unexpected(std::move(sockets.error()));
    vhost_user_sockets_ = std::move(*sockets);
    spdlog::info("gateway {}: serving vhost-user in {}", options.name,
                 options.vhost_user_directory);
    return {};
  }

  // Nothing notifies the gateway of a relay's exit.
  Task<> ReportVms(EventLoop& loop) {
    while (true) {
      PublishRecord();
      if (!witness_file_->StorePendingWitnesses()) loop.CountEvent("gateway.witness_file_outdated");
      for (auto& [volume_id, witness] : witness_file_->TakeChangedWitnesses())
        witness_presenter_->SetWitness(volume_id, std::move(witness));
      co_await Sleep(loop, kVmReportInterval);
    }
  }

  void PublishRecord() {
    VmRegistry::Report report = registry_->CollectReport();
    GatewayRecord record = record_;
    record.stalled_volumes = stalled_sessions_;
    for (const WaitingVm& vm : report.waiting_vms) {
      std::vector<StalledVolume>& volumes = record.stalled_volumes;
      if (std::ranges::count(volumes, vm.volume_name, &StalledVolume::volume_name) > 0) continue;
      volumes.push_back({vm.volume_name, fmt::format("VM process {} waits for it", vm.process_id)});
    }
    record.waiting_vms = std::move(report.waiting_vms);
    record.unmigratable_vms = std::move(report.unmigratable_vms);
    record.is_vm_list_unsaved = report.has_failed_save;
    if (std::exchange(record_, record) != record) registration_->UpdateRecord(record_);
  }

  Status StartWorkers(UringLoop& loop, const GatewayOptions& options, uint64_t cluster_id) {
    witness_file_ =
        std::make_unique<WitnessFile>(std::filesystem::path(options.state_directory) /
                                      fmt::format("commits-{:016x}-{}", cluster_id, options.name));
    const size_t count = options.thread_count != 0 ? options.thread_count : GetDefaultThreadCount();
    std::vector<UringLoop*> loops;
    while (workers_.size() < count) {
      Result<std::unique_ptr<LoopWorker>> worker =
          LoopWorker::Create(loop, {.cluster_id = cluster_id,
                                    .owner_name = options.name,
                                    .processes = *processes_,
                                    .memory_budget = memory_budget_,
                                    .connection_per_volume = options.connection_per_volume,
                                    .witness_storage = witness_file_.get(),
                                    .ancestor_cache = &ancestor_cache_});
      if (!worker) return std::unexpected(std::move(worker.error()));
      loops.push_back(&(*worker)->GetLoop());
      workers_.push_back(std::move(*worker));
    }
    Result<std::unique_ptr<LoopScheduler>> scheduler = LoopScheduler::Start("gateway-io", loops);
    if (!scheduler) return std::unexpected(std::move(scheduler.error()));
    scheduler_ = std::move(*scheduler);
    return {};
  }

  GatewayRecord record_;
  std::unique_ptr<Listener> relay_listener_;
  std::unique_ptr<ProcessMonitor> processes_;
  MemoryBudget memory_budget_;
  AncestorCache ancestor_cache_;
  std::unique_ptr<WitnessFile> witness_file_;
  std::vector<std::unique_ptr<LoopWorker>> workers_;
  std::unique_ptr<LoopScheduler> scheduler_;
  std::optional<StoreClient> store_client_;
  std::optional<CatalogGate> catalog_gate_;
  std::optional<WitnessPresenter> witness_presenter_;
  std::optional<ExportRouter> router_;
  std::optional<VmRegistry> registry_;
  std::optional<relay::Server> relay_server_;
  std::optional<nbd::Server> nbd_server_;
  std::optional<vhost_user::Server> vhost_user_server_;
  std::unique_ptr<vhost_user::SocketDirectory> vhost_user_sockets_;
  std::optional<Registration> registration_;
  std::optional<StallMonitor> stall_monitor_;
  std::vector<StalledVolume> stalled_sessions_;
  SavedGateway saved_;  // While SaveConnections runs.
  TaskGroup report_task_;
};

}  // namespace

Status ValidateGatewayOptions(const GatewayOptions& options) {
  if (Status valid = ValidateName("gateway", options.name); !valid) return valid;
  if (options.thread_count > kMaxThreadCount) {
    return MakeError(ErrorCode::kInvalidArgument, "thread count {} exceeds the maximum of {}",
                     options.thread_count, kMaxThreadCount);
  }
  if (options.nbd_addresses.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "gateway '{}' has no NBD address", options.name);
  }
  for (const std::string& address : options.nbd_addresses) {
    if (Status valid = nbd::ValidateListenAddress(address); !valid) return valid;
  }
  return {};
}

Task<Result<std::unique_ptr<Gateway>>> Gateway::Start(UringLoop& loop,
                                                      KeyValueStore& key_value_store,
                                                      GatewayOptions options,
                                                      std::optional<SavedGateway> saved_gateway) {
  Status status = ValidateGatewayOptions(options);
  if (!status) co_return std::unexpected(std::move(status.error()));
  auto gateway = std::make_unique<ThreadedGateway>(options);
  status = co_await gateway->Initialize(loop, key_value_store, std::move(options),
                                        std::move(saved_gateway));
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return std::move(gateway);
}

}  // namespace walbd
