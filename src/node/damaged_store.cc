#include "node/damaged_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/backoff.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Backoff kRetryBackoff(500ms, 15s);

Task<std::set<uint64_t>> FindIntactReplicas(StoreClient& client,
                                            const std::vector<VolumeRecord>& volumes,
                                            uint64_t excluded_store_id) {
  std::map<StoreAddress, std::vector<uint64_t>> replica_ids_by_store;
  for (const VolumeRecord& volume : volumes) {
    for (const Member& member : volume.layout.members) {
      if (member.store.store_id == excluded_store_id) continue;
      replica_ids_by_store[member.store].push_back(member.replica_id);
    }
  }
  std::set<uint64_t> intact_ids;
  for (const auto& [store, replica_ids] : replica_ids_by_store) {
    const GetStatusRequest request = {.replica_ids = replica_ids};
    const Result<GetStatusReply> reply = co_await client.Call(store, request, kRequestTimeout);
    if (!reply) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.state != ReplicaState::kResyncing && replica.state != ReplicaState::kSuspect) {
        intact_ids.insert(replica.replica_id);
      }
    }
  }
  co_return intact_ids;
}

Task<Status> CheckStoreIsRedundant(StoreClient& client, Catalog& catalog, uint64_t store_id) {
  const Result<std::optional<StoreProgress>> progress =
      co_await catalog.GetPublishedProgress(store_id);
  if (!progress) co_return std::unexpected(progress.error());
  if (!progress->has_value()) co_return MakeError(ErrorCode::kNotFound, "etcd has no record of it");

  Result<std::vector<VolumeRecord>> volumes = co_await catalog.ListVolumes();
  if (!volumes) co_return std::unexpected(volumes.error());
  std::erase_if(*volumes, [store_id](const VolumeRecord& volume) {
    return std::ranges::none_of(volume.layout.members, [store_id](const Member& member) {
      return member.store.store_id == store_id;
    });
  });
  const std::set<uint64_t> intact_ids = co_await FindIntactReplicas(client, *volumes, store_id);
  for (const VolumeRecord& volume : *volumes) {
    const VolumeLayout& layout = volume.layout;
    const auto is_intact = [&](size_t index) {
      return intact_ids.contains(layout.members[index].replica_id);
    };
    if (!layout.HasQuorum(is_intact)) {
      co_return MakeError(ErrorCode::kUnavailable, "volume '{}' has no quorum without it",
                          layout.name);
    }
  }
  co_return Status();
}

}  // namespace

Task<> WaitUntilStoreIsRedundant(StoreClient& client, KeyValueStore& metadata, uint64_t store_id) {
  EventLoop& loop = client.GetLoop();
  Catalog catalog(metadata);
  for (Backoff backoff = kRetryBackoff;; backoff.Increase()) {
    co_await Sleep(loop, backoff.GetDelay());
    const Status redundant = co_await CheckStoreIsRedundant(client, catalog, store_id);
    if (redundant) co_return;
    loop.CountEvent("node.damaged_store_kept");
    spdlog::warn("damaged store {:016x} is not erased yet: {}", store_id,
                 redundant.error().message);
  }
}

}  // namespace walbd
