// The fields of a volume's record, and the names under which its enumerations are stored.

#include <algorithm>
#include <array>
#include <utility>

#include "metadata/record_json.h"

namespace walbd {
namespace record_json {
namespace {

constexpr std::array<std::string_view, 4> kStateNames{"creating", "active", "recovering",
                                                      "deleting"};
constexpr std::array<std::string_view, 4> kRoleNames{"voter", "learner", "leaving", "joining"};
constexpr std::array<std::string_view, 5> kMoveReasonNames{"drain", "separate", "balance", "manual",
                                                           "class"};

template <typename Enum>
Enum ParseEnum(JsonView json, const auto& names) {
  const auto name = std::ranges::find(names, ParseString(json));
  if (name == names.end()) throw std::invalid_argument("unknown value " + simdjson::minify(json));
  return static_cast<Enum>(name - names.begin());
}

Json FormatLimit(const RateLimit& limit) {
  return {{"per_second", limit.per_second}, {"burst", limit.burst}};
}

RateLimit ParseLimit(JsonView json) {
  return {ParseUnsigned(GetField(json, "per_second")), ParseUnsigned(GetField(json, "burst"))};
}

Json FormatHandover(const Handover& handover) {
  Json json = {{"destination", handover.destination_name}, {"generation", handover.generation}};
  if (handover.adds_grant) json["adds_grant"] = true;
  if (handover.is_unverified) json["unverified"] = true;
  return json;
}

Handover ParseHandover(JsonView json) {
  Handover handover{std::string(ParseString(GetField(json, "destination"))),
                    ParseUnsigned(GetField(json, "generation"))};
  if (const auto adds = FindField(json, "adds_grant")) handover.adds_grant = adds->get_bool();
  if (const auto flag = FindField(json, "unverified")) handover.is_unverified = flag->get_bool();
  return handover;
}

// A snapshot is the array [id, name, size_bytes, unix_time_s, source_id, content_digest].
Json FormatSnapshotSettings(const SnapshotSettings& settings) {
  Json json = {{"records", Json::array()}, {"request_generation", settings.request_generation}};
  for (const SnapshotRecord& snapshot : settings.records) {
    json["records"].push_back(Json::array(
        {FormatId(snapshot.id), snapshot.name, snapshot.size_bytes, snapshot.unix_time_s,
         FormatId(snapshot.source_id), FormatId(snapshot.content_digest)}));
  }
  if (settings.requested_id != 0) json["requested_id"] = FormatId(settings.requested_id);
  if (settings.hold_duration_ms != 0) json["hold_duration_ms"] = settings.hold_duration_ms;
  return json;
}

SnapshotSettings ParseSnapshotSettings(JsonView json) {
  SnapshotSettings settings{.request_generation =
                                ParseUnsigned(GetField(json, "request_generation"))};
  for (const JsonView snapshot : ParseArray(GetField(json, "records"))) {
    settings.records.push_back({.id = ParseId(snapshot.at(0)),
                                .name = std::string(ParseString(snapshot.at(1))),
                                .size_bytes = ParseUnsigned(snapshot.at(2)),
                                .unix_time_s = static_cast<uint32_t>(ParseUnsigned(snapshot.at(3))),
                                .source_id = ParseId(snapshot.at(4)),
                                .content_digest = ParseId(snapshot.at(5))});
  }
  if (const auto id = FindField(json, "requested_id")) settings.requested_id = ParseId(*id);
  if (const auto duration = FindField(json, "hold_duration_ms"))
    settings.hold_duration_ms = static_cast<uint32_t>(ParseUnsigned(*duration));
  return settings;
}

// A member is the array [replica id, store id, address, role]. Field names would make up a third
// of what a listing transfers and parses.
Json FormatMembers(const std::vector<Member>& members) {
  Json json = Json::array();
  for (const Member& member : members) {
    json.push_back(Json::array({FormatId(member.replica_id), FormatId(member.store.store_id),
                                member.store.address, GetMemberRoleName(member.role)}));
  }
  return json;
}

std::vector<Member> ParseMembers(JsonView json) {
  std::vector<Member> members;
  for (const JsonView member : ParseArray(json)) {
    members.push_back({ParseId(member.at(0)),
                       {ParseId(member.at(1)), std::string(ParseString(member.at(2)))},
                       ParseEnum<MemberRole>(member.at(3), kRoleNames)});
  }
  return members;
}

Json FormatAncestors(const std::vector<Ancestor>& ancestors) {
  Json json = Json::array();
  for (const Ancestor& ancestor : ancestors) {
    json.push_back(Json::array({FormatId(ancestor.volume_id), ancestor.volume_name,
                                FormatId(ancestor.snapshot_id), ancestor.size_bytes,
                                FormatMembers(ancestor.members)}));
  }
  return json;
}

std::vector<Ancestor> ParseAncestors(JsonView json) {
  std::vector<Ancestor> ancestors;
  for (const JsonView ancestor : ParseArray(json)) {
    ancestors.push_back({ParseId(ancestor.at(0)), std::string(ParseString(ancestor.at(1))),
                         ParseId(ancestor.at(2)), ParseUnsigned(ancestor.at(3)),
                         ParseMembers(ancestor.at(4))});
  }
  return ancestors;
}

Json FormatCloneSettings(const CloneSettings& settings) {
  Json json = {{"ancestors", FormatAncestors(settings.ancestors)},
               {"flattening", settings.is_flattening},
               {"cloned_snapshots", Json::array()}};
  for (const uint64_t id : settings.cloned_snapshot_ids)
    json["cloned_snapshots"].push_back(FormatId(id));
  return json;
}

CloneSettings ParseCloneSettings(JsonView json) {
  CloneSettings settings{.ancestors = ParseAncestors(GetField(json, "ancestors")),
                         .is_flattening = GetField(json, "flattening").get_bool()};
  for (const JsonView id : ParseArray(GetField(json, "cloned_snapshots")))
    settings.cloned_snapshot_ids.push_back(ParseId(id));
  return settings;
}

Json FormatRollback(const Rollback& rollback) {
  return Json::array({FormatId(rollback.id), FormatId(rollback.snapshot_id), rollback.generation});
}

Rollback ParseRollback(JsonView json) {
  return {ParseId(json.at(0)), ParseId(json.at(1)), ParseUnsigned(json.at(2))};
}

Json FormatEndedOperation(const EndedOperation& operation) {
  Json json = {{"generation", operation.generation}, {"last_seq", operation.last_seq}};
  if (operation.IsFlatten()) {
    json["ancestors"] = FormatAncestors(operation.ancestors);
  } else {
    json["rollback"] = FormatRollback(operation.rollback);
  }
  return json;
}

EndedOperation ParseEndedOperation(JsonView json) {
  EndedOperation operation{.generation = ParseUnsigned(GetField(json, "generation")),
                           .last_seq = ParseUnsigned(GetField(json, "last_seq"))};
  if (const auto rollback = FindField(json, "rollback")) {
    operation.rollback = ParseRollback(*rollback);
  } else {
    operation.ancestors = ParseAncestors(GetField(json, "ancestors"));
  }
  return operation;
}

Json FormatSettings(const VolumeSettings& settings) {
  Json json = {{"request_limit", FormatLimit(settings.request_limit)},
               {"byte_limit", FormatLimit(settings.byte_limit)},
               {"read_only", settings.is_read_only},
               {"importing", settings.is_importing}};
  if (settings.handover) json["handover"] = FormatHandover(*settings.handover);
  if (settings.unsettled_handover) {
    json["unsettled_handover"] = FormatHandover(*settings.unsettled_handover);
  }
  if (settings.unsettled_detach) json["unsettled_detach"] = settings.unsettled_detach->gateway_name;
  if (!settings.granted_gateways.empty()) json["granted_gateways"] = settings.granted_gateways;
  if (settings.snapshots != SnapshotSettings())
    json["snapshots"] = FormatSnapshotSettings(settings.snapshots);
  if (settings.clone != CloneSettings()) json["clone"] = FormatCloneSettings(settings.clone);
  if (settings.rollback) json["rollback"] = FormatRollback(*settings.rollback);
  for (const EndedOperation& operation : settings.ended_operations)
    json["ended_operations"].push_back(FormatEndedOperation(operation));
  if (!settings.device_class.empty()) json["class"] = settings.device_class;
  for (const Label& label : settings.labels) json["labels"][label.key] = label.value;
  return json;
}

VolumeSettings ParseSettings(JsonView json) {
  VolumeSettings settings;
  settings.request_limit = ParseLimit(GetField(json, "request_limit"));
  settings.byte_limit = ParseLimit(GetField(json, "byte_limit"));
  settings.is_read_only = GetField(json, "read_only").get_bool();
  settings.is_importing = GetField(json, "importing").get_bool();
  if (const auto handover = FindField(json, "handover"))
    settings.handover = ParseHandover(*handover);
  if (const auto handover = FindField(json, "unsettled_handover")) {
    settings.unsettled_handover = ParseHandover(*handover);
  }
  if (const auto name = FindField(json, "unsettled_detach")) {
    settings.unsettled_detach = GrantRemoval{std::string(ParseString(*name))};
  }
  if (const auto names = FindField(json, "granted_gateways")) {
    for (const JsonView name : ParseArray(*names)) {
      settings.granted_gateways.emplace_back(ParseString(name));
    }
  }
  if (const auto snapshots = FindField(json, "snapshots"))
    settings.snapshots = ParseSnapshotSettings(*snapshots);
  if (const auto clone = FindField(json, "clone")) settings.clone = ParseCloneSettings(*clone);
  if (const auto rollback = FindField(json, "rollback"))
    settings.rollback = ParseRollback(*rollback);
  if (const auto operations = FindField(json, "ended_operations")) {
    for (const JsonView operation : ParseArray(*operations))
      settings.ended_operations.push_back(ParseEndedOperation(operation));
  }
  if (const auto name = FindField(json, "class")) settings.device_class = ParseString(*name);
  if (const auto labels = FindField(json, "labels")) {
    const simdjson::dom::object object = labels->get_object();
    for (const auto [key, value] : object) {
      SetLabel(settings.labels, std::string(key), std::string(ParseString(value)));
    }
  }
  return settings;
}

}  // namespace

Json FormatFields(const VolumeRecord& record) {
  const VolumeLayout& layout = record.layout;
  Json json = {{"name", layout.name},
               {"id", FormatId(layout.volume_id)},
               {"state", GetVolumeStateName(record.state)},
               {"generation", layout.generation},
               {"size_bytes", layout.size_bytes},
               {"members", FormatMembers(layout.members)}};
  if (layout.settings != VolumeSettings()) json["settings"] = FormatSettings(layout.settings);
  if (layout.signature != LayoutSignature()) {
    json["signature"] = Json::array(
        {FormatId(layout.signature.first_half), FormatId(layout.signature.second_half)});
  }
  if (layout.inherited_generation != 0) json["inherited_generation"] = layout.inherited_generation;
  if (layout.recovery_generation != 0) json["recovery_generation"] = layout.recovery_generation;
  if (layout.rename_generation != 0) json["rename_generation"] = layout.rename_generation;
  for (const uint64_t replica_id : record.discarded_replica_ids) {
    json["discarded_replicas"].push_back(FormatId(replica_id));
  }
  if (record.deleted_snapshot_id != 0) {
    json["deleted_snapshot"] = FormatId(record.deleted_snapshot_id);
  }
  if (record.move) {
    json["move"] =
        Json::array({FormatId(record.move->replica_id), GetMoveReasonName(record.move->reason)});
  }
  return json;
}

void ParseFields(JsonView json, VolumeRecord& record) {
  VolumeLayout& layout = record.layout;
  layout.name = ParseString(GetField(json, "name"));
  layout.volume_id = ParseId(GetField(json, "id"));
  record.state = ParseEnum<VolumeState>(GetField(json, "state"), kStateNames);
  layout.generation = ParseUnsigned(GetField(json, "generation"));
  layout.size_bytes = ParseUnsigned(GetField(json, "size_bytes"));
  layout.members = ParseMembers(GetField(json, "members"));
  if (const auto inherited = FindField(json, "inherited_generation")) {
    layout.inherited_generation = ParseUnsigned(*inherited);
  }
  if (const auto recovery = FindField(json, "recovery_generation")) {
    layout.recovery_generation = ParseUnsigned(*recovery);
  }
  if (const auto rename = FindField(json, "rename_generation")) {
    layout.rename_generation = ParseUnsigned(*rename);
  }
  if (const auto discarded = FindField(json, "discarded_replicas")) {
    for (const JsonView id : ParseArray(*discarded)) {
      record.discarded_replica_ids.push_back(ParseId(id));
    }
  }
  if (const auto deleted = FindField(json, "deleted_snapshot")) {
    record.deleted_snapshot_id = ParseId(*deleted);
  }
  if (const auto move = FindField(json, "move")) {
    record.move = {ParseId(move->at(0)), ParseEnum<MoveReason>(move->at(1), kMoveReasonNames)};
  }
  if (const auto settings = FindField(json, "settings")) {
    layout.settings = ParseSettings(*settings);
  }
  if (const auto signature = FindField(json, "signature")) {
    layout.signature = {ParseId(signature->at(0)), ParseId(signature->at(1))};
  }
  RequireValid(ValidateName("volume", layout.name));
  RequireValid(layout.Validate());
}

}  // namespace record_json

std::string_view GetMoveReasonName(MoveReason reason) {
  return record_json::kMoveReasonNames.at(std::to_underlying(reason));
}

std::string_view GetVolumeStateName(VolumeState state) {
  return record_json::kStateNames.at(std::to_underlying(state));
}

std::string_view GetMemberRoleName(MemberRole role) {
  return record_json::kRoleNames.at(std::to_underlying(role));
}

}  // namespace walbd
