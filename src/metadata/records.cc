#include "metadata/records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/codec.h"

namespace walbd {
namespace {

// Records are written with nlohmann::json and read with simdjson, because parsing would otherwise
// be most of the time of a large listing (journal/control-plane-scale.md).
using Json = nlohmann::json;
using JsonView = simdjson::dom::element;

constexpr std::array<std::string_view, 4> kStateNames{"creating", "active", "recovering",
                                                      "deleting"};
constexpr std::array<std::string_view, 4> kRoleNames{"voter", "learner", "leaving", "joining"};
constexpr std::array<std::string_view, 3> kMoveReasonNames{"drain", "separate", "balance"};

// The Parse functions throw on malformed input, as the JSON library does. DecodeRecord catches.

std::string FormatId(uint64_t id) { return fmt::format("{:016x}", id); }

std::string_view ParseString(JsonView json) { return json.get_string(); }

uint64_t ParseUnsigned(JsonView json) { return json.get_uint64(); }

uint64_t ParseId(JsonView json) {
  const std::string_view text = ParseString(json);
  uint64_t id = 0;
  if (!absl::SimpleHexAtoi({text.data(), text.size()}, &id)) {
    throw std::invalid_argument("expected a hexadecimal id");
  }
  return id;
}

simdjson::dom::array ParseArray(JsonView json) { return json.get_array(); }

std::optional<JsonView> FindField(JsonView json, std::string_view name) {
  JsonView field;
  if (json[name].get(field) != simdjson::SUCCESS) return std::nullopt;
  return field;
}

JsonView GetField(JsonView json, std::string_view name) {
  const std::optional<JsonView> field = FindField(json, name);
  if (!field) throw std::invalid_argument(fmt::format("the field \"{}\" is missing", name));
  return *field;
}

template <typename Enum>
Enum ParseEnum(JsonView json, const auto& names) {
  const auto name = std::ranges::find(names, ParseString(json));
  if (name == names.end()) throw std::invalid_argument("unknown value " + simdjson::minify(json));
  return static_cast<Enum>(name - names.begin());
}

void RequireValid(const Status& status) {
  if (!status) throw std::invalid_argument(status.error().message);
}

Json FormatFields(const ClusterRecord& record) { return {{"id", FormatId(record.cluster_id)}}; }

void ParseFields(JsonView json, ClusterRecord& record) {
  record.cluster_id = ParseId(GetField(json, "id"));
  record.format_version = ParseUnsigned(GetField(json, "version"));
}

Json FormatFields(const ProcessRecord& record) { return {{"name", record.name}}; }

void ParseFields(JsonView json, ProcessRecord& record) {
  record.name = ParseString(GetField(json, "name"));
  record.record_version = ParseUnsigned(GetField(json, "version"));
  if (const auto release = FindField(json, "release")) {
    record.release = ParseString(*release);
    RequireValid(ValidateName("release", record.release));
    record.max_format_version = ParseUnsigned(GetField(json, "max_format_version"));
  }
}

Json FormatFields(const NodeRecord& record) {
  Json stores = Json::array();
  for (const StoreRecord& store : record.stores) {
    stores.push_back({{"id", FormatId(store.store.store_id)},
                      {"address", store.store.address},
                      {"reservable_bytes", store.reservable_bytes},
                      {"failure", store.failure}});
    if (store.format_version != kFirstFormatVersion)
      stores.back()["format_version"] = store.format_version;
    if (store.boot_count != 0) stores.back()["boot_count"] = store.boot_count;
    if (store.is_refused) stores.back()["refused"] = true;
  }
  return {{"name", record.name}, {"rack", record.rack}, {"stores", std::move(stores)}};
}

void ParseFields(JsonView json, NodeRecord& record) {
  record.name = ParseString(GetField(json, "name"));
  record.rack = ParseString(GetField(json, "rack"));
  for (const JsonView store : ParseArray(GetField(json, "stores"))) {
    StoreRecord& parsed = record.stores.emplace_back();
    parsed.store.store_id = ParseId(GetField(store, "id"));
    parsed.store.address = ParseString(GetField(store, "address"));
    parsed.reservable_bytes = ParseUnsigned(GetField(store, "reservable_bytes"));
    parsed.failure = ParseString(GetField(store, "failure"));
    if (const auto version = FindField(store, "format_version"))
      parsed.format_version = ParseUnsigned(*version);
    if (const auto count = FindField(store, "boot_count"))
      parsed.boot_count = ParseUnsigned(*count);
    if (const auto refused = FindField(store, "refused")) parsed.is_refused = refused->get_bool();
  }
}

Json FormatFields(const GatewayRecord& record) {
  Json json = {{"name", record.name},
               {"nbd_addresses", record.nbd_addresses},
               {"vhost_user_directory", record.vhost_user_directory}};
  if (record.is_vm_list_unsaved) json["vm_list_unsaved"] = true;
  for (const WaitingVm& vm : record.waiting_vms) {
    json["waiting_vms"].push_back({{"volume", vm.volume_name},
                                   {"volume_id", FormatId(vm.volume_id)},
                                   {"process_id", vm.process_id},
                                   {"reason", vm.reason}});
  }
  return json;
}

void ParseFields(JsonView json, GatewayRecord& record) {
  record.name = ParseString(GetField(json, "name"));
  for (const JsonView address : ParseArray(GetField(json, "nbd_addresses"))) {
    record.nbd_addresses.emplace_back(ParseString(address));
  }
  record.vhost_user_directory = ParseString(GetField(json, "vhost_user_directory"));
  if (const auto unsaved = FindField(json, "vm_list_unsaved")) {
    record.is_vm_list_unsaved = unsaved->get_bool();
  }
  const auto waiting_vms = FindField(json, "waiting_vms");
  if (!waiting_vms) return;
  for (const JsonView vm : ParseArray(*waiting_vms)) {
    WaitingVm& parsed = record.waiting_vms.emplace_back();
    parsed.volume_name = ParseString(GetField(vm, "volume"));
    RequireValid(ValidateName("volume", parsed.volume_name));
    parsed.volume_id = ParseId(GetField(vm, "volume_id"));
    parsed.process_id = ParseUnsigned(GetField(vm, "process_id"));
    parsed.reason = ParseString(GetField(vm, "reason"));
    parsed.gateway_name = record.name;
  }
}

Json FormatClaim(const StoreClaim& claim) {
  return {{"address", claim.address},
          {"device", claim.device_id},
          {"boot_count", claim.boot_count},
          {"adoption_count", claim.adoption_count}};
}

StoreClaim ParseClaim(JsonView json) {
  return {.address = std::string(ParseString(GetField(json, "address"))),
          .device_id = std::string(ParseString(GetField(json, "device"))),
          .boot_count = ParseUnsigned(GetField(json, "boot_count")),
          .adoption_count = ParseUnsigned(GetField(json, "adoption_count"))};
}

Json FormatFields(const ProgressRecord& record) {
  Json stores = Json::array();
  for (const auto& [store_id, progress] : record.stores) {
    stores.push_back({{"id", FormatId(store_id)},
                      {"boot_count", progress.boot_count},
                      {"durable_position", progress.durable_position}});
    if (const auto claim = record.claims.find(store_id); claim != record.claims.end()) {
      stores.back()["claim"] = FormatClaim(claim->second);
    }
  }
  return {{"stores", std::move(stores)}};
}

void ParseFields(JsonView json, ProgressRecord& record) {
  for (const JsonView store : ParseArray(GetField(json, "stores"))) {
    const uint64_t store_id = ParseId(GetField(store, "id"));
    if (const auto claim = FindField(store, "claim")) record.claims[store_id] = ParseClaim(*claim);
    StoreProgress& progress = record.stores[store_id];
    progress.boot_count = ParseUnsigned(GetField(store, "boot_count"));
    progress.durable_position = ParseUnsigned(GetField(store, "durable_position"));
  }
}

Json FormatLimit(const RateLimit& limit) {
  return {{"per_second", limit.per_second}, {"burst", limit.burst}};
}

RateLimit ParseLimit(JsonView json) {
  return {ParseUnsigned(GetField(json, "per_second")), ParseUnsigned(GetField(json, "burst"))};
}

Json FormatSettings(const VolumeSettings& settings) {
  Json json = {{"request_limit", FormatLimit(settings.request_limit)},
               {"byte_limit", FormatLimit(settings.byte_limit)},
               {"read_only", settings.is_read_only},
               {"importing", settings.is_importing}};
  if (settings.handover) {
    json["handover"] = {{"destination", settings.handover->destination_name},
                        {"generation", settings.handover->generation}};
    if (settings.handover->adds_grant) json["handover"]["adds_grant"] = true;
  }
  if (!settings.granted_gateways.empty()) json["granted_gateways"] = settings.granted_gateways;
  return json;
}

VolumeSettings ParseSettings(JsonView json) {
  VolumeSettings settings;
  settings.request_limit = ParseLimit(GetField(json, "request_limit"));
  settings.byte_limit = ParseLimit(GetField(json, "byte_limit"));
  settings.is_read_only = GetField(json, "read_only").get_bool();
  settings.is_importing = GetField(json, "importing").get_bool();
  if (const auto handover = FindField(json, "handover")) {
    Handover& parsed = settings.handover.emplace();
    parsed.destination_name = ParseString(GetField(*handover, "destination"));
    parsed.generation = ParseUnsigned(GetField(*handover, "generation"));
    if (const auto adds = FindField(*handover, "adds_grant")) parsed.adds_grant = adds->get_bool();
  }
  if (const auto names = FindField(json, "granted_gateways")) {
    for (const JsonView name : ParseArray(*names)) {
      settings.granted_gateways.emplace_back(ParseString(name));
    }
  }
  return settings;
}

// A member is the array [replica id, store id, address, role]. Field names would make up a third
// of what a listing transfers and parses.
Json FormatFields(const VolumeRecord& record) {
  const VolumeLayout& layout = record.layout;
  Json members = Json::array();
  for (const Member& member : layout.members) {
    members.push_back(Json::array({FormatId(member.replica_id), FormatId(member.store.store_id),
                                   member.store.address, GetMemberRoleName(member.role)}));
  }
  Json json = {{"name", layout.name},
               {"id", FormatId(layout.volume_id)},
               {"state", GetVolumeStateName(record.state)},
               {"generation", layout.generation},
               {"size_bytes", layout.size_bytes},
               {"members", std::move(members)}};
  if (layout.settings != VolumeSettings()) json["settings"] = FormatSettings(layout.settings);
  if (layout.signature != LayoutSignature()) {
    json["signature"] = Json::array(
        {FormatId(layout.signature.first_half), FormatId(layout.signature.second_half)});
  }
  if (layout.inherited_generation != 0) json["inherited_generation"] = layout.inherited_generation;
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
  for (const JsonView member : ParseArray(GetField(json, "members"))) {
    Member& parsed = layout.members.emplace_back();
    parsed.replica_id = ParseId(member.at(0));
    parsed.store.store_id = ParseId(member.at(1));
    parsed.store.address = ParseString(member.at(2));
    parsed.role = ParseEnum<MemberRole>(member.at(3), kRoleNames);
  }
  if (const auto inherited = FindField(json, "inherited_generation")) {
    layout.inherited_generation = ParseUnsigned(*inherited);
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

// Returns the lowest version whose readers keep every field that matters when they rewrite a
// record.
uint32_t GetRecordVersion(const auto& /*record*/) { return kFirstFormatVersion; }

uint32_t GetRecordVersion(const ClusterRecord& record) { return record.format_version; }

// Release 0.1 then refuses to run under the node's name.
uint32_t GetRecordVersion(const NodeRecord& record) {
  uint32_t version = kFirstFormatVersion;
  for (const StoreRecord& store : record.stores) version = std::max(version, store.format_version);
  return version;
}

uint32_t GetRecordVersion(const VolumeRecord& record) {
  return HasExtensions(record.layout) ? kExtensibleFormatVersion : kFirstFormatVersion;
}

std::string SerializeRecord(Json fields, uint32_t version) {
  fields["version"] = version;
  return fields.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} name \"{}\": use 1 to {} letters, digits, '.', '_' or '-', starting "
                   "with a letter or a digit",
                   kind, absl::CHexEscape(std::string(name.substr(0, kMaxNameLength + 1))),
                   kMaxNameLength);
}

void ProgressRecord::MergeProgress(uint64_t store_id, StoreProgress progress) {
  StoreProgress& known = stores[store_id];
  known = {std::max(known.boot_count, progress.boot_count),
           std::max(known.durable_position, progress.durable_position)};
}

std::string_view GetMoveReasonName(MoveReason reason) {
  return kMoveReasonNames.at(std::to_underlying(reason));
}

std::string_view GetVolumeStateName(VolumeState state) {
  return kStateNames.at(std::to_underlying(state));
}

std::string_view GetMemberRoleName(MemberRole role) {
  return kRoleNames.at(std::to_underlying(role));
}

template <typename Record>
std::string EncodeRecord(const Record& record) {
  return SerializeRecord(FormatFields(record), GetRecordVersion(record));
}

template <typename Record>
std::string EncodeOwnRecord(const Record& record) {
  Json fields = FormatFields(record);
  fields["release"] = WALBD_VERSION;
  fields["max_format_version"] = kFormatVersion;
  return SerializeRecord(std::move(fields), GetRecordVersion(record));
}

template <typename Record>
Result<Record> DecodeRecord(const KeyValue& entry) {
  try {
    simdjson::dom::parser parser;
    const JsonView json = parser.parse(entry.value);
    if (const uint64_t version = ParseUnsigned(GetField(json, "version"));
        version > kFormatVersion) {
      return MakeError(ErrorCode::kUnsupported,
                       "etcd key {} has record version {}, and this walbd reads up to version {}",
                       entry.key, version, kFormatVersion);
    }
    Record record;
    ParseFields(json, record);
    if constexpr (requires { record.revision; }) record.revision = entry.revision;
    return record;
  } catch (const std::exception& exception) {
    return MakeError(ErrorCode::kCorruption, "etcd key {} has a malformed record: {}", entry.key,
                     exception.what());
  }
}

template std::string EncodeOwnRecord(const ProcessRecord&);
template std::string EncodeOwnRecord(const NodeRecord&);
template std::string EncodeOwnRecord(const GatewayRecord&);
template std::string EncodeRecord(const ClusterRecord&);
template std::string EncodeRecord(const ProcessRecord&);
template std::string EncodeRecord(const NodeRecord&);
template std::string EncodeRecord(const GatewayRecord&);
template std::string EncodeRecord(const ProgressRecord&);
template std::string EncodeRecord(const VolumeRecord&);
template Result<ClusterRecord> DecodeRecord(const KeyValue&);
template Result<ProcessRecord> DecodeRecord(const KeyValue&);
template Result<NodeRecord> DecodeRecord(const KeyValue&);
template Result<GatewayRecord> DecodeRecord(const KeyValue&);
template Result<ProgressRecord> DecodeRecord(const KeyValue&);
template Result<VolumeRecord> DecodeRecord(const KeyValue&);

Result<ClusterRecord> DecodeClusterEntry(const KeyValue& entry) {
  if (entry.revision != 0) return DecodeRecord<ClusterRecord>(entry);
  return MakeError(ErrorCode::kNotFound,
                   "etcd has no walbd cluster; the first controller to start creates it, and "
                   "`walbd catalog rebuild` restores a lost one");
}

}  // namespace walbd
