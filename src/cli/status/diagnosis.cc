#include "cli/status/diagnosis.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "cli/status/attachment_output.h"
#include "cli/status/catalog_problems.h"
#include "cli/text_table.h"
#include "controller/assessment.h"

namespace walbd {
namespace {

constexpr size_t kMaxListedNames = 4;
constexpr size_t kMaxCauseSize = 1024;

// In descending order of severity.
enum class ProblemKind : uint8_t {
  kLostQuorum,
  kInterruptedRecovery,
  kResyncBlocked,
  kNoQuorum,
  kAncestorUnavailable,
  kRollingBack,
  kSingleCopy,
  kDiverged,
  kSharedNode,
  kStoreFailed,
  kStoreLost,
  kSuspect,
  kMissing,
  kReplaced,
  kUnreachable,
  kInMaintenance,
  kTooSlow,
  kDamaged,
  kResyncing,
  kBehind,
};

struct ProblemText {
  std::string_view subject;
  std::string_view action;
};

constexpr std::string_view kReplacement =
    "The controller replaces them, which needs space on a node without a replica of the volume.";

// Indexed by ProblemKind.
constexpr std::array<ProblemText, std::to_underlying(ProblemKind::kBehind) + 1> kProblemTexts{{
    {"Volumes that have lost two replicas",
     "Restart the node of a failed or unregistered store, or restore a disk. If neither helps, run "
     "`walbd volume "
     "force-recover NAME`, which can lose writes."},
    {"Volumes in a forced recovery",
     "If it was interrupted, run `walbd volume force-recover NAME` again."},
    {"Resyncs that wait for a damaged block",
     "Its last intact copy may be on a replica that is down, or whose disk fails to read it. The "
     "resyncing node's log names the block. Bring back that node or its disk. To give up the "
     "block, overwrite or discard it. If the disk is lost, run `walbd volume force-recover NAME`."},
    {"Volumes without a quorum", "Requests wait. Bring back one of their unreachable nodes."},
    {"Clones whose parent cannot be read",
     "Reads of inherited blocks wait. `walbd volume info NAME` names the ancestor. Bring back one "
     "of its nodes, or its record with `walbd catalog rebuild`."},
    {"Volumes in a rollback",
     "They admit no client until it ends, and a controller finishes an interrupted one. If the "
     "snapshot is lost, roll back to another, or run `walbd volume rollback NAME --abandon`."},
    {"Volumes with one current replica", "They are repaired first."},
    {"Diverged replicas",
     "They have acknowledged writes that the other replicas lack, and are not replaced. To keep "
     "those writes instead of the later ones, stop the volume's other nodes and run `walbd volume "
     "force-recover NAME`. To discard them, drain the node."},
    {"Replicas that share a node with another of their volume", kReplacement},
    {"Replicas on failed stores",
     "The controller replaces them if their volumes have a quorum. Otherwise restart the node. "
     "Replace the disk only when no volume is unavailable."},
    {"Replicas on replaced or removed disks", kReplacement},
    {"Replicas on rolled-back or damaged disks", kReplacement},
    {"Replicas missing from their stores", kReplacement},
    {"Unreachable replicas past the timeout", "The controller is replacing them."},
    {"Unreachable replicas", "They catch up when the node returns."},
    {"Replicas stopped for maintenance",
     "They catch up when the node returns, and are not replaced."},
    {"Replicas that are too slow for the write rate",
     "Check the node's disk and network, or limit the volumes' rate. They are replaced after "
     "node_down_timeout_seconds if another node can take them and few nodes are affected."},
    {"Replicas with damaged blocks", "The blocks are being fetched from other replicas."},
    {"Resyncing replicas", "They are copying blocks from their peers."},
    {"Lagging replicas", "They are replaying the entries that they missed."},
}};

using NameSet = std::set<std::string_view>;

// The volumes or replicas with one kind of problem.
struct Occurrences {
  size_t count = 0;
  NameSet names;  // Of the volumes, or of the replicas' nodes.
};

bool HasReplacement(const VolumeStatus& volume) { return volume.members.size() > kReplicaCount; }

ProblemKind ClassifyUnavailableVolume(const VolumeStatus& volume) {
  const VolumeSettings& settings = volume.record.layout.settings;
  if (HasQuorum(volume, CanServe) && HasQuorum(volume, CanVoteUnderRecord) &&
      HasVerifiedQuorum(volume, CanStartEpoch)) {
    if (settings.rollback) return ProblemKind::kRollingBack;
    if (settings.clone.HasParent()) return ProblemKind::kAncestorUnavailable;
  }
  return CanRegainQuorum(volume) ? ProblemKind::kNoQuorum : ProblemKind::kLostQuorum;
}

class Diagnoser {
 public:
  explicit Diagnoser(const ClusterStatus& cluster) : cluster_(cluster) {
    for (const NodeStatus& node : cluster.nodes) {
      if (node.mode.is_draining) draining_nodes_.insert(node.name);
      if (node.mode.is_in_maintenance) maintenance_nodes_.insert(node.name);
    }
    for (const VolumeStatus& volume : cluster.volumes) FindReplacedNode(volume);
    for (const VolumeStatus& volume : cluster.volumes) AddVolume(volume);
  }

