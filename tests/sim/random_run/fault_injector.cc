#include "tests/sim/random_run/fault_injector.h"

#include <spdlog/spdlog.h>

#include <array>
#include <deque>
#include <utility>

#include "admin/node_admin.h"
#include "controller/settings_update.h"
#include "metadata/keys.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {

FaultInjector::FaultInjector(Cluster& cluster, DiskDamager& damager)
    : cluster_(cluster), damager_(damager), random_(cluster.GetSimulation().GetRandom()) {
  const auto max_weights = std::to_array<std::pair<Fault, uint64_t>>({
      {&FaultInjector::KillNodes, 12},
      {&FaultInjector::CutAllPower, 4},
      {&FaultInjector::StopNode, 2},
      {&FaultInjector::KillHost, 8},
      {&FaultInjector::PauseHost, 8},
      {&FaultInjector::IsolateHost, 4},
      {&FaultInjector::PartitionHosts, 10},
      {&FaultInjector::FlapLink, 3},
      {&FaultInjector::SlowDownDisk, 3},
      {&FaultInjector::StallDiskOperations, 5},
      {&FaultInjector::FailDiskOperation, 3},
      {&FaultInjector::FillFileSystems, 3},
      {&FaultInjector::StopMetadataServer, 2},
      {&FaultInjector::DisturbMetadataClient, 2},
      {&FaultInjector::RestoreOldBackup, 6},
      {&FaultInjector::RestoreBeforeLayoutChange, 8},
      {&FaultInjector::ChangeSettings, 10},
      {&FaultInjector::WipeDisk, 4},
      {&FaultInjector::RollBackDisk, 4},
      {&FaultInjector::DamageBlocks, 3},
      {&FaultInjector::CutPowerWithFullJournal, 3},
      {&FaultInjector::LoseDiskOfLastQuorum, 4},
      {&FaultInjector::DrainNode, 20},
      {&FaultInjector::MaintainNode, 2},
  });
  while (weighted_faults_.empty()) {
    for (const auto& [fault, max_weight] : max_weights) {
      if (!random_.GenerateBool(0.6)) continue;
      weighted_faults_.insert(weighted_faults_.end(), random_.GenerateBetween(1, max_weight),
                              fault);
    }
  }
}

void FaultInjector::EnableReadErrors() {
  weighted_faults_.insert(weighted_faults_.end(), DivideRoundingUp(weighted_faults_.size(), 4),
                          &FaultInjector::FailReads);
}

void FaultInjector::InjectFault(std::string_view preferred_host) {
  preferred_host_ = random_.GenerateBool() ? preferred_host : "";
  if (random_.GenerateBool(0.3)) damager_.TakeSnapshot(random_.ChooseElement(cluster_.GetNodes()));
  if (!old_backup_ || random_.GenerateBool(0.2)) old_backup_.emplace(cluster_, damager_);
  tasks_.Spawn((this->*random_.ChooseElement(weighted_faults_))());
}

void FaultInjector::SplitMembers(const CheckedVolume& volume, const std::string& minority_gateway) {
  const VolumeLayout layout = cluster_.GetLayout(volume);
  const std::string& minority_address = random_.ChooseElement(layout.members).store.address;
  spdlog::info("partitioning {} and {} from the rest", minority_gateway, minority_address);
  for (const GatewayHost& gateway : cluster_.GetGateways()) {
    for (const NodeHost& node : cluster_.GetNodes()) {
      if ((gateway.GetName() == minority_gateway) == (node.GetAddress() == minority_address))
        continue;
      cluster_.GetNetwork().Partition(gateway.GetName(), node.GetName());
    }
  }
  tasks_.Spawn(HealAfterOutage());
}

void FaultInjector::CheckEvent(std::string_view event_name) {
  if ((event_name == "controller.layout_conflict_resolved" ||
       event_name == "controller.unrecorded_learner_found") &&
      cluster_.GetSimulation().GetEventCount("fault.etcd_restored") == 0) {
    cluster_.GetChecker().Fail(fmt::format("{} occurred without a restore of etcd", event_name));
  }
}

