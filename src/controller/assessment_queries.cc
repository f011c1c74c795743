// The queries of assessment.h on a status that has been derived.

#include <algorithm>

#include "controller/assessment.h"

namespace walbd {
namespace {

bool HasDurableGeneration(const MemberStatus& member, uint64_t generation) {
  return CanVote(member) && member.replica->generation == generation &&
         member.replica->is_layout_durable;
}

}  // namespace

bool HasCompleteCopy(const ReplicaStatus& replica) {
  return !replica.is_resyncing && replica.state != ReplicaState::kResyncing &&
         replica.resync_total_blocks == 0;
}

bool HasCompleteBlocks(const ReplicaStatus& replica) {
  return HasCompleteCopy(replica) || replica.has_logged_blocks;
}

bool CanServe(const MemberStatus& member) {
  return member.condition == MemberCondition::kCurrent ||
         member.condition == MemberCondition::kBehind;
}

bool CanVote(const MemberStatus& member) {
  return CanServe(member) || member.condition == MemberCondition::kResyncing;
}

bool CanStartEpoch(const MemberStatus& member) {
  return CanVote(member) && !member.has_unavailable_entry;
}

bool CanVoteUnderRecord(const MemberStatus& member) {
  return CanVote(member) && !member.has_conflicting_layout;
}

bool IsIntact(const MemberStatus& member) {
  return member.condition == MemberCondition::kCurrent &&
         member.replica->damaged_block_count == 0 && member.replica->damaged_snapshot_count == 0 &&
         !member.has_conflicting_layout && !member.is_write_only && !member.has_unavailable_entry;
}

uint64_t CountSnapshotBytes(const VolumeStatus& volume) {
  uint64_t size_bytes = 0;
  for (const MemberStatus& member : volume.members) {
    if (member.replica) size_bytes = std::max(size_bytes, member.replica->snapshot_allocated_bytes);
  }
  return size_bytes;
}

bool IsUnreachable(const MemberStatus& member) {
  return member.condition == MemberCondition::kUnreachable;
}

bool MayReturn(const MemberStatus& member) {
  return IsUnreachable(member) || member.condition == MemberCondition::kStoreFailed ||
         member.is_unregistered;
}

bool IsLost(const MemberStatus& member) { return !CanVote(member) && !IsUnreachable(member); }

bool IsTooSlow(const MemberStatus& member) {
  return CanVote(member) && member.replica && member.replica->overrun_duration_ms > 0;
}

bool IsFallingBehind(const MemberStatus& member) {
  return IsTooSlow(member) && member.condition != MemberCondition::kCurrent;
}

const MemberStatus* FindMemberWithUnrecordedLayout(const VolumeStatus& volume) {
  const MemberStatus* ahead = FindMember(volume, [&](const MemberStatus& member) {
    return member.replica && member.replica->generation > volume.record.layout.generation;
  });
  return ahead != nullptr ? ahead : FindMember(volume, &MemberStatus::has_conflicting_layout);
}

const MemberStatus* FindVoterOnSharedNode(const VolumeStatus& volume) {
  return FindMember(volume, [&](const MemberStatus& voter) {
    return voter.member.role == MemberRole::kVoter && !voter.node_name.empty() &&
           std::ranges::any_of(volume.members, [&](const MemberStatus& other) {
             return other.member.replica_id != voter.member.replica_id &&
                    other.member.role != MemberRole::kLearner && other.node_name == voter.node_name;
           });
  });
}

std::vector<Member> ListMembersWithOlderLayout(const VolumeStatus& volume,
                                               const Topology& topology) {
  std::vector<Member> members;
  for (const MemberStatus& member : volume.members) {
    if (CanVote(member) && member.replica->generation < volume.record.layout.generation) {
      members.push_back(topology.ResolveAddress(member.member));
    }
  }
  return members;
}

bool IsDeletionPrepared(const VolumeStatus& volume) {
  return std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
    return CanVote(member) &&
           member.replica->deletion_generation >= volume.record.layout.generation;
  });
}

bool AreVotersServing(const VolumeStatus& volume) {
  return std::ranges::all_of(volume.members, [](const MemberStatus& member) {
    return member.member.role == MemberRole::kLearner || CanServe(member);
  });
}

bool HasQuorum(const VolumeStatus& volume, bool (*includes_member)(const MemberStatus&)) {
  return volume.record.layout.HasQuorum(
      [&](size_t index) { return includes_member(volume.members[index]); });
}

bool MayHaveReturningClient(const VolumeStatus& volume) {
  const auto is_reserved = [](const MemberStatus& member) {
    return member.replica && member.replica->is_reserved;
  };
  const auto is_unreserved = [](const MemberStatus& member) {
    return member.replica && !member.replica->is_reserved;
  };
  return !volume.owner_name && std::ranges::any_of(volume.members, is_reserved) &&
         !HasQuorum(volume, is_unreserved);
}

bool HasVerifiedQuorum(const VolumeStatus& volume, bool (*includes_member)(const MemberStatus&)) {
  return volume.record.layout.HasVerifiedQuorum(
      [&](size_t index) { return includes_member(volume.members[index]); },
      [&](size_t index) {
        const std::optional<ReplicaStatus>& replica = volume.members[index].replica;
        return replica && replica->is_unverified;
      },
      [&](size_t index) {
        const MemberCondition condition = volume.members[index].condition;
        return condition == MemberCondition::kSuspect || condition == MemberCondition::kMissing;
      });
}

bool CanRegainQuorum(const VolumeStatus& volume) {
  return HasVerifiedQuorum(volume, [](const MemberStatus& member) { return !IsLost(member); }) &&
         ((FindMember(volume, CanServe) != nullptr && HasVerifiedQuorum(volume, CanStartEpoch)) ||
          FindMember(volume, IsUnreachable) != nullptr);
}

bool HasMemberOnFailedStore(const VolumeStatus& volume) {
  return std::ranges::any_of(volume.members, [](const MemberStatus& member) {
    return member.condition == MemberCondition::kStoreFailed;
  });
}

bool IsLayoutAccepted(const VolumeStatus& volume, const VolumeLayout& layout) {
  const uint64_t layout_hash = layout.ComputeHash();
  return layout.HasQuorum([&](size_t index) {
    return std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
      return member.member.replica_id == layout.members[index].replica_id &&
             HasDurableGeneration(member, layout.generation) &&
             member.replica->layout_hash == layout_hash;
    });
  });
}

bool IsRecordAccepted(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  return layout.HasQuorum([&](size_t index) {
    const MemberStatus& member = volume.members[index];
    return HasDurableGeneration(member, layout.generation) && !member.has_conflicting_layout;
  });
}

bool IsLayoutCommitted(const VolumeStatus& volume) {
  const uint64_t generation = volume.record.layout.GetMembershipGeneration();
  return generation == 1 || std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
           return CanVote(member) && member.replica->committed_generation >= generation;
         });
}

}  // namespace walbd
