// The state kDeleting stops new attachments. A gateway that read the record earlier may still be
// attaching, so the replicas have the last word: each refuses deletion while a client owns it, or
// while its ownership record names a VM.

#include "controller/volume_deletion.h"

#include <algorithm>

#include "controller/assessment.h"
#include "controller/attachment_admin.h"
#include "controller/member_requests.h"
#include "controller/volume_creation.h"

namespace walbd {
namespace {

constexpr int kMaxAttempts = 5;  // The controller changes the record during a replacement.
constexpr Duration kDetachPollInterval = 50ms;

Task<Status> CancelDeletion(ClusterAccess cluster, VolumeRecord record) {
  cluster.stores.GetLoop().CountEvent("controller.deletion_canceled");
  record.state = VolumeState::kActive;
  record.layout.AdvanceMembership();  // Replicas then refuse the deletions still in flight.
  const Result<VolumeRecord> restored = co_await CommitVolumeRecord(cluster, record);
  if (!restored) co_return std::unexpected(restored.error());
  co_await SendLayout(cluster.stores, record.layout.members, restored->layout);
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

Status CheckDeletable(const VolumeStatus& volume, const DeleteOptions& options) {
  Status status = options.is_forced ? Status() : CheckDetached(volume, options.ignores_unreachable);
  // Without a quorum, a member that is unreachable or on a failed store may know of the client.
  const bool is_known =
      HasQuorum(volume, CanVote) ||
      (FindMember(volume, IsUnreachable) == nullptr && !HasMemberOnFailedStore(volume));
  if (!status || options.ignores_unreachable || is_known) return status;
  return MakeError(ErrorCode::kUnavailable, "cannot tell whether volume {} is attached: {}",
                   volume.record.layout.name, volume.problem);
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

// Waits until the volume may be deleted. Sets `options.volume_id` if it is absent.
Task<Result<VolumeInspection>> InspectDeletableVolume(ClusterAccess cluster, std::string name,
                                                      DeleteOptions& options) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + options.detach_timeout;
  while (true) {
    Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return inspection;
    const VolumeStatus& volume = inspection->status;
    if (!options.volume_id) options.volume_id = volume.record.layout.volume_id;
    Status status = CheckIdentity(volume.record.layout, options);
    if (!status) co_return std::unexpected(status.error());
    if (volume.record.state == VolumeState::kDeleting) co_return inspection;
    status = CheckDeletable(volume, options);
    if (status) co_return inspection;
    if (!DescribeOwner(volume) || loop.GetTime() >= deadline)
      co_return std::unexpected(status.error());
    co_await Sleep(loop, kDetachPollInterval);
  }
}

}  // namespace

Task<Status> FinishDeletion(ClusterAccess cluster, const Topology& topology, VolumeRecord record,
                            bool ignore_unreachable, DeleteReplicaRequest request) {
  WALBD_CHECK(record.state == VolumeState::kDeleting);
  const VolumeLayout layout = topology.ResolveAddresses(record.layout);
  std::vector<Member> members = layout.members;
  std::erase_if(members, [&](const Member& member) {
    const StoreLocation* location = topology.FindStore(member.store.store_id);
    return location == nullptr || !location->record.failure.empty();
  });
  request.generation = layout.generation;
  const MemberResults results = co_await DeleteReplicas(cluster.stores, members, request);
  std::vector<Member> remaining_members;
  bool is_attached = false;
  for (size_t index = 0; index < members.size(); ++index) {
    if (results[index]) continue;
    remaining_members.push_back(members[index]);
    is_attached = is_attached || results[index].error().code == ErrorCode::kConflict;
  }
  const bool has_quorum = layout.HasQuorum([&](size_t index) {
    return std::ranges::count(remaining_members, layout.members[index]) > 0;
  });
  if (has_quorum && is_attached) co_return co_await CancelDeletion(cluster, std::move(record));
  if (has_quorum && !ignore_unreachable) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "volume {} will be deleted when its stores answer: {}", layout.name,
                        GetFirstError(results).error().message);
  }
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.RemoveVolume(std::move(record));
}

Task<Status> DeleteVolume(ClusterAccess cluster, std::string name, DeleteOptions options) {
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeInspection> inspection =
        co_await InspectDeletableVolume(cluster, name, options);
    if (!inspection) co_return std::unexpected(inspection.error());
    Result<VolumeRecord> record = inspection->status.record;
    if (record->state == VolumeState::kCreating) co_return co_await AbortCreation(cluster, *record);
    if (record->state != VolumeState::kDeleting) {
      record->state = VolumeState::kDeleting;
      record = co_await CommitVolumeRecord(cluster, *record);
    }
    if (record) {
      const OwnershipRecord& ownership = inspection->status.ownership;
      const DeleteReplicaRequest request{
          .force = options.is_forced,
          .ownership_epoch = ownership.FindHolder() == nullptr ? ownership.epoch : 0};
      co_return co_await FinishDeletion(cluster, inspection->topology, *record,
                                        options.ignores_unreachable, request);
    }
    if (record.error().code != ErrorCode::kConflict || attempt == kMaxAttempts) {
      co_return std::unexpected(record.error());
    }
  }
}

}  // namespace walbd
