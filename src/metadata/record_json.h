#pragma once

// The JSON fields of each record in metadata/records.h, apart from "version". Only the files that
// implement EncodeRecord and DecodeRecord include this.
//
// The Parse functions throw on malformed input, as the JSON library does. DecodeRecord catches.

#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "metadata/records.h"

namespace walbd::record_json {

// Records are written with nlohmann::json and read with simdjson, because parsing would otherwise
// be most of the time of a large listing (journal/control-plane-scale.md).
using Json = nlohmann::json;
using JsonView = simdjson::dom::element;

Json FormatFields(const ClusterRecord& record);
void ParseFields(JsonView json, ClusterRecord& record);
Json FormatFields(const ProcessRecord& record);
void ParseFields(JsonView json, ProcessRecord& record);
Json FormatFields(const NodeRecord& record);
void ParseFields(JsonView json, NodeRecord& record);
Json FormatFields(const GatewayRecord& record);
void ParseFields(JsonView json, GatewayRecord& record);
Json FormatFields(const ProgressRecord& record);
void ParseFields(JsonView json, ProgressRecord& record);
Json FormatFields(const VolumeRecord& record);
void ParseFields(JsonView json, VolumeRecord& record);

inline std::string FormatId(uint64_t id) { return fmt::format("{:016x}", id); }

inline std::string_view ParseString(JsonView json) { return json.get_string(); }

inline uint64_t ParseUnsigned(JsonView json) { return json.get_uint64(); }

inline uint64_t ParseId(JsonView json) {
  const std::string_view text = ParseString(json);
  uint64_t id = 0;
  if (!absl::SimpleHexAtoi({text.data(), text.size()}, &id)) {
    throw std::invalid_argument("expected a hexadecimal id");
  }
  return id;
}

inline simdjson::dom::array ParseArray(JsonView json) { return json.get_array(); }

inline std::optional<JsonView> FindField(JsonView json, std::string_view name) {
  JsonView field;
  if (json[name].get(field) != simdjson::SUCCESS) return std::nullopt;
  return field;
}

inline JsonView GetField(JsonView json, std::string_view name) {
  const std::optional<JsonView> field = FindField(json, name);
  if (!field) throw std::invalid_argument(fmt::format("the field \"{}\" is missing", name));
  return *field;
}

inline void RequireValid(const Status& status) {
  if (!status) throw std::invalid_argument(status.error().message);
}

}  // namespace walbd::record_json
