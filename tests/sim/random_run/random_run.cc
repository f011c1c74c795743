#include "tests/sim/random_run/random_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "controller/attachment_admin.h"
#include "tests/sim/cluster/clone_operator.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/last_copy_checker.h"
#include "tests/sim/cluster/snapshot_operator.h"
#include "tests/sim/cluster/volume_commands.h"
#include "tests/sim/random_run/catalog_loss.h"
#include "tests/sim/random_run/copy_run.h"
#include "tests/sim/random_run/fault_injector.h"
#include "tests/sim/random_run/quorum_loss.h"
#include "tests/sim/random_run/random_options.h"
#include "tests/sim/random_run/vm_operator.h"

namespace walbd::sim {
namespace {

class RandomRun {
 public:
  RandomRun(Cluster& cluster, RunModes modes)
      : cluster_(cluster),
        simulation_(cluster.GetSimulation()),
        random_(simulation_.GetRandom()),
        damager_(cluster),
        injector_(cluster, damager_),
        nbd_probability_(random_.GenerateBool(0.6) ? 0 : 0.8),
        session_change_probability_(random_.GenerateBool() ? 0.05 : 0.4),
        volume_change_probability_(random_.GenerateBool(0.7) ? 0 : 0.2),
        handover_probability_(random_.GenerateBool(0.85) ? 0 : 0.5),
        grant_change_probability_(random_.GenerateBool(0.3) ? 0 : 0.5) {
    if (modes.has_snapshots) snapshot_operator_.emplace(cluster);
    if (modes.has_clones) clone_operator_.emplace(cluster);
    if (modes.has_snapshots) last_copies_.emplace(cluster, *snapshot_operator_);
    if (modes.has_clones) last_copies_.emplace(cluster, clone_operator_->GetSnapshotOperator());
    if (modes.has_read_errors) injector_.EnableReadErrors();
    if (random_.GenerateBool(0.35)) vm_operator_.emplace(cluster);
    simulation_.SetEventObserver(
        [this](std::string_view name, uint64_t count) { OnEvent(name, count); });
  }
  RandomRun(const RandomRun&) = delete;
  RandomRun& operator=(const RandomRun&) = delete;
  ~RandomRun() { simulation_.SetEventObserver(nullptr); }

  void Run() {
    for (uint64_t round = random_.GenerateBetween(1, 2); round > 0; --round) {
      for (uint64_t step = random_.GenerateBetween(3, 16); step > 0; --step) {
        if (cluster_.HasViolation()) return;
        RunStep();
      }
      const bool has_lost_quorum = random_.GenerateBool(0.25) && TryLoseQuorum();
      if (last_copies_ && has_lost_quorum) last_copies_->RecountCopies();
      StopFaults();
      if (vm_operator_) vm_operator_->CheckAndStopVms();
      if (!has_lost_quorum && random_.GenerateBool(0.3)) CheckServiceWithOneNodeDown();
      if (random_.GenerateBool(0.3)) {
        for (Client* client : cluster_.ListClients()) client->session.Close();
      }
      CheckVolumesAndSnapshots();
      damager_.RecordConvergence();
    }
    CheckCatalogLossReports();
    if (!random_.GenerateBool(0.15)) return;
    RestoreAndRebuildCatalog(cluster_, old_snapshot_);
    damager_.RestartNodesBehindBackup();
    CheckVolumesAndSnapshots();
  }

 private:
  void CheckLastCopies() {
    if (!last_copies_) return;
    const uint64_t damage_count = damager_.GetDamageCount();
    const bool has_new_damage = std::exchange(checked_damage_count_, damage_count) != damage_count;
    has_new_damage ? last_copies_->RecountCopies() : last_copies_->CheckCopies();
  }

  void CheckVolumesAndSnapshots() {
    CheckLastCopies();
    CheckConvergence(cluster_);
    if (snapshot_operator_) snapshot_operator_->CheckConvergence();
    if (clone_operator_) clone_operator_->GetSnapshotOperator().CheckConvergence();
  }