  Diagnosis Finish() && {
    diagnosis_.problems = ListCatalogProblems(cluster_);
    if (!cluster_.etcd_alarms.empty()) {
      diagnosis_.problems.push_back(
          {fmt::format("etcd refuses writes: {}", fmt::join(cluster_.etcd_alarms, ", ")),
           "No volume can be changed or repaired. For NOSPACE, run `etcdctl defrag` on each member "
           "or raise its quota, then `etcdctl alarm disarm`."});
    }
    if (!cluster_.unrecorded_replicas.empty()) {
      diagnosis_.problems.push_back(
          {fmt::format("Replicas whose volume has no record in etcd, or an outdated one: {}",
                       cluster_.unrecorded_replicas.size()),
           "Run `walbd catalog rebuild`. A controller rewrites the outdated records."});
    }
    for (size_t index = 0; index < occurrences_.size(); ++index) {
      if (occurrences_[index].count > 0) AddProblem(index);
    }
    AddStallProblem();
    std::ranges::move(ListAttachmentProblems(cluster_), std::back_inserter(diagnosis_.problems));
    const HealthSummary& summary = diagnosis_.summary;
    RepairProgress& repair = diagnosis_.repair;
    if (repair.running_count > 0 && summary.resync_bytes_per_second > 0) {
      const uint64_t remaining_bytes = summary.resync_remaining_bytes + summary.resync_total_bytes /
                                                                            repair.running_count *
                                                                            repair.waiting_count;
      repair.remaining_time =
          std::chrono::seconds(DivideRoundingUp(remaining_bytes, summary.resync_bytes_per_second));
    }
    return std::move(diagnosis_);
  }

 private:
  // The published delays lag by a second. One replacement shows that a node's timeout has passed.
  void FindReplacedNode(const VolumeStatus& volume) {
    if (!HasReplacement(volume) || volume.record.move ||
        std::ranges::any_of(volume.members, IsLost)) {
      return;
    }
    for (const MemberStatus& member : volume.members) {
      if (member.condition == MemberCondition::kUnreachable &&
          member.member.role != MemberRole::kLearner) {
        replaced_nodes_.insert(member.node_name);
      }
    }
  }

  void AddVolume(const VolumeStatus& volume) {
    diagnosis_.summary.AddVolume(volume);
    const std::string& name = volume.record.layout.name;
    const bool is_available = volume.health != Health::kUnavailable;
    if (volume.record.state == VolumeState::kRecovering) {
      Count(ProblemKind::kInterruptedRecovery, name);
    } else if (!is_available) {
      Count(ClassifyUnavailableVolume(volume), name);
    } else if (volume.current_replica_count <= 1) {
      Count(ProblemKind::kSingleCopy, name);
    }
    if (const MemberStatus* voter = FindVoterOnSharedNode(volume)) {
      Count(ProblemKind::kSharedNode, voter->node_name);
    }
    size_t due_count = 0;
    for (const MemberStatus& member : volume.members) {
      const std::optional<ProblemKind> kind = ClassifyMember(member);
      // The new replica of a move is no problem: the volume has three others.
      if (kind && volume.health != Health::kOk) {
        Count(*kind, member.node_name.empty() ? member.member.store.address : member.node_name);
      }
      if (kind == ProblemKind::kResyncing) {
        ++(member.replica && member.replica->resync_total_blocks > 0
               ? diagnosis_.repair.running_count
               : diagnosis_.repair.waiting_count);
      } else if ((IsLost(member) && kind != ProblemKind::kDiverged) ||
                 kind == ProblemKind::kReplaced || draining_nodes_.contains(member.node_name)) {
        ++due_count;
      }
    }
    if (due_count > 0 && is_available) {
      diagnosis_.repair.waiting_count += due_count - (HasReplacement(volume) ? 1 : 0);
    }
  }

