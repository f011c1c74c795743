#include "node/damaged_store.h"

#include <algorithm>
#include <map>
#include <vector>

#include "io/concurrency.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr size_t kMaxConcurrentRequests = 64;

using ReplicasById = std::map<uint64_t, ReplicaStatus>;

Task<> AddReplicas(StoreClient& client, StoreAddress store, ReplicasById& replicas,
                   std::vector<std::string>& silent_addresses) {
  const GetStatusRequest request;
  const Result<GetStatusReply> reply = co_await client.Call(store, request, kRequestTimeout);
  if (!reply) {
    silent_addresses.push_back(store.address);
    co_return;
  }
  for (const ReplicaStatus& replica : reply->replicas) replicas[replica.replica_id] = replica;
}

Task<Result<ReplicasById>> SurveyOtherStores(StoreClient& client, Catalog& catalog,
                                             uint64_t excluded_store_id) {
  const Result<std::vector<Registered<NodeRecord>>> nodes = co_await catalog.ListNodes();
  if (!nodes) co_return std::unexpected(nodes.error());
  std::vector<StoreAddress> stores;
  for (const Registered<NodeRecord>& node : *nodes) {
    for (const StoreRecord& record : node.record.stores) {
      const uint64_t store_id = record.store.store_id;
      if (store_id != 0 && store_id != excluded_store_id) stores.push_back(record.store);
    }
  }
  ReplicasById replicas;
  std::vector<std::string> silent_addresses;
  const IndexedTask ask_store = [&](size_t index) {
    return AddReplicas(client, stores[index], replicas, silent_addresses);
  };
  co_await RunConcurrently(client.GetLoop(), stores.size(), kMaxConcurrentRequests, ask_store);
  if (silent_addresses.size() < kReplicaCount - 1) co_return replicas;
  co_return MakeError(ErrorCode::kUnavailable, "the stores at {} and {} do not answer",
                      silent_addresses[0], silent_addresses[1]);
}

// `volumes` were read after `replicas`.
Task<Status> CheckRecordsAreCurrent(Catalog& catalog, const std::vector<VolumeRecord>& volumes,
                                    const ReplicasById& replicas) {
  std::map<uint64_t, const VolumeLayout*> layouts;
  for (const VolumeRecord& volume : volumes) layouts[volume.layout.volume_id] = &volume.layout;
  for (const auto& [replica_id, replica] : replicas) {
    if (const auto entry = layouts.find(replica.volume_id); entry != layouts.end()) {
      const VolumeLayout& layout = *entry->second;
      if (replica.generation <= layout.generation) continue;
      co_return MakeError(ErrorCode::kUnavailable, "the record of volume '{}' is outdated",
                          layout.name);
    }
    const Result<bool> is_deleted = co_await catalog.HasTombstone(replica.volume_id);
    if (!is_deleted) co_return std::unexpected(is_deleted.error());
    if (*is_deleted) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "volume {:016x} has replicas and no record; run `walbd catalog rebuild`",
                        replica.volume_id);
  }
  co_return Status();
}

bool HasIntactQuorum(const VolumeLayout& layout, const ReplicasById& replicas) {
  LogPosition newest_position;
  for (const Member& member : layout.members) {
    const auto entry = replicas.find(member.replica_id);
    if (entry == replicas.end()) continue;
    newest_position = std::max(newest_position, entry->second.last_position);
  }
  return layout.HasQuorum([&](size_t index) {
    const auto entry = replicas.find(layout.members[index].replica_id);
    if (entry == replicas.end() || entry->second.damaged_block_count > 0) return false;
    const ReplicaStatus& replica = entry->second;
    if (replica.is_unverified) return false;  // It may lack writes that the damaged store has.
    return replica.state == ReplicaState::kFollowing ||
           (replica.state == ReplicaState::kIdle && replica.last_position == newest_position);
  });
}

}  // namespace

Task<Status> CheckStoreIsRedundant(StoreClient& client, KeyValueStore& metadata,
                                   uint64_t store_id) {
  Catalog catalog(metadata);
  const Result<std::optional<StoreProgress>> progress =
      co_await catalog.GetPublishedProgress(store_id);
  if (!progress) co_return std::unexpected(progress.error());
  if (!progress->has_value()) co_return MakeError(ErrorCode::kNotFound, "etcd has no record of it");

  const Result<ReplicasById> replicas = co_await SurveyOtherStores(client, catalog, store_id);
  if (!replicas) co_return std::unexpected(replicas.error());
  const Result<std::vector<VolumeRecord>> volumes = co_await catalog.ListVolumes();
  if (!volumes) co_return std::unexpected(volumes.error());
  const Status are_current = co_await CheckRecordsAreCurrent(catalog, *volumes, *replicas);
  if (!are_current) co_return are_current;
  for (const VolumeRecord& volume : *volumes) {
    const bool has_member = std::ranges::any_of(volume.layout.members, [&](const Member& member) {
      return member.store.store_id == store_id;
    });
    if (has_member && !HasIntactQuorum(volume.layout, *replicas)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "volume '{}' has no quorum without it that is current and undamaged",
                          volume.layout.name);
    }
  }
  co_return Status();
}

}  // namespace walbd