  bool HasAdminTasks() const {
    return admin_tasks_.GetTaskCount() > 0 ||
           (snapshot_operator_ && !snapshot_operator_->IsIdle()) ||
           (clone_operator_ && !clone_operator_->IsIdle());
  }

  void RunStep() {
    if (vm_operator_) vm_operator_->RunStep();
    for (CheckedVolume* volume : cluster_.GetVolumes()) {
      if (cluster_.ListClients(volume).empty() && random_.GenerateBool(0.8)) AddClient(*volume);
    }
    for (int count = 0; snapshot_operator_ && count < 2; ++count)
      snapshot_operator_->StartRandomOperation();
    for (int count = 0; clone_operator_ && count < 2; ++count)
      clone_operator_->StartRandomOperation(!vm_operator_ && admin_tasks_.GetTaskCount() == 0);
    AddLoad();
    const std::string host = WaitForFaultTime();
    if (!cluster_.GetVolumes().empty() && random_.GenerateBool(session_change_probability_)) {
      ChangeSessions(*random_.ChooseElement(cluster_.GetVolumes()));
    }
    if (admin_tasks_.GetTaskCount() == 0 && random_.GenerateBool(volume_change_probability_)) {
      constexpr std::array kOperations = {&RandomRun::RecreateVolume, &RandomRun::GrowVolume,
                                          &RandomRun::CompareReplicas};
      admin_tasks_.Spawn((this->*random_.ChooseElement(kOperations))());
    }
    if (!vm_operator_ && admin_tasks_.GetTaskCount() == 0 &&
        random_.GenerateBool(handover_probability_)) {
      Migrate();
    }
    if (!vm_operator_ && admin_tasks_.GetTaskCount() == 0 &&
        random_.GenerateBool(grant_change_probability_)) {
      admin_tasks_.Spawn(ChangeGrant());
    }
    if (random_.GenerateBool(0.1)) old_snapshot_ = cluster_.GetMetadataServer().TakeSnapshot();
    CheckLastCopies();
    injector_.InjectFault(host);
    if (damager_.GetDamageCount() != checked_damage_count_) CheckLastCopies();
  }

  void AddClient(CheckedVolume& volume, AttachMode mode = AttachMode::kClient) {
    AddClient(volume, mode, random_.ChooseElement(cluster_.GetGateways()));
  }

  // Returns null if the gateway cannot open a session now.
  Client* AddClient(CheckedVolume& volume, AttachMode mode, GatewayHost& gateway) {
    const bool uses_nbd = mode == AttachMode::kClient && random_.GenerateBool(nbd_probability_);
    if (!gateway.IsRunning() || (gateway.IsPaused() && !uses_nbd)) return nullptr;
    WorkloadOptions options = GenerateWorkloadOptions(random_);
    if (volume.handover_destinations.contains(gateway.GetName())) {
      options.initial_read_count = random_.GenerateLogUniform(1, 255) - 1;
    }
    const bool expects_writes = random_.GenerateBool();
    Client& client = uses_nbd ? gateway.AddNbdClient(volume, options)
                              : gateway.AddWriterClient(volume, mode, options, expects_writes);
    client.workload.AddRequests(random_.GenerateLogUniform(1, 63));
    return &client;
  }

  // Another gateway takes the volume behind a partition and writes. Then `owner` reads.
  void FenceBehindPartition(Session& owner) {
    CheckedVolume& volume = owner.GetVolume();
    const std::string& owner_host = owner.GetProcess().GetHost();
    injector_.SplitMembers(volume, owner_host);
    cluster_.RunFor(GenerateLogUniformDuration(random_, 100us, 10ms));
    GatewayHost& gateway = *std::ranges::find_if(
        cluster_.GetGateways(),
        [&](const GatewayHost& other) { return other.GetName() != owner_host; });
    Client* client = AddClient(volume, AttachMode::kForced, gateway);
    if (client == nullptr ||
        !cluster_.RunUntil([client] { return client->session.IsAttached(); }, 1s))
      return;
    const CellRange cells = CellRange::FromBlocks(random_.GenerateBelow(8));
    client->session.Submit({RequestKind::kWrite, cells}, [&owner, cells] {
      if (owner.IsAttached()) owner.Submit({RequestKind::kRead, cells});
    });
  }

