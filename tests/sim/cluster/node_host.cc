#include "tests/sim/cluster/node_host.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace walbd::sim {

NodeHost::NodeHost(Simulation& simulation, MemoryKeyValueServer& metadata_server, std::string name,
                   NodeHostOptions options)
    : Host(simulation, metadata_server, std::move(name), Role::kNode),
      options_(std::move(options)),
      disk_(simulation, options_.disk_size, options_.disk) {}

void NodeHost::BeginStop() {
  if (!IsServing() || IsPaused() || std::exchange(is_stopping_, true)) return;
  spdlog::info("stopping {}", GetName());
  tasks_.Spawn(StopAndExit());
}

void NodeHost::ClearDiskFaults() {
  disk_.GetOptions() = options_.disk;
  disk_.SetFileSystemFull(false);
  disk_.CancelFailures();
}

void NodeHost::OnStart() {
  report_ = {};
  start_failure_.clear();
  coordinator_ = std::make_unique<NodeCoordinator>(
      GetProcess(), GetMetadata(), GetNodeName(), options_.rack, /*store_count=*/1,
      [this](size_t /*store_index*/, StoreCommand command) { store_host_->Execute(command); });
  StoreHostOptions options{.cluster_id = kClusterId,
                           .node_name = GetNodeName(),
                           .node_addresses = {GetAddress()},
                           .disk = {.path = GetName(),
                                    .journal_size = options_.journal_size,
                                    .listen_address = GetAddress(),
                                    .advertised_address = GetAddress()},
                           .store = options_.store,
                           .replica = options_.replica};
  options.replica.layout_key = layout_key_;
  const size_t thread_count =
      std::exchange(options_.has_one_thread_in_first_run, false) ? 1 : options_.thread_count;
  while (1 + options.further_loops.size() < thread_count)
    options.further_loops.push_back(&GetProcess().CreateThread());
  options.get_device_id = [this] { return GetName(); };
  options.get_file_identity = [this] {
    return FileIdentity{.boot_id = std::hash<std::string>()(GetName()), .number = file_number_};
  };
  options.open_device = [this]() -> Result<std::unique_ptr<Device>> {
    return disk_.Open(GetProcess());
  };
  options.on_report = [this](const StoreReport& report) {
    report_ = report;
    coordinator_->HandleReport(0, report);
  };
  store_host_ = std::make_unique<StoreHost>(GetProcess(), GetMetadata(), std::move(options));
  tasks_.Spawn(Supervise());
}

void NodeHost::OnKill(KillMode mode) {
  is_stopping_ = false;
  tasks_.CancelAll();
  store_host_.reset();
  coordinator_.reset();
  if (mode == KillMode::kPowerCut) disk_.CutPower();  // A failed store has closed its device.
}

Task<> NodeHost::Supervise() {
  const Status started = co_await coordinator_->WaitUntilStarted();
  if (!started) {
    start_failure_ = started.error().message;
    co_return;
  }
  co_await coordinator_->WaitUntilSuperseded();
  if (!std::exchange(is_stopping_, true)) co_await StopAndExit();
}

Task<> NodeHost::StopAndExit() {
  const Status stopped = co_await coordinator_->Stop();
  GetSimulation().CountEvent(stopped ? "fault.clean_stop" : "fault.failed_stop");
  GetSimulation().Schedule(Duration::zero(), [this, process = &GetProcess()] {
    if (process->IsAlive()) Kill(KillMode::kCrash);
  });
}

}  // namespace walbd::sim