Task<> FaultInjector::KillNodes() {
  NodeHost& first_node = ChooseNode();
  for (NodeHost& node : cluster_.GetNodes()) {
    if (&node != &first_node && !random_.GenerateBool(0.15)) continue;
    node.Kill(ChooseKillMode());
    tasks_.Spawn(RestartAfterOutage(node));
  }
  co_return;
}

Task<> FaultInjector::CutAllPower() {
  cluster_.GetSimulation().CountEvent("fault.all_power_cut");
  for (Host* host : cluster_.GetHosts()) {
    host->Kill(KillMode::kPowerCut);
    tasks_.Spawn(RestartAfterOutage(*host));
  }
  co_return;
}

Task<> FaultInjector::StopNode() {
  NodeHost& node = ChooseNode();
  node.BeginStop();
  while (node.IsStopping()) co_await Sleep(cluster_.GetAdmin().GetProcess(), 10ms);
  co_await RestartAfterOutage(node);
}

Task<> FaultInjector::KillHost() {
  Host& host = ChooseHost();
  host.Kill(ChooseKillMode());
  co_await RestartAfterOutage(host);
}

Task<> FaultInjector::PauseHost() {
  Host& host = ChooseHost();
  host.Pause();
  co_await WaitForOutageEnd();
  host.Resume();
}

Task<> FaultInjector::IsolateHost() {
  Host& host = ChooseHost();
  spdlog::info("isolating {}", host.GetName());
  cluster_.GetNetwork().Isolate(host.GetName());
  host.SetMetadataFaults({.is_partitioned = true});
  co_await WaitForOutageEnd();
  spdlog::info("reconnecting {}", host.GetName());
  cluster_.GetNetwork().HealHost(host.GetName());
  host.SetMetadataFaults({});
}

Task<> FaultInjector::PartitionHosts() {
  const std::string& host = ChooseHost().GetName();
  const std::string& first_peer = random_.ChooseElement(cluster_.GetNodes()).GetName();
  std::vector<std::string> peers;
  for (const NodeHost& node : cluster_.GetNodes()) {
    if (node.GetName() != first_peer && !random_.GenerateBool(0.3)) continue;
    const std::string& peer = peers.emplace_back(node.GetName());
    const uint64_t direction = random_.GenerateBelow(4);
    spdlog::info("partitioning {} from {}, direction {}", host, peer, direction);
    if (direction != 0) cluster_.GetNetwork().PartitionOneWay(host, peer);
    if (direction != 1) cluster_.GetNetwork().PartitionOneWay(peer, host);
  }
  co_await WaitForOutageEnd();
  spdlog::info("healing the partitions of {}", host);
  for (const std::string& peer : peers) cluster_.GetNetwork().Heal(host, peer);
}

Task<> FaultInjector::FlapLink() {
  const std::string& host = ChooseHost().GetName();
  const std::string peer = random_.GenerateBool() ? "" : ChooseNode().GetName();
  for (uint64_t count = random_.GenerateLogUniform(1, 15); count > 0; --count) {
    spdlog::info("resetting the connections between {} and '{}'", host, peer);
    cluster_.GetNetwork().ResetConnections(host, peer);
    co_await Sleep(cluster_.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random_, 100us, 500ms));
  }
}

Task<> FaultInjector::SlowDownDisk() {
  NodeHost& node = ChooseNode();
  spdlog::info("slowing down the disk of {}", node.GetName());
  DiskOptions& options = node.GetDisk().GetOptions();
  options.max_latency = GenerateLogUniformDuration(random_, 2ms, 100ms);
  options.bytes_per_second = random_.GenerateLogUniform(8 * kMiB, 100 * kMiB);
  co_await WaitForOutageEnd();
  node.ClearDiskFaults();
}