  void ChangeSessions(CheckedVolume& volume) {
    const std::vector<Client*> clients = cluster_.ListClients(&volume);
    if (!clients.empty()) {
      Session& session = random_.ChooseElement(clients)->session;
      if (random_.GenerateBool(0.3)) return FenceBehindPartition(session);
      if (random_.GenerateBool(0.3) && !session.GetProcess().IsPaused()) session.Close();
    }
    if (random_.GenerateBool(0.9)) {
      AddClient(volume, random_.GenerateBool() ? AttachMode::kForced : AttachMode::kClient);
    }
  }

  // Opens a volume on a handover's destination while its source keeps writing.
  void Migrate() {
    CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
    GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
    volume.handover_destinations.insert(gateway.GetName());
    admin_tasks_.Spawn(HandOver(volume, gateway.GetName()));
    cluster_.RunFor(GenerateLogUniformDuration(random_, 1ms, 200ms));
    AddClient(volume, AttachMode::kClient, gateway);
    AddLoad();
    cluster_.RunFor(GenerateLogUniformDuration(random_, 20us, 50ms));
  }

  Task<> HandOver(CheckedVolume& volume, std::string destination_name) {
    const ClusterAccess access = cluster_.GetAdminAccess();
    EventLoop& loop = cluster_.GetAdmin().GetProcess();
    co_await OpenHandover(cluster_, volume, destination_name,
                          /*is_takeover=*/random_.GenerateBool(0.2));
    co_await Sleep(loop, GenerateLogUniformDuration(random_, 5ms, 20s));
    spdlog::info("ending the handover of {}", volume.name);
    while (true) {
      const Result<VolumeLayout> ended = co_await EndHandover(access, volume.name);
      if (ended) break;
      co_await Sleep(loop, 1s);
    }
  }

  // Ends a grant under its clients, which then send more requests. It is mostly given again.
  Task<> ChangeGrant() {
    CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
    GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
    if (!gateway.IsConfined()) co_return;
    if (random_.GenerateBool(0.6)) {
      co_await EndGrants(cluster_, volume, gateway.GetName());
      co_await Sleep(cluster_.GetAdmin().GetProcess(),
                     GenerateLogUniformDuration(random_, 5ms, 20s));
    }
    if (random_.GenerateBool(0.8)) co_await GrantVolume(cluster_, volume, gateway);
  }

  // Mostly a short burst, and sometimes enough to wrap the journal.
  void AddLoad() {
    cluster_.RaiseLoadTo(random_.GenerateBool(0.1) ? random_.GenerateBetween(800, 2400)
                                                   : random_.GenerateLogUniform(4, 255));
  }

  // Returns the host on which an infrequent event has just occurred, or an empty name.
  std::string WaitForFaultTime() {
    const auto is_idle = [clients = cluster_.ListClients()] {
      return std::ranges::all_of(clients, [](const Client* client) {
        return client->session.HasEnded() || client->workload.IsIdle();
      });
    };
    std::string host;
    switch (random_.GenerateBelow(6)) {
      case 0:
        cluster_.RunUntil([this] { return !injector_.HasActiveFaults(); }, 10s);
        break;
      case 1:
        cluster_.RunUntil(is_idle, 10s);
        break;
      case 2:
        cluster_.RunFor(GenerateLogUniformDuration(random_, 1ms, 8s));
        break;
      case 3:
        break;
      default:
        host = WaitForInfrequentEvent();
    }
    if (random_.GenerateBool(0.7)) {
      cluster_.RaiseLoadTo(64);
      cluster_.RunFor(GenerateLogUniformDuration(random_, 20us, 8ms));
    }
    return host;
  }

  std::string WaitForInfrequentEvent() {
    event_host_.emplace();
    cluster_.RunUntil([this] { return !event_host_->empty(); }, 8s);
    return *std::exchange(event_host_, std::nullopt);
  }

  void OnEvent(std::string_view name, uint64_t count) {
    const Process* process = simulation_.GetRunningProcess();
    if (process == nullptr || name.starts_with("client.")) return;
    damager_.CheckEvent(process->GetHost(), name);
    injector_.CheckEvent(name);
    if (event_host_ && random_.GenerateBelow((2 * count) + 1) == 0)
      event_host_ = process->GetHost();
  }

