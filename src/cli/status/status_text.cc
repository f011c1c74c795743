#include "cli/status/status_text.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "cli/status/attachment_output.h"
#include "cli/status/diagnosis.h"
#include "cli/status/status_json.h"
#include "cli/text_table.h"
#include "cli/volume/settings_format.h"
#include "config/config.h"
#include "config/size.h"
#include "controller/assessment.h"

namespace walbd {
namespace {

constexpr size_t kMaxSummaryRows = 10;
constexpr size_t kMaxWarningCount = 3;
constexpr std::string_view kAttachmentNote = " (storage); a VM is waiting or has not reconnected";

std::string_view GetVmNote(const Diagnosis& diagnosis) {
  VmImpact impact = VmImpact::kNone;
  for (const Problem& problem : diagnosis.problems) impact = std::max(impact, problem.vm_impact);
  if (impact == VmImpact::kRefused) return " (storage); a gateway refuses some VMs";
  return impact == VmImpact::kNone ? "" : kAttachmentNote;
}

std::string FormatResync(uint64_t total_blocks, uint64_t remaining_blocks) {
  if (total_blocks == 0) return "";
  const uint64_t copied_blocks = total_blocks - std::min(remaining_blocks, total_blocks);
  return fmt::format("{} of {}", FormatPercentage(copied_blocks, total_blocks),
                     FormatSize(total_blocks * kBlockSize));
}

std::string FormatOmittedCount(size_t count, std::string_view command,
                               size_t max_count = kMaxSummaryRows) {
  if (count <= max_count) return "";
  return fmt::format("... and {} more: see `walbd {}`\n", count - max_count, command);
}

// Returns every element if they fit in a summary, and otherwise those that have a problem.
template <typename Element>
std::vector<Element> SelectForSummary(const std::vector<Element>& elements, auto has_problem) {
  if (elements.size() <= kMaxSummaryRows) return elements;
  std::vector<Element> selected;
  std::ranges::copy_if(elements, std::back_inserter(selected), has_problem);
  return selected;
}

template <typename Element>
std::span<const Element> GetSummaryRows(const std::vector<Element>& elements) {
  return std::span(elements).first(std::min(elements.size(), kMaxSummaryRows));
}

// Returns nothing for a count of zero.
std::string FormatOptionalCount(size_t count, std::string_view subject) {
  return count == 0 ? "" : fmt::format(", {} {}", count, subject);
}

std::string FormatNodeCounts(const std::vector<NodeStatus>& nodes) {
  const auto count_mode = [&](bool NodeMode::* flag) {
    return std::ranges::count_if(nodes, [&](const NodeStatus& node) { return node.mode.*flag; });
  };
  return fmt::format(
      "{} of {} up{}{}", std::ranges::count(nodes, std::string_view("up"), GetNodeStateName),
      nodes.size(), FormatOptionalCount(count_mode(&NodeMode::is_draining), "draining"),
      FormatOptionalCount(count_mode(&NodeMode::is_in_maintenance), "in maintenance"));
}

// Returns a line, or nothing if there is no snapshot.
std::string FormatSnapshotSpace(std::span<const VolumeStatus> volumes) {
  size_t snapshot_count = 0;
  uint64_t size_bytes = 0;
  for (const VolumeStatus& volume : volumes) {
    snapshot_count += volume.record.layout.settings.snapshots.records.size();
    size_bytes += CountSnapshotBytes(volume);
  }
  if (snapshot_count == 0) return "";
  return fmt::format("Snapshots:   {}, with {} allocated for each copy\n", snapshot_count,
                     FormatSize(size_bytes));
}

std::string FormatSpace(const std::vector<NodeStatus>& nodes) {
  StoreStatistics total;
  for (const NodeStatus& node : nodes) {
    for (const StoreStatus& store : node.stores) {
      if (!store.statistics) continue;
      total.allocated_bytes += store.statistics->allocated_bytes;
      total.reserved_bytes += store.statistics->reserved_bytes;
      total.capacity_bytes += store.statistics->capacity_bytes;
    }
  }
  return fmt::format("{} allocated and {} reserved, of {}", FormatSize(total.allocated_bytes),
                     FormatSize(total.reserved_bytes), FormatSize(total.capacity_bytes));
}

std::string FormatCounts(const ClusterStatus& cluster, const Diagnosis& diagnosis) {
  const HealthSummary& summary = diagnosis.summary;
  const auto is_live = [](const auto& gateway) { return gateway.is_live; };
  return fmt::format(
      "Health:      {}{}\nVolumes:     {} ok, {} degraded, {} unavailable\n"
      "Nodes:       {}\nGateways:    {} of {} up\nController:  {}\nSpace:       {}\n{}",
      GetHealthName(cluster.health), GetVmNote(diagnosis), summary.CountVolumes(Health::kOk),
      summary.CountVolumes(Health::kDegraded), summary.CountVolumes(Health::kUnavailable),
      FormatNodeCounts(cluster.nodes), std::ranges::count_if(cluster.gateways, is_live),
      cluster.gateways.size(), cluster.controller_name.value_or("none"), FormatSpace(cluster.nodes),
      FormatSnapshotSpace(cluster.volumes));
}

std::string FormatRepair(const Diagnosis& diagnosis) {
  const RepairProgress& repair = diagnosis.repair;
  const HealthSummary& summary = diagnosis.summary;
  if (repair.running_count + repair.waiting_count + summary.move_count == 0) return "";
  std::string text =
      fmt::format("Repair:      {} copying, {} waiting{}", repair.running_count,
                  repair.waiting_count, FormatOptionalCount(summary.move_count, "moving"));
  if (repair.remaining_time) {
    text += fmt::format("; {} at {}/s; about {} left",
                        FormatResync(summary.resync_total_bytes / kBlockSize,
                                     summary.resync_remaining_bytes / kBlockSize),
                        FormatSize(summary.resync_bytes_per_second),
                        FormatDuration(*repair.remaining_time));
  }
  return text + "\n";
}

std::string FormatProblems(const ClusterStatus& cluster, const Diagnosis& diagnosis) {
  std::string text;
  for (const Problem& problem : diagnosis.problems) {
    text += fmt::format("Problem:     {}\n             {}\n", problem.description, problem.action);
  }
  for (const std::string& warning : cluster.warnings | std::views::take(kMaxWarningCount)) {
    text += fmt::format("Warning:     {}\n", warning);
  }
  text += FormatOmittedCount(cluster.warnings.size(), "status --json", kMaxWarningCount);
  return text.empty() ? "" : "\n" + text;
}

std::string FormatStoreState(const NodeStatus& node, const StoreStatus& store) {
  return fmt::format("{}{}{}", GetStoreStateName(store),
                     node.mode.is_draining || store.record.mode.is_draining ? ",draining" : "",
                     node.mode.is_in_maintenance ? ",maintenance" : "");
}

std::string FormatScrubAge(const StoreStatus& store) {
  if (!store.scrub_age_seconds) return "never";
  return FormatDuration(std::chrono::seconds(*store.scrub_age_seconds)) + " ago";
}

std::string DescribeVolume(const VolumeStatus& volume) {
  if (!volume.problem.empty()) return volume.problem;
  if (!volume.record.move || HasAttachmentProblem(volume)) return DescribeAttachmentProblem(volume);
  return fmt::format("none: a replica is moving ({})",
                     GetMoveReasonName(volume.record.move->reason));
}

}  // namespace

std::string FormatClusterStatus(const ClusterStatus& cluster) {
  const Diagnosis diagnosis = DiagnoseCluster(cluster);
  std::string text = FormatCounts(cluster, diagnosis) + FormatRepair(diagnosis) +
                     FormatProblems(cluster, diagnosis);

  const std::vector<NodeStatus> nodes = SelectForSummary(cluster.nodes, [](const NodeStatus& node) {
    return node.mode != NodeMode() ||
           std::ranges::any_of(node.stores, [](const StoreStatus& store) {
             return GetStoreStateName(store) != "up" || store.record.mode.is_draining;
           });
  });
  if (!nodes.empty()) text += "\n" + FormatNodeList(GetSummaryRows(nodes));
  text += FormatOmittedCount(nodes.size(), "node list");

  std::vector<VolumeStatus> volumes =
      SelectForSummary(cluster.volumes, [](const VolumeStatus& volume) {
        return volume.health != Health::kOk || HasAttachmentProblem(volume);
      });
  std::ranges::stable_sort(volumes, std::greater(), [](const VolumeStatus& volume) {
    return std::tuple(volume.health, -int64_t{volume.current_replica_count},
                      volume.resync_total_blocks > 0);
  });
  if (!volumes.empty()) text += "\n" + FormatVolumeList(GetSummaryRows(volumes));
  return text + FormatOmittedCount(volumes.size(), "volume list");
}

std::string FormatNodeList(std::span<const NodeStatus> nodes) {
  std::vector<TableRow> rows = {{"NODE", "RACK", "ADDRESS", "STATE", "REPLICAS", "ALLOCATED",
                                 "RESERVED", "CAPACITY", "JOURNAL", "SCRUBBED", "CLASS"}};
  for (const NodeStatus& node : nodes) {
    for (const StoreStatus& store : node.stores) {
      TableRow& row =
          rows.emplace_back(TableRow{node.name, node.rack.empty() ? "-" : node.rack,
                                     store.record.store.address, FormatStoreState(node, store)});
      if (!store.statistics) continue;
      const StoreStatistics& usage = *store.statistics;
      row.insert(row.end(),
                 {std::to_string(store.replica_count), FormatSize(usage.allocated_bytes),
                  FormatSize(usage.reserved_bytes), FormatSize(usage.capacity_bytes),
                  FormatPercentage(usage.journal_unflushed_bytes, usage.journal_size_bytes),
                  FormatScrubAge(store),
                  store.record.device_class.empty() ? "-" : store.record.device_class});
    }
  }
  return FormatTable(rows);
}

std::string FormatVolumeList(std::span<const VolumeStatus> volumes) {
  std::vector<TableRow> rows = {
      {"VOLUME", "SIZE", "HEALTH", "CURRENT", "OWNER", "SETTINGS", "RESYNC", "PROBLEM"}};
  for (const VolumeStatus& volume : volumes) {
    rows.push_back({volume.record.layout.name, FormatSize(volume.record.layout.size_bytes),
                    std::string(GetHealthName(volume.health)),
                    fmt::format("{}/{}", volume.current_replica_count, kReplicaCount),
                    GetOwnerName(volume).value_or("-"),
                    FormatSettings(volume.record.layout.settings, "-"),
                    FormatResync(volume.resync_total_blocks, volume.resync_remaining_blocks),
                    DescribeVolume(volume)});
  }
  return FormatTable(rows);
}

std::string FormatVolumeDetails(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  const std::string text = fmt::format(
      "Name:        {}\nId:          {}\nSize:        {} ({} bytes)\nGeneration:  {}\n"
      "Health:      {}{}\nOwner:       {}\n{}Settings:    {}\n{}\n",
      layout.name, FormatId(layout.volume_id), FormatSize(layout.size_bytes), layout.size_bytes,
      layout.generation, GetHealthName(volume.health),
      volume.problem.empty() ? (HasAttachmentProblem(volume) ? std::string(kAttachmentNote) : "")
                             : ": " + volume.problem,
      GetOwnerName(volume).value_or("none"), FormatAttachmentDetails(volume),
      FormatSettings(layout.settings, "default"), FormatSnapshotSpace({&volume, 1}));
  std::vector<TableRow> rows = {
      {"REPLICA", "NODE", "ADDRESS", "ROLE", "CONDITION", "COMMIT", "RESYNC"}};
  for (const MemberStatus& member : volume.members) {
    TableRow& row = rows.emplace_back(TableRow{
        FormatId(member.member.replica_id), member.node_name.empty() ? "-" : member.node_name,
        member.member.store.address, std::string(GetMemberRoleName(member.member.role)),
        std::string(GetMemberConditionName(member.condition))});
    if (!member.replica) continue;
    row.push_back(std::to_string(member.replica->commit_seq));
    row.push_back(
        FormatResync(member.replica->resync_total_blocks, member.replica->resync_remaining_blocks));
  }
  return text + FormatTable(rows);
}

}  // namespace walbd
