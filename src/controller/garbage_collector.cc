#include "controller/garbage_collector.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "controller/assessment.h"
#include "controller/kept_replicas.h"
#include "controller/member_requests.h"
#include "controller/newer_layouts.h"
#include "controller/record_check.h"
#include "controller/tombstone_copies.h"
#include "controller/volume_creation.h"
#include "controller/volume_deletion.h"
#include "io/concurrency.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrency = 16;
constexpr Duration kTombstoneLookupInterval = 60s;

bool IsTransitional(const VolumeRecord& record) {
  return record.state == VolumeState::kCreating || record.state == VolumeState::kDeleting;
}

// A resyncing replica holds no usable copy, and its space may be needed for the next learner.
bool CanDeleteRemovedMember(const ReplicaStatus& replica, const VolumeStatus& volume,
                            bool blocks_repair) {
  return volume.record.state == VolumeState::kActive && !IsKeptReplica(replica, volume.record) &&
         replica.generation <= volume.record.layout.generation && IsLayoutCommitted(volume) &&
         (volume.health == Health::kOk || !HasCompleteCopy(replica) ||
          (blocks_repair && HasQuorum(volume, IsIntact) &&
           FindMemberWithUnrecordedLayout(volume) == nullptr));
}

// A restore of etcd can undo the layout that added a learner, before any voter has received it.
bool IsUnrecordedLearner(const ReplicaStatus& replica, const VolumeStatus& volume) {
  return volume.health == Health::kOk &&
         replica.generation == volume.record.layout.generation + 1 &&
         replica.committed_generation < replica.generation && IsRecordAccepted(volume) &&
         FindMemberWithUnrecordedLayout(volume) == nullptr;
}

// A forced recovery before format version 3 can leave the replicas that it discarded a higher
// generation than its own.
bool IsDiscardedAboveRecord(const ReplicaStatus& replica, const VolumeStatus& volume) {
  return volume.health == Health::kOk && replica.generation > volume.record.layout.generation &&
         HasCompleteCopy(replica) && !HasNewerLayout(replica, volume) && IsRecordAccepted(volume) &&
         FindMemberWithUnrecordedLayout(volume) == nullptr;
}

}  // namespace

void GarbageCollector::Collect(const Survey& survey,
                               const std::set<std::string>& names_without_space) {
  if (cache_.GetPendingDeletions().empty()) tombstone_trimmer_.Trim(cache_.GetTopology(), survey);
  operation_finisher_.FinishInterruptedOperations();
  if (pass_.GetTaskCount() > 0) return;
  Garbage garbage;
  FindOrphans(survey, names_without_space, garbage);
  FindAbandonedRecords(garbage);
  pass_.Spawn(RunPass(std::move(garbage)));
}

void GarbageCollector::FindOrphans(const Survey& survey,
                                   const std::set<std::string>& names_without_space,
                                   Garbage& garbage) {
  const TimePoint now = cluster_.stores.GetLoop().GetTime();
  if (std::exchange(cache_load_count_, cache_.GetLoadCount()) != cache_.GetLoadCount()) {
    next_lookup_times_.clear();
  }
  std::erase_if(next_lookup_times_, [now](const auto& entry) { return entry.second <= now; });
  absl::flat_hash_map<uint64_t, const VolumeRecord*> records;
  records.reserve(cache_.GetVolumes().size());
  for (const auto& [name, record] : cache_.GetVolumes()) records[record.layout.volume_id] = &record;
  const Topology& topology = cache_.GetTopology();
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      const auto entry = records.find(replica.volume_id);
      if (entry == records.end()) {
        if (next_lookup_times_.contains(replica.volume_id)) continue;
        UnknownVolume& volume = garbage.unknown_volumes[replica.volume_id];
        volume.orphans.push_back({location.record.store, {replica.replica_id}});
        volume.replicas.push_back(replica);
        continue;
      }
      const VolumeRecord& record = *entry->second;
      if (IsTransitional(record) && IsAheadOfRecord(replica, record)) {
        garbage.abandoned_records[replica.volume_id] = record;  // It is from a backup.
      }
      if (record.layout.FindMember(replica.replica_id) != nullptr) continue;
      const VolumeStatus volume = AssessVolume(record, topology, survey);
      if (IsUnrecordedLearner(replica, volume)) garbage.outdated_records.push_back(record);
      if (IsDiscardedAboveRecord(replica, volume)) {
        garbage.outdated_records.emplace_back(record).layout.generation = replica.generation;
      }
      const auto excludes_node = [&](const MemberStatus& member) {
        return CanVote(member) && member.node_name == location.node_name;
      };
      const bool blocks_repair = names_without_space.contains(record.layout.name) &&
                                 FindMember(volume, excludes_node) == nullptr;
      if (CanDeleteRemovedMember(replica, volume, blocks_repair)) {
        garbage.removed_members.push_back(
            {location.record.store, {replica.replica_id, record.layout.generation, true}});
      }
    }
  }
}

void GarbageCollector::FindAbandonedRecords(Garbage& garbage) {
  const TimePoint now = cluster_.stores.GetLoop().GetTime();
  std::map<Revision, TimePoint> first_seen_times;
  for (const auto& [name, record] : cache_.GetVolumes()) {
    if (!IsTransitional(record)) continue;
    const TimePoint first_seen = first_seen_times_.try_emplace(record.revision, now).first->second;
    first_seen_times[record.revision] = first_seen;
    if (now - first_seen >= abandonment_timeout_)
      garbage.abandoned_records[record.layout.volume_id] = record;
  }
  first_seen_times_ = std::move(first_seen_times);
}

