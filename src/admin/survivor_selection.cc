#include "admin/survivor_selection.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "admin/damage_scan.h"

namespace walbd {

std::vector<MemberStatus> ListFormerMembers(const VolumeLayout& layout, const Topology& topology,
                                            const Survey& survey) {
  std::vector<MemberStatus> former_members;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.volume_id != layout.volume_id || layout.FindMember(replica.replica_id)) continue;
      former_members.push_back(
          ObserveMember({replica.replica_id, location.record.store}, topology, survey));
    }
  }
  return former_members;
}

LogPosition GetContentPosition(const ReplicaStatus& replica) {
  return replica.resync_commit_position.value_or(replica.last_position);
}

bool HasMixedBlocks(const ReplicaStatus& replica) {
  return !HasCompleteBlocks(replica) && replica.resync_commit_position &&
         replica.last_position.seq > 0;
}

namespace {

// A log with an acknowledged entry outranks the higher ones that have replaced that entry, unless
// those have writes of their own.
std::tuple<bool, LogPosition> GetLogRank(const ReplicaStatus& replica,
                                         std::span<const MemberStatus> candidates) {
  const LogPosition position = GetContentPosition(replica);
  bool has_lacked_commit = false;
  for (const MemberStatus& candidate : candidates) {
    if (!candidate.replica || !candidate.replica->lacked_commit) continue;
    const LackedCommit& lacked = *candidate.replica->lacked_commit;
    if (lacked.has_later_writes) return {false, position};
    has_lacked_commit = has_lacked_commit || lacked.IsInLog(position);
  }
  return {has_lacked_commit, position};
}

}  // namespace

const MemberStatus* FindBestCopy(const std::vector<MemberStatus>& candidates) {
  const auto get_rank = [&](const MemberStatus& member) {
    return std::tuple(GetLogRank(*member.replica, candidates), CanServe(member),
                      HasCompleteCopy(*member.replica),
                      UINT64_MAX - member.replica->deferred_block_count,
                      UINT64_MAX - member.replica->damaged_block_count,
                      SIZE_MAX - member.replica->missing_snapshot_ids.size(),
                      UINT64_MAX - member.replica->damaged_snapshot_count);
  };
  const MemberStatus* best = nullptr;
  for (const MemberStatus& member : candidates) {
    if (!member.replica || !HasCompleteBlocks(*member.replica)) continue;
    if (best == nullptr || get_rank(member) > get_rank(*best)) best = &member;
  }
  return best;
}

const MemberStatus* FindSurvivor(const VolumeStatus& volume,
                                 const std::vector<MemberStatus>& former_members) {
  const MemberStatus* member = FindBestCopy(volume.members);
  const MemberStatus* former = FindBestCopy(former_members);
  if (member == nullptr || former == nullptr) return member != nullptr ? member : former;
  const bool is_former_better =
      GetLogRank(*former->replica, volume.members) > GetLogRank(*member->replica, volume.members) &&
      former->replica->generation >= member->replica->committed_generation;
  return is_former_better ? former : member;
}

Result<const MemberStatus*> FindChosenSurvivor(const VolumeStatus& volume,
                                               const std::vector<MemberStatus>& former_members,
                                               const std::string& source) {
  std::vector<const MemberStatus*> matches;
  std::vector<std::string> choices;
  for (const std::vector<MemberStatus>* replicas : {&volume.members, &former_members}) {
    for (const MemberStatus& member : *replicas) {
      if (!member.replica ||
          !(HasCompleteBlocks(*member.replica) || HasMixedBlocks(*member.replica)))
        continue;
      const std::string id = fmt::format("{:016x}", member.member.replica_id);
      if (source == id || source == member.node_name) matches.push_back(&member);
      choices.push_back(fmt::format("{} on {}", id, member.node_name));
    }
  }
  if (matches.size() == 1) return matches.front();
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' names {} complete replicas of volume {} that answer; the choices are: {}",
                   source, matches.size(), volume.record.layout.name,
                   choices.empty() ? "none" : absl::StrJoin(choices, ", "));
}

std::vector<MemberStatus> ListAlternatives(const VolumeStatus& volume, const Topology& topology,
                                           const MemberStatus& survivor) {
  std::vector<MemberStatus> alternatives;
  if (!CanServe(survivor) || !volume.record.layout.FindMember(survivor.member.replica_id)) {
    return alternatives;
  }
  for (MemberStatus member : volume.members) {
    if (!CanServe(member) || member.member.replica_id == survivor.member.replica_id) continue;
    member.member = topology.ResolveAddress(member.member);
    alternatives.push_back(std::move(member));
  }
  return alternatives;
}

