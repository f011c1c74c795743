#include "controller/current_record.h"

#include "base/backoff.h"
#include "controller/command_scope.h"
#include "controller/member_requests.h"

namespace walbd {
namespace {

constexpr Backoff kInspectionBackoff(10ms, 500ms);

Status CheckRecordIsCurrent(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  if (const MemberStatus* member = FindMemberWithUnrecordedLayout(volume)) {
    return MakeError(
        ErrorCode::kConflict,
        "cannot change volume {} until a controller has updated its record: etcd has "
        "layout generation {}, and the replica on {} has another layout, of generation {}",
        layout.name, layout.generation, member->node_name, member->replica->generation);
  }
  if (IsRecordAccepted(volume)) return {};
  if (HasQuorum(volume, CanVote)) {
    return MakeError(ErrorCode::kUnavailable,
                     "cannot change volume {} until a quorum has accepted layout generation {}",
                     layout.name, layout.generation);
  }
  return MakeError(ErrorCode::kUnavailable, "cannot change volume {}: {}", layout.name,
                   volume.problem);
}

}  // namespace

Task<Result<VolumeInspection>> WaitForCurrentRecord(ClusterAccess cluster, std::string name) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kMutationTimeout;
  for (Backoff backoff = kInspectionBackoff;; co_await Sleep(loop, backoff.TakeDelay())) {
    Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return inspection;
    if (const VolumeState state = inspection->status.record.state; state != VolumeState::kActive) {
      co_return MakeError(ErrorCode::kConflict, "cannot change volume {} in state \"{}\"", name,
                          GetVolumeStateName(state));
    }
    const Status is_current = CheckRecordIsCurrent(inspection->status);
    if (is_current) co_return inspection;
    if (loop.GetTime() >= deadline) co_return std::unexpected(is_current.error());
    // The previous change may have been interrupted, and no controller need be running.
    std::vector<Member> members =
        ListMembersWithOlderLayout(inspection->status, inspection->topology);
    members = co_await SelectLayoutRecipients(cluster.stores, inspection->status, members);
    co_await SendLayout(cluster.stores, std::move(members), inspection->status.record.layout);
  }
}

Task<std::vector<Member>> SelectLayoutRecipients(StoreClient& client, const VolumeStatus& volume,
                                                 std::vector<Member> members) {
  if (HasQuorum(volume, CanVote)) co_return members;
  const VolumeLayout& layout = volume.record.layout;
  std::vector<Member> recipients;
  for (const Member& member : members) {
    const Result<VolumeLayout> own_layout = co_await FetchLayout(client, member, layout.volume_id);
    if (!own_layout) continue;
    const std::optional<Rollback>& rollback = own_layout->settings.rollback;
    if (!rollback || !rollback->IsConfirmed() || rollback == layout.settings.rollback)
      recipients.push_back(member);
  }
  co_return recipients;
}

Task<Result<bool>> ConfirmLayout(ClusterAccess cluster, std::vector<Member> members,
                                 VolumeLayout layout, ChangePredicate has_change) {
  const MemberResults results = co_await SendLayout(cluster.stores, members, layout);
  if (!layout.HasQuorum([&](size_t index) { return results[index].has_value(); })) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "the change to volume {} is recorded, but takes effect only when two of its "
        "replicas answer: {}",
        layout.name, GetFirstError(results).error().message);
  }
  // A replica also confirms a layout that another one has superseded. If etcd was restored, before
  // the change was recorded or afterwards, that one or the record may lack the change.
  std::vector<bool> has_member_change(members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    if (!results[index]) continue;
    const Result<VolumeLayout> held =
        co_await FetchLayout(cluster.stores, members[index], layout.volume_id);
    has_member_change[index] =
        held && (held->generation == layout.generation || has_change(*held, layout));
  }
  if (!layout.HasQuorum([&](size_t index) -> bool { return has_member_change[index]; }))
    co_return false;
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(cluster, layout.name);
  if (!record) co_return std::unexpected(record.error());
  co_return record->layout.generation >= layout.generation&& has_change(record->layout, layout);
}

}  // namespace walbd
