#include "cli/status/status_json.h"

#include <fmt/compile.h>

#include <algorithm>
#include <future>
#include <iterator>

#include "cli/status/attachment_output.h"
#include "cli/volume/settings_format.h"
#include "config/config.h"
#include "controller/assessment.h"

namespace walbd {
namespace {

// A document object for each of 120,000 replicas takes seconds to build, so volumes are written as
// text. Node names and the names of enumerators need no escaping.
void AppendMember(const MemberStatus& member, std::string& text) {
  static const ReplicaStatus kAbsentReplica;
  const ReplicaStatus& replica = member.replica ? *member.replica : kAbsentReplica;
  fmt::format_to(
      std::back_inserter(text),
      FMT_COMPILE(R"({{"id":"{:016x}","node":"{}","store_id":"{:016x}","role":"{}","state":"{}",)"
                  R"("condition":"{}","current":{},"commit_seq":{},"resync_total_blocks":{},)"
                  R"("resync_remaining_blocks":{},"damaged_block_count":{},)"
                  R"("repaired_block_count":{},"doubtful_block_count":{}}})"),
      member.member.replica_id, member.node_name, member.member.store.store_id,
      GetMemberRoleName(member.member.role), GetReplicaStateName(member),
      GetMemberConditionName(member.condition),
      member.condition == MemberCondition::kCurrent && !member.is_write_only, replica.commit_seq,
      replica.resync_total_blocks, replica.resync_remaining_blocks, replica.damaged_block_count,
      replica.repaired_block_count, replica.doubtful_block_count);
}

void AppendVolume(const VolumeStatus& volume, std::string& text) {
  Json fields = ToJson(volume.record.layout);
  fields["health"] = GetHealthName(volume.health);
  fields["problem"] = volume.problem;
  const std::optional<std::string> owner_name = GetOwnerName(volume);
  fields["owner"] = owner_name ? Json(*owner_name) : Json();
  AddAttachmentFields(volume, fields);
  fields["snapshot_count"] = volume.record.layout.settings.snapshots.records.size();
  fields["snapshot_allocated_bytes"] = CountSnapshotBytes(volume);
  fields["move"] = nullptr;
  if (const std::optional<ReplicaMove>& move = volume.record.move) {
    fields["move"] = {{"replica_id", FormatId(move->replica_id)},
                      {"reason", GetMoveReasonName(move->reason)}};
  }
  text += FormatJson(fields);
  text.pop_back();
  text += R"(,"replicas":[)";
  for (const MemberStatus& member : volume.members) {
    if (&member != &volume.members.front()) text += ',';
    AppendMember(member, text);
  }
  text += "]}";
}

// Formats at most `count` elements of the array, from `first_index` on.
std::string FormatVolumes(const std::vector<VolumeStatus>& volumes, size_t first_index,
                          size_t count) {
  std::string text;
  for (size_t index = first_index; index < std::min(first_index + count, volumes.size()); ++index) {
    text += index == 0 ? "\n    " : ",\n    ";
    AppendVolume(volumes[index], text);
  }
  return text;
}

// Prints an array with one volume per line. One thread takes 0.25 s to format 40,000 volumes.
void PrintVolumes(const std::vector<VolumeStatus>& volumes) {
  constexpr size_t kVolumesPerThread = 2500;
  std::vector<std::future<std::string>> parts;
  for (size_t index = 0; index < volumes.size(); index += kVolumesPerThread) {
    parts.push_back(std::async(FormatVolumes, std::cref(volumes), index, kVolumesPerThread));
  }
  fmt::print(GetResultStream(), "[");
  for (std::future<std::string>& part : parts) fmt::print(GetResultStream(), "{}", part.get());
  fmt::print(GetResultStream(), "]");
}

Json DescribeRepair(const Diagnosis& diagnosis) {
  const RepairProgress& repair = diagnosis.repair;
  return {
      {"running_count", repair.running_count},
      {"waiting_count", repair.waiting_count},
      {"move_count", diagnosis.summary.move_count},
      {"total_bytes", diagnosis.summary.resync_total_bytes},
      {"remaining_bytes", diagnosis.summary.resync_remaining_bytes},
      {"bytes_per_second", diagnosis.summary.resync_bytes_per_second},
      {"remaining_seconds", repair.remaining_time ? Json(*repair.remaining_time / 1s) : Json()}};
}

Json DescribeCatalog(const ClusterStatus& cluster) {
  Json json = {{"confirmed", cluster.catalog.is_confirmed},
               {"epoch", cluster.catalog.epoch_number},
               {"pending_deletions", Json::array()},
               {"undeleted_volumes", Json::array()},
               {"kept_replicas", Json::array()}};
  for (const PendingDeletion& deletion : cluster.catalog.pending_deletions) {
    json["pending_deletions"].push_back(deletion.volume_name);
  }
  for (const VolumeLayout& layout : cluster.catalog.undeleted_volumes) {
    json["undeleted_volumes"].push_back(layout.name);
  }
  for (const KeptReplica& replica : cluster.kept_replicas) {
    json["kept_replicas"].push_back({{"id", FormatId(replica.replica_id)},
                                     {"volume", replica.volume_name},
                                     {"node", replica.node_name}});
  }
  return json;
}

}  // namespace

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
          {"class", store.record.device_class},
          {"state", GetStoreStateName(store)},
          {"error", store.record.failure.empty() ? store.error : store.record.failure},
          {"draining", store.record.mode.is_draining},
          {"replica_count", store.replica_count},
          {"scrub_age_seconds", store.scrub_age_seconds ? Json(*store.scrub_age_seconds) : Json()},
          {"statistics", store.statistics ? ToJson(*store.statistics) : Json()}};
}

