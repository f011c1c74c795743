// A deletion has two phases. The state kDeleting stops new attachments. A gateway that read the
// record earlier may still be attaching, so the replicas then promise to refuse writers, which each
// declines while a client owns it or its ownership record names a VM. Up to here a new generation
// undoes everything. Once no quorum is left for a writer, the tombstone commits the deletion, and
// only then is a replica deleted. The deletion is pending until stores have copies of the
// tombstone.

#include "controller/volume_deletion.h"

#include <algorithm>
#include <set>

#include "controller/assessment.h"
#include "controller/attachment_admin.h"
#include "controller/clone_admin.h"
#include "controller/member_requests.h"
#include "controller/record_check.h"
#include "controller/tombstone_copies.h"
#include "controller/volume_creation.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

constexpr int kMaxDeletionAttempts = 5;  // The controller changes the record during a replacement.
constexpr Duration kDetachPollInterval = 50ms;

std::unexpected<Error> MakeChangedError(const std::string& name) {
  return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation", name);
}

// A record in state kRecovering is unchanged. The controller undoes the first phase once it is
// active.
Task<Status> CancelDeletion(ClusterAccess cluster, const VolumeInspection& inspection) {
  cluster.stores.GetLoop().CountEvent("controller.deletion_canceled");
  VolumeRecord record = inspection.status.record;
  if (record.state == VolumeState::kDeleting) {
    record.state = VolumeState::kActive;
    // Replicas then refuse the requests still in flight. A conflict of layouts must be resolved
    // instead, which also gives the next generation.
    if (FindMemberWithUnrecordedLayout(inspection.status) == nullptr)
      record.layout.AdvanceMembership();
    const Result<VolumeRecord> restored = co_await CommitVolumeRecord(cluster, record);
    if (!restored) co_return std::unexpected(restored.error());
    std::vector<Member> members = inspection.topology.ResolveAddresses(record.layout).members;
    co_await SendLayout(cluster.stores, std::move(members), restored->layout);
  }
  co_return MakeError(ErrorCode::kConflict, "volume {} was attached during its deletion",
                      record.layout.name);
}

Status CheckDetached(const VolumeStatus& volume, bool ignore_unreachable) {
  const std::string& name = volume.record.layout.name;
  if (const std::optional<std::string> owner = DescribeOwner(volume)) {
    return MakeError(ErrorCode::kConflict,
                     "volume {} is attached by {}; stop that client first, or pass --force", name,
                     *owner);
  }
  const auto& handover = volume.record.layout.settings.handover;
  const bool can_end_handover = HasQuorum(volume, CanVote);
  if (handover && (can_end_handover || !ignore_unreachable)) {
    // The destination's clients hold no claim on the replicas until they write.
    return MakeError(
        ErrorCode::kConflict, "volume {} has an open handover to {}; {}", name,
        handover->destination_name,
        can_end_handover ? "end it first" : "without a quorum, pass --ignore-unreachable");
  }
  return {};
}

Status CheckDeletable(const CheckedRecord& checked, const DeleteOptions& options) {
  const VolumeStatus& volume = checked.inspection.status;
  Status status = options.is_forced ? Status() : CheckDetached(volume, options.ignores_unreachable);
  if (!status || options.ignores_unreachable) return status;
  // Without a quorum, a member that does not answer may know of the client.
  const bool is_known = HasQuorum(volume, CanVote) || FindMember(volume, MayReturn) == nullptr;
  if (is_known && checked.uncertainty.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "cannot tell whether volume {} is attached: {}",
                   volume.record.layout.name, is_known ? checked.uncertainty : volume.problem);
}

Status CheckIdentity(const VolumeLayout& layout, const DeleteOptions& options) {
  if (options.volume_id != layout.volume_id) {
    return MakeError(ErrorCode::kConflict,
                     "another volume has taken the name {} meanwhile, and was not deleted",
                     layout.name);
  }
  if (!options.requires_incomplete_import || layout.settings.is_importing) return {};
  return MakeError(ErrorCode::kConflict, "the import of volume {} has completed meanwhile",
                   layout.name);
}

