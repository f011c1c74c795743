#include "controller/assessment.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

namespace walbd {
namespace {

struct ConditionText {
  std::string_view name;
  std::string_view predicate;
};

constexpr std::array<ConditionText, 9> kConditionTexts{{
    {"current", "is current"},
    {"behind", "is behind"},
    {"resyncing", "is resyncing"},
    {"unreachable", "is unreachable"},
    {"suspect", "is suspect: its disk was rolled back or damaged"},
    {"diverged", "has diverged: it has acknowledged writes that the others lack"},
    {"missing", "is missing from its store"},
    {"store_failed", "is on a failed store"},
    {"store_lost", "is lost: its disk was replaced or removed"},
}};

// A replica that is idle or following is kCurrent until it has been compared with its peers.
MemberCondition GetCondition(const ReplicaStatus& replica) {
  const ReplicaState state = replica.state;
  if (replica.is_diverged) return MemberCondition::kDiverged;
  if (state == ReplicaState::kSuspect) return MemberCondition::kSuspect;
  if (state == ReplicaState::kResyncing) return MemberCondition::kResyncing;
  return state == ReplicaState::kReplaying || replica.is_unverified ? MemberCondition::kBehind
                                                                    : MemberCondition::kCurrent;
}

// Returns the store of a node in maintenance that is listed at the address of the unlisted `store`
// and has not answered there, or null. It may be a duplicate's, and prove no change of disks.
const StoreLocation* FindSilentSuccessor(const StoreAddress& store, const Topology& topology,
                                         const Survey& survey) {
  // If it asked `store`, the survey began before the successor was listed.
  const bool is_survey_older = survey.replies.contains(store.store_id);
  for (const auto& [store_id, location] : topology.GetStores()) {
    if (!location.node_mode.is_in_maintenance || location.record.store.address != store.address) {
      continue;
    }
    const bool was_asked = survey.replies.contains(store_id);
    if (was_asked ? survey.FindReply(store_id) == nullptr : is_survey_older) return &location;
  }
  return nullptr;
}

bool IsFollowing(const ReplicaStatus& replica) {
  return replica.state == ReplicaState::kFollowing && replica.owner_session_id != 0;
}

// The logs of an attached volume move while they are sampled, so there a replica is current if it
// follows the newest writer. Otherwise it is current if it has the highest log.
void MarkLaggingMembers(std::vector<MemberStatus>& members) {
  bool is_attached = false;
  uint64_t highest_epoch = 0;
  LogPosition highest_position;
  for (const MemberStatus& member : members) {
    if (!CanVote(member)) continue;
    is_attached = is_attached || IsFollowing(*member.replica);
    highest_epoch = std::max(highest_epoch, member.replica->promised_epoch);
    highest_position = std::max(highest_position, member.replica->last_position);
  }
  for (MemberStatus& member : members) {
    if (member.condition != MemberCondition::kCurrent) continue;
    const ReplicaStatus& replica = *member.replica;
    const bool is_current = is_attached
                                ? IsFollowing(replica) && replica.promised_epoch == highest_epoch
                                : replica.last_position == highest_position;
    if (!is_current) member.condition = MemberCondition::kBehind;
  }
}

// A replica whose device fails every read still votes and acknowledges writes. Beside a readable
// copy, that keeps the volume available, and lets its layout change.
void AddWriteOnlyVoters(VolumeStatus& volume, const Topology& topology, const Survey& survey) {
  if (survey.write_only_replies.empty() || HasQuorum(volume, CanVote) ||
      FindMember(volume, CanServe) == nullptr) {
    return;
  }
  std::vector<MemberStatus> original_members = volume.members;
  for (MemberStatus& member : volume.members) {
    const uint64_t store_id = member.member.store.store_id;
    const ReplicaStatus* replica = survey.FindWriteOnlyReplica(store_id, member.member.replica_id);
    if (replica == nullptr || !IsUnreachable(member) || topology.FindStore(store_id) == nullptr ||
        member.member.role == MemberRole::kLearner) {
      continue;
    }
    member.replica = *replica;
    member.condition = GetCondition(*replica);
    member.is_write_only = true;
  }
  if (!HasQuorum(volume, CanVote)) volume.members = std::move(original_members);
}

void MarkUnavailableEntries(std::vector<MemberStatus>& members) {
  for (MemberStatus& member : members) {
    if (!CanVote(member) || !member.replica->damaged_entry_position) continue;
    member.has_unavailable_entry = std::ranges::none_of(members, [&](const MemberStatus& other) {
      return &other != &member && CanServe(other) &&
             other.replica->last_position >= member.replica->damaged_entry_position;
    });
  }
}

bool IsHealthyVoter(const MemberStatus& member, bool is_moving) {
  return IsIntact(member) && (is_moving || member.member.role == MemberRole::kVoter);
}

std::string_view DescribeMissingQuorum(const VolumeStatus& volume) {
  if (CanRegainQuorum(volume)) return "it has no quorum";
  if (HasMemberOnFailedStore(volume)) {
    return "it has no quorum: restart the node of the failed store, which may restore it";
  }
  if (FindMember(volume, &MemberStatus::is_unregistered) != nullptr) {
    return "its quorum is lost: start the nodes that are not registered, restore a disk, or run "
           "force-recover";
  }
  return "its quorum is lost: restore a disk, or run force-recover";
}

void AssessHealth(VolumeStatus& volume) {
  std::vector<std::string> problems;
  if (volume.record.state == VolumeState::kRecovering) {
    problems.emplace_back("a forced recovery has not finished; run it again if it was interrupted");
  } else if (volume.record.state != VolumeState::kActive) {
    problems.push_back(fmt::format("its state is {}", GetVolumeStateName(volume.record.state)));
  } else if (!HasQuorum(volume, CanServe) || !HasQuorum(volume, CanVoteUnderRecord) ||
             !HasVerifiedQuorum(volume, CanStartEpoch)) {
    problems.emplace_back(DescribeMissingQuorum(volume));
  } else if (IsDeletionPrepared(volume)) {
    problems.emplace_back("a controller must undo its interrupted deletion");
  }
  const bool is_unavailable = !problems.empty();
  const bool is_moving = volume.record.move.has_value();
  for (const MemberStatus& member : volume.members) {
    if (is_moving && member.member.role == MemberRole::kLearner) continue;
    const bool is_only_conflicting =
        member.has_conflicting_layout && member.condition == MemberCondition::kCurrent;
    if (!IsHealthyVoter(member, is_moving) && !is_only_conflicting) {
      problems.push_back(DescribeMember(member));
    } else if (member.has_conflicting_layout ||
               (!is_moving && member.replica->generation < volume.record.layout.generation)) {
      problems.push_back(fmt::format("the replica on {} has not accepted layout generation {}",
                                     member.node_name, volume.record.layout.generation));
    }
  }
  if (const MemberStatus* voter = FindVoterOnSharedNode(volume)) {
    problems.push_back(fmt::format("{} holds more than one of its replicas", voter->node_name));
  }
  if (problems.empty()) return;
  volume.health = is_unavailable ? Health::kUnavailable : Health::kDegraded;
  volume.problem = absl::StrJoin(problems, "; ");
}

}  // namespace

std::string_view GetHealthName(Health health) {
  constexpr std::array<std::string_view, 3> kNames{"ok", "degraded", "unavailable"};
  return kNames.at(std::to_underlying(health));
}

std::string_view GetMemberConditionName(MemberCondition condition) {
  return kConditionTexts.at(std::to_underlying(condition)).name;
}

MemberStatus ObserveMember(const Member& member, const Topology& topology, const Survey& survey) {
  MemberStatus status{.member = member, .condition = MemberCondition::kStoreLost};
  const uint64_t store_id = member.store.store_id;
  const StoreLocation* location = topology.FindStore(store_id);
  if (location == nullptr) {
    if (const StoreLocation* successor = FindSilentSuccessor(member.store, topology, survey)) {
      status.node_name = successor->node_name;
      status.condition = MemberCondition::kUnreachable;
    }
    status.is_unregistered = std::ranges::none_of(topology.GetStores(), [&](const auto& entry) {
      return entry.second.record.store.address == member.store.address;
    });
    return status;
  }
  status.node_name = location->node_name;
  if (!location->record.failure.empty()) {
    status.condition = MemberCondition::kStoreFailed;
  } else if (const ReplicaStatus* replica = survey.FindReplica(store_id, member.replica_id)) {
    status.replica = *replica;
    status.condition = GetCondition(*replica);
    status.is_out_of_space = !survey.FindReply(store_id)->space_shortage.empty();
  } else {
    status.condition = survey.FindReply(store_id) != nullptr ? MemberCondition::kMissing
                                                             : MemberCondition::kUnreachable;
  }
  return status;
}

VolumeStatus AssessVolume(const VolumeRecord& record, const Topology& topology,
                          const Survey& survey) {
  VolumeStatus volume{.record = record};
  volume.members.reserve(record.layout.members.size());
  const uint64_t layout_hash = record.layout.ComputeHash();
  for (const Member& member : record.layout.members)
    volume.members.push_back(ObserveMember(member, topology, survey));
  AddWriteOnlyVoters(volume, topology, survey);
  for (MemberStatus& status : volume.members) {
    status.has_conflicting_layout =
        status.replica && status.replica->ConflictsWith(record.layout.generation, layout_hash);
  }
  MarkLaggingMembers(volume.members);
  MarkUnavailableEntries(volume.members);
  for (const MemberStatus& member : volume.members) {
    if (!member.replica) continue;
    volume.ownership.KeepNewer(member.replica->ownership);
    if (member.replica->has_client_owner) volume.owner_name = member.replica->owner_name;
    if (member.condition == MemberCondition::kCurrent && !member.is_write_only)
      ++volume.current_replica_count;
    if (member.condition == MemberCondition::kResyncing) {
      volume.resync_total_blocks += member.replica->resync_total_blocks;
      volume.resync_remaining_blocks += member.replica->resync_remaining_blocks;
    }
  }
  AssessHealth(volume);
  return volume;
}

std::string DescribeMember(const MemberStatus& member) {
  const MemberRole role = member.member.role;
  std::string text =
      fmt::format("the {}replica on {} {}",
                  role == MemberRole::kVoter ? "" : std::string(GetMemberRoleName(role)) + " ",
                  member.node_name.empty() ? member.member.store.address : member.node_name,
                  kConditionTexts.at(std::to_underlying(member.condition)).predicate);
  if (member.is_unregistered) text += ", or its node has not registered since a loss of etcd";
  if (!member.replica) return text;
  const ReplicaStatus& replica = *member.replica;
  if (member.condition == MemberCondition::kResyncing && replica.resync_total_blocks > 0) {
    text += fmt::format(" ({} of {} blocks remain)", replica.resync_remaining_blocks,
                        replica.resync_total_blocks);
  }
  if (member.condition == MemberCondition::kSuspect && !HasCompleteCopy(replica)) {
    text += " in the middle of a resync";
  }
  if (replica.is_unverified && CanVote(member)) {
    text += " and its disk was moved or copied, so it counts only once both other replicas answer";
  }
  if (member.is_write_only) text += " and its device fails every read";
  if (member.has_unavailable_entry) {
    text += " and has a damaged write that no other reachable replica has";
  }
  if (member.has_conflicting_layout) text += " and has a conflicting layout";
  if (IsTooSlow(member)) text += " and is too slow for the write rate";
  if (replica.damaged_block_count > 0) {
    text += fmt::format(" and has {} damaged blocks", replica.damaged_block_count);
  }
  if (replica.damaged_snapshot_count > 0)
    text += fmt::format(" and has {} damaged snapshots", replica.damaged_snapshot_count);
  if (replica.doubtful_block_count > 0) {
    text += fmt::format(" and keeps a doubtful copy of {} of them (see `volume export-doubtful`)",
                        replica.doubtful_block_count);
  }
  return text;
}

}  // namespace walbd