Json ToJson(const NodeStatus& node) {
  return {{"name", node.name},
          {"rack", node.rack},
          {"state", GetNodeStateName(node)},
          {"draining", node.mode.is_draining},
          {"maintenance", node.mode.is_in_maintenance},
          {"stores", ToJson(node.stores)}};
}

Json ToJson(const Registered<GatewayRecord>& gateway) {
  return {{"name", gateway.record.name},
          {"state", gateway.is_live ? "up" : "down"},
          {"addresses", gateway.record.nbd_addresses}};
}

Json ToJson(const VolumeStatus& volume) {
  std::string text;
  AppendVolume(volume, text);
  return Json::parse(text);
}

Json ToJson(const Problem& problem) {
  return {{"description", problem.description}, {"action", problem.action}};
}

Json ToJson(const VolumeLayout& layout) {
  Json labels = Json::object();
  for (const Label& label : layout.settings.labels) labels[label.key] = label.value;
  return {{"name", layout.name},
          {"id", FormatId(layout.volume_id)},
          {"size_bytes", layout.size_bytes},
          {"generation", layout.generation},
          {"labels", std::move(labels)},
          {"settings", ToJson(layout.settings)}};
}

Json ToJson(const VerifyReport& report) {
  return {{"identical", report.IsIdentical()},
          {"compared_block_count", report.compared_block_count},
          {"differing_block_count", report.differing_block_count},
          {"damaged_block_count", report.damaged_block_count},
          {"repaired_block_count", report.repaired_block_count},
          {"unsettled_block_count", report.unsettled_block_count},
          {"bad_blocks", report.bad_blocks},
          {"compared_snapshot_count", report.compared_snapshot_count},
          {"bad_snapshots", report.bad_snapshot_names}};
}

void PrintJson(const std::vector<VolumeStatus>& volumes) {
  PrintVolumes(volumes);
  fmt::print(GetResultStream(), "\n");
}

void PrintClusterJson(const ClusterStatus& cluster, const Json& format, const Json& gateways) {
  const Diagnosis diagnosis = DiagnoseCluster(cluster);
  const Json fields = {
      {"health", GetHealthName(cluster.health)},
      {"warnings", cluster.warnings},
      {"problems", ToJson(diagnosis.problems)},
      {"repair", DescribeRepair(diagnosis)},
      {"controller", cluster.controller_name ? Json(*cluster.controller_name) : Json()},
      {"catalog", DescribeCatalog(cluster)},
      {"format", format},
      {"nodes", ToJson(cluster.nodes)},
      {"gateways", gateways}};
  const std::string text = FormatJson(fields, 2);
  fmt::print(GetResultStream(),
             "{},\n  \"volumes\": ", std::string_view(text).substr(0, text.rfind('\n')));
  PrintVolumes(cluster.volumes);
  fmt::print(GetResultStream(), "\n}}\n");
}

std::string_view GetReplicaStateName(const MemberStatus& member) {
  return member.replica ? GetReplicaStateName(member.replica->state) : "unreachable";
}

}  // namespace walbd