// Whatever fails is found again by a later pass.
Task<> GarbageCollector::RunPass(Garbage garbage) {
  EventLoop& loop = cluster_.stores.GetLoop();
  std::deque<Task<>> tasks;
  for (Orphan& orphan : garbage.removed_members) tasks.push_back(DeleteOrphan(std::move(orphan)));
  for (auto& [volume_id, record] : garbage.abandoned_records) {
    tasks.push_back(CleanUpRecord(std::move(record)));
  }
  for (VolumeRecord& record : garbage.outdated_records) {
    tasks.push_back(IncrementGeneration(std::move(record)));
  }
  for (auto& [volume_id, volume] : garbage.unknown_volumes) {
    tasks.push_back(DeleteIfTombstoned(volume_id, std::move(volume)));
  }
  for (const auto& [key, deletion] : cache_.GetPendingDeletions()) {
    tasks.push_back(CopyPendingTombstone(deletion.tombstone));
  }
  const IndexedTask take_task = [&](size_t index) { return std::move(tasks[index]); };
  co_await RunConcurrently(loop, tasks.size(), kMaxConcurrency, take_task);
  if (kept_volumes_.empty()) co_return;
  const Status reserved =
      co_await UpdateNameReservations(cluster_, kept_volumes_, /*has_all_stores=*/false);
  if (!reserved) next_lookup_times_.clear();
  kept_volumes_.clear();
}

Task<> GarbageCollector::CopyPendingTombstone(StoredTombstone tombstone) {
  if (!cache_.GetPendingDeletions().contains(keys::GetPendingDeletionKey(tombstone.volume_id))) {
    co_return;
  }
  const std::vector<StoreAddress> stores =
      ListTombstoneStores(cache_.GetTopology(), tombstone.volume_id);
  const Status copied = co_await CopyTombstone(cluster_, tombstone, stores);
  if (copied) cluster_.stores.GetLoop().CountEvent("controller.pending_deletion_ended");
}

Task<> GarbageCollector::DeleteOrphan(Orphan orphan) {
  const Result<DoneReply> reply =
      co_await cluster_.stores.Call(orphan.store, orphan.request, kMutationTimeout);
  if (!reply) co_return;
  cluster_.stores.GetLoop().CountEvent("controller.orphan_deleted");
  spdlog::info("deleted replica {:016x} at {}, which belongs to no volume",
               orphan.request.replica_id, orphan.store.address);
}

// The next pass can then delete the learner. If the cache is merely behind, the commit fails.
Task<> GarbageCollector::IncrementGeneration(VolumeRecord record) {
  record.layout.AdvanceMembership();
  const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster_, std::move(record));
  if (updated) cluster_.stores.GetLoop().CountEvent("controller.unrecorded_learner_found");
}

Task<> GarbageCollector::DeleteIfTombstoned(uint64_t volume_id, UnknownVolume volume) {
  Catalog catalog(cluster_.metadata);
  const Result<std::optional<Tombstone>> result = co_await catalog.FindTombstone(volume_id);
  if (!result) co_return;
  const std::optional<Tombstone>& tombstone = *result;
  const auto is_deleted = [&](const ReplicaStatus& replica) {
    if (!tombstone->last_seq) return replica.generation <= tombstone->max_generation;
    return !WasUsedAfterDeletion(replica,
                                 {volume_id, tombstone->max_generation, *tombstone->last_seq});
  };
  if (tombstone && std::ranges::all_of(volume.replicas, is_deleted)) {
    for (Orphan& orphan : volume.orphans) {
      orphan.request.generation = tombstone->max_generation;
      orphan.request.force = true;
      co_await DeleteOrphan(orphan);
    }
    co_return;
  }
  EventLoop& loop = cluster_.stores.GetLoop();
  if (tombstone) {
    // It would tell the volume's clients that the volume is gone.
    const Status removed = co_await catalog.VoidTombstone(volume_id, tombstone->revision);
    if (!removed) co_return;
    loop.CountEvent("controller.outdated_tombstone_removed");
    spdlog::warn(
        "volume id {:016x} has a later layout or write than its tombstone, so its replicas are "
        "kept; run `walbd catalog rebuild`",
        volume_id);
  }
  loop.CountEvent("controller.unknown_volume_kept");
  const auto newest = std::ranges::max_element(volume.replicas, {}, &ReplicaStatus::generation);
  kept_volumes_[volume_id] = {
      {newest->replica_id, volume.orphans[newest - volume.replicas.begin()].store},
      newest->generation};
  next_lookup_times_[volume_id] = loop.GetTime() + kTombstoneLookupInterval;
}

Task<> GarbageCollector::CleanUpRecord(VolumeRecord record) {
  // The cache may be behind, and a deletion changes replicas before it compares the revision.
  Catalog catalog(cluster_.metadata);
  const Result<VolumeRecord> current_record = co_await catalog.GetVolume(record.layout.name);
  if (!current_record || current_record->revision != record.revision) co_return;
  Status status;
  if (record.state == VolumeState::kCreating) {
    status = co_await ResolveAbandonedCreation(cluster_, record);
  } else {
    status = co_await ResolveAbandonedDeletion(cluster_, record);
  }
  if (!status) co_return;
  cluster_.stores.GetLoop().CountEvent("controller.abandoned_record_removed");
  spdlog::info("cleaned up volume {}, which was left in state \"{}\"", record.layout.name,
               GetVolumeStateName(record.state));
}

}  // namespace walbd
