#include "controller/name_reservations.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>
#include <utility>

#include "controller/command_scope.h"
#include "controller/member_requests.h"
#include "io/concurrency.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentNameReads = 96;
constexpr int kMaxReservationAttempts = 5;  // A controller and a rebuild may update them at once.

// The volume ids under each key.
using Reservations = std::map<std::string, std::set<uint64_t>>;

// Returns the ids that have a record, or a tombstone that covers their replicas in `volumes`.
// Records, then tombstones: a volume that is deleted meanwhile is in one of them.
Task<Result<std::set<uint64_t>>> ListAccountedIds(Catalog& catalog, const StoredVolumes& volumes) {
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  const Result<std::map<uint64_t, Tombstone>> tombstones = co_await catalog.ListTombstones();
  if (!tombstones) co_return std::unexpected(tombstones.error());
  std::set<uint64_t> volume_ids;
  for (const VolumeRecord& record : *records) volume_ids.insert(record.layout.volume_id);
  for (const auto& [volume_id, tombstone] : *tombstones) {
    const auto volume = volumes.find(volume_id);
    if (volume == volumes.end() || volume->second.generation <= tombstone.max_generation) {
      volume_ids.insert(volume_id);
    }
  }
  co_return volume_ids;
}

Task<Status> AddReservations(StoreClient& client, const StoredVolumes& volumes,
                             Reservations& reservations) {
  const std::vector<std::pair<uint64_t, StoredVolume>> listed(volumes.begin(), volumes.end());
  std::vector<Result<VolumeLayout>> layouts(listed.size());
  const IndexedTask fetch_layout = [&](size_t index) {
    const auto& [volume_id, volume] = listed[index];
    return AssignResult(FetchLayout(client, volume.newest_replica, volume_id), layouts[index]);
  };
  co_await RunConcurrently(client.GetLoop(), listed.size(), kMaxConcurrentNameReads, fetch_layout);
  for (const Result<VolumeLayout>& layout : layouts) {
    if (layout) {
      reservations[keys::kReservedNamePrefix + layout->name].insert(layout->volume_id);
    } else if (layout.error().code != ErrorCode::kNotFound) {
      co_return std::unexpected(layout.error());
    }
  }
  co_return Status();
}

// Replaces `entries`, the keys as they were read, with `reservations`.
Task<Status> WriteReservations(KeyValueStore& metadata, const std::vector<KeyValue>& entries,
                               const Reservations& reservations) {
  std::vector<Transaction> transactions;
  for (const auto& [key, volume_ids] : reservations) {
    const auto found = std::ranges::equal_range(entries, key, {}, &KeyValue::key);
    std::optional<std::string> value;
    if (!volume_ids.empty()) value = fmt::format("{:016x}", fmt::join(volume_ids, " "));
    if (!found.empty() && found.front().value == value) continue;
    if (transactions.empty() || transactions.back().mutations.size() == kMaxTransactionSize) {
      transactions.emplace_back();
    }
    transactions.back().comparisons.push_back({key, found.empty() ? 0 : found.front().revision});
    transactions.back().mutations.push_back({key, std::move(value)});
  }
  for (Transaction& transaction : transactions) {
    const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
    if (!revision) co_return std::unexpected(revision.error());
  }
  co_return Status();
}

Task<Status> AttemptReservationUpdate(ClusterAccess cluster, StoredVolumes volumes,
                                      bool has_all_stores) {
  const Result<RangePage> page = co_await cluster.metadata.ReadPrefix(keys::kReservedNamePrefix);
  if (!page) co_return std::unexpected(page.error());
  Catalog catalog(cluster.metadata);
  const Result<std::set<uint64_t>> accounted_ids = co_await ListAccountedIds(catalog, volumes);
  if (!accounted_ids) co_return std::unexpected(accounted_ids.error());
  std::erase_if(volumes, [&](const auto& entry) { return accounted_ids->contains(entry.first); });
  Reservations reservations;
  for (const KeyValue& entry : page->entries) {
    std::set<uint64_t>& volume_ids = reservations[entry.key];
    for (const absl::string_view word : absl::StrSplit(entry.value, ' ')) {
      uint64_t volume_id = 0;
      // The name of a volume of `volumes` is read again, because a later replica may have answered.
      if (absl::SimpleHexAtoi(word, &volume_id) && !has_all_stores &&
          !accounted_ids->contains(volume_id) && !volumes.contains(volume_id)) {
        volume_ids.insert(volume_id);
      }
    }
  }
  const Status added = co_await AddReservations(cluster.stores, volumes, reservations);
  if (!added) co_return added;
  co_return co_await WriteReservations(cluster.metadata, page->entries, reservations);
}

}  // namespace

StoredVolumes ListStoredVolumes(const Topology& topology, const Survey& survey) {
  StoredVolumes volumes;
  for (const auto& [volume_id, newest] : FindNewestReplicas(topology, survey)) {
    volumes[volume_id] = {{newest.status->replica_id, newest.store}, newest.status->generation};
  }
  return volumes;
}

Task<Status> UpdateNameReservations(ClusterAccess cluster, StoredVolumes volumes,
                                    bool has_all_stores) {
  Status status;
  for (int attempt = 0; attempt < kMaxReservationAttempts; ++attempt) {
    status = co_await AttemptReservationUpdate(cluster, volumes, has_all_stores);
    if (status || status.error().code != ErrorCode::kConflict) break;
  }
  co_return status;
}

Task<Status> CheckVolumeIsAbsent(ClusterAccess cluster, std::string name) {
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  if (topology->GetStores().empty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot tell whether volume {} exists: no store has registered", name);
  }
  SurveyRequests requests = RequestAllReplicas(*topology);
  const Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  const Status reserved = co_await UpdateNameReservations(
      cluster, ListStoredVolumes(*topology, survey), /*has_all_stores=*/false);
  if (!reserved) co_return reserved;
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(cluster, name);
  if (record) co_return MakeError(ErrorCode::kAlreadyExists, "volume {} exists", name);
  co_return record.error().code == ErrorCode::kNotFound ? Status()
                                                        : std::unexpected(record.error());
}

}  // namespace walbd