  std::optional<ProblemKind> ClassifyMember(const MemberStatus& member) const {
    if (IsFallingBehind(member)) return ProblemKind::kTooSlow;
    switch (member.is_write_only ? MemberCondition::kUnreachable : member.condition) {
      case MemberCondition::kCurrent:
        if (!member.replica ||
            member.replica->damaged_block_count + member.replica->damaged_snapshot_count == 0)
          return std::nullopt;
        return ProblemKind::kDamaged;
      case MemberCondition::kBehind:
        return ProblemKind::kBehind;
      case MemberCondition::kResyncing:
        return member.replica && member.replica->is_resync_blocked ? ProblemKind::kResyncBlocked
                                                                   : ProblemKind::kResyncing;
      case MemberCondition::kUnreachable:
        if (maintenance_nodes_.contains(member.node_name)) return ProblemKind::kInMaintenance;
        return replaced_nodes_.contains(member.node_name) ? ProblemKind::kReplaced
                                                          : ProblemKind::kUnreachable;
      case MemberCondition::kSuspect:
        return ProblemKind::kSuspect;
      case MemberCondition::kDiverged:
        return ProblemKind::kDiverged;
      case MemberCondition::kMissing:
        return ProblemKind::kMissing;
      case MemberCondition::kStoreFailed:
        return ProblemKind::kStoreFailed;
      case MemberCondition::kStoreLost:
        return ProblemKind::kStoreLost;
    }
    std::unreachable();
  }

  void Count(ProblemKind kind, const std::string& name) {
    Occurrences& occurrences = occurrences_.at(std::to_underlying(kind));
    ++occurrences.count;
    occurrences.names.insert(name);
  }

  void AddProblem(size_t kind_index) {
    const auto& [count, names] = occurrences_.at(kind_index);
    const auto& [subject, action] = kProblemTexts.at(kind_index);
    const size_t listed_count = std::min(names.size(), kMaxListedNames);
    const bool lists_nodes = kind_index > std::to_underlying(ProblemKind::kSingleCopy);
    std::string description = fmt::format(
        "{}: {} ({}{}", subject, count, lists_nodes ? "on " : "",
        fmt::join(names.begin(), std::next(names.begin(), static_cast<int>(listed_count)), ", "));
    if (listed_count < names.size()) {
      description += fmt::format(" and {} more", names.size() - listed_count);
    }
    diagnosis_.problems.push_back({description + ")", std::string(action)});
    if (kind_index == std::to_underlying(ProblemKind::kUnreachable)) {
      diagnosis_.problems.back().action += " " + DescribeReplacementDelay(names);
    }
  }

  void AddStallProblem() {
    std::vector<std::string> items;
    std::string first_cause;
    for (const VolumeStatus& volume : cluster_.volumes) {
      for (const auto& [gateway_name, cause] : volume.stall_causes) {
        if (items.empty()) first_cause = cause.substr(0, kMaxCauseSize);
        items.push_back(fmt::format("{} on {}", volume.record.layout.name, gateway_name));
      }
    }
    const size_t count = items.size();
    if (count == 0) return;
    items.resize(std::min(count, kMaxListedNames));
    diagnosis_.problems.push_back(
        {fmt::format("Volumes whose requests wait in a gateway: {} ({}{})", count,
                     fmt::join(items, ", "), count > items.size() ? " and more" : ""),
         fmt::format("Check the gateway's paths to the stores. The first reported: {}",
                     absl::CHexEscape(first_cause))});
  }

  std::string DescribeReplacementDelay(const NameSet& node_names) const {
    if (cluster_.nodes.size() <= kReplicaCount) return "No other node can take them.";
    const auto is_isolated_from_controller = [this](const NodeStatus& node) {
      return cluster_.replacement_delays.contains(node.name) && !node.stores.empty() &&
             std::ranges::all_of(node.stores, [](const StoreStatus& store) {
               return store.statistics.has_value();
             });
    };
    if (std::ranges::count_if(cluster_.nodes, is_isolated_from_controller) > 1)
      return "The controller cannot reach nodes that answer this command; check its network.";
    std::optional<Duration> shortest_delay;
    for (const auto& [node_name, delay] : cluster_.replacement_delays) {
      if (!node_names.contains(node_name)) continue;
      shortest_delay = std::min<Duration>(delay, shortest_delay.value_or(delay));
    }
    if (!shortest_delay) return "Otherwise they are replaced after node_down_timeout_seconds.";
    if (*shortest_delay == 0s)
      return "The timeout has passed, and replacements wait for space or a quorum.";
    return fmt::format("Otherwise replacement starts within {}.", FormatDuration(*shortest_delay));
  }

  const ClusterStatus& cluster_;
  NameSet draining_nodes_;
  NameSet maintenance_nodes_;
  NameSet replaced_nodes_;
  std::array<Occurrences, kProblemTexts.size()> occurrences_;
  Diagnosis diagnosis_;
};

}  // namespace

Diagnosis DiagnoseCluster(const ClusterStatus& cluster) { return Diagnoser(cluster).Finish(); }

}  // namespace walbd