std::vector<MemberStatus> ListSuspectSources(const VolumeStatus& volume, const Topology& topology,
                                             const MemberStatus& survivor) {
  std::vector<MemberStatus> sources;
  if (!CanServe(survivor) || !volume.record.layout.FindMember(survivor.member.replica_id))
    return sources;
  for (const MemberStatus& member : volume.members) {
    if (member.replica && member.replica->state == ReplicaState::kSuspect &&
        HasCompleteCopy(*member.replica)) {
      sources.emplace_back(member).member = topology.ResolveAddress(member.member);
    }
  }
  return sources;
}

Task<Result<ScanResults>> ScanCandidates(StoreClient& client, const VolumeLayout& layout,
                                         std::vector<MemberStatus> candidates, ScanResults scans) {
  for (const MemberStatus& member : candidates) {
    if (!CanServe(member)) continue;
    std::vector<MemberStatus> peers = candidates;
    std::erase_if(peers, [&](const MemberStatus& peer) { return peer.member == member.member; });
    spdlog::info("reading the replica of volume {} on {} to find its damaged blocks", layout.name,
                 member.node_name);
    const Result<bool> scan =
        co_await ScanForExclusiveDamage(client, layout, member, std::move(peers));
    if (!scan) {
      co_return MakeError(scan.error().code,
                          "{}. Run force-recover again, or stop that node to discard its replica",
                          scan.error().message);
    }
    scans[member.member.replica_id] = *scan;
  }
  co_return scans;
}

Status CheckSurvivorIsLeastDamaged(const VolumeStatus& volume, const MemberStatus& survivor,
                                   std::vector<MemberStatus> alternatives,
                                   const ScanResults& scans) {
  // A block may be outdated on a member that lacks the log of `survivor` and would not get it.
  std::erase_if(alternatives, [&](const MemberStatus& member) {
    return member.replica->last_position != survivor.replica->last_position &&
           !HasVerifiedQuorum(volume, CanStartEpoch);
  });
  if (alternatives.empty()) return {};
  const auto get_count = [](const MemberStatus& member) {
    return member.replica->damaged_block_count;
  };
  const auto other = std::ranges::min_element(alternatives, {}, get_count);
  if (get_count(*other) >= get_count(survivor) && !scans.at(survivor.member.replica_id)) return {};
  if (get_count(survivor) == 0) {
    return MakeError(
        ErrorCode::kConflict,
        "the replica of volume {} on {} has damaged blocks of a snapshot that another replica has "
        "intact. Run force-recover again once it has repaired them, or choose a replica with "
        "--from",
        volume.record.layout.name, survivor.node_name);
  }
  return MakeError(
      ErrorCode::kConflict,
      "each of two replicas of volume {} may have blocks that the other lacks: {} has {} damaged "
      "or unreadable blocks, and {} has {}, of which it could not copy {}. Wait until the first "
      "disk is readable again, or stop the node whose replica is to be discarded",
      volume.record.layout.name, survivor.node_name, survivor.replica->damaged_block_count,
      other->node_name, other->replica->damaged_block_count, other->replica->deferred_block_count);
}

Status CheckSurvivorReservation(const MemberStatus& survivor, uint64_t size_bytes,
                                const Topology& topology, const Survey& survey) {
  const ReplicaStatus& replica = *survivor.replica;
  const bool is_suspect = replica.state == ReplicaState::kSuspect;
  const uint64_t held_bytes = is_suspect
                                  ? replica.allocated_bytes
                                  : std::max(replica.size_bytes, replica.reserved_size_bytes);
  if (!is_suspect && held_bytes >= size_bytes) return {};
  const uint64_t store_id = survivor.member.store.store_id;
  const uint64_t required_bytes =
      survey.FindReply(store_id)->statistics.reserved_bytes + size_bytes;
  const uint64_t available_bytes =
      topology.FindStore(store_id)->record.reservable_bytes + held_bytes;
  if (required_bytes <= available_bytes) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "the best replica {}, and its store on {} lacks {} MiB to reserve its full size "
                   "again; delete another volume there, or raise that node's overcommit_ratio",
                   is_suspect ? "is suspect" : "has missed a resize", survivor.node_name,
                   DivideRoundingUp(required_bytes - available_bytes, kMiB));
}

}  // namespace walbd