  bool TryLoseQuorum() {
    WaitForFaultTime();
    if (clone_operator_ || HasAdminTasks() || damager_.HasEverDamagedBlocks()) return false;
    if (vm_operator_ && !vm_operator_->TryBeginForcedRecovery()) return false;
    injector_.CancelRecoveries();
    const auto on_recovered = [this] {
      if (vm_operator_) vm_operator_->FinishForcedRecovery();
    };
    for (CheckedVolume* volume : LoseQuorumAndRecover(cluster_, damager_, on_recovered)) {
      admin_tasks_.Spawn(ReplaceVolume(volume, /*is_lost=*/true));
    }
    return true;
  }

  Task<> RecreateVolume() {
    if (!vm_operator_ && !clone_operator_)
      co_await ReplaceVolume(random_.ChooseElement(cluster_.GetVolumes()));
  }

  Task<> ReplaceVolume(CheckedVolume* volume, bool is_lost = false) {
    std::erase(cluster_.GetVolumes(), volume);
    for (Client* client : cluster_.ListClients(volume)) client->session.Close();
    spdlog::info("deleting {}", volume->name);
    // A lost volume may have the record of a VM. It may also have a handover that a restore of etcd
    // has reopened, and no quorum to end it.
    const DeleteOptions options{
        .ignores_unreachable =
            is_lost && !vm_operator_ && cluster_.GetLayout(*volume).settings.handover.has_value(),
        .is_forced = vm_operator_.has_value()};
    while (true) {
      const Status deleted =
          co_await DeleteVolume(cluster_.GetAdminAccess(), volume->name, options);
      if (deleted || deleted.error().code == ErrorCode::kNotFound) break;
      co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
    }
    while (true) {
      const Status added = co_await cluster_.AddVolume(GenerateVolumeBlockCount(random_));
      if (added) break;
      co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
    }
    simulation_.CountEvent("client.volume_recreated");
  }

  Task<> GrowVolume() {
    CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
    const uint64_t block_count = volume.block_count + GenerateVolumeBlockCount(random_);
    spdlog::info("growing {} to {} blocks", volume.name, block_count);
    const Result<VolumeLayout> layout =
        co_await ResizeVolume(cluster_.GetAdminAccess(), volume.name, block_count * kBlockSize);
    if (!layout) co_return;
    volume.block_count = block_count;
    simulation_.CountEvent("client.volume_grown");
  }

  // `volume verify` may fail under faults, but never finds a difference.
  Task<> CompareReplicas() {
    const std::string name = random_.ChooseElement(cluster_.GetVolumes())->name;
    const Result<VerifyReport> report = co_await VerifyVolume(cluster_.GetAdminAccess(), name);
    if (!report) co_return;
    simulation_.CountEvent("client.volume_verified");
    if (report->differing_block_count == 0) co_return;
    cluster_.GetChecker().Fail(fmt::format("P4: verifying {} found {} differing blocks", name,
                                           report->differing_block_count));
  }

  // A node does not erase a damaged store that etcd has no record of. It must leave kIoError by
  // itself, unless its disk has lasting damage.
  bool NeedsOperator(const NodeHost& node) const {
    const StoreReport& report = node.GetReport();
    if (report.phase == StorePhase::kIoError) return &node == damager_.GetDamagedNode();
    return node.HasFailed() || (report.phase == StorePhase::kDamaged &&
                                !cluster_.GetPublishedProgress(report.record.store.store_id));
  }

