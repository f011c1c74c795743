#include "admin/catalog_backup.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/audit_batch.h"
#include "metadata/catalog_epoch.h"
#include "metadata/format_status.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"
#include "metadata/transaction_size.h"

namespace walbd {
namespace {

// The keys of the JSON object are sorted, so every backup starts with this text.
constexpr std::string_view kBackupSignature = R"({"backup":"walbd catalog",)";
constexpr int kMaxRestoreAttempts = 10;  // Nodes write their own records meanwhile.

// Running processes write their other keys again, and a lease cannot be restored.
bool IsBackedUp(const std::string& key) {
  constexpr std::array kPrefixes{
      keys::kNodePrefix,    keys::kVolumePrefix,    keys::kPendingDeletionPrefix,
      keys::kCurrentEpoch,  keys::kEpochPrefix,     keys::kCertificatePrefix,
      keys::kAuditPrefix,   keys::kTombstonePrefix, keys::kVoidedTombstonePrefix,
      keys::kGatewayPrefix, keys::kPublisherPrefix, keys::kProgressPrefix};
  return key.starts_with(GetDrainingKey("")) ||
         std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return key.starts_with(prefix); });
}

std::string FormatBackupHash(std::string_view body) {
  const Hash128 hash =
      ComputeHash128(ByteSpan(reinterpret_cast<const uint8_t*>(body.data()), body.size()));
  return fmt::format("{:016x}{:016x}\n", hash.high, hash.low);
}

template <typename Record>
Status CheckRecordDecodes(const KeyValue& entry) {
  const Result<Record> record = DecodeRecord<Record>(entry);
  return record ? Status() : std::unexpected(record.error());
}

Status ValidateBackupEntry(const KeyValue& entry) {
  if (!IsBackedUp(entry.key)) {
    return MakeError(ErrorCode::kUnsupported, "the key {} does not belong in a backup", entry.key);
  }
  if (entry.key.starts_with(keys::kNodePrefix)) return CheckRecordDecodes<NodeRecord>(entry);
  if (entry.key.starts_with(keys::kVolumePrefix)) return CheckRecordDecodes<VolumeRecord>(entry);
  return {};
}

// Returns the entries of `backup` that may be added to `current`, the content of etcd.
std::vector<KeyValue> ListMissingEntries(const CatalogBackup& backup,
                                         const std::vector<KeyValue>& current) {
  const auto has_key = [&](const std::string& key) {
    return std::ranges::binary_search(current, key, {}, &KeyValue::key);
  };
  std::set<std::string> tombstone_keys_of_records;
  for (const KeyValue& entry : current) {
    if (!entry.key.starts_with(keys::kVolumePrefix)) continue;
    if (const Result<VolumeRecord> record = DecodeRecord<VolumeRecord>(entry)) {
      tombstone_keys_of_records.insert(keys::GetTombstoneKey(record->layout.volume_id));
    }
  }
  // If etcd has the backup's epoch, a drain, a node or a gateway that it lacks was removed since.
  const auto epoch = std::ranges::find(backup.entries, keys::kCurrentEpoch, &KeyValue::key);
  const bool has_history = epoch != backup.entries.end() &&
                           has_key(keys::GetEpochKey(DecodeCatalogEpoch(epoch->value).id));
  std::vector<KeyValue> missing;
  for (const KeyValue& entry : backup.entries) {
    if (has_key(entry.key) || tombstone_keys_of_records.contains(entry.key)) continue;
    if (has_history &&
        (entry.key.starts_with(keys::kNodeModePrefix) || entry.key.starts_with(keys::kNodePrefix) ||
         entry.key.starts_with(keys::kGatewayPrefix))) {
      continue;
    }
    if (entry.key.starts_with(keys::kVolumePrefix)) {
      const std::string tombstone_key =
          keys::GetTombstoneKey(DecodeRecord<VolumeRecord>(entry)->layout.volume_id);
      if (has_key(tombstone_key) || tombstone_keys_of_records.contains(tombstone_key)) continue;
    }
    missing.push_back(entry);
  }
  return missing;
}

// Every transaction marks the catalog as unconfirmed, so that a controller's confirmation never
// covers only a part of the restore.
Task<Status> AddMissingEntries(KeyValueStore& metadata, const CatalogBackup& backup,
                               size_t& volume_count) {
  const Result<RangePage> current = co_await metadata.ReadPrefix(keys::kRootPrefix);
  if (!current) co_return std::unexpected(current.error());
  const std::vector<KeyValue> missing = ListMissingEntries(backup, current->entries);
  constexpr size_t kBatchSize = kMaxTransactionSize / 2;
  size_t index = 0;
  do {
    Transaction transaction{.mutations = {{keys::kUnconfirmed, ""}}};
    size_t batch_volume_count = 0;
    // The last entry may exceed the bound, but not etcd's.
    while (index < missing.size() && transaction.comparisons.size() < kBatchSize &&
           CountBytes(transaction) < kMaxTransactionBytes) {
      const KeyValue& entry = missing[index++];
      transaction.comparisons.push_back({entry.key, 0});
      transaction.mutations.push_back({entry.key, entry.value});
      batch_volume_count += entry.key.starts_with(keys::kVolumePrefix) ? 1 : 0;
    }
    const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
    if (!revision) co_return std::unexpected(revision.error());
    volume_count += batch_volume_count;
  } while (index < missing.size());
  co_return Status();
}

