#include "controller/newer_layouts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

uint64_t GetPromisedEpoch(const VolumeStatus& volume) {
  uint64_t epoch = 0;
  for (const MemberStatus& member : volume.members) {
    if (member.replica) epoch = std::max(epoch, member.replica->promised_epoch);
  }
  return epoch;
}

// Whether a writer has used a later membership than the record's. The record's members may still
// form a quorum then, because a forced recovery does not need their consent.
bool HasUsedNewerLayout(const ReplicaStatus& replica, const VolumeStatus& volume) {
  return replica.committed_generation > volume.record.layout.generation ||
         HasForcedRecoveryBetween(GetPromisedEpoch(volume), replica.promised_epoch);
}

}  // namespace

// A replica that no writer has reached has epoch 0, and was created with its layout.
bool HasNewerLayout(const ReplicaStatus& replica, const VolumeStatus& volume) {
  return replica.generation > volume.record.layout.generation &&
         (replica.promised_epoch == 0 ||
          volume.record.layout.FindMember(replica.replica_id) != nullptr ||
          !HasForcedRecoveryBetween(replica.promised_epoch, GetPromisedEpoch(volume)));
}

std::vector<NewerLayout> FindNewerLayouts(
    const std::vector<const VolumeRecord*>& records,
    const std::vector<const VolumeRecord*>& unavailable_records, const Topology& topology,
    const Survey& survey) {
  absl::flat_hash_map<uint64_t, const VolumeRecord*> records_by_id;
  records_by_id.reserve(records.size());
  for (const VolumeRecord* record : records) records_by_id[record->layout.volume_id] = record;
  const absl::flat_hash_set<const VolumeRecord*> unavailable(unavailable_records.begin(),
                                                             unavailable_records.end());
  std::map<uint64_t, NewestReplica> sources;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      const auto entry = records_by_id.find(replica.volume_id);
      if (entry == records_by_id.end()) continue;
      const VolumeRecord& record = *entry->second;
      if (replica.generation <= record.layout.generation ||
          record.layout.FindMember(replica.replica_id) != nullptr) {
        continue;
      }
      const VolumeStatus volume = AssessVolume(record, topology, survey);
      if (!HasNewerLayout(replica, volume)) continue;
      if (!unavailable.contains(&record) && !HasUsedNewerLayout(replica, volume)) continue;
      NewestReplica& source = sources[replica.volume_id];
      if (source.status == nullptr || source.status->generation < replica.generation) {
        source = {location.record.store, &replica};
      }
    }
  }
  std::vector<NewerLayout> layouts;
  layouts.reserve(sources.size());
  for (const auto& [volume_id, source] : sources) {
    layouts.push_back({records_by_id.at(volume_id), {source.status->replica_id, source.store}});
  }
  return layouts;
}

}  // namespace walbd
