// The state kDeleting stops new attachments. A gateway that read the record earlier may still be
// attaching, so the replicas have the last word: each refuses deletion while a client owns it.

#include "controller/volume_deletion.h"

#include <algorithm>

#include "controller/assessment.h"
#include "controller/member_requests.h"
#include "controller/volume_creation.h"

namespace walbd {
namespace {

Task<Status> CancelDeletion(ClusterAccess cluster, VolumeRecord record) {
  cluster.stores.GetLoop().CountEvent("controller.deletion_canceled");
  record.state = VolumeState::kActive;
  ++record.layout.generation;  // Replicas then refuse the deletion requests still in flight.
  const Result<VolumeRecord> restored = co_await CommitVolumeRecord(cluster, record);
  if (!restored) co_return std::unexpected(restored.error());
  co_await SendLayout(cluster.stores, record.layout.members, restored->layout);
  co_return MakeError(ErrorCode::kConflict, "volume {} was attached during its deletion",
                      record.layout.name);
}

Status CheckDetached(const VolumeStatus& volume, bool ignore_unreachable) {
  const std::string& name = volume.record.layout.name;
  if (volume.owner_name) {
    return MakeError(ErrorCode::kConflict, "volume {} is attached by {}; detach it first", name,
                     *volume.owner_name);
  }
  if (const auto& handover = volume.record.layout.settings.handover) {
    // The destination's clients hold no claim on the replicas until they write.
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     name, handover->destination_name);
  }
  const auto is_unreachable = [](const MemberStatus& member) {
    return member.condition == MemberCondition::kUnreachable;
  };
  if (!ignore_unreachable && HasQuorum(volume, is_unreachable)) {
    return MakeError(ErrorCode::kUnavailable, "cannot tell whether volume {} is attached: {}", name,
                     volume.problem);
  }
  return {};
}

}  // namespace

Task<Status> FinishDeletion(ClusterAccess cluster, const Topology& topology, VolumeRecord record,
                            bool ignore_unreachable) {
  WALBD_CHECK(record.state == VolumeState::kDeleting);
  const VolumeLayout layout = topology.ResolveAddresses(record.layout);
  std::vector<Member> members = layout.members;
  std::erase_if(members, [&](const Member& member) {
    const StoreLocation* location = topology.FindStore(member.store.store_id);
    return location == nullptr || !location->record.failure.empty();
  });
  const DeleteReplicaRequest request{.generation = layout.generation};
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

Task<Status> DeleteVolume(ClusterAccess cluster, std::string name, bool ignore_unreachable) {
  constexpr int kMaxAttempts = 5;  // The controller changes the record during a replacement.
  Catalog catalog(cluster.metadata);
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    Result<VolumeRecord> record = inspection->status.record;
    if (record->state == VolumeState::kCreating) co_return co_await AbortCreation(cluster, *record);
    if (record->state != VolumeState::kDeleting) {
      if (Status detached = CheckDetached(inspection->status, ignore_unreachable); !detached) {
        co_return detached;
      }
      record->state = VolumeState::kDeleting;
      record = co_await CommitVolumeRecord(cluster, *record);
    }
    if (record) {
      co_return co_await FinishDeletion(cluster, inspection->topology, *record, ignore_unreachable);
    }
    if (record.error().code != ErrorCode::kConflict || attempt == kMaxAttempts) {
      co_return std::unexpected(record.error());
    }
  }
}

}  // namespace walbd
