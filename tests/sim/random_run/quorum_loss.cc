#include "tests/sim/random_run/quorum_loss.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>

#include "admin/catalog_rebuild.h"
#include "io/concurrency.h"
#include "metadata/keys.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/replica_image.h"
#include "tests/sim/random_run/metadata_backup.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

// Long enough for dead connections to time out, and for the replicas to finish what they can.
constexpr Duration kSettlingTime = 15s;
constexpr int kMaxAttempts = 20;

uint64_t FindNewestWriteId(ByteSpan content) {
  uint64_t write_id = kZeroContent;
  for (uint64_t cell = 0; cell < content.size() / kBlockSize * kCellsPerBlock; ++cell) {
    const CellRange cells{cell, cell + 1};
    const auto found = IdentifyContent(cell, content.subspan(cells.GetOffset(), cells.GetSize()));
    write_id = std::max(write_id, found.value_or(kZeroContent));
  }
  return write_id;
}

class QuorumLoss {
 public:
  QuorumLoss(Cluster& cluster, DiskDamager& damager)
      : cluster_(cluster),
        simulation_(cluster.GetSimulation()),
        random_(simulation_.GetRandom()),
        damager_(damager) {}

  std::vector<CheckedVolume*> Run(const std::function<void()>& on_recovered) {
    const CheckedVolume& target = *random_.ChooseElement(cluster_.GetVolumes());
    if (random_.GenerateBool(0.4)) StartResync(*ListMemberNodes(target).back());
    LoseDisks(ListMemberNodes(target));
    backup_.emplace(cluster_, damager_);
    std::vector<CheckedVolume*> lost_volumes = RecoverVolumes();
    const bool restores = random_.GenerateBool(0.2);
    const std::string epoch = restores ? WaitForWitnessedEpoch() : "";
    if (restores && backup_->TryRestore()) {
      ConfirmRestoredCatalog(/*has_lost_epoch=*/GetEpoch() != epoch);
      lost_volumes = RecoverVolumes();
      WaitForRecoveredRecords();
    } else if (random_.GenerateBool(0.25) && last_survivor_node_ != nullptr) {
      damager_.WipeDisk(*last_survivor_node_);
      lost_volumes = RecoverVolumes();
    }
    if (!lost_volumes.empty() && !down_nodes_.empty()) {
      // A writer that has missed a recovery could attach to the discarded replicas.
      for (GatewayHost& gateway : cluster_.GetGateways()) gateway.Kill();
      down_nodes_.clear();
      lost_volumes = RecoverVolumes();
    }
    for (CheckedVolume* volume : lost_volumes) std::erase(cluster_.GetVolumes(), volume);
    for (CheckedVolume* volume : lost_volumes) {
      for (Client* client : cluster_.ListClients(volume)) client->session.Close();
    }
    ClearFaults();
    on_recovered();
    CheckVolumesServe(cluster_);
    return lost_volumes;
  }

 private:
  // Returns the nodes that have a member of `volume`, in random order.
  std::vector<NodeHost*> ListMemberNodes(const CheckedVolume& volume) {
    const VolumeLayout layout = cluster_.GetLayout(volume);
    std::vector<NodeHost*> nodes;
    for (NodeHost& node : cluster_.GetNodes()) {
      const auto is_on_node = [&](const Member& member) {
        return member.store.address == node.GetAddress();
      };
      if (std::ranges::none_of(layout.members, is_on_node)) continue;
      nodes.insert(nodes.begin() + static_cast<ptrdiff_t>(random_.GenerateBelow(nodes.size() + 1)),
                   &node);
    }
    return nodes;
  }

  void StartResync(NodeHost& node) {
    cluster_.ClearFaults();
    node.Kill();
    cluster_.RaiseLoadTo(2 * node.GetOptions().journal_size / kBlockSize);
    cluster_.RunFor(3s);
    node.Start();
    const uint64_t resync_count = simulation_.GetEventCount("replica.resync_started");
    cluster_.RunUntil(
        [&] { return simulation_.GetEventCount("replica.resync_started") > resync_count; }, 3s);
    cluster_.RunFor(GenerateLogUniformDuration(random_, 1ms, 200ms));
  }

