// Encodes and decodes whole records, and decides on their versions.

#include <algorithm>

#include "base/codec.h"
#include "metadata/record_json.h"
#include "metadata/records.h"
#include "protocol/required_features.h"

namespace walbd {
namespace {

using record_json::FormatFields;
using record_json::GetField;
using record_json::Json;
using record_json::JsonView;
using record_json::ParseFields;
using record_json::ParseUnsigned;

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
  if (!record.layout.settings.ended_operations.empty()) return kIdentityFormatVersion;
  if (record.layout.recovery_generation != 0) return kFeatureFormatVersion;
  if (record.layout.rename_generation != 0 || !record.layout.settings.labels.empty())
    return kFeatureFormatVersion;
  return HasExtensions(record.layout) ? kExtensibleFormatVersion : kFirstFormatVersion;
}

std::string SerializeRecord(Json fields, uint32_t version) {
  fields["version"] = version;
  return fields.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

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
    if (const auto features = record_json::FindField(json, "required_features")) {
      std::vector<std::string> names;
      for (const JsonView name : record_json::ParseArray(*features)) {
        names.emplace_back(record_json::ParseString(name));
      }
      const Status supported = CheckFeaturesAreSupported("etcd key " + entry.key, names);
      if (!supported) return std::unexpected(supported.error());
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