// Waits until the volume may be deleted. Sets `options.volume_id` if it is absent. Returns nullopt
// like CheckRecord.
Task<Result<std::optional<CheckedRecord>>> InspectDeletableVolume(ClusterAccess cluster,
                                                                  std::string name,
                                                                  DeleteOptions& options) {
  EventLoop& loop = cluster.stores.GetLoop();
  Catalog catalog(cluster.metadata);
  const TimePoint deadline = loop.GetTime() + options.detach_timeout;
  bool has_waited_for_client = false;
  while (true) {
    const Result<VolumeRecord> record = co_await catalog.GetVolume(name);
    if (!record) co_return std::unexpected(record.error());
    if (!options.volume_id) options.volume_id = record->layout.volume_id;
    Status status = CheckIdentity(record->layout, options);
    if (!status) co_return std::unexpected(status.error());
    Result<std::optional<CheckedRecord>> result = co_await CheckRecord(cluster, *record);
    if (!result) co_return result;
    const std::optional<CheckedRecord>& checked = *result;
    if (!checked) co_return result;
    const VolumeStatus& volume = checked->inspection.status;
    if (options.requires_incomplete_import && FindMemberWithUnrecordedLayout(volume) != nullptr) {
      co_return MakeError(ErrorCode::kConflict,
                          "cannot tell whether the import of volume {} has completed, until a "
                          "controller has updated its record",
                          name);
    }
    if (record->state == VolumeState::kDeleting) co_return result;
    status = CheckDeletable(*checked, options);
    if (status) co_return result;
    if (MayHaveReturningClient(volume) && !std::exchange(has_waited_for_client, true)) {
      status = co_await WaitForReturningClient(cluster, name);
      if (!status) co_return std::unexpected(status.error());
      continue;
    }
    if (!DescribeOwner(volume) || loop.GetTime() >= deadline)
      co_return std::unexpected(status.error());
    co_await Sleep(loop, kDetachPollInterval);
  }
}

// Returns the members on stores that are registered and have not failed, at their current
// addresses.
std::vector<Member> ListWorkingMembers(const VolumeInspection& inspection) {
  std::vector<Member> members;
  for (const MemberStatus& status : inspection.status.members) {
    if (status.condition != MemberCondition::kStoreLost &&
        status.condition != MemberCondition::kStoreFailed) {
      members.push_back(inspection.topology.ResolveAddress(status.member));
    }
  }
  return members;
}

// Replaces the record with a tombstone, and copies that to stores, first to those of `members`. The
// controller repeats a copy that fails.
Task<Status> CommitDeletion(ClusterAccess cluster, const VolumeInspection& inspection,
                            std::vector<Member> members, uint64_t later_generation_count) {
  const VolumeRecord& record = inspection.status.record;
  Catalog catalog(cluster.metadata);
  const Result<bool> has_copies = co_await catalog.HasFormatVersion(kFeatureFormatVersion);
  if (!has_copies) co_return std::unexpected(has_copies.error());
  if (!*has_copies) co_return co_await catalog.RemoveVolume(record, later_generation_count);
  StoredTombstone tombstone{record.layout.volume_id,
                            record.layout.generation + later_generation_count};
  for (const MemberStatus& member : inspection.status.members) {
    if (!member.replica) continue;
    tombstone.last_seq = std::max(tombstone.last_seq, member.replica->commit_seq);
  }
  // After a restore of etcd, a quorum that misses the deletion could serve without any store that
  // has the tombstone. The epoch makes every other process a witness too.
  const bool is_missed_by_quorum = record.layout.HasQuorum([&](size_t index) {
    return std::ranges::count(members, record.layout.members[index].replica_id,
                              &Member::replica_id) == 0;
  });
  const Status removed = co_await catalog.RemoveVolume(record, later_generation_count,
                                                       tombstone.last_seq, is_missed_by_quorum);
  if (!removed) co_return removed;
  const std::vector<StoreAddress> stores =
      ListTombstoneStores(inspection.topology, tombstone.volume_id, members);
  const Status copied = co_await CopyTombstone(cluster, tombstone, stores);
  if (!copied) cluster.stores.GetLoop().CountEvent("controller.deletion_pending");
  co_return Status();
}