// Records the backup's cluster id and format version, unless etcd has them.
Task<Status> RestoreClusterRecord(KeyValueStore& metadata, ClusterRecord backed_up) {
  const Result<KeyValue> entry = co_await metadata.Get(keys::kCluster);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision != 0) {
    const Result<ClusterRecord> current = DecodeClusterEntry(*entry);
    if (!current) co_return std::unexpected(current.error());
    if (current->cluster_id != backed_up.cluster_id) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the backup is of cluster {:016x}, and etcd holds cluster {:016x}",
                          backed_up.cluster_id, current->cluster_id);
    }
    if (current->format_version >= backed_up.format_version) co_return Status();
  }
  Transaction transaction{.comparisons = {{keys::kCluster, entry->revision}}};
  AddClusterMutations(backed_up, transaction);
  const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

}  // namespace

size_t CatalogBackup::CountVolumes() const {
  return std::ranges::count_if(
      entries, [](const KeyValue& entry) { return entry.key.starts_with(keys::kVolumePrefix); });
}

Task<Result<CatalogBackup>> CreateCatalogBackup(ClusterAccess cluster) {
  Catalog catalog(cluster.metadata);
  const Status has_epochs =
      co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "a backup of the catalog");
  if (!has_epochs) co_return std::unexpected(has_epochs.error());
  Result<RangePage> page = co_await cluster.metadata.ReadPrefix(keys::kRootPrefix);
  if (!page) co_return std::unexpected(page.error());
  CatalogBackup backup;
  KeyValue cluster_entry;
  for (KeyValue& entry : page->entries) {
    if (entry.key.starts_with(keys::kUnconfirmed)) {
      co_return MakeUnconfirmedError("back up the catalog");
    }
    if (entry.key == keys::kCluster) cluster_entry = entry;
    if (!IsBackedUp(entry.key)) continue;
    if (Status valid = ValidateBackupEntry(entry); !valid) co_return std::unexpected(valid.error());
    backup.entries.push_back({std::move(entry.key), std::move(entry.value)});
  }
  const Result<ClusterRecord> cluster_record = DecodeClusterEntry(cluster_entry);
  if (!cluster_record) co_return std::unexpected(cluster_record.error());
  backup.cluster = *cluster_record;
  co_return backup;
}

std::string EncodeCatalogBackup(const CatalogBackup& backup) {
  nlohmann::json json = {{"backup", "walbd catalog"},
                         {"cluster", EncodeRecord(backup.cluster)},
                         {"keys", nlohmann::json::object()}};
  for (const KeyValue& entry : backup.entries) json["keys"][entry.key] = entry.value;
  const std::string body = json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return body + "\n" + FormatBackupHash(body);
}

Result<CatalogBackup> DecodeCatalogBackup(std::string_view text) {
  if (!text.starts_with(kBackupSignature)) {
    return MakeError(ErrorCode::kInvalidArgument, "it is not a file of `walbd catalog backup`");
  }
  const std::string_view body = text.substr(0, text.find('\n'));
  if (text.substr(body.size()) != "\n" + FormatBackupHash(body)) {
    return MakeError(ErrorCode::kCorruption,
                     "it does not match its checksum, so it is truncated or damaged");
  }
  CatalogBackup backup;
  KeyValue cluster_entry{.key = keys::kCluster};
  try {
    const nlohmann::json json = nlohmann::json::parse(body);
    json.at("cluster").get_to(cluster_entry.value);
    for (const auto& [key, value] : json.at("keys").items()) {
      backup.entries.push_back({key, value.get<std::string>()});
    }
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kCorruption, "it is malformed: {}", error.what());
  }
  const Result<ClusterRecord> cluster_record = DecodeRecord<ClusterRecord>(cluster_entry);
  if (!cluster_record) return std::unexpected(cluster_record.error());
  backup.cluster = *cluster_record;
  for (const KeyValue& entry : backup.entries) {
    if (Status valid = ValidateBackupEntry(entry); !valid) return std::unexpected(valid.error());
  }
  return backup;
}

Task<Result<size_t>> RestoreCatalogBackup(ClusterAccess cluster, CatalogBackup backup) {
  Status status = co_await RestoreClusterRecord(cluster.metadata, backup.cluster);
  if (!status) co_return std::unexpected(status.error());
  AuditBatch audit(cluster, {fmt::format("restore the catalog from a backup of {} volumes",
                                         backup.CountVolumes())});
  co_await audit.RecordStart();
  size_t volume_count = 0;
  for (int attempt = 0; attempt < kMaxRestoreAttempts; ++attempt) {
    status = co_await AddMissingEntries(cluster.metadata, backup, volume_count);
    if (status || status.error().code != ErrorCode::kConflict) break;
  }
  co_await audit.RecordResult(status);
  if (!status) co_return std::unexpected(status.error());
  co_return volume_count;
}

}  // namespace walbd
