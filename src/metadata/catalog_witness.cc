#include "metadata/catalog_witness.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/keys.h"
#include "metadata/records.h"

namespace walbd {
namespace {

constexpr Duration kWitnessRetryInterval = 500ms;
// A store that was cut off from etcd during more deletions forgets the oldest.
constexpr size_t kMaxWitnessedTombstones = 60;
// Concurrent creations may arrive in another order than that of their records.
constexpr size_t kMaxWitnessedCreations = 8;

// The indexes of the keys that a check reads. Two keys for each tombstone follow.
enum CheckedKey : uint8_t { kCurrentEpochKey, kOwnEpochKey, kUnconfirmedKey, kFirstTombstoneKey };
static_assert(kFirstTombstoneKey + 2 * kMaxWitnessedTombstones <= kMaxTransactionSize);

std::vector<std::string> ListCheckedKeys(const WitnessedHistory& history) {
  std::vector<std::string> checked_keys{keys::kCurrentEpoch, keys::GetEpochKey(history.epoch.id),
                                        keys::kUnconfirmed};
  for (const uint64_t volume_id : history.volume_ids) {
    checked_keys.push_back(keys::GetTombstoneKey(volume_id));
    checked_keys.push_back(keys::GetVoidedTombstoneKey(volume_id));
  }
  return checked_keys;
}

// Returns the revision of each tombstone of ListCheckedKeys, or 0 if etcd lacks it.
std::vector<Revision> ListTombstoneRevisions(const std::vector<KeyValue>& entries) {
  std::vector<Revision> revisions;
  for (size_t index = kFirstTombstoneKey; index < entries.size(); index += 2) {
    revisions.push_back(std::max(entries[index].revision, entries[index + 1].revision));
  }
  return revisions;
}

}  // namespace

CatalogWitness::CatalogWitness(KeyValueStore& store, Options options)
    : store_(store), options_(std::move(options)), changed_(store.GetLoop()) {
  std::vector<uint64_t>& volume_ids = options_.history.volume_ids;
  volume_ids.resize(std::min(volume_ids.size(), kMaxWitnessedTombstones));
  tasks_.Spawn(Run());
}

void CatalogWitness::AddTombstone(uint64_t volume_id) {
  std::vector<uint64_t>& volume_ids = options_.history.volume_ids;
  std::erase(volume_ids, volume_id);
  if (volume_ids.size() == kMaxWitnessedTombstones) volume_ids.erase(volume_ids.begin());
  volume_ids.push_back(volume_id);
  ScheduleCheck();
}

void CatalogWitness::AddCreation(uint64_t replica_id, uint64_t volume_id, std::string volume_name) {
  if (creations_.size() == kMaxWitnessedCreations) creations_.erase(creations_.begin());
  creations_.push_back({replica_id, volume_id, std::move(volume_name), options_.history.epoch.id});
}

void CatalogWitness::RemoveCreation(uint64_t replica_id) {
  std::erase_if(creations_, [&](const Creation& entry) { return entry.replica_id == replica_id; });
}

Task<Status> CatalogWitness::CheckCreations() {
  const std::vector<Creation> creations = creations_;
  if (creations.empty()) co_return Status();
  std::vector<std::string> checked_keys{keys::kCurrentEpoch};
  for (const Creation& creation : creations) {
    checked_keys.push_back(keys::GetVolumeKey(creation.volume_name));
    checked_keys.push_back(keys::kReservedNamePrefix + creation.volume_name);
    checked_keys.push_back(keys::GetTombstoneKey(creation.volume_id));
  }
  const Result<std::vector<KeyValue>> entries = co_await store_.ReadKeys(std::move(checked_keys));
  if (!entries) co_return std::unexpected(entries.error());
  const uint64_t epoch_id = DecodeCatalogEpoch(entries->front().value).id;
  auto entry = entries->begin();
  for (const Creation& creation : creations) {
    const Result<VolumeRecord> record = DecodeRecord<VolumeRecord>(*++entry);
    const bool is_reserved = (++entry)->revision != 0;
    const bool is_deleted = (++entry)->revision != 0;
    // Below kFeatureFormatVersion there is no epoch, and nothing would remove the report.
    if (epoch_id == 0 || creation.epoch_id != epoch_id || is_reserved || is_deleted ||
        (record && record->layout.volume_id == creation.volume_id)) {
      continue;
    }
    co_return co_await WriteReports(ListReports(std::nullopt), entries->front().revision);
  }
  co_return Status();
}

Task<> CatalogWitness::WaitUntilChecked() {
  while (!has_checked_) co_await changed_.Wait();
}

void CatalogWitness::ScheduleCheck() {
  needs_check_ = true;
  changed_.NotifyAll();
}

// The watch starts before the check, so a restore either precedes the check or breaks the watch.
Task<> CatalogWitness::Run() {
  for (;; co_await Sleep(store_.GetLoop(), kWitnessRetryInterval)) {
    const Result<RangePage> page = co_await store_.ReadPrefix(keys::kCurrentEpoch);
    if (!page) continue;
    is_watching_ = needs_check_ = true;
    TaskGroup watch;
    watch.Spawn(WatchKeys(keys::kCurrentEpoch, page->revision));
    if (options_.watches_tombstones) watch.Spawn(WatchKeys(keys::kTombstonePrefix, page->revision));
    const Status checked = co_await CheckCreations();
    if (!checked) continue;
    while (is_watching_) {
      if (!std::exchange(needs_check_, false)) {
        co_await changed_.Wait();
        continue;
      }
      const Result<bool> is_confirmed = co_await CheckCatalog();
      if (!is_confirmed) break;
    }
  }
}

void CatalogWitness::OnWatchEvent(const WatchEvent& event) {
  if (!event.key.starts_with(keys::kTombstonePrefix)) return ScheduleCheck();
  uint64_t volume_id = 0;
  if (options_.history.epoch.id == 0 ||
      !absl::SimpleHexAtoi(event.key.substr(event.key.rfind('/') + 1), &volume_id)) {
    return;
  }
  std::erase(options_.history.volume_ids, volume_id);
  if (event.value) options_.history.volume_ids = {volume_id};
}

Task<> CatalogWitness::WatchKeys(std::string prefix, Revision revision) {
  WatchHandler on_event = [this](const WatchEvent& event) { OnWatchEvent(event); };
  co_await store_.Watch(std::move(prefix), revision, std::move(on_event));
  is_watching_ = false;
  changed_.NotifyAll();
}

Task<Result<bool>> CatalogWitness::CheckCatalog() {
  const WitnessedHistory checked = options_.history;
  const Result<std::vector<KeyValue>> result = co_await store_.ReadKeys(ListCheckedKeys(checked));
  if (!result) co_return std::unexpected(result.error());
  const std::vector<KeyValue>& entries = *result;
  const CatalogEpoch current = DecodeCatalogEpoch(entries[kCurrentEpochKey].value);
  // A confirmation with a higher number has dealt with the loss of the epoch.
  const bool is_epoch_lost = checked.epoch.id != 0 && entries[kOwnEpochKey].revision == 0 &&
                             checked.epoch.number >= current.confirmation_number;
  const std::vector<Revision> revisions = ListTombstoneRevisions(entries);
  // A confirmation restores only the tombstones that stores have.
  const bool is_tombstone_lost =
      std::ranges::count(revisions, 0) > 0 &&
      (!options_.watches_tombstones || checked.epoch.number >= current.confirmation_number);
  const bool is_outdated = is_epoch_lost || is_tombstone_lost;

  Status reported;
  if (is_outdated) {
    std::optional<CatalogEpoch> lost_epoch;
    if (is_epoch_lost) lost_epoch = checked.epoch;
    reported = co_await WriteReports(ListReports(lost_epoch), entries[kCurrentEpochKey].revision);
  } else {
    WitnessedHistory history = options_.history;
    if (history.epoch == checked.epoch) history.epoch = current;
    // A restore that undoes any of the tombstones also undoes the latest.
    const Revision latest_revision = revisions.empty() ? 0 : std::ranges::max(revisions);
    bool has_latest = false;
    for (size_t index = 0; index < revisions.size(); ++index) {
      if (latest_revision != 0 && revisions[index] == latest_revision &&
          !std::exchange(has_latest, true))
        continue;
      std::erase(history.volume_ids, checked.volume_ids[index]);
    }
    if (std::exchange(options_.history, history) != history) options_.on_history_changed();
  }
  if (!std::exchange(has_checked_, true)) changed_.NotifyAll();
  if (!reported) co_return std::unexpected(reported.error());
  co_return !is_outdated && entries[kUnconfirmedKey].revision == 0;
}

std::vector<Mutation> CatalogWitness::ListReports(std::optional<CatalogEpoch> lost_epoch) const {
  const std::string value = lost_epoch ? EncodeCatalogEpoch(*lost_epoch) : "";
  if (!options_.gateway_name.empty()) {
    return {{keys::kGatewayLossReportPrefix + options_.gateway_name, value}};
  }
  std::vector<Mutation> reports{{keys::kUnconfirmed, ""}};
  if (lost_epoch) reports.push_back({keys::GetLostEpochKey(lost_epoch->id), value});
  return reports;
}

// Most stores find that another has written the same reports.
Task<Status> CatalogWitness::WriteReports(std::vector<Mutation> reports, Revision epoch_revision) {
  Transaction transaction;
  for (Mutation& report : reports) {
    const Result<KeyValue> entry = co_await store_.Get(report.key);
    if (!entry) co_return std::unexpected(entry.error());
    if (entry->revision != 0 && entry->value == report.value) continue;
    transaction.comparisons.push_back({report.key, entry->revision});
    transaction.mutations.push_back(std::move(report));
  }
  if (transaction.mutations.empty()) co_return Status();
  // A confirmation that has ended meanwhile opens an epoch, which causes another check.
  transaction.comparisons.push_back({keys::kCurrentEpoch, epoch_revision});
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (!revision && revision.error().code == ErrorCode::kConflict) {
    ScheduleCheck();
    co_return Status();
  }
  if (!revision) co_return std::unexpected(revision.error());
  store_.GetLoop().CountEvent("metadata.catalog_loss_reported");
  spdlog::warn("etcd has lost data or was restored, so the catalog is unconfirmed. {}",
               kConfirmationAdvice);
  co_return Status();
}

}  // namespace walbd
