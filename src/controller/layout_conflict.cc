#include "controller/layout_conflict.h"

#include <algorithm>

#include "controller/member_requests.h"

namespace walbd {
namespace {

bool IsJoint(const VolumeLayout& layout) {
  return std::ranges::count(layout.members, MemberRole::kJoining, &Member::role) > 0;
}

bool HaveSameSets(const VolumeLayout& first_joint, const VolumeLayout& second_joint) {
  return std::ranges::all_of(first_joint.members, [&](const Member& member) {
    const Member* other = second_joint.FindMember(member.replica_id);
    return other != nullptr &&
           (other->role == MemberRole::kVoter) == (member.role == MemberRole::kVoter);
  });
}

// The one of `layouts` that a quorum accepts can have successors, which a further restore may hide.
// Returns a layout whose quorums intersect theirs for certain, or null.
const VolumeLayout* FindSafeLayout(const VolumeStatus& volume,
                                   const std::vector<VolumeLayout>& layouts) {
  for (const VolumeLayout& layout : layouts) {
    if (IsLayoutAccepted(volume, layout)) return &layout;
  }
  const auto undecided_count =
      std::ranges::count_if(volume.members, [&](const MemberStatus& member) {
        if (!CanVote(member)) return IsUnreachable(member);
        return member.replica->generation < volume.record.layout.generation ||
               !member.replica->is_layout_durable;
      });
  if (undecided_count > 1) return nullptr;  // They may form a quorum for an unknown layout.
  const auto joint = std::ranges::find_if(layouts, IsJoint);
  if (joint == layouts.end()) return &layouts.front();  // All have the same voters.
  const auto is_covered = [&](const VolumeLayout& layout) {
    return !IsJoint(layout) || HaveSameSets(layout, *joint);
  };
  // A record of three members omits one of a joint layout, which was then not asked.
  const bool is_none_accepted = undecided_count == 0 && volume.members.size() > kReplicaCount;
  return is_none_accepted || std::ranges::all_of(layouts, is_covered) ? &*joint : nullptr;
}

// A flatten that any layout shows as complete is complete, and any layout may have led to a clone.
void MergeCloneSettings(const std::vector<VolumeLayout>& layouts, CloneSettings& merged) {
  for (const VolumeLayout& layout : layouts) {
    const CloneSettings& other = layout.settings.clone;
    if (!other.HasParent()) merged.ancestors.clear();
    merged.is_flattening &= other.is_flattening;
    for (const uint64_t id : other.cloned_snapshot_ids) {
      if (!merged.HasBeenCloned(id)) merged.cloned_snapshot_ids.push_back(id);
    }
  }
}

// Adds the snapshots of `layout`, which may have been confirmed. The record's deletion may have
// been confirmed too, and stands unless `layout` may have led to a clone of that snapshot.
void AdoptSnapshots(const VolumeLayout& layout, uint64_t deleted_snapshot_id,
                    SnapshotSettings& merged) {
  for (const SnapshotRecord& snapshot : layout.settings.snapshots.records) {
    if (snapshot.id != deleted_snapshot_id || layout.settings.clone.HasBeenCloned(snapshot.id)) {
      merged.Adopt(snapshot);
    }
  }
}

}  // namespace

std::optional<VolumeLayout> ResolveLayoutConflict(const VolumeStatus& volume,
                                                  std::vector<VolumeLayout> layouts) {
  VolumeLayout successor = volume.record.layout;
  layouts.insert(layouts.begin(), successor);
  const VolumeLayout* safe_layout = FindSafeLayout(volume, layouts);
  if (safe_layout == nullptr) return std::nullopt;
  successor.AdvanceMembership();
  successor.members = safe_layout->members;
  successor.size_bytes = std::ranges::max(layouts, {}, &VolumeLayout::size_bytes).size_bytes;
  // An import that any layout shows as complete is complete.
  successor.settings.is_importing = std::ranges::all_of(
      layouts, [](const VolumeLayout& layout) { return layout.settings.is_importing; });
  const bool is_accepted = IsLayoutAccepted(volume, *safe_layout);
  SnapshotSettings& snapshots = successor.settings.snapshots;
  snapshots.EndRequest(snapshots.requested_id);
  if (is_accepted) snapshots.records = safe_layout->settings.snapshots.records;
  for (const VolumeLayout& layout : layouts) {
    const SnapshotSettings& other = layout.settings.snapshots;
    snapshots.request_generation = std::max(snapshots.request_generation, other.request_generation);
    if (!is_accepted) AdoptSnapshots(layout, volume.record.deleted_snapshot_id, snapshots);
  }
  MergeCloneSettings(layouts, successor.settings.clone);
  std::erase_if(successor.settings.clone.cloned_snapshot_ids,
                [&snapshots](uint64_t id) { return !snapshots.HasId(id); });
  // Only a layout that a quorum has accepted can have been confirmed to an operator, or have let a
  // VM take the volume.
  if (is_accepted) {
    successor.settings.handover = safe_layout->settings.handover;
    successor.settings.rollback = safe_layout->settings.rollback;
    successor.settings.unsettled_handover = safe_layout->settings.unsettled_handover;
    successor.settings.unsettled_detach = safe_layout->settings.unsettled_detach;
    successor.settings.granted_gateways = safe_layout->settings.granted_gateways;
    return successor;
  }
  // Any of `layouts` may have been confirmed, so only the grants that all have are kept.
  for (const VolumeLayout& layout : layouts) {
    std::erase_if(successor.settings.granted_gateways, [&layout](const std::string& name) {
      return !std::ranges::binary_search(layout.settings.granted_gateways, name);
    });
  }
  return successor;
}

Task<Result<VolumeLayout>> FetchConflictResolution(StoreClient& client, const VolumeStatus& volume,
                                                   VolumeLayout resolved_layout) {
  std::vector<VolumeLayout> layouts;
  for (size_t index = 0; index < volume.members.size(); ++index) {
    if (!volume.members[index].has_conflicting_layout) continue;
    const Result<VolumeLayout> layout =
        co_await FetchLayout(client, resolved_layout.members[index], resolved_layout.volume_id);
    if (!layout || layout->generation != resolved_layout.generation) {
      co_return MakeError(ErrorCode::kConflict, "cannot read the conflicting layout on {}: {}",
                          volume.members[index].node_name,
                          layout ? "it has changed" : layout.error().message);
    }
    layouts.push_back(*layout);
  }
  if (auto successor = ResolveLayoutConflict(volume, std::move(layouts))) co_return *successor;
  co_return MakeError(ErrorCode::kUnavailable,
                      "several layouts have generation {}, and none has a quorum: {}",
                      resolved_layout.generation, volume.problem);
}

}  // namespace walbd
