#include "replica/damaged_block_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <string_view>
#include <utility>

#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/block_data.h"
#include "replica/damaged_block_decision.h"
#include "store/block_set.h"

namespace walbd {
namespace {

HashBlocksRequest MakeCandidateRequest(const Member& peer, uint64_t min_commit_seq, uint64_t block,
                                       ByteSpan content) {
  HashBlocksRequest request;
  request.replica_id = peer.replica_id;
  request.min_commit_seq = min_commit_seq;
  AppendBlock(request.ranges, block);
  request.candidate_block.assign(content.begin(), content.end());
  return request;
}

// Fails unless each of `peers` reads each block of `ranges` without an error, and finds it damaged.
// If `peers` omits a voter, it also fails for a deferred block, which that voter may have intact.
Task<Status> ConfirmDamage(ReplicaCore& core, std::vector<Member> peers,
                           std::vector<BlockRange> ranges, bool omits_voter) {
  // Only a reply to a candidate reports read errors. This one matches no guest's block.
  std::vector<uint8_t> candidate(kBlockSize);
  const uint64_t replica_id = core.GetReplicaId();
  std::memcpy(candidate.data(), &replica_id, sizeof(replica_id));
  for (const uint64_t block : ExpandRanges(ranges)) {
    for (const Member& peer : peers) {
      HashBlocksRequest request = MakeCandidateRequest(peer, 0, block, candidate);
      const Result<HashBlocksReply> reply = co_await core.CallPeer(peer, std::move(request));
      if (!reply) co_return std::unexpected(reply.error());
      std::string_view state;
      if (omits_voter && reply->unchanged_after_seq != 0) state = "deferred";
      if (reply->is_doubtful) state = "doubtful";
      if (reply->has_read_error) state = "unreadable";
      if (reply->hashes.size() == 1 && reply->hashes.front()) state = "intact again";
      if (state.empty()) continue;
      co_return MakeError(ErrorCode::kUnavailable,
                          "no peer has supplied block {}, which is {} at {}", block, state,
                          peer.store.address);
    }
  }
  co_return Status();
}

// A device that fails every read reports intact blocks as damaged.
Task<Status> CheckDevicesAreReadable(ReplicaCore& core, std::vector<Member> peers) {
  for (const Member& peer : peers) {
    GetStatusRequest request;
    request.replica_ids.emplace(1, peer.replica_id);
    const Result<GetStatusReply> reply =
        co_await core.context.GetPeers().Call(peer.store, std::move(request), kPeerStatusTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    if (!reply->device_fault.empty()) {
      co_return MakeError(ErrorCode::kUnavailable, "the store at {} may have an intact copy: {}",
                          peer.store.address, reply->device_fault);
    }
  }
  co_return Status();
}

}  // namespace

// Storing a block as damaged may overwrite its last good copy, because the copy set is a superset,
// or let the controller replace the voter that has it. A peer's failure for another block, or at
// another time, says nothing about its copy of this one.
Task<Status> DamagedBlockCopy::CopyDamagedBlocks(std::vector<BlockRange> ranges) {
  Status status;
  std::vector<Member> damaged_peers(1, session_.GetSource());
  bool omits_voter = false;
  for (const Member& peer : core_.GetPeers()) {
    if (peer.role == MemberRole::kLearner || peer.replica_id == session_.GetSource().replica_id)
      continue;
    Result<std::vector<BlockRange>> damaged = co_await session_.CopyIntactBlocks(peer, ranges);
    if (damaged) {
      ranges = std::move(*damaged);
      if (ranges.empty()) co_return Status();
      damaged_peers.push_back(peer);
      continue;
    }
    omits_voter = true;
    const bool has_no_copy = co_await HasNoCopy(peer, damaged.error().code);
    if (has_no_copy) continue;
    status = MakeError(ErrorCode::kUnavailable, "block {} is damaged at {}, and {} failed: {}",
                       ranges.front().first, session_.GetSource().store.address, peer.store.address,
                       damaged.error().message);
  }
  // A block that is copied only because the log is unproven is kept if no peer supplies it.
  if (record_.IsBaseUnproven()) {
    Result<std::vector<BlockRange>> changed = co_await FindChangedBlocks(std::move(ranges));
    if (!changed) co_return std::unexpected(std::move(changed.error()));
    ranges = std::move(*changed);
    if (ranges.empty()) co_return Status();
  }
  const Member* member = core_.metadata.layout.FindMember(core_.GetReplicaId());
  CopyComparison comparison{.is_voter = member != nullptr && member->role == MemberRole::kVoter};
  if (!status) comparison.can_defer = co_await CanDeferBlocks();
  for (const Member& peer : damaged_peers) {
    Result<std::vector<BlockRange>> unmatched =
        co_await KeepMatchingBlocks(peer, ranges, comparison);
    if (!unmatched) co_return std::unexpected(std::move(unmatched.error()));
    ranges = std::move(*unmatched);
    if (ranges.empty()) co_return Status();
  }
  // A finished replacement lets the controller delete a copy that may become readable again.
  if (status && !comparison.is_voter) {
    status = co_await ConfirmDamage(core_, damaged_peers, ranges, omits_voter);
    if (status) status = co_await CheckDevicesAreReadable(core_, damaged_peers);
  }
  bool is_deferred = comparison.can_defer;
  for (const uint64_t block : ExpandRanges(ranges)) {
    const bool is_outdated = comparison.outdated_blocks.contains(block);
    if (!is_outdated) is_deferred = false;
    if (status && !is_outdated && comparison.intact_blocks.contains(block) &&
        core_.context.GetStore().GetFormatVersion() < kFeatureFormatVersion) {
      status = MakeError(ErrorCode::kUnavailable,
                         "no peer has supplied block {}, and its only intact copy can be kept as "
                         "doubtful only from format version {} on",
                         block, kFeatureFormatVersion);
    }
    if (status && comparison.unreadable_blocks.contains(block)) {
      status = MakeError(ErrorCode::kUnavailable,
                         "no peer has supplied block {}, which is unreadable in this store", block);
    }
  }
  if (!status && !is_deferred) {
    progress_.unavailable_block = ranges.front().first;
    if (progress_.logged_wait_reasons.insert(status.error().message).second) {
      spdlog::warn("volume {}: the resync of replica {:016x} waits: {}", core_.metadata.layout.name,
                   core_.GetReplicaId(), status.error().message);
    }
    co_return status;
  }
  if (comparison.may_have_intact_peer_copy) is_deferred = true;
  Result<std::vector<BlockRange>> lost = co_await KeepDoubtfulBlocks(std::move(ranges), comparison);
  if (!lost) co_return std::unexpected(std::move(lost.error()));
  if (!lost->empty()) co_await WriteDamagedBlocks(std::move(*lost), is_deferred);
  co_return Status();
}

Task<Result<std::vector<BlockRange>>> DamagedBlockCopy::KeepDoubtfulBlocks(
    std::vector<BlockRange> ranges, const CopyComparison& comparison) {
  std::vector<BlockRange> kept_ranges;
  std::vector<BlockRange> marked_ranges;
  std::vector<BlockRange> lost_ranges;
  for (const uint64_t block : ExpandRanges(ranges)) {
    const bool needs_mark =
        comparison.intact_blocks.contains(block) && !comparison.outdated_blocks.contains(block);
    if (needs_mark) AppendBlock(marked_ranges, block);
    const bool is_kept = needs_mark || comparison.doubtful_blocks.contains(block);
    AppendBlock(is_kept ? kept_ranges : lost_ranges, block);
  }
  if (kept_ranges.empty()) co_return lost_ranges;
  BlockData data = co_await core_.ReadBlocks(marked_ranges);
  if (std::ranges::count(data.checksums, kHoleChecksum) > 0) {
    co_return MakeError(ErrorCode::kUnavailable, "the own copy of a block from {} on has changed",
                        marked_ranges.front().first);
  }
  core_.loop.CountEvent("replica.resync_block_doubtful");
  // The DamageRecord is durable before the marks are.
  for (const uint64_t block : ExpandRanges(kept_ranges)) repairer_.AddBlock(block);
  core_.metadata.has_doubtful_marks = true;
  core_.SaveMetadata();
  co_await core_.WaitUntilDurable();
  Future<> written;
  session_.GetCopier().WriteDoubtful(std::move(marked_ranges), std::move(data),
                                     written.MakeCallback());
  co_await written;
  const BlockData kept_data = co_await core_.ReadBlocks(kept_ranges);
  repairer_.AddDamagedBlocks(kept_ranges, kept_data);
  co_return lost_ranges;
}

// The voter with the intact copies must stay a member. Only a learner can replace it, so a learner
// never defers, and none may have finished its first resync.
Task<bool> DamagedBlockCopy::CanDeferBlocks() {
  const std::vector<Member> members = core_.metadata.layout.members;
  for (const Member& member : members) {
    if (member.role == MemberRole::kVoter) continue;
    if (member.role != MemberRole::kLearner || member.replica_id == core_.GetReplicaId()) {
      co_return false;
    }
    const bool is_empty = co_await core_.IsPeerEmptyOrSuspect(member);
    if (!is_empty) co_return false;
  }
  co_return true;
}

Task<> DamagedBlockCopy::WriteDamagedBlocks(std::vector<BlockRange> ranges, bool is_deferred) {
  BlockData data;
  data.checksums.resize(CountBlocks(ranges), kHoleChecksum);
  data.damaged_indexes.resize(data.checksums.size());
  std::iota(data.damaged_indexes.begin(), data.damaged_indexes.end(), 0);
  repairer_.AddDamagedBlocks(ranges, data);
  data = MaterializeDamage(data);
  if (is_deferred) {
    core_.loop.CountEvent("replica.resync_block_deferred");
    std::ranges::fill(data.checksums, kDeferredBlockChecksum);
    // Every later entry is in this replica's log, and overwrites the mark of a block that it
    // covers.
    LogPosition& position = core_.metadata.deferral_position;
    position = std::max(position, session_.GetMinCommitPosition());
    core_.SaveMetadata();
    co_await core_.WaitUntilDurable();
  }
  co_await session_.WriteBlocks(ranges, std::move(data));
  if (!is_deferred) co_return;
  // The repairer counts a block as deferred only once the store has its mark.
  for (const uint64_t block : ExpandRanges(ranges)) repairer_.AddBlock(block);
}

// The peer compares, because its salt never leaves its store.
Task<Result<std::vector<BlockRange>>> DamagedBlockCopy::KeepMatchingBlocks(
    Member peer, std::vector<BlockRange> ranges, CopyComparison& comparison) {
  const uint64_t read_error_count = core_.context.GetStore().GetReadErrorCount();
  const BlockData own_data = co_await core_.ReadBlocks(ranges);
  const bool has_read_error = core_.context.GetStore().GetReadErrorCount() != read_error_count;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::vector<BlockRange> unmatched;
  uint64_t matched_commit_seq = session_.GetMinCommitPosition().seq;
  const Buffer zeros = Buffer::AllocateZeroed(kBlockSize);
  for (size_t index = 0, offset = 0; index < blocks.size(); ++index) {
    const bool has_data = own_data.checksums[index] != kHoleChecksum;
    const ByteSpan content =
        has_data ? own_data.payload.span().subspan(offset, kBlockSize) : zeros.span();
    if (has_data) offset += kBlockSize;
    // After a read error, the own copy may still be intact.
    const bool is_damaged = std::ranges::binary_search(own_data.damaged_indexes, index);
    if (!has_data && !is_damaged && !comparison.is_voter && !comparison.can_defer) {
      AppendBlock(unmatched, blocks[index]);
      continue;
    }
    HashBlocksRequest request =
        MakeCandidateRequest(peer, session_.GetMinCommitPosition().seq, blocks[index], content);
    const Result<HashBlocksReply> reply = co_await core_.CallPeer(peer, std::move(request));
    if (!reply) co_return std::unexpected(reply.error());
    const bool has_hash = reply->hashes.size() == 1 && reply->hashes.front();
    const bool is_equal = has_hash && reply->hashes.front() == ComputeHash128(content);
    const PeerBlockReport report{
        .is_equal = is_equal,
        .is_different = reply->is_candidate_different || (has_data && has_hash && !is_equal),
        .is_unchanged =
            reply->unchanged_after_seq != 0 && reply->unchanged_after_seq <= record_.base.seq,
        .may_be_intact = reply->has_read_error || (has_hash && !is_equal)};
    OwnCopyState own_copy = has_data ? OwnCopyState::kIntact : OwnCopyState::kHole;
    if (is_damaged) own_copy = has_read_error ? OwnCopyState::kUnreadable : OwnCopyState::kDamaged;
    if (is_damaged && core_.IsBlockDeferred(blocks[index])) own_copy = OwnCopyState::kDeferred;
    const DamagedBlockDecision decision = DecideDamagedBlock(own_copy, report);
    if (decision == DamagedBlockDecision::kKeep) {
      matched_commit_seq = std::max(matched_commit_seq, reply->commit_seq);
      continue;
    }
    AppendBlock(unmatched, blocks[index]);
    if (own_copy == OwnCopyState::kDeferred || report.may_be_intact) {
      comparison.may_have_intact_peer_copy = true;
    }
    if (has_data) comparison.intact_blocks.insert(blocks[index]);
    if (own_data.FindDoubtfulContent(static_cast<uint32_t>(index)) != nullptr) {
      comparison.doubtful_blocks.insert(blocks[index]);
    }
    if (decision == DamagedBlockDecision::kOutdated)
      comparison.outdated_blocks.insert(blocks[index]);
    if (decision == DamagedBlockDecision::kUnreadable)
      comparison.unreadable_blocks.insert(blocks[index]);
  }
  if (CountBlocks(unmatched) == blocks.size()) co_return unmatched;
  core_.loop.CountEvent("replica.resync_stored_hash_matched");
  // A kept block may be a copy by an earlier attempt: newer than the log, and not checkpointed.
  const Status included = co_await session_.IncludeCommitPosition(peer, matched_commit_seq);
  if (!included) co_return std::unexpected(included.error());
  const std::vector<BlockRange> no_blocks;
  co_await session_.WriteBlocks(no_blocks, BlockData());
  co_return unmatched;
}

Task<Result<std::vector<BlockRange>>> DamagedBlockCopy::FindChangedBlocks(
    std::vector<BlockRange> ranges) {
  std::vector<BlockRange> changed_ranges;
  Roaring page_blocks;
  uint64_t page_end_block = 0;
  for (const uint64_t block : ExpandRanges(ranges)) {
    if (block >= page_end_block) {
      const ListBlocksRequest request{.min_commit_seq = record_.start_seq,
                                      .first_block = block,
                                      .changed_after_seq = record_.base.seq};
      const Result<ListBlocksReply> reply = co_await session_.ListSourceBlocks(request);
      if (!reply) co_return std::unexpected(reply.error());
      if (!reply->is_incremental) co_return ranges;
      page_blocks = MakeBlockSet(reply->blocks);
      page_end_block = reply->blocks.end_block;
    }
    if (page_blocks.contains(static_cast<uint32_t>(block))) AppendBlock(changed_ranges, block);
  }
  co_return changed_ranges;
}

// Returns whether waiting for `peer`, which failed with `code`, is pointless. After a forced
// recovery two empty replicas resync at once, and must not wait for each other.
Task<bool> DamagedBlockCopy::HasNoCopy(Member peer, ErrorCode code) {
  if (code == ErrorCode::kNotFound) co_return true;
  if (record_.base.seq != 0) co_return false;
  co_return co_await core_.IsPeerEmptyOrSuspect(std::move(peer));
}

}  // namespace walbd