// Delays one class of operation only, which holds a store in the middle of a flush or checkpoint.
Task<> FaultInjector::StallDiskOperations() {
  NodeHost& node = ChooseNode();
  const auto stalled_type = static_cast<DiskOperation>(random_.GenerateBelow(4));
  const double probability = random_.GenerateBool() ? 1 : 0.1;
  const Duration max_delay = GenerateLogUniformDuration(random_, 5ms, 1s);
  spdlog::info("stalling disk operations of type {} on {}", std::to_underlying(stalled_type),
               node.GetName());
  node.GetDisk().GetOptions().get_extra_delay = [&random = random_, stalled_type, probability,
                                                 max_delay](DiskOperation type, uint64_t,
                                                            uint64_t) {
    const bool is_stalled = type == stalled_type && random.GenerateBool(probability);
    return random.GenerateDuration({}, is_stalled ? max_delay : Duration::zero());
  };
  co_await WaitForOutageEnd();
  node.ClearDiskFaults();
}

Task<> FaultInjector::FailDiskOperation() {
  NodeHost& node = ChooseNode();
  spdlog::info("failing a disk operation of {}", node.GetName());
  if (random_.GenerateBool()) {
    node.GetDisk().FailNextSync();
  } else {
    node.GetDisk().FailNextWrite();
  }
  co_await WaitForOutageEnd();
  if (node.HasFailed()) node.Kill(ChooseKillMode());
  node.Start();
}

// After a restart, the errors also meet recovery and the loads of checksums.
Task<> FaultInjector::FailReads() {
  NodeHost& node = ChooseNode();
  spdlog::info("failing the reads of {}", node.GetName());
  damager_.RecordReadErrors(node);
  if (random_.GenerateBool() && !damager_.IsWaitingForPublication()) {
    node.Kill(ChooseKillMode());
    node.Start();
    co_await Sleep(cluster_.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random_, 100us, 1s));
  }
  node.GetDisk().GetOptions().read_error_probability = random_.GenerateBool() ? 1 : 0.5;
  co_await WaitForOutageEnd();
  node.GetDisk().GetOptions().read_error_probability = 0;
}

Task<> FaultInjector::FillFileSystems() {
  std::vector<NodeHost*> nodes = {&ChooseNode()};
  if (random_.GenerateBool(0.3)) {
    for (NodeHost& node : cluster_.GetNodes()) nodes.push_back(&node);
  }
  for (NodeHost* node : nodes) {
    spdlog::info("filling the file system of {}", node->GetName());
    node->GetDisk().SetFileSystemFull(true);
  }
  co_await WaitForOutageEnd();
  for (NodeHost* node : nodes) node->GetDisk().SetFileSystemFull(false);
}

Task<> FaultInjector::StopMetadataServer() {
  spdlog::info("stopping etcd");
  cluster_.GetMetadataServer().SetDown(true);
  co_await WaitForOutageEnd();
  spdlog::info("starting etcd");
  cluster_.GetMetadataServer().Compact();
  cluster_.GetMetadataServer().SetDown(false);
}

Task<> FaultInjector::DisturbMetadataClient() {
  Host& host = random_.GenerateBool() ? ChooseHost() : cluster_.GetControllers().front();
  spdlog::info("delaying and losing the etcd requests of {}", host.GetName());
  host.SetMetadataFaults({.max_delay = GenerateLogUniformDuration(random_, 10ms, 4s),
                          .lost_request_percent = 10,
                          .lost_reply_percent = 20});
  co_await WaitForOutageEnd();
  host.SetMetadataFaults({});
}

Task<> FaultInjector::RestoreOldBackup() { co_await RestoreMetadata(old_backup_.value()); }

