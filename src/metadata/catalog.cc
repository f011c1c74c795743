#include "metadata/catalog.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "io/concurrency.h"
#include "metadata/catalog_epoch.h"
#include "metadata/format_status.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"
#include "metadata/transaction_size.h"

namespace walbd {
namespace {

constexpr int kMaxCommitAttempts = 3;
constexpr const char* kAcceptedValue = "accepted";

template <typename Record>
Task<Result<std::vector<Record>>> ReadRecords(Task<Result<RangePage>> read_page) {
  const Result<RangePage> page = co_await std::move(read_page);
  if (!page) co_return std::unexpected(page.error());
  std::vector<Record> records;
  records.reserve(page->entries.size());
  for (const KeyValue& entry : page->entries) {
    Result<Record> record = DecodeRecord<Record>(entry);
    if constexpr (std::same_as<Record, GatewayRecord>) {
      // A gateway writes its own key, with which it must not break a listing or pose as another.
      const std::string name = entry.key.substr(std::string_view(keys::kGatewayPrefix).size());
      if (!record || record->name != name) record = GatewayRecord{.name = name};
    }
    if (!record) co_return std::unexpected(record.error());
    records.push_back(std::move(*record));
  }
  co_return records;
}

template <typename Record>
Task<Result<std::vector<Registered<Record>>>> ListRegistered(KeyValueStore& store,
                                                             std::string record_prefix,
                                                             std::string live_prefix) {
  Result<std::vector<Record>> records =
      co_await ReadRecords<Record>(store.ReadPrefix(record_prefix));
  if (!records) co_return std::unexpected(records.error());
  const Result<RangePage> live_keys = co_await store.ReadPrefix(live_prefix);
  if (!live_keys) co_return std::unexpected(live_keys.error());
  std::vector<Registered<Record>> registered;
  for (Record& record : *records) {
    const bool is_live = std::ranges::binary_search(live_keys->entries, live_prefix + record.name,
                                                    {}, &KeyValue::key);
    registered.push_back({std::move(record), is_live});
  }
  co_return registered;
}

// Commits a compare-and-swap whose first mutation writes a value. It is safe to send again after a
// lost reply, and then conflicts with itself, which that value reveals.
Task<Result<Revision>> CommitDespiteLostReply(KeyValueStore& store, Transaction transaction) {
  Result<Revision> revision;
  for (int attempt = 0; attempt < kMaxCommitAttempts; ++attempt) {
    revision = co_await store.Commit(transaction);
    if (revision) break;
    if (revision.error().code != ErrorCode::kConflict) continue;
    const Mutation& mutation = transaction.mutations.front();
    const Result<KeyValue> entry = co_await store.Get(mutation.key);
    if (!entry) co_return std::unexpected(entry.error());
    if (entry->revision != 0 && entry->value == mutation.value) co_return entry->revision;
    break;
  }
  co_return revision;
}

std::unexpected<Error> DescribeFailedUpdate(const std::string& name, const Error& error) {
  if (error.code != ErrorCode::kConflict) return std::unexpected(error);
  return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation", name);
}

// The value is "NAME [GENERATION [LAST_SEQ]]". A malformed number permits no deletion.
Tombstone DecodeTombstone(const KeyValue& entry) {
  Tombstone tombstone{.revision = entry.revision};
  const std::vector<std::string> words = absl::StrSplit(entry.value, absl::MaxSplits(' ', 2));
  if ((words.size() > 1 && !absl::SimpleAtoi(words[1], &tombstone.max_generation)) ||
      (words.size() > 2 && !absl::SimpleAtoi(words[2], &tombstone.last_seq.emplace()))) {
    tombstone.max_generation = 0;
  }
  return tombstone;
}

Transaction MakeUpdate(const VolumeRecord& record) {
  WALBD_CHECK(record.layout.Validate().has_value());
  const std::string key = keys::GetVolumeKey(record.layout.name);
  Transaction transaction;
  transaction.comparisons.push_back({key, record.previous_name.empty() ? record.revision : 0});
  transaction.mutations.push_back({key, EncodeRecord(record)});
  if (!record.previous_name.empty()) {
    transaction.comparisons.push_back({keys::GetVolumeKey(record.previous_name), record.revision});
    transaction.mutations.push_back({keys::GetVolumeKey(record.previous_name), std::nullopt});
  }
  return transaction;
}

// Deletes `record` unless it is null.
Transaction MakeRemoval(const StoredTombstone& tombstone, const VolumeRecord* record,
                        bool includes_last_seq) {
  std::string value =
      fmt::format("{} {}", record != nullptr ? record->layout.name : "-", tombstone.max_generation);
  if (includes_last_seq) value += fmt::format(" {}", tombstone.last_seq);
  Transaction transaction;
  transaction.mutations.push_back({keys::GetTombstoneKey(tombstone.volume_id), std::move(value)});
  if (record == nullptr) return transaction;
  const std::string key = keys::GetVolumeKey(record->layout.name);
  transaction.comparisons.push_back({key, record->revision});
  transaction.mutations.push_back({key, std::nullopt});
  return transaction;
}

Task<Status> CommitForStatus(KeyValueStore& store, Transaction transaction) {
  const Result<Revision> revision = co_await store.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

// Maps the id at the end of each key under `prefix` to `decode(entry)`.
template <typename Value>
Task<Result<std::map<uint64_t, Value>>> ListById(KeyValueStore& store, std::string prefix,
                                                 Value (*decode)(const KeyValue&)) {
  const Result<RangePage> page = co_await store.ReadPrefix(prefix);
  if (!page) co_return std::unexpected(page.error());
  std::map<uint64_t, Value> values;
  for (const KeyValue& entry : page->entries) {
    uint64_t id = 0;
    if (absl::SimpleHexAtoi(entry.key.substr(prefix.size()), &id)) values[id] = decode(entry);
  }
  co_return values;
}

Task<Result<Revision>> CommitWithNextEpoch(KeyValueStore& store, Transaction changes) {
  Result<Revision> revision;
  // It is repeated for as long as the conflict may be with another epoch.
  for (Revision epoch_revision = -1;;) {
    const Result<KeyValue> entry = co_await store.Get(keys::kCurrentEpoch);
    if (!entry) co_return std::unexpected(entry.error());
    if (std::exchange(epoch_revision, entry->revision) == entry->revision) co_return revision;
    Transaction transaction = changes;
    AddNextEpoch(store.GetLoop(), DecodeCatalogEpoch(entry->value), epoch_revision, transaction);
    revision = co_await CommitDespiteLostReply(store, std::move(transaction));
    if (revision || revision.error().code != ErrorCode::kConflict) co_return revision;
  }
}

}  // namespace

// The value is "NAME VOLUME_ID MAX_GENERATION LAST_SEQ".
std::optional<PendingDeletion> DecodePendingDeletion(const std::string& value) {
  const std::vector<std::string> words = absl::StrSplit(value, ' ');
  StoredTombstone tombstone;
  if (words.size() < 4 || !absl::SimpleHexAtoi(words[1], &tombstone.volume_id) ||
      !absl::SimpleAtoi(words[2], &tombstone.max_generation) ||
      !absl::SimpleAtoi(words[3], &tombstone.last_seq)) {
    return std::nullopt;
  }
  return PendingDeletion{words[0], tombstone};
}

Task<Result<uint64_t>> Catalog::InitializeCluster(uint64_t cluster_id, uint32_t format_version) {
  Transaction transaction;
  transaction.comparisons.push_back({keys::kCluster, 0});
  AddClusterMutations({cluster_id, std::max(format_version, kMinRunningFormatVersion)},
                      transaction);
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (revision) co_return cluster_id;
  if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  co_return co_await GetClusterId();
}

Task<Result<ClusterRecord>> Catalog::GetCluster() {
  const Result<KeyValue> entry = co_await store_.Get(keys::kCluster);
  if (!entry) co_return std::unexpected(entry.error());
  co_return DecodeClusterEntry(*entry);
}

Task<Result<uint64_t>> Catalog::GetClusterId() {
  const Result<ClusterRecord> record = co_await GetCluster();
  if (!record) co_return std::unexpected(record.error());
  co_return record->cluster_id;
}

Task<Result<uint32_t>> Catalog::GetFormatVersion() {
  const Result<ClusterRecord> record = co_await GetCluster();
  if (!record) co_return std::unexpected(record.error());
  co_return record->format_version;
}

Task<Result<bool>> Catalog::HasFormatVersion(uint32_t version) {
  const Result<uint32_t> current_version = co_await GetFormatVersion();
  if (current_version) co_return *current_version >= version;
  if (current_version.error().code == ErrorCode::kNotFound) co_return false;
  co_return std::unexpected(current_version.error());
}

Task<Status> Catalog::RequireFormatVersion(uint32_t version, std::string feature) {
  const Result<uint32_t> current_version = co_await GetFormatVersion();
  if (!current_version) co_return std::unexpected(current_version.error());
  if (*current_version >= version) co_return Status();
  const Result<FormatStatus> status = co_await ReadFormatStatus(store_);
  if (!status) co_return std::unexpected(status.error());
  const std::vector<std::string> blockers = status->ListBlockers();
  co_return MakeError(ErrorCode::kUnsupported,
                      "{} needs format version {}, and the cluster has version {}{}{}", feature,
                      version, *current_version,
                      blockers.empty() ? "; it rises by itself in a few seconds" : " because ",
                      absl::StrJoin(blockers, "; "));
}

Result<VolumeLayout> GetAttachableLayout(Result<VolumeRecord> record, LookupTarget target) {
  if (!record) return std::unexpected(record.error());
  const std::string& name = record->layout.name;
  if (record->layout.settings.is_importing) {
    return MakeError(ErrorCode::kConflict,
                     "volume {} is being imported, or its import was interrupted", name);
  }
  if (record->layout.settings.rollback && target == LookupTarget::kLiveBlocks)
    return MakeError(ErrorCode::kConflict, "volume {} is being rolled back", name);
  if (record->state == VolumeState::kActive) return std::move(record->layout);
  const ErrorCode code =
      record->state == VolumeState::kCreating ? ErrorCode::kNotFound : ErrorCode::kConflict;
  return MakeError(code, "volume {} is in state \"{}\"", name, GetVolumeStateName(record->state));
}

Task<Result<VolumeLayout>> Catalog::LookUpVolume(std::string name, LookupTarget target) {
  co_return GetAttachableLayout(co_await GetVolume(std::move(name)), target);
}

Task<Result<VolumeLayout>> Catalog::GetLayout(std::string name) {
  Result<VolumeRecord> record = co_await GetVolume(std::move(name));
  if (!record) co_return std::unexpected(record.error());
  co_return std::move(record->layout);
}

// A confirmation reserves names before it removes keys::kUnconfirmed, and a rebuild writes a record
// before it releases the name. The keys are read in that order.
Task<Result<VolumeRecord>> Catalog::GetVolume(std::string name) {
  Result<std::optional<VolumeRecord>> record = co_await FindRecord(name);
  if (!record) co_return std::unexpected(record.error());
  if (*record) co_return std::move(**record);
  std::vector<std::string> read_keys{keys::kUnconfirmed, keys::kReservedNamePrefix + name,
                                     keys::GetVolumeKey(name)};
  const Result<std::vector<KeyValue>> entries = co_await store_.ReadKeys(std::move(read_keys));
  if (!entries) co_return std::unexpected(entries.error());
  const KeyValue& loss_report = (*entries)[0];
  const KeyValue& reservation = (*entries)[1];
  if (entries->back().revision != 0) co_return DecodeRecord<VolumeRecord>(entries->back());
  if (reservation.revision != 0) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "volume {} has replicas, with the id {}, but etcd has lost its record; run "
                        "`walbd catalog restore` or `walbd catalog rebuild`",
                        name, reservation.value);
  }
  if (loss_report.revision != 0) {
    co_return MakeUnconfirmedError(fmt::format("tell whether volume {} exists", name));
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {} does not exist", name);
}

Task<Result<std::optional<VolumeRecord>>> Catalog::FindRecord(std::string name) {
  if (Status valid = ValidateName("volume", name); !valid) co_return std::unexpected(valid.error());
  const Result<KeyValue> entry = co_await store_.Get(keys::GetVolumeKey(name));
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return std::nullopt;
  co_return DecodeRecord<VolumeRecord>(*entry);
}

Task<Result<std::vector<VolumeRecord>>> Catalog::ListVolumes() {
  const RangeRequest empty_range{keys::kVolumePrefix, keys::GetVolumeShardPrefix(0)};
  const Result<RangePage> current = co_await store_.ReadRange(empty_range);
  if (!current) co_return std::unexpected(current.error());
  std::vector<Result<std::vector<VolumeRecord>>> shards(keys::kVolumeShardCount);
  const IndexedTask read_shard = [&](size_t index) {
    return AssignResult(ReadRecords<VolumeRecord>(store_.ReadPrefix(
                            keys::GetVolumeShardPrefix(index), current->revision)),
                        shards[index]);
  };
  co_await RunConcurrently(store_.GetLoop(), shards.size(), shards.size(), read_shard);
  // A record is large, so the sort moves only pointers.
  std::vector<std::pair<std::string_view, VolumeRecord*>> by_name;
  for (auto& shard : shards) {
    if (!shard) co_return std::move(shard);
    for (VolumeRecord& record : *shard) by_name.emplace_back(record.layout.name, &record);
  }
  std::ranges::sort(by_name);
  std::vector<VolumeRecord> records;
  records.reserve(by_name.size());
  for (const auto& [name, record] : by_name) records.push_back(std::move(*record));
  co_return records;
}

Task<Result<std::vector<VolumeRecord>>> Catalog::ListVolumesAfter(const std::string& after_name,
                                                                  uint32_t max_count) {
  std::string begin_key =
      after_name.empty() ? keys::kVolumePrefix : keys::GetVolumeKey(after_name) + '\0';
  return ReadRecords<VolumeRecord>(
      store_.ReadRange({std::move(begin_key), GetPrefixEnd(keys::kVolumePrefix), max_count}));
}

Task<Result<std::vector<Registered<NodeRecord>>>> Catalog::ListNodes() {
  const Result<NodeModeTable> modes = co_await ReadNodeModes(store_);
  if (!modes) co_return std::unexpected(modes.error());
  auto nodes =
      co_await ListRegistered<NodeRecord>(store_, keys::kNodePrefix, keys::kLiveNodePrefix);
  if (!nodes) co_return nodes;
  for (auto& [record, is_live] : *nodes) modes->ApplyModes(record);
  co_return nodes;
}

Task<Result<std::vector<Registered<GatewayRecord>>>> Catalog::ListGateways() {
  return ListRegistered<GatewayRecord>(store_, keys::kGatewayPrefix, keys::kLiveGatewayPrefix);
}

Task<Result<std::vector<Registered<ProcessRecord>>>> Catalog::ListControllers() {
  return ListRegistered<ProcessRecord>(store_, keys::kControllerPrefix,
                                       keys::kLiveControllerPrefix);
}

Task<Result<GatewayRecord>> Catalog::GetGateway(std::string name) {
  const std::string key = keys::kGatewayPrefix + name;
  const RangeRequest request{key, key + '\0'};
  Result<std::vector<GatewayRecord>> records =
      co_await ReadRecords<GatewayRecord>(store_.ReadRange(request));
  if (!records) co_return std::unexpected(records.error());
  if (records->empty())
    co_return MakeError(ErrorCode::kNotFound, "gateway {} does not exist", name);
  co_return std::move(records->front());
}

Task<Result<std::optional<std::string>>> Catalog::GetLeaderName() {
  const Result<KeyValue> entry = co_await ReadLeaderEntry(store_);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return std::nullopt;
  co_return entry->value;
}

Task<Result<VolumeRecord>> Catalog::UpdateVolume(VolumeRecord record) {
  Transaction transaction = MakeUpdate(record);
  const Result<Revision> revision = co_await CommitDespiteLostReply(store_, std::move(transaction));
  if (!revision) co_return DescribeFailedUpdate(record.layout.name, revision.error());
  record.revision = *revision;
  record.previous_name.clear();
  co_return record;
}

Task<Status> Catalog::ExchangeNames(std::vector<VolumeRecord> records) {
  Transaction transaction;
  for (const VolumeRecord& record : records) {
    transaction.comparisons.push_back({keys::GetVolumeKey(record.previous_name), record.revision});
    transaction.mutations.push_back({keys::GetVolumeKey(record.layout.name), EncodeRecord(record)});
  }
  if (records.size() > kMaxTransactionSize || CountBytes(transaction) > kMaxTransactionBytes) {
    co_return MakeError(ErrorCode::kAlreadyExists,
                        "{} volumes hold each other's names, which exceeds one transaction",
                        records.size());
  }
  const Result<Revision> revision = co_await CommitDespiteLostReply(store_, std::move(transaction));
  if (!revision) co_return DescribeFailedUpdate(records.front().layout.name, revision.error());
  co_return Status();
}

Task<Result<VolumeRecord>> Catalog::RenameVolume(VolumeRecord record) {
  const Result<Revision> revision = co_await CommitWithNextEpoch(store_, MakeUpdate(record));
  if (!revision) co_return DescribeFailedUpdate(record.layout.name, revision.error());
  record.revision = *revision;
  record.previous_name.clear();
  co_return record;
}

Task<Status> Catalog::DropRecord(VolumeRecord record) {
  const std::string key = keys::GetVolumeKey(record.layout.name);
  return CommitForStatus(
      store_, {.comparisons = {{key, record.revision}}, .mutations = {{key, std::nullopt}}});
}

Task<Status> Catalog::RemoveVolume(VolumeRecord record, uint64_t later_generation_count,
                                   std::optional<uint64_t> last_seq, bool opens_epoch) {
  const VolumeLayout& layout = record.layout;
  const StoredTombstone tombstone{layout.volume_id, layout.generation + later_generation_count};
  Transaction transaction = MakeRemoval(tombstone, &record, /*includes_last_seq=*/false);
  if (last_seq) {
    transaction.mutations.push_back({keys::GetPendingDeletionKey(layout.volume_id),
                                     fmt::format("{} {:016x} {} {}", layout.name, layout.volume_id,
                                                 tombstone.max_generation, *last_seq)});
    transaction.mutations.push_back({keys::GetVoidedTombstoneKey(layout.volume_id), std::nullopt});
  }
  const auto commit = opens_epoch ? CommitWithNextEpoch : CommitDespiteLostReply;
  const Result<Revision> revision = co_await commit(store_, std::move(transaction));
  if (!revision) co_return DescribeFailedUpdate(layout.name, revision.error());
  co_return Status{};
}

Task<Status> Catalog::RestoreTombstone(StoredTombstone tombstone, const VolumeRecord* record) {
  Transaction transaction = MakeRemoval(tombstone, record, /*includes_last_seq=*/true);
  transaction.comparisons.push_back({keys::GetVoidedTombstoneKey(tombstone.volume_id), 0});
  return CommitForStatus(store_, std::move(transaction));
}

Task<Result<std::vector<PendingDeletion>>> Catalog::ListPendingDeletions() {
  const Result<RangePage> page = co_await store_.ReadPrefix(keys::kPendingDeletionPrefix);
  if (!page) co_return std::unexpected(page.error());
  std::vector<PendingDeletion> deletions;
  for (const KeyValue& entry : page->entries) {
    if (auto deletion = DecodePendingDeletion(entry.value)) deletions.push_back(*deletion);
  }
  co_return deletions;
}

Task<Status> Catalog::EndPendingDeletion(uint64_t volume_id) {
  return CommitForStatus(store_,
                         {.mutations = {{keys::GetPendingDeletionKey(volume_id), std::nullopt}}});
}

Task<Result<bool>> Catalog::HasTombstone(uint64_t volume_id) {
  const Result<std::optional<Tombstone>> tombstone = co_await FindTombstone(volume_id);
  if (!tombstone) co_return std::unexpected(tombstone.error());
  co_return tombstone->has_value();
}

Task<Result<std::optional<Tombstone>>> Catalog::FindTombstone(uint64_t volume_id) {
  const Result<KeyValue> entry = co_await store_.Get(keys::GetTombstoneKey(volume_id));
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return std::nullopt;
  co_return DecodeTombstone(*entry);
}

Task<Result<std::map<uint64_t, Tombstone>>> Catalog::ListTombstones() {
  return ListById(store_, keys::kTombstonePrefix, DecodeTombstone);
}

Task<Status> Catalog::VoidTombstone(uint64_t volume_id, Revision revision) {
  const Result<bool> has_copies = co_await HasFormatVersion(kFeatureFormatVersion);
  if (!has_copies) co_return std::unexpected(has_copies.error());
  const std::string key = keys::GetTombstoneKey(volume_id);
  Transaction transaction;
  transaction.comparisons.push_back({key, revision});
  transaction.mutations.push_back({key, std::nullopt});
  if (*has_copies || revision == 0) {
    transaction.mutations.push_back({keys::GetVoidedTombstoneKey(volume_id), ""});
    transaction.mutations.push_back({keys::GetPendingDeletionKey(volume_id), std::nullopt});
  }
  co_return co_await CommitForStatus(store_, std::move(transaction));
}

Task<Result<std::map<uint64_t, bool>>> Catalog::ListVoidedTombstones() {
  return ListById<bool>(store_, keys::kVoidedTombstonePrefix,
                        [](const KeyValue& entry) { return entry.value == kAcceptedValue; });
}

Task<Status> Catalog::AcceptVoidedTombstone(uint64_t volume_id) {
  return CommitForStatus(store_,
                         {.mutations = {{keys::GetVoidedTombstoneKey(volume_id), kAcceptedValue}}});
}

Task<Result<std::optional<StoreProgress>>> Catalog::GetPublishedProgress(uint64_t store_id) {
  const Result<KeyValue> publisher = co_await store_.Get(keys::GetPublisherKey(store_id));
  if (!publisher) co_return std::unexpected(publisher.error());
  if (publisher->revision == 0) co_return std::nullopt;
  const Result<KeyValue> entry = co_await store_.Get(keys::kProgressPrefix + publisher->value);
  if (!entry) co_return std::unexpected(entry.error());
  Result<ProgressRecord> record = DecodeRecord<ProgressRecord>(*entry);
  if (!record) co_return std::unexpected(record.error());
  co_return record->stores[store_id];
}

}  // namespace walbd