  // Each node but at most one stays down, or returns with an empty or an old disk.
  void LoseDisks(std::vector<NodeHost*> nodes) {
    if (random_.GenerateBool(0.7)) nodes.pop_back();
    std::vector<NodeHost*> rolled_back_nodes;
    for (NodeHost* node : nodes) {
      node->Kill();
      if (cluster_.GetNodes().size() - down_nodes_.size() > kReplicaCount &&
          random_.GenerateBool()) {
        down_nodes_.push_back(node);
      } else if (random_.GenerateBool()) {
        damager_.WipeDisk(*node);
      } else {
        if (random_.GenerateBool(0.7)) damager_.TakeSnapshot(*node);
        rolled_back_nodes.push_back(node);
      }
    }
    if (!rolled_back_nodes.empty()) ClearFaults();  // The boot makes their snapshots old copies.
    for (NodeHost* node : rolled_back_nodes) damager_.RollBackDisk(*node);
  }

  // Returns once every node serves, except for those that stay down.
  void ClearFaults() {
    const auto is_ready = [this](NodeHost& node) {
      return node.IsServing() || std::ranges::count(down_nodes_, &node) > 0;
    };
    const bool are_nodes_ready = cluster_.PollUntil(
        [&] {
          cluster_.ClearFaults();
          for (NodeHost* node : down_nodes_) node->Kill();
          return std::ranges::all_of(cluster_.GetNodes(), is_ready);
        },
        kConvergenceTimeout);
    if (!are_nodes_ready) cluster_.GetChecker().Fail("a node does not start after a lost quorum");
  }

  // Returns the volumes without a complete copy on a running node. The gateways are paused, so
  // that a survivor's content stays what the checker has read.
  std::vector<CheckedVolume*> RecoverVolumes() {
    ClearFaults();
    cluster_.RunFor(kSettlingTime);
    for (GatewayHost& gateway : cluster_.GetGateways()) gateway.Pause();
    cluster_.RunFor(1s);
    std::vector<CheckedVolume*> lost_volumes;
    for (CheckedVolume* volume : cluster_.GetVolumes()) {
      if (!RecoverVolume(*volume)) lost_volumes.push_back(volume);
    }
    return lost_volumes;
  }

  bool RecoverVolume(CheckedVolume& volume) {
    Error error;
    for (int attempt = 0; attempt < kMaxAttempts && !cluster_.HasViolation(); ++attempt) {
      const Result<RecoveryPlan> plan =
          simulation_.RunTask(PlanForcedRecovery(cluster_.GetAdminAccess(), volume.name));
      if (!plan && plan.error().code == ErrorCode::kConflict) return true;
      if (!plan && ReadImages(cluster_.GetLayout(volume)).empty()) return false;
      if (plan && !plan->new_stores.empty()) CheckSurvivor(volume, *plan);
      const Result<VolumeLayout> layout = plan ? ExecutePlan(*plan) : std::unexpected(plan.error());
      if (layout) {
        recovered_generations_[&volume] = layout->generation;
        return true;
      }
      error = layout.error();
      // After an earlier restore of etcd, the command waits for the nodes that stay down.
      if (error.message.contains("--ignore-absent-stores") &&
          simulation_.GetEventCount("fault.etcd_restored") > 0) {
        ConfirmRestoredCatalog(/*has_lost_epoch=*/false);
      }
      cluster_.RunFor(GenerateLogUniformDuration(random_, 100ms, 8s));
    }
    cluster_.GetChecker().Fail(fmt::format("cannot recover {}: {}", volume.name, error.message));
    return true;
  }

  Result<VolumeLayout> ExecutePlan(const RecoveryPlan& plan) {
    const uint64_t recovery_count = simulation_.GetEventCount("controller.forced_recovery");
    Result<VolumeLayout> layout = RunRecoveryCommand(plan);
    if (simulation_.GetEventCount("controller.forced_recovery") > recovery_count) {
      cluster_.GetChecker().GetDiscardedReplicaIds().insert(plan.listed_replica_ids.begin(),
                                                            plan.listed_replica_ids.end());
    }
    return layout;
  }

  Result<VolumeLayout> RunRecoveryCommand(const RecoveryPlan& plan) {
    spdlog::info("forcing a recovery: {}", plan.description);
    // The gateways are paused, and are killed before a node that is down returns.
    const RecoveryOptions options{.is_client_stopped = true, .unix_time = cluster_.GetUnixTime()};
    Task<Result<VolumeLayout>> recovery = ForceRecovery(cluster_.GetAdminAccess(), plan, options);
    if (random_.GenerateBool(0.6)) return simulation_.RunTask(std::move(recovery));
    Result<VolumeLayout> layout = MakeError(ErrorCode::kTimeout, "the command was interrupted");
    TaskGroup command;
    command.Spawn(AssignResult(std::move(recovery), layout));
    const uint64_t recovery_count = simulation_.GetEventCount("controller.forced_recovery");
    cluster_.RunUntil(
        [&] { return simulation_.GetEventCount("controller.forced_recovery") > recovery_count; },
        10s);
    if (random_.GenerateBool()) backup_.emplace(cluster_, damager_);
    cluster_.RunFor(GenerateLogUniformDuration(random_, 10us, 10ms));
    command.CancelAll();
    if (NodeHost& node = random_.ChooseElement(cluster_.GetNodes());
        node.IsRunning() && random_.GenerateBool()) {
      node.Kill();
      node.Start();
      cluster_.RunFor(kSettlingTime);
    }
    return layout;
  }

