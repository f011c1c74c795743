#include "controller/kept_replicas.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "controller/assessment.h"

namespace walbd {

bool IsKeptReplica(const ReplicaStatus& replica, const VolumeRecord& record) {
  return replica.generation < record.layout.recovery_generation && HasCompleteBlocks(replica) &&
         record.layout.FindMember(replica.replica_id) == nullptr &&
         std::ranges::count(record.discarded_replica_ids, replica.replica_id) == 0;
}

std::vector<KeptReplica> FindKeptReplicas(const std::vector<VolumeRecord>& records,
                                          const Topology& topology, const Survey& survey) {
  absl::flat_hash_map<uint64_t, const VolumeRecord*> recovered_records;
  for (const VolumeRecord& record : records) {
    if (record.layout.recovery_generation == 0) continue;
    recovered_records[record.layout.volume_id] = &record;
  }
  std::vector<KeptReplica> kept_replicas;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr || recovered_records.empty()) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      const auto entry = recovered_records.find(replica.volume_id);
      if (entry == recovered_records.end() || !IsKeptReplica(replica, *entry->second)) continue;
      kept_replicas.push_back({entry->second->layout.name, location.node_name, replica.replica_id,
                               replica.last_position});
    }
  }
  return kept_replicas;
}

void MarkReplicaDiscarded(uint64_t replica_id, VolumeRecord& record) {
  constexpr size_t kMaxDiscardedReplicaCount = 32;
  std::vector<uint64_t>& replica_ids = record.discarded_replica_ids;
  std::erase(replica_ids, replica_id);
  if (replica_ids.size() >= kMaxDiscardedReplicaCount) replica_ids.erase(replica_ids.begin());
  replica_ids.push_back(replica_id);
}

}  // namespace walbd
