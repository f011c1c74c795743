#include "cli/status_json.h"

#include <algorithm>

#include "cli/config.h"

namespace walbd {

Json ToJson(const StoreStatistics& statistics) {
  return {{"capacity_bytes", statistics.capacity_bytes},
          {"reserved_bytes", statistics.reserved_bytes},
          {"allocated_bytes", statistics.allocated_bytes},
          {"journal_size_bytes", statistics.journal_size_bytes},
          {"journal_unflushed_bytes", statistics.journal_unflushed_bytes},
          {"journal_retained_bytes", statistics.journal_retained_bytes},
          {"spilled_bytes", statistics.spilled_bytes},
          {"appended_blocks", statistics.appended_blocks},
          {"read_blocks", statistics.read_blocks},
          {"journal_batch_count", statistics.journal_batch_count},
          {"journal_written_bytes", statistics.journal_written_bytes},
          {"flushed_bytes", statistics.flushed_bytes},
          {"metadata_written_bytes", statistics.metadata_written_bytes},
          {"throttle_delay_ns", statistics.throttle_delay_ns},
          {"flusher_busy_ns", statistics.flusher_busy_ns},
          {"checksum_error_count", statistics.checksum_error_count}};
}

Json ToJson(const StoreStatus& store) {
  return {{"id", FormatId(store.record.store.store_id)},
          {"address", store.record.store.address},
          {"state", GetStoreStateName(store)},
          {"error", store.record.failure.empty() ? store.error : store.record.failure},
          {"replica_count", store.replica_count},
          {"statistics", store.statistics ? ToJson(*store.statistics) : Json()}};
}

Json ToJson(const NodeStatus& node) {
  return {{"name", node.name},
          {"rack", node.rack},
          {"state", GetNodeStateName(node)},
          {"stores", ToJson(node.stores)}};
}

Json ToJson(const Registered<GatewayRecord>& gateway) {
  return {{"name", gateway.record.name},
          {"state", gateway.is_live ? "up" : "down"},
          {"addresses", gateway.record.nbd_addresses}};
}

Json ToJson(const MemberStatus& member) {
  const ReplicaStatus replica = member.replica.value_or(ReplicaStatus());
  return {{"id", FormatId(member.member.replica_id)},
          {"node", member.node_name},
          {"store_id", FormatId(member.member.store.store_id)},
          {"role", GetMemberRoleName(member.member.role)},
          {"state", GetReplicaStateName(member)},
          {"condition", GetMemberConditionName(member.condition)},
          {"current", member.condition == MemberCondition::kCurrent},
          {"commit_seq", replica.commit_seq},
          {"resync_total_blocks", replica.resync_total_blocks},
          {"resync_remaining_blocks", replica.resync_remaining_blocks},
          {"damaged_block_count", replica.damaged_block_count},
          {"repaired_block_count", replica.repaired_block_count}};
}

Json ToJson(const VolumeStatus& volume) {
  Json json = ToJson(volume.record.layout);
  json["health"] = GetHealthName(volume.health);
  json["problem"] = volume.problem;
  json["owner"] = volume.owner_name ? Json(*volume.owner_name) : Json();
  json["replicas"] = ToJson(volume.members);
  return json;
}

Json ToJson(const ClusterStatus& cluster) {
  return {{"health", GetHealthName(cluster.health)},
          {"warnings", cluster.warnings},
          {"controller", cluster.controller_name ? Json(*cluster.controller_name) : Json()},
          {"nodes", ToJson(cluster.nodes)},
          {"gateways", ToJson(cluster.gateways)},
          {"volumes", ToJson(cluster.volumes)}};
}

Json ToJson(const VolumeLayout& layout) {
  return {{"name", layout.name},
          {"id", FormatId(layout.volume_id)},
          {"size_bytes", layout.size_bytes},
          {"generation", layout.generation}};
}

Json ToJson(const VerifyReport& report) {
  return {{"identical", report.IsIdentical()},
          {"compared_block_count", report.compared_block_count},
          {"differing_block_count", report.differing_block_count},
          {"damaged_block_count", report.damaged_block_count},
          {"unsettled_block_count", report.unsettled_block_count},
          {"bad_blocks", report.bad_blocks}};
}

void PrintJson(const Json& json) {
  // A path in an error message need not be UTF-8.
  fmt::print("{}\n", json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

std::string_view GetNodeStateName(const NodeStatus& node) {
  // The lease outlasts a crash, so it decides only when no store could answer.
  const bool has_answered = std::ranges::any_of(
      node.stores, [](const StoreStatus& store) { return store.statistics.has_value(); });
  const bool has_only_failed_stores = std::ranges::none_of(
      node.stores, [](const StoreStatus& store) { return store.record.failure.empty(); });
  return has_answered || (has_only_failed_stores && node.is_live) ? "up" : "down";
}

std::string_view GetStoreStateName(const StoreStatus& store) {
  if (!store.record.failure.empty()) return "failed";
  return store.statistics ? "up" : "unreachable";
}

std::string_view GetReplicaStateName(const MemberStatus& member) {
  if (!member.replica) return "unreachable";
  switch (member.replica->state) {
    case ReplicaState::kIdle:
      return "idle";
    case ReplicaState::kFollowing:
      return "following";
    case ReplicaState::kReplaying:
      return "replaying";
    case ReplicaState::kResyncing:
      return "resyncing";
    case ReplicaState::kSuspect:
      return "suspect";
  }
  std::unreachable();
}

}  // namespace walbd