  std::map<uint64_t, ReplicaImage> ReadImages(const VolumeLayout& layout) {
    std::map<uint64_t, ReplicaImage> images;
    for (NodeHost& node : cluster_.GetNodes()) {
      if (!node.IsServing()) continue;
      for (ReplicaImage& image : ReadCompleteReplicas(node.GetDisk(), layout)) {
        images[image.replica_id] = std::move(image);
      }
    }
    return images;
  }

  void CheckSurvivor(CheckedVolume& volume, const RecoveryPlan& plan) {
    Checker& checker = cluster_.GetChecker();
    const VolumeLayout& layout = plan.record.layout;
    const std::map<uint64_t, ReplicaImage> images = ReadImages(layout);
    const auto survivor = images.find(plan.survivor.replica_id);
    if (survivor == images.end()) {
      return checker.Fail(fmt::format("the survivor of {} has no complete copy", volume.name));
    }
    const auto get_rank = [&](const ReplicaImage& image) {
      return std::pair(image.last_position, layout.FindMember(image.replica_id) != nullptr);
    };
    for (const auto& [replica_id, image] : images) {
      if (get_rank(image) <= get_rank(survivor->second)) continue;
      checker.Fail(
          fmt::format("{} has a better survivor, replica {:016x}", volume.name, replica_id));
    }
    if (!get_rank(survivor->second).second)
      simulation_.CountEvent("client.former_member_recovered");
    checker.Expect(volume.history.RollBackTo(survivor->second.content), volume.name);
    volume.attachments.RollBackTo(FindNewestWriteId(survivor->second.content));
    last_survivor_node_ = &*std::ranges::find(cluster_.GetNodes(), plan.survivor.store.address,
                                              &NodeHost::GetAddress);
  }

  // A restore that undoes an epoch which a running node has seen must be noticed. The operator then
  // gives up the nodes that are down.
  void ConfirmRestoredCatalog(bool has_lost_epoch) {
    const uint64_t report_count = simulation_.GetEventCount("metadata.catalog_loss_reported");
    ClearFaults();
    cluster_.RunFor(kSettlingTime);
    if (has_lost_epoch &&
        simulation_.GetEventCount("metadata.catalog_loss_reported") == report_count) {
      cluster_.GetChecker().Fail("no process has noticed that etcd has lost a forced recovery");
    }
    const RebuildOptions options{.ignores_absent_stores = true};
    cluster_.PollUntil(
        [&] {
          return simulation_.RunTask(RebuildCatalog(cluster_.GetAdminAccess(), options))
              .has_value();
        },
        kConvergenceTimeout);
  }

  // Returns the epoch that etcd has, once the running processes have had the time to save it.
  std::string WaitForWitnessedEpoch() {
    cluster_.RunFor(2s);
    return GetEpoch();
  }

  std::string GetEpoch() {
    const auto& entries = cluster_.GetMetadataServer().GetEntries();
    const auto entry = entries.find(keys::kCurrentEpoch);
    return entry == entries.end() ? "" : entry->second.value;
  }

  // Until then, the nodes that are down could return and serve under a restored record.
  void WaitForRecoveredRecords() {
    const auto is_recorded = [this](CheckedVolume* volume) {
      return cluster_.GetLayout(*volume).generation >= recovered_generations_[volume];
    };
    if (cluster_.PollUntil([&] { return std::ranges::all_of(cluster_.GetVolumes(), is_recorded); },
                           kConvergenceTimeout)) {
      return;
    }
    cluster_.GetChecker().Fail("a restore of etcd has undone a forced recovery");
  }

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  DiskDamager& damager_;
  std::vector<NodeHost*> down_nodes_;
  NodeHost* last_survivor_node_ = nullptr;
  std::optional<MetadataBackup> backup_;
  std::map<const CheckedVolume*, uint64_t> recovered_generations_;
};

}  // namespace

std::vector<CheckedVolume*> LoseQuorumAndRecover(Cluster& cluster, DiskDamager& damager,
                                                 const std::function<void()>& on_recovered) {
  return QuorumLoss(cluster, damager).Run(on_recovered);
}

}  // namespace walbd::sim
