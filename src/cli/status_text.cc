#include "cli/status_text.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "cli/config.h"
#include "cli/size.h"
#include "cli/status_json.h"

namespace walbd {
namespace {

constexpr size_t kMaxSummaryRows = 20;

using Row = std::vector<std::string>;

// The first row is the header. A shorter row leaves the remaining columns empty.
std::string FormatTable(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths.at(column) = std::max(widths.at(column), row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string FormatPercentage(uint64_t part, uint64_t total) {
  return total == 0 ? "0%" : fmt::format("{}%", 100 * part / total);
}

std::string FormatResync(uint64_t total_blocks, uint64_t remaining_blocks) {
  if (total_blocks == 0) return "";
  const uint64_t copied_blocks = total_blocks - std::min(remaining_blocks, total_blocks);
  return fmt::format("{} of {}", FormatPercentage(copied_blocks, total_blocks),
                     FormatSize(total_blocks * kBlockSize));
}

std::string FormatOmittedCount(size_t count, std::string_view command) {
  if (count <= kMaxSummaryRows) return "";
  return fmt::format("... and {} more: see `walbd {}`\n", count - kMaxSummaryRows, command);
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

std::string FormatCounts(const ClusterStatus& cluster) {
  const auto count_volumes = [&](Health health) {
    return std::ranges::count(cluster.volumes, health, &VolumeStatus::health);
  };
  const auto is_live = [](const auto& gateway) { return gateway.is_live; };
  return fmt::format(
      "Health:      {}\nVolumes:     {} ok, {} degraded, {} unavailable\n"
      "Nodes:       {} of {} up\nGateways:    {} of {} up\nController:  {}\n",
      GetHealthName(cluster.health), count_volumes(Health::kOk), count_volumes(Health::kDegraded),
      count_volumes(Health::kUnavailable),
      std::ranges::count(cluster.nodes, std::string_view("up"), GetNodeStateName),
      cluster.nodes.size(), std::ranges::count_if(cluster.gateways, is_live),
      cluster.gateways.size(), cluster.controller_name.value_or("none"));
}

}  // namespace

std::string FormatClusterStatus(const ClusterStatus& cluster) {
  std::string text = FormatCounts(cluster);
  for (const std::string& warning : GetSummaryRows(cluster.warnings)) {
    text += fmt::format("Warning:     {}\n", warning);
  }
  text += FormatOmittedCount(cluster.warnings.size(), "status --json");

  const std::vector<NodeStatus> nodes = SelectForSummary(cluster.nodes, [](const NodeStatus& node) {
    return std::ranges::any_of(
        node.stores, [](const StoreStatus& store) { return GetStoreStateName(store) != "up"; });
  });
  if (!nodes.empty()) text += "\n" + FormatNodeList(GetSummaryRows(nodes));
  text += FormatOmittedCount(nodes.size(), "node list");

  std::vector<VolumeStatus> volumes = SelectForSummary(
      cluster.volumes, [](const VolumeStatus& volume) { return volume.health != Health::kOk; });
  std::ranges::stable_sort(volumes, std::greater(), &VolumeStatus::health);
  if (!volumes.empty()) text += "\n" + FormatVolumeList(GetSummaryRows(volumes));
  return text + FormatOmittedCount(volumes.size(), "volume list");
}

std::string FormatNodeList(std::span<const NodeStatus> nodes) {
  std::vector<Row> rows = {{"NODE", "RACK", "ADDRESS", "STATE", "REPLICAS", "ALLOCATED", "RESERVED",
                            "CAPACITY", "JOURNAL"}};
  for (const NodeStatus& node : nodes) {
    for (const StoreStatus& store : node.stores) {
      Row& row =
          rows.emplace_back(Row{node.name, node.rack.empty() ? "-" : node.rack,
                                store.record.store.address, std::string(GetStoreStateName(store))});
      if (!store.statistics) continue;
      const StoreStatistics& usage = *store.statistics;
      row.insert(row.end(),
                 {std::to_string(store.replica_count), FormatSize(usage.allocated_bytes),
                  FormatSize(usage.reserved_bytes), FormatSize(usage.capacity_bytes),
                  FormatPercentage(usage.journal_unflushed_bytes + usage.journal_retained_bytes,
                                   usage.journal_size_bytes)});
    }
  }
  return FormatTable(rows);
}

std::string FormatVolumeList(std::span<const VolumeStatus> volumes) {
  std::vector<Row> rows = {{"VOLUME", "SIZE", "HEALTH", "CURRENT", "OWNER", "RESYNC", "PROBLEM"}};
  for (const VolumeStatus& volume : volumes) {
    rows.push_back({volume.record.layout.name, FormatSize(volume.record.layout.size_bytes),
                    std::string(GetHealthName(volume.health)),
                    fmt::format("{}/{}", volume.current_replica_count, kReplicaCount),
                    volume.owner_name.value_or("-"),
                    FormatResync(volume.resync_total_blocks, volume.resync_remaining_blocks),
                    volume.problem});
  }
  return FormatTable(rows);
}

std::string FormatVolumeDetails(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  const std::string text = fmt::format(
      "Name:        {}\nId:          {}\nSize:        {} ({} bytes)\nGeneration:  {}\n"
      "Health:      {}{}\nOwner:       {}\n\n",
      layout.name, FormatId(layout.volume_id), FormatSize(layout.size_bytes), layout.size_bytes,
      layout.generation, GetHealthName(volume.health),
      volume.problem.empty() ? "" : ": " + volume.problem, volume.owner_name.value_or("none"));
  std::vector<Row> rows = {{"REPLICA", "NODE", "ADDRESS", "ROLE", "CONDITION", "COMMIT", "RESYNC"}};
  for (const MemberStatus& member : volume.members) {
    Row& row = rows.emplace_back(
        Row{FormatId(member.member.replica_id), member.node_name.empty() ? "-" : member.node_name,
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
