#include "controller/tombstone_copies.h"

#include <algorithm>
#include <set>

#include "controller/member_requests.h"
#include "controller/survey.h"
#include "io/concurrency.h"

namespace walbd {
namespace {

// It bounds the time of a deletion whose members are all down.
constexpr size_t kMaxTombstoneCandidateCount = 3 * kReplicaCount;

}  // namespace

bool WasUsedAfterDeletion(const ReplicaStatus& replica, const StoredTombstone& tombstone) {
  return replica.generation > tombstone.max_generation ||
         replica.last_position.seq > tombstone.last_seq || replica.has_client_owner;
}

// The other stores follow from a position that `volume_id` selects, which spreads the copies.
std::vector<StoreAddress> ListTombstoneStores(const Topology& topology, uint64_t volume_id,
                                              const std::vector<Member>& members) {
  std::vector<StoreAddress> candidates;
  std::set<size_t> node_indexes;
  const auto add_candidate = [&](const StoreLocation* location) {
    if (location != nullptr && location->record.failure.empty() &&
        node_indexes.insert(location->node_index).second) {
      candidates.push_back(location->record.store);
    }
  };
  for (const Member& member : members) add_candidate(topology.FindStore(member.store.store_id));
  const auto& stores = topology.GetStores();
  auto entry = stores.lower_bound(volume_id);
  for (size_t count = 0; count < stores.size() && candidates.size() < kMaxTombstoneCandidateCount;
       ++count, ++entry) {
    if (entry == stores.end()) entry = stores.begin();
    if (entry->second.is_node_live) add_candidate(&entry->second);
  }
  return candidates;
}

Task<Status> CopyTombstone(ClusterAccess cluster, StoredTombstone tombstone,
                           std::vector<StoreAddress> candidates) {
  const SaveTombstoneRequest request{tombstone};
  size_t copy_count = 0;
  for (size_t first = 0; first < candidates.size() && copy_count < kReplicaCount;) {
    MemberResults results(std::min(kReplicaCount - copy_count, candidates.size() - first));
    const IndexedTask save = [&](size_t index) {
      const StoreAddress& store = candidates[first + index];
      return AssignResult(CallIdempotent(cluster.stores, store, request, kSurveyTimeout),
                          results[index]);
    };
    co_await RunConcurrently(cluster.stores.GetLoop(), results.size(), results.size(), save);
    copy_count += std::ranges::count_if(results, &Result<DoneReply>::has_value);
    first += results.size();
  }
  if (copy_count < kMinTombstoneCopyCount) {
    co_return MakeError(ErrorCode::kUnavailable, "{} of {} nodes have saved the tombstone",
                        copy_count, kMinTombstoneCopyCount);
  }
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.EndPendingDeletion(tombstone.volume_id);
}

}  // namespace walbd