// The restore follows a change of a volume's layout, with some nodes killed before that reaches
// them. It undoes that change, and sometimes the two before it.
Task<> FaultInjector::RestoreBeforeLayoutChange() {
  if (cluster_.GetVolumes().empty()) co_return;
  const std::string name = random_.ChooseElement(cluster_.GetVolumes())->name;
  const auto get_revision = [this, key = keys::GetVolumeKey(name)] {
    const auto& entries = cluster_.GetMetadataServer().GetEntries();
    return entries.contains(key) ? entries.at(key).revision : 0;
  };
  EventLoop& loop = cluster_.GetAdmin().GetProcess();
  if (random_.GenerateBool(0.7)) co_await DrainNode();
  if (random_.GenerateBool()) tasks_.Spawn(ChangeRateLimit(name));
  const TimePoint deadline = loop.GetTime() + 4s;
  std::deque<MetadataBackup> backups;
  for (uint64_t change_count = random_.GenerateBetween(1, 3); change_count > 0; --change_count) {
    backups.emplace_back(cluster_, damager_);
    const Revision revision = get_revision();
    while (get_revision() == revision && loop.GetTime() < deadline) co_await Sleep(loop, 500us);
  }
  for (NodeHost& node : cluster_.GetNodes()) {
    if (damager_.IsWaitingForPublication() || !random_.GenerateBool(0.6)) continue;
    node.Kill(KillMode::kPowerCut);
    tasks_.Spawn(RestartAfterOutage(node));
  }
  co_await RestoreMetadata(random_.GenerateBool(0.7) ? backups.back() : backups.front());
}

Task<> FaultInjector::RestoreMetadata(const MetadataBackup& backup) {
  if (backup.TryRestore() && random_.GenerateBool()) co_await StopMetadataServer();
}

Task<> FaultInjector::ChangeSettings() {
  if (cluster_.GetVolumes().empty()) co_return;
  co_await ChangeRateLimit(random_.ChooseElement(cluster_.GetVolumes())->name);
}

// No workload reaches these limits. A change may fail under other faults.
Task<> FaultInjector::ChangeRateLimit(std::string volume_name) {
  const SettingsEditor edit = [this](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    settings.request_limit = {random_.GenerateBetween(1'000'000, 2'000'000), 1'000'000};
    return Status();
  };
  for (uint64_t count = random_.GenerateLogUniform(1, 15); count > 0; --count) {
    spdlog::info("changing the rate limit of {}", volume_name);
    const Result<VolumeLayout> layout =
        co_await UpdateSettings(cluster_.GetAdminAccess(), volume_name, edit);
    if (!layout) co_return;
    co_await Sleep(cluster_.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random_, 100us, 1s));
  }
}

Task<> FaultInjector::WipeDisk() {
  NodeHost& node = damager_.ChooseNode(ChooseNode());
  damager_.WipeDisk(node);
  co_await RestartAfterOutage(node);
}

Task<> FaultInjector::RollBackDisk() {
  NodeHost& node = damager_.ChooseNode(ChooseNode());
  damager_.RollBackDisk(node);
  co_await RestartAfterOutage(node);
}

Task<> FaultInjector::DamageBlocks() {
  NodeHost& node = damager_.ChooseNode(ChooseNode());
  if (random_.GenerateBool()) node.Kill(ChooseKillMode());
  random_.GenerateBool(0.25) ? damager_.DamageLastBatch(node) : damager_.DamageBlocks(node);
  co_await RestartAfterOutage(node);
}

// The journal wraps up to the entries whose flush has not been synced.
Task<> FaultInjector::CutPowerWithFullJournal() {
  NodeHost& node = ChooseNode();
  spdlog::info("stalling the syncs of {}", node.GetName());
  node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation type, uint64_t, uint64_t) {
    return type == DiskOperation::kSync ? 2s : 0s;
  };
  co_await RunLoad(node.GetOptions().journal_size / kBlockSize * 3 / 2,
                   GenerateLogUniformDuration(random_, 200ms, 2s));
  node.ClearDiskFaults();
  if (!damager_.IsWaitingForPublication()) node.Kill(KillMode::kPowerCut);
  co_await RestartAfterOutage(node);
}