  // Acts as the operator too: restarts failed nodes, and replaces a disk that stays unusable.
  void StopFaults() {
    spdlog::info("stopping the faults");
    injector_.CancelRecoveries();
    cluster_.ClearFaults();
    // A node that was paused may have yet to handle a failed write, and then needs a restart.
    cluster_.GetSimulation().RunFor(Duration::zero());
    int restart_count = 0;
    const bool has_recovered = cluster_.PollUntil(
        [&] {
          for (NodeHost& node : cluster_.GetNodes()) {
            if (!NeedsOperator(node) || ++restart_count > 10) continue;
            if (restart_count > 3 && &node == damager_.GetDamagedNode()) damager_.WipeDisk(node);
            node.Kill(KillMode::kCrash);
            node.Start();
          }
          return std::ranges::all_of(cluster_.GetNodes(),
                                     [](NodeHost& node) {
                                       return node.IsServing() &&
                                              node.GetDisk().GetPendingOperationCount() == 0;
                                     }) &&
                 !HasAdminTasks() && !injector_.HasActiveDrains();
        },
        kConvergenceTimeout);
    if (has_recovered) return;
    for (const NodeHost& node : cluster_.GetNodes()) {
      if (node.IsServing()) continue;
      cluster_.GetChecker().Fail(
          fmt::format("{} does not start: {}", node.GetName(), node.GetReport().record.failure));
    }
    cluster_.GetChecker().Fail("an administrative operation does not finish");
  }

  // No crash, power cut or partition may make the catalog unconfirmed. An old copy of a disk may,
  // with a tombstone that has been trimmed since.
  void CheckCatalogLossReports() {
    if (simulation_.GetEventCount("metadata.catalog_loss_reported") > 0 &&
        simulation_.GetEventCount("fault.etcd_restored") == 0 &&
        simulation_.GetEventCount("fault.disk_rolled_back") == 0) {
      cluster_.GetChecker().Fail("the catalog became unconfirmed without a restore of etcd");
    }
  }

  void CheckServiceWithOneNodeDown() {
    NodeHost& node = damager_.ChooseNode(random_.ChooseElement(cluster_.GetNodes()));
    node.Kill();
    spdlog::info("checking service without {}", node.GetName());
    CheckVolumesServe(cluster_);
    node.Start();
    StopFaults();
  }

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  DiskDamager damager_;
  FaultInjector injector_;
  double nbd_probability_;
  double session_change_probability_;
  double volume_change_probability_;
  double handover_probability_;
  double grant_change_probability_;
  MemoryKeyValueServer::Snapshot old_snapshot_;  // Empty at first, like an etcd that lost its data.
  std::optional<std::string> event_host_;        // Present during WaitForInfrequentEvent.
  // Present in the runs that have VMs. It then gives the commands that move or delete a volume.
  std::optional<VmOperator> vm_operator_;
  std::optional<SnapshotOperator> snapshot_operator_;
  std::optional<CloneOperator> clone_operator_;
  std::optional<LastCopyChecker> last_copies_;
  uint64_t checked_damage_count_ = 0;
  TaskGroup admin_tasks_;
};

}  // namespace

RunResult RunSeed(uint64_t seed, RunModes modes) {
  SetCrcCollisions(modes.has_crc_collisions);
  Random option_random(~seed);
  ClusterOptions options = GenerateClusterOptions(option_random);
  // Each delta takes two extents. A large volume has several data extents and index pages in one.
  if (modes.has_snapshots) {
    options.node.disk_size += kGiB;
    if (seed % 4 == 0) options.volume_block_counts.front() += 4096;
  }
  if (modes.has_clones) options.node.disk_size += 2 * kGiB;
  if (modes.has_shards) {
    const auto shard_count = static_cast<uint32_t>(option_random.GenerateBetween(2, 4));
    options.node.SetShards(shard_count, option_random.GenerateBetween(2, shard_count));
    options.node.has_one_thread_in_first_run = seed % 2 == 0;
  }
  Cluster cluster(seed, options);
  const Simulation& simulation = cluster.GetSimulation();
  if (option_random.GenerateBool(0.1)) {
    RunWithDiskCopies(cluster);
  } else {
    RandomRun(cluster, modes).Run();
  }
  RunResult result{.violation = cluster.GetChecker().GetViolation().value_or(""),
                   .trace_hash = simulation.GetTraceHash(),
                   .simulated_ms = static_cast<uint64_t>(simulation.GetElapsedTime() / 1ms)};
  for (const auto& [name, count] : simulation.GetEventCounts()) {
    result.events.push_back({std::string(name), count});
  }
  return result;
}

}  // namespace walbd::sim
