#include "controller/volume_resize.h"

#include <algorithm>
#include <map>

#include "controller/assessment.h"
#include "controller/current_record.h"
#include "controller/member_requests.h"

namespace walbd {
namespace {

// A store rounds both its limit and each reservation to whole extents.
constexpr uint64_t kRoundingMargin = 8 * kMiB;

uint64_t GetUnreservedBytes(const VolumeInspection& inspection, uint64_t store_id) {
  const uint64_t reservable_bytes =
      inspection.topology.FindStore(store_id)->record.reservable_bytes;
  const uint64_t reserved_bytes = inspection.survey.FindReply(store_id)->statistics.reserved_bytes;
  return reservable_bytes - std::min(reserved_bytes, reservable_bytes);
}

// An interrupted resize may have reserved some of `size_bytes`.
uint64_t GetAddedBytes(const VolumeInspection& inspection, const MemberStatus& member,
                       uint64_t size_bytes) {
  const uint64_t own_bytes =
      std::max(inspection.status.record.layout.size_bytes, member.replica->reserved_size_bytes);
  return size_bytes - std::min(own_bytes, size_bytes);
}

// A store of an earlier release ignores ReserveSize, so this is its only check.
Status CheckSpace(const VolumeInspection& inspection, uint64_t size_bytes) {
  const std::string& name = inspection.status.record.layout.name;
  std::map<uint64_t, uint64_t> added_bytes_by_store;
  for (const MemberStatus& member : inspection.status.members) {
    if (!CanVote(member) || member.is_write_only) {
      return MakeError(ErrorCode::kUnavailable, "cannot grow volume {} while {}", name,
                       DescribeMember(member));
    }
  }
  for (const MemberStatus& member : inspection.status.members) {
    const uint64_t store_id = member.member.store.store_id;
    const uint64_t free_bytes = GetUnreservedBytes(inspection, store_id);
    const uint64_t added_bytes = GetAddedBytes(inspection, member, size_bytes);
    if (added_bytes == 0) continue;
    added_bytes_by_store[store_id] += added_bytes + kRoundingMargin;
    if (added_bytes_by_store[store_id] > free_bytes) {
      return MakeError(ErrorCode::kNoSpace,
                       "cannot grow volume {} by {} MiB: its store on {} has {} MiB unreserved",
                       name, DivideRoundingUp(added_bytes, kMiB), member.node_name,
                       free_bytes / kMiB);
    }
  }
  return {};
}

bool HasSizeOf(const VolumeLayout& current, const VolumeLayout& changed) {
  return current.size_bytes >= changed.size_bytes;
}

}  // namespace

bool HasSpaceToGrow(const VolumeInspection& inspection, const MemberStatus& member,
                    uint64_t size_bytes) {
  const uint64_t added_bytes = GetAddedBytes(inspection, member, size_bytes);
  return added_bytes == 0 || added_bytes + kRoundingMargin <=
                                 GetUnreservedBytes(inspection, member.member.store.store_id);
}

Task<Status> ReserveSize(ClusterAccess cluster, const Topology& topology, VolumeStatus volume,
                         uint64_t size_bytes) {
  std::vector<MemberStatus>& members = volume.members;
  std::erase_if(members, [&](const MemberStatus& member) {
    return !CanVote(member) || member.replica->size_bytes >= size_bytes;
  });
  for (MemberStatus& member : members) member.member = topology.ResolveAddress(member.member);
  // In one order, so that two requests that compete for the same stores do not both fail.
  std::ranges::sort(members, {},
                    [](const MemberStatus& member) { return member.member.store.store_id; });
  SetLayoutRequest request{.layout = volume.record.layout, .next_size_bytes = size_bytes};
  std::vector<Member> asked_members;
  for (const MemberStatus& member : members) {
    asked_members.push_back(member.member);
    request.replica_id = member.member.replica_id;
    const Result<DoneReply> reply =
        co_await CallIdempotent(cluster.stores, member.member.store, request, kMutationTimeout);
    if (reply) continue;
    co_await ReleaseNextSize(cluster.stores, std::move(asked_members), request.layout);
    co_return MakeError(reply.error().code, "cannot grow volume {} to {} MiB on {}: {}",
                        request.layout.name, DivideRoundingUp(size_bytes, kMiB), member.node_name,
                        reply.error().message);
  }
  co_return Status{};
}

Task<Result<VolumeLayout>> ResizeVolume(ClusterAccess cluster, std::string name,
                                        uint64_t size_bytes) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  VolumeRecord record = inspection->status.record;
  VolumeLayout& layout = record.layout;
  const uint64_t old_size_bytes = std::exchange(layout.size_bytes, size_bytes);
  if (Status valid = layout.Validate(); !valid) co_return std::unexpected(valid.error());
  if (size_bytes < old_size_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "volume {} has {} bytes and cannot shrink to {}", name, old_size_bytes,
                        size_bytes);
  }
  if (size_bytes > old_size_bytes) {
    Status has_space = CheckSpace(*inspection, size_bytes);
    if (has_space) {
      has_space =
          co_await ReserveSize(cluster, inspection->topology, inspection->status, size_bytes);
    }
    if (!has_space) co_return std::unexpected(has_space.error());
    layout.AdvanceMembership();
    const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster, record);
    if (!updated) co_return std::unexpected(updated.error());
    layout = updated->layout;
  }
  const VolumeLayout resolved = inspection->topology.ResolveAddresses(layout);
  const Result<bool> is_in_effect =
      co_await ConfirmLayout(cluster, resolved.members, layout, HasSizeOf);
  if (!is_in_effect) co_return std::unexpected(is_in_effect.error());
  if (!*is_in_effect) {
    co_return MakeError(ErrorCode::kConflict,
                        "a restore of etcd has undone the resize of volume {}; repeat the command",
                        name);
  }
  co_return layout;
}

}  // namespace walbd