// Runs both phases. The record is in state kDeleting or kRecovering. Returns false if it must be
// read again.
Task<Result<bool>> FinishDeletion(ClusterAccess cluster, CheckedRecord checked,
                                  DeleteOptions options) {
  const VolumeStatus& volume = checked.inspection.status;
  const VolumeLayout& layout = volume.record.layout;
  const auto make_pending_error = [&](const std::string& reason) {
    return MakeError(ErrorCode::kUnavailable, "volume {} {} be deleted when its stores answer: {}",
                     layout.name, volume.record.state == VolumeState::kDeleting ? "will" : "can",
                     reason);
  };
  if (!checked.uncertainty.empty() && !options.ignores_unreachable) {
    co_return make_pending_error(checked.uncertainty);
  }
  const std::vector<Member> members = ListWorkingMembers(checked.inspection);
  DeleteReplicaRequest request{
      .generation = layout.generation,
      .force = options.is_forced,
      .ownership_epoch = volume.ownership.HasHolders() ? 0 : volume.ownership.epoch};
  const PrepareDeletionRequest preparation{request};
  const MemberResults results = co_await PrepareDeletions(cluster.stores, members, preparation);
  std::set<uint64_t> remaining_replica_ids;
  std::vector<Member> responsive_members;
  bool is_refused = false;
  for (size_t index = 0; index < members.size(); ++index) {
    const Result<DoneReply>& result = results[index];
    const bool is_conflict = !result && result.error().code == ErrorCode::kConflict;
    if (!result) remaining_replica_ids.insert(members[index].replica_id);
    if (result || is_conflict) responsive_members.push_back(members[index]);
    is_refused = is_refused || is_conflict;
  }
  const bool has_quorum = layout.HasQuorum([&](size_t index) {
    return remaining_replica_ids.contains(layout.members[index].replica_id);
  });
  if (is_refused) {
    // The reason is a client, or a later layout on a member that did not answer the first check.
    const Result<std::optional<CheckedRecord>> result =
        co_await CheckRecord(cluster, volume.record);
    if (result && !*result) co_return false;
    if (has_quorum) {
      const Status canceled = co_await CancelDeletion(cluster, checked.inspection);
      co_return std::unexpected(canceled.error());
    }
  }
  if (has_quorum && !options.ignores_unreachable) {
    co_return make_pending_error(GetFirstError(results).error().message);
  }
  // A silent member may have a successor of a confirmed layout, which never took effect.
  const uint64_t later_generation_count = checked.is_confirmed ? 1 : 0;
  const Status removed = co_await CommitDeletion(cluster, checked.inspection, responsive_members,
                                                 later_generation_count);
  if (!removed) co_return std::unexpected(removed.error());
  request.force = true;
  co_await DeleteReplicas(cluster.stores, std::move(responsive_members), request);
  co_return true;
}

// Returns false if the record must be read again.
Task<Result<bool>> AttemptDeletion(ClusterAccess cluster, std::string name,
                                   DeleteOptions& options) {
  Result<std::optional<CheckedRecord>> result =
      co_await InspectDeletableVolume(cluster, name, options);
  if (!result) co_return std::unexpected(result.error());
  std::optional<CheckedRecord>& checked = *result;
  if (!checked) co_return false;
  VolumeRecord& record = checked->inspection.status.record;
  if (record.state == VolumeState::kCreating) {
    const Status aborted = co_await AbortCreation(cluster, record);
    if (!aborted) co_return std::unexpected(aborted.error());
    co_return true;
  }
  if (record.state != VolumeState::kDeleting) {
    const std::string action = "delete volume " + name;
    const Status is_unused = co_await CheckHasNoClones(
        cluster, ListPossiblyClonedSnapshots(record.layout, checked->is_confirmed), action);
    if (!is_unused) co_return std::unexpected(is_unused.error());
  }
  // The state kRecovering already stops attachments, and must outlast a canceled deletion.
  if (record.state == VolumeState::kActive) {
    record.state = VolumeState::kDeleting;
    const Result<VolumeRecord> committed = co_await CommitVolumeRecord(cluster, record);
    if (!committed && committed.error().code == ErrorCode::kConflict) co_return false;
    if (!committed) co_return std::unexpected(committed.error());
    record = *committed;
  }
  co_return co_await FinishDeletion(cluster, std::move(*checked), options);
}

}  // namespace

Task<Status> ResolveAbandonedDeletion(ClusterAccess cluster, VolumeRecord record) {
  WALBD_CHECK(record.state == VolumeState::kDeleting);
  Result<std::optional<CheckedRecord>> result = co_await CheckRecord(cluster, record);
  if (!result) co_return std::unexpected(result.error());
  std::optional<CheckedRecord>& checked = *result;
  if (!checked) co_return MakeChangedError(record.layout.name);
  const DeleteOptions options;
  const Result<bool> is_deleted = co_await FinishDeletion(cluster, std::move(*checked), options);
  if (!is_deleted) co_return std::unexpected(is_deleted.error());
  co_return *is_deleted ? Status() : MakeChangedError(record.layout.name);
}

Task<Status> DeleteVolume(ClusterAccess cluster, std::string name, DeleteOptions options) {
  const Status is_confirmed =
      co_await RequireConfirmedCatalog(cluster.metadata, "delete volume " + name);
  if (!is_confirmed) co_return is_confirmed;
  for (int attempt = 0; attempt < kMaxDeletionAttempts; ++attempt) {
    const Result<bool> is_deleted = co_await AttemptDeletion(cluster, name, options);
    if (!is_deleted) co_return std::unexpected(is_deleted.error());
    if (*is_deleted) co_return Status{};
  }
  co_return MakeChangedError(name);
}

}  // namespace walbd