// One node misses some writes, and one of the two that have them loses its disk in a power cut.
Task<> FaultInjector::LoseDiskOfLastQuorum() {
  NodeHost& lagging_node = ChooseNode();
  lagging_node.Kill(ChooseKillMode());
  tasks_.Spawn(RestartAfterOutage(lagging_node));
  co_await RunLoad(64, GenerateLogUniformDuration(random_, 2ms, 50ms));
  if (damager_.IsWaitingForPublication()) co_return;
  co_await CutAllPower();
  NodeHost& node = damager_.ChooseNode(random_.ChooseElement(cluster_.GetNodes()));
  random_.GenerateBool() ? damager_.WipeDisk(node) : damager_.RollBackDisk(node);
}

// Later faults hit the moves, which rebalancing reverses after the drain is undone.
Task<> FaultInjector::DrainNode() {
  drains_.Spawn(DrainAndUndo(ChooseNode().GetName()));
  co_return;
}

Task<> FaultInjector::MaintainNode() {
  NodeHost& node = ChooseNode();
  spdlog::info("starting a maintenance of {}", node.GetName());
  const NodeNames node_names(1, node.GetName());
  const Duration duration = std::chrono::seconds(random_.GenerateBetween(1, 20));
  const Status started = co_await StartMaintenance(cluster_.GetAdminAccess(), node_names, duration);
  if (started && !damager_.IsWaitingForPublication()) co_await StopNode();
}

Task<> FaultInjector::DrainAndUndo(std::string node_name) {
  const NodeNames node_names(1, node_name);
  spdlog::info("draining {}", node_name);
  Status status = co_await StartDrain(cluster_.GetAdminAccess(), node_names, /*is_forced=*/true);
  do {
    co_await Sleep(cluster_.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random_, 200ms, 16s));
    spdlog::info("undoing the drain of {}", node_name);
    status = co_await CancelDrain(cluster_.GetAdminAccess(), node_names);
  } while (!status);
}

Task<> FaultInjector::RunLoad(uint64_t block_count, Duration duration) {
  cluster_.RaiseLoadTo(block_count);
  co_await Sleep(cluster_.GetAdmin().GetProcess(), duration);
}

Task<> FaultInjector::HealAfterOutage() {
  co_await WaitForOutageEnd();
  spdlog::info("healing every partition");
  cluster_.GetNetwork().HealAll();
}

Task<> FaultInjector::RestartAfterOutage(Host& host) {
  co_await WaitForOutageEnd();
  while (!host.IsRunning()) {
    host.Start();
    if (!random_.GenerateBool(0.2)) break;
    // It fails again, usually before it has recovered.
    co_await Sleep(cluster_.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random_, 100us, 100ms));
    if (!damager_.IsWaitingForPublication()) host.Kill(ChooseKillMode());
  }
}

Task<> FaultInjector::WaitForOutageEnd() {
  const Duration minimum = random_.GenerateBool() ? Duration(1ms) : Duration(1s);
  co_await Sleep(cluster_.GetAdmin().GetProcess(),
                 GenerateLogUniformDuration(random_, minimum, 16s));
}

KillMode FaultInjector::ChooseKillMode() {
  return random_.GenerateBool(0.7) ? KillMode::kPowerCut : KillMode::kCrash;
}

Host& FaultInjector::ChooseHost() {
  for (Host* host : cluster_.GetHosts()) {
    if (host->GetName() == preferred_host_) return *host;
  }
  return *random_.ChooseElement(cluster_.GetHosts());
}

NodeHost& FaultInjector::ChooseNode() {
  for (NodeHost& node : cluster_.GetNodes()) {
    if (node.GetName() == preferred_host_) return node;
  }
  return random_.ChooseElement(cluster_.GetNodes());
}

}  // namespace walbd::sim
