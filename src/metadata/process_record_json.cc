// The fields of the records that describe the cluster, its processes and their stores.

#include "metadata/record_json.h"

namespace walbd::record_json {
namespace {

Json FormatClaim(const StoreClaim& claim) {
  Json json = {{"address", claim.address},
               {"device", claim.device_id},
               {"boot_count", claim.boot_count},
               {"adoption_count", claim.adoption_count}};
  if (claim.fenced_replica_id_sum) json["fenced_adoption"] = *claim.fenced_replica_id_sum;
  return json;
}

StoreClaim ParseClaim(JsonView json) {
  return {.address = std::string(ParseString(GetField(json, "address"))),
          .device_id = std::string(ParseString(GetField(json, "device"))),
          .boot_count = ParseUnsigned(GetField(json, "boot_count")),
          .adoption_count = ParseUnsigned(GetField(json, "adoption_count")),
          .fenced_replica_id_sum = FindField(json, "fenced_adoption").transform([](JsonView sum) {
            return ParseUnsigned(sum);
          })};
}

}  // namespace

Json FormatFields(const ClusterRecord& record) { return {{"id", FormatId(record.cluster_id)}}; }

void ParseFields(JsonView json, ClusterRecord& record) {
  record.cluster_id = ParseId(GetField(json, "id"));
  record.format_version = ParseUnsigned(GetField(json, "version"));
}

Json FormatFields(const ProcessRecord& record) {
  Json json = {{"name", record.name}};
  if (!record.api_address.empty()) json["api_address"] = record.api_address;
  return json;
}

void ParseFields(JsonView json, ProcessRecord& record) {
  record.name = ParseString(GetField(json, "name"));
  record.record_version = ParseUnsigned(GetField(json, "version"));
  if (const auto address = FindField(json, "api_address"))
    record.api_address = ParseString(*address);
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
    if (!store.device_class.empty()) stores.back()["class"] = store.device_class;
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
    if (const auto name = FindField(store, "class")) parsed.device_class = ParseString(*name);
  }
}

void AddVms(const std::vector<WaitingVm>& vms, const char* field_name, Json& json) {
  for (const WaitingVm& vm : vms) {
    json[field_name].push_back({{"volume", vm.volume_name},
                                {"volume_id", FormatId(vm.volume_id)},
                                {"process_id", vm.process_id},
                                {"reason", vm.reason}});
  }
}

std::vector<WaitingVm> ParseVms(JsonView json, const char* field_name,
                                const std::string& gateway_name) {
  std::vector<WaitingVm> vms;
  const auto field = FindField(json, field_name);
  if (!field) return vms;
  for (const JsonView vm : ParseArray(*field)) {
    WaitingVm& parsed = vms.emplace_back();
    parsed.volume_name = ParseString(GetField(vm, "volume"));
    RequireValid(ValidateName("volume", parsed.volume_name));
    parsed.volume_id = ParseId(GetField(vm, "volume_id"));
    parsed.process_id = ParseUnsigned(GetField(vm, "process_id"));
    parsed.reason = ParseString(GetField(vm, "reason"));
    parsed.gateway_name = gateway_name;
  }
  return vms;
}

Json FormatFields(const GatewayRecord& record) {
  Json json = {{"name", record.name},
               {"nbd_addresses", record.nbd_addresses},
               {"vhost_user_directory", record.vhost_user_directory}};
  if (!record.relay_directory.empty()) json["relay_directory"] = record.relay_directory;
  if (record.is_vm_list_unsaved) json["vm_list_unsaved"] = true;
  if (!record.legacy_certificate_name.empty()) {
    json["legacy_certificate"] = record.legacy_certificate_name;
  }
  for (const StalledVolume& volume : record.stalled_volumes) {
    json["stalled_volumes"].push_back({{"volume", volume.volume_name}, {"cause", volume.cause}});
  }
  AddVms(record.waiting_vms, "waiting_vms", json);
  AddVms(record.unmigratable_vms, "unmigratable_vms", json);
  return json;
}

void ParseFields(JsonView json, GatewayRecord& record) {
  record.name = ParseString(GetField(json, "name"));
  for (const JsonView address : ParseArray(GetField(json, "nbd_addresses"))) {
    record.nbd_addresses.emplace_back(ParseString(address));
  }
  record.vhost_user_directory = ParseString(GetField(json, "vhost_user_directory"));
  if (const auto directory = FindField(json, "relay_directory")) {
    record.relay_directory = ParseString(*directory);
  }
  if (const auto unsaved = FindField(json, "vm_list_unsaved")) {
    record.is_vm_list_unsaved = unsaved->get_bool();
  }
  if (const auto name = FindField(json, "legacy_certificate")) {
    record.legacy_certificate_name = ParseString(*name);
    RequireValid(ValidateName("certificate", record.legacy_certificate_name));
  }
  if (const auto volumes = FindField(json, "stalled_volumes")) {
    for (const JsonView volume : ParseArray(*volumes)) {
      record.stalled_volumes.push_back({std::string(ParseString(GetField(volume, "volume"))),
                                        std::string(ParseString(GetField(volume, "cause")))});
    }
  }
  record.waiting_vms = ParseVms(json, "waiting_vms", record.name);
  record.unmigratable_vms = ParseVms(json, "unmigratable_vms", record.name);
}

Json FormatFields(const ProgressRecord& record) {
  Json stores = Json::array();
  for (const auto& [store_id, progress] : record.stores) {
    stores.push_back({{"id", FormatId(store_id)},
                      {"boot_count", progress.boot_count},
                      {"durable_position", progress.durable_position}});
    if (!progress.shard_positions.empty())
      stores.back()["shard_positions"] = progress.shard_positions;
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
    if (const auto positions = FindField(store, "shard_positions")) {
      for (const JsonView position : ParseArray(*positions))
        progress.shard_positions.push_back(ParseUnsigned(position));
    }
  }
}

}  // namespace walbd::record_json
