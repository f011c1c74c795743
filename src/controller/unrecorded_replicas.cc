#include "controller/unrecorded_replicas.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/member_requests.h"
#include "controller/record_check.h"
#include "io/concurrency.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentChecks = 64;

struct Candidate {
  const VolumeRecord* record = nullptr;
  std::vector<std::pair<const StoreLocation*, const ReplicaStatus*>> replicas;
};

// By volume id.
using Candidates = std::map<uint64_t, Candidate>;

Candidates FindCandidates(const std::vector<VolumeRecord>& records, const Topology& topology,
                          const Survey& survey) {
  absl::flat_hash_map<uint64_t, const VolumeRecord*> records_by_id;
  for (const VolumeRecord& record : records) records_by_id[record.layout.volume_id] = &record;
  Candidates candidates;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      const VolumeRecord* record = records_by_id[replica.volume_id];
      if (record != nullptr && !IsAheadOfRecord(replica, *record)) continue;
      Candidate& candidate = candidates[replica.volume_id];
      candidate.record = record;
      candidate.replicas.emplace_back(&location, &replica);
    }
  }
  return candidates;
}

// Drops the volumes whose record has changed since it was listed.
Task<Status> DropChangedVolumes(KeyValueStore& metadata, Candidates& candidates) {
  std::vector<const VolumeRecord*> listed_records;
  for (const auto& [volume_id, candidate] : candidates) {
    if (candidate.record != nullptr) listed_records.push_back(candidate.record);
  }
  Catalog catalog(metadata);
  std::vector<Result<std::optional<VolumeRecord>>> records(listed_records.size());
  const IndexedTask read_record = [&](size_t index) {
    return AssignResult(catalog.FindRecord(listed_records[index]->layout.name), records[index]);
  };
  co_await RunConcurrently(metadata.GetLoop(), records.size(), kMaxConcurrentChecks, read_record);
  for (size_t index = 0; index < records.size(); ++index) {
    if (!records[index]) co_return std::unexpected(records[index].error());
    const std::optional<VolumeRecord>& record = *records[index];
    const uint64_t volume_id = listed_records[index]->layout.volume_id;
    const auto is_ahead = [&](const auto& entry) {
      return IsAheadOfRecord(*entry.second, *record);
    };
    if (!record || record->layout.volume_id != volume_id ||
        std::ranges::none_of(candidates.at(volume_id).replicas, is_ahead)) {
      candidates.erase(volume_id);
    }
  }
  co_return Status{};
}

// Records, then tombstones: a volume that was created or deleted meanwhile is in one of them.
Task<Status> DropCreatedAndDeletedVolumes(KeyValueStore& metadata, Candidates& candidates) {
  const auto lacks_record = [](const auto& entry) { return entry.second.record == nullptr; };
  if (std::ranges::none_of(candidates, lacks_record)) co_return Status{};
  Catalog catalog(metadata);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  const Result<std::map<uint64_t, Tombstone>> tombstones = co_await catalog.ListTombstones();
  if (!tombstones) co_return std::unexpected(tombstones.error());
  for (const VolumeRecord& record : *records) {
    const auto entry = candidates.find(record.layout.volume_id);
    if (entry != candidates.end() && lacks_record(*entry)) candidates.erase(entry);
  }
  std::erase_if(candidates, [&](const auto& entry) {
    const auto tombstone = tombstones->find(entry.first);
    return tombstone != tombstones->end() &&
           std::ranges::all_of(entry.second.replicas, [&](const auto& replica) {
             return replica.second->generation <= tombstone->second.max_generation;
           });
  });
  co_return Status{};
}

}  // namespace

Task<Result<std::vector<UnrecordedReplica>>> FindUnrecordedReplicas(
    KeyValueStore& metadata, const std::vector<VolumeRecord>& records, const Topology& topology,
    const Survey& survey) {
  Candidates candidates = FindCandidates(records, topology, survey);
  Status status = co_await DropChangedVolumes(metadata, candidates);
  if (status) status = co_await DropCreatedAndDeletedVolumes(metadata, candidates);
  if (!status) co_return std::unexpected(status.error());
  std::vector<UnrecordedReplica> replicas;
  for (const auto& [volume_id, candidate] : candidates) {
    for (const auto& [location, replica] : candidate.replicas) {
      replicas.push_back(
          {volume_id, replica->generation, {replica->replica_id, location->record.store}});
    }
  }
  co_return replicas;
}

Task<std::vector<std::string>> ListUnrecordedVolumesOn(StoreClient& client,
                                                       const ClusterStatus& status,
                                                       std::vector<std::string> node_names) {
  std::set<uint64_t> store_ids;
  for (const NodeStatus& node : status.nodes) {
    if (std::ranges::count(node_names, node.name) == 0) continue;
    for (const StoreStatus& store : node.stores) store_ids.insert(store.record.store.store_id);
  }
  return ListUnrecordedVolumesOnStores(client, status, std::move(store_ids));
}

Task<std::vector<std::string>> ListUnrecordedVolumesOnStores(StoreClient& client,
                                                             const ClusterStatus& status,
                                                             std::set<uint64_t> store_ids) {
  const auto is_on_stores = [&](const Member& member) {
    return store_ids.contains(member.store.store_id);
  };
  std::set<uint64_t> stored_volume_ids;
  std::vector<const UnrecordedReplica*> newest_replicas;
  for (const UnrecordedReplica& replica : status.unrecorded_replicas) {
    if (is_on_stores(replica.member)) stored_volume_ids.insert(replica.volume_id);
    if (newest_replicas.empty() || newest_replicas.back()->volume_id != replica.volume_id) {
      newest_replicas.push_back(&replica);
    } else if (replica.generation > newest_replicas.back()->generation) {
      newest_replicas.back() = &replica;
    }
  }
  std::vector<Result<VolumeLayout>> layouts(newest_replicas.size());
  const IndexedTask fetch_layout = [&](size_t index) {
    const UnrecordedReplica& replica = *newest_replicas[index];
    return AssignResult(FetchLayout(client, replica.member, replica.volume_id), layouts[index]);
  };
  co_await RunConcurrently(client.GetLoop(), layouts.size(), kMaxConcurrentChecks, fetch_layout);
  std::vector<std::string> volume_names;
  for (size_t index = 0; index < layouts.size(); ++index) {
    const uint64_t volume_id = newest_replicas[index]->volume_id;
    const Result<VolumeLayout>& layout = layouts[index];
    if (!layout) {
      volume_names.push_back(fmt::format("{:016x}", volume_id));
    } else if (stored_volume_ids.contains(volume_id) ||
               std::ranges::any_of(layout->members, is_on_stores)) {
      volume_names.push_back(layout->name);
    }
  }
  co_return volume_names;
}

}  // namespace walbd
