#include "replica/block_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <numeric>
#include <optional>
#include <string_view>
#include <utility>

#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/block_data.h"
#include "replica/damaged_block_decision.h"
#include "replica/log_matching.h"
#include "store/block_set.h"

namespace walbd {
namespace {

constexpr size_t kMaxPendingBatches = 192;
constexpr uint64_t kMaxScannedBlocks = 16384;  // For one batch, including the skipped ones.
constexpr Duration kCursorSaveInterval = 100ms;
constexpr Duration kMaxBatchDelay = 10s;
constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kSpaceCheckInterval = 100ms;
// A shorter run of changed blocks is cheaper to read than to look up in the source's allocation.
constexpr uint64_t kMinHoleRunBlocks = 256;
// Bounds what one write of holes adds to a checkpoint.
constexpr uint64_t kMaxDiscardBlocks = 65536;
constexpr size_t kMaxDiscardRanges = 128;  // It is charged as that many blocks.

void AddBlocksBelow(Roaring& blocks, const BlockList& list, uint64_t end_block) {
  for (const BlockRange& range : list.ranges) {
    if (range.first >= end_block) break;
    blocks.addRange(range.first, std::min(range.GetEnd(), end_block));
  }
}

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
        co_await core.context.GetPeers().Call(peer.store, std::move(request), kStatusTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    if (!reply->device_fault.empty()) {
      co_return MakeError(ErrorCode::kUnavailable, "the store at {} may have an intact copy: {}",
                          peer.store.address, reply->device_fault);
    }
  }
  co_return Status();
}

}  // namespace

BlockCopy::BlockCopy(ReplicaCore& core, Repairer& repairer, Member source, ResyncRecord& record,
                     CopyProgress& progress, const QuorumMonitor& quorum)
    : core_(core),
      repairer_(repairer),
      source_(std::move(source)),
      record_(record),
      progress_(progress),
      quorum_(quorum),
      copier_(core.log.CreateCopier()),
      min_commit_seq_(core.log.GetCommitSeq()),
      min_commit_epoch_(FindEpoch(core.log.GetEpochs(), min_commit_seq_).epoch),
      sources_(core, source_, min_commit_seq_) {}

BackgroundWork BlockCopy::GetWorkKind() const {
  return quorum_.IsQuorumLost() ? BackgroundWork::kUrgentCopy : BackgroundWork::kCopy;
}

ReadPriority BlockCopy::GetReadPriority() const {
  if (core_.context.GetStore().GetFormatVersion() < kFeatureFormatVersion) {
    return ReadPriority::kForeground;
  }
  return quorum_.IsQuorumLost() ? ReadPriority::kUrgent : ReadPriority::kBackground;
}

Task<Result<LogPosition>> BlockCopy::Run(bool has_lacked_space) {
  Status status;
  if (record_.start_seq > record_.GetProvenSeq()) status = co_await ListBlocks();
  if (status) status = co_await DiscardHoles(has_lacked_space ? 1 : kMinHoleRunBlocks);
  if (status) status = co_await CopyUntilOutOfSpace();
  if (!status) co_return std::unexpected(std::move(status.error()));
  std::vector<BlockRange> no_blocks;
  const Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(source_, std::move(no_blocks), min_commit_seq_);
  if (!reply) co_return std::unexpected(reply.error());
  co_return std::max(newest_position_, LogPosition{reply->commit_epoch, reply->commit_seq});
}

// The whole set is fetched first, because the source's record of changes keeps growing with
// entries that this replica gets from the log.
Task<Status> BlockCopy::ListBlocks() {
  bool is_incremental = true;
  for (uint64_t block = record_.cursor_block; block < core_.GetBlockCount();) {
    CopiedRange range = record_.FindCopiedRange(block);
    range.end_block = std::min(range.end_block, core_.GetBlockCount());
    const Result<bool> is_range_incremental = co_await ListBlocksOfRange(block, range);
    if (!is_range_incremental) co_return std::unexpected(is_range_incremental.error());
    is_incremental = is_incremental && *is_range_incremental;
    block = range.end_block;
  }
  core_.loop.CountEvent(is_incremental ? "replica.resync_incremental" : "replica.resync_full");
  blocks_to_copy_ |= own_blocks_;
  co_return Status();
}

Task<Result<bool>> BlockCopy::ListBlocksOfRange(uint64_t first_block, CopiedRange range) {
  bool is_incremental = true;
  for (uint64_t block = first_block; block < range.end_block;) {
    const ListBlocksRequest request{
        .min_commit_seq = record_.start_seq, .first_block = block, .changed_after_seq = range.seq};
    const Result<ListBlocksReply> reply = co_await ListSourceBlocks(request);
    if (!reply) co_return std::unexpected(reply.error());
    AddBlocksBelow(blocks_to_copy_, reply->blocks, range.end_block);
    is_incremental = is_incremental && reply->is_incremental;
    block = reply->blocks.end_block;
  }
  // A new replica may hold the blocks of the one that seeded it, which no record of changes covers.
  const bool lists_own_blocks = !is_incremental || range.seq == 0;
  for (uint64_t block = first_block; lists_own_blocks && block < range.end_block;) {
    const BlockList list = co_await core_.ListAllocatedBlocks(block);
    AddBlocksBelow(own_blocks_, list, range.end_block);
    block = list.end_block;
  }
  co_return is_incremental;
}

Task<Result<ListBlocksReply>> BlockCopy::ListSourceBlocks(ListBlocksRequest request) {
  request.replica_id = source_.replica_id;
  Result<ListBlocksReply> reply = co_await core_.CallPeer(source_, request);
  if (reply && !IsValidBlockList(reply->blocks, request.first_block, core_.GetBlockCount())) {
    co_return MakeError(ErrorCode::kCorruption, "block list from {} is out of range",
                        source_.store.address);
  }
  co_return reply;
}

// Holes come first, because the copies may need the extents that they free.
Task<Status> BlockCopy::DiscardHoles(uint64_t min_run_blocks) {
  Roaring candidates;
  for (auto block = FindNextBlock(blocks_to_copy_, 0); block;) {
    const BlockList runs =
        ListRanges(blocks_to_copy_, *block, core_.GetBlockCount(), kMaxBlockListRanges);
    for (const BlockRange& run : runs.ranges) {
      if (run.count >= min_run_blocks) AddRange(candidates, run);
    }
    block = FindNextBlock(blocks_to_copy_, runs.end_block);
    if (block) co_await Sleep(core_.loop, Duration::zero());
  }
  const Result<Roaring> holes = co_await FindSourceHoles(std::move(candidates));
  if (!holes) co_return std::unexpected(holes.error());
  if (holes->isEmpty()) co_return Status();
  // The writes of an earlier attempt must be checkpointed before the allocation is relied on.
  std::vector<BlockRange> no_blocks;
  co_await WriteBlocks(std::move(no_blocks), BlockData());
  for (auto block = FindNextBlock(*holes, 0); block;) {
    const BlockList allocated = co_await core_.ListAllocatedBlocks(*block);
    co_await DiscardBlocks(MakeBlockSet(allocated) & *holes);
    block = FindNextBlock(*holes, allocated.end_block);
  }
  blocks_to_copy_ -= *holes;
  co_return Status();
}

Task<Result<Roaring>> BlockCopy::FindSourceHoles(Roaring candidates) {
  for (auto block = FindNextBlock(candidates, 0); block;) {
    const ListBlocksRequest request{.min_commit_seq = min_commit_seq_, .first_block = *block};
    const Result<ListBlocksReply> reply = co_await ListSourceBlocks(request);
    if (!reply) co_return std::unexpected(reply.error());
    candidates -= MakeBlockSet(reply->blocks);
    block = FindNextBlock(candidates, reply->blocks.end_block);
  }
  co_return std::move(candidates);
}

Task<> BlockCopy::DiscardBlocks(Roaring blocks) {
  for (auto block = FindNextBlock(blocks, 0); block;) {
    const uint64_t end_block = std::min(*block + kMaxDiscardBlocks, core_.GetBlockCount());
    BlockList batch = ListRanges(blocks, *block, end_block, kMaxDiscardRanges);
    block = FindNextBlock(blocks, batch.end_block);
    const BackgroundScheduler::Permit permit = co_await core_.context.GetBackground().Acquire(
        GetWorkKind(), kMaxDiscardRanges * kBlockSize);
    BlockData data;
    data.checksums.resize(CountBlocks(batch.ranges), kHoleChecksum);
    co_await WriteBlocks(std::move(batch.ranges), std::move(data));
  }
}

// Batches that waited for space would keep their permits, which the store's other resyncs need.
Task<Status> BlockCopy::CopyUntilOutOfSpace() {
  std::optional<Status> result;
  Condition finished(core_.loop);
  TaskGroup tasks;
  tasks.Spawn(RunCopy(result, finished));
  while (!result) {
    if (copier_->IsWaitingForSpace()) {
      core_.loop.CountEvent("replica.resync_out_of_space");
      co_return MakeError(ErrorCode::kNoSpace, "the store has no free extent");
    }
    co_await finished.Wait(kSpaceCheckInterval);
  }
  co_return std::move(*result);
}

Task<> BlockCopy::RunCopy(std::optional<Status>& result, Condition& finished) {
  result = co_await CopyBlocks();
  finished.NotifyAll();
}

Task<Status> BlockCopy::CopyBlocks() {
  progress_.remaining_blocks = blocks_to_copy_.cardinality();
  progress_.initial_blocks = progress_.remaining_blocks;
  progress_.start_time = core_.loop.GetTime();
  progress_.total_blocks = std::max(progress_.total_blocks, progress_.remaining_blocks);
  struct PendingBatch {
    Future<Status> result;
    uint64_t end_block = 0;
    uint64_t scanned_count = 0;
  };
  std::deque<PendingBatch> pending;
  TaskGroup batches;
  auto position = blocks_to_copy_.begin();
  const auto end = blocks_to_copy_.end();
  while (position != end || !pending.empty()) {
    if (position == end || pending.size() == kMaxPendingBatches ||
        (!pending.empty() && pending.front().result.IsReady())) {
      Status status = co_await pending.front().result;
      co_await Sleep(core_.loop, Duration::zero());  // Lets the batch's task finish.
      if (!status) co_return status;
      progress_.remaining_blocks -= pending.front().scanned_count;
      SaveCursor(pending.front().end_block);
      pending.pop_front();
      continue;
    }
    if (core_.overruns.IsTooSlow(core_.loop.GetTime())) co_await WaitForCommittedEntries();
    PendingBatch& batch = pending.emplace_back();
    std::vector<BlockRange> ranges;
    uint64_t block_count = 0;
    const uint64_t max_block_count = core_.context.GetBackground().GetBatchBlocks(GetWorkKind());
    for (; position != end && block_count < max_block_count &&
           batch.scanned_count < kMaxScannedBlocks;
         ++position, ++batch.scanned_count) {
      batch.end_block = uint64_t{*position} + 1;
      if (copier_->IsOverwritten(*position)) continue;
      AppendBlock(ranges, *position);
      ++block_count;
    }
    BackgroundScheduler::Permit permit =
        co_await core_.context.GetBackground().Acquire(GetWorkKind(), block_count * kBlockSize);
    batches.Spawn(CopyBatch(std::move(ranges), std::move(permit), batch.result.MakeCallback()));
  }
  co_return Status();
}

// Gives the log priority over the copy: a log that falls too far behind restarts the resync, which
// adds to the copy's work. The seq is fixed, so a constant lag only slows the copy down.
Task<> BlockCopy::WaitForCommittedEntries() {
  auto has_entries = [this, seq = core_.known_commit_seq] {
    return core_.log.GetLastPosition().seq >= std::min(seq, core_.known_commit_seq);
  };
  co_await core_.WaitUntil(has_entries, kMaxBatchDelay);
}

Task<> BlockCopy::CopyBatch(std::vector<BlockRange> ranges, BackgroundScheduler::Permit /*permit*/,
                            Callback<Status> done) {
  if (HoldsAnyBlock(ranges)) {
    Result<std::vector<BlockRange>> differing = co_await FindDifferingBlocks(std::move(ranges));
    if (!differing) co_return done(std::unexpected(std::move(differing.error())));
    ranges = std::move(*differing);
  }
  // Even an empty write waits for a checkpoint: a block that compared equal may have been copied by
  // an earlier attempt that did not wait for one.
  if (ranges.empty()) {
    co_await WriteBlocks(std::move(ranges), BlockData());
    co_return done(Status());
  }
  // The source supplies what a helper does not.
  if (const Member* helper = sources_.SelectHelper()) {
    Result<std::vector<BlockRange>> remaining = co_await CopyIntactBlocks(*helper, ranges);
    if (remaining) ranges = std::move(*remaining);
    if (ranges.empty()) co_return done(Status());
  }
  Result<std::vector<BlockRange>> damaged = co_await CopyIntactBlocks(source_, std::move(ranges));
  if (!damaged) co_return done(std::unexpected(std::move(damaged.error())));
  if (damaged->empty()) co_return done(Status());
  core_.loop.CountEvent("replica.resync_source_damaged");
  done(co_await CopyDamagedBlocks(std::move(*damaged)));
}

// Storing a block as damaged may overwrite its last good copy, because the copy set is a superset,
// or let the controller replace the voter that has it. A peer's failure for another block, or at
// another time, says nothing about its copy of this one.
Task<Status> BlockCopy::CopyDamagedBlocks(std::vector<BlockRange> ranges) {
  Status status;
  std::vector<Member> damaged_peers(1, source_);
  bool omits_voter = false;
  for (const Member& peer : core_.GetPeers()) {
    if (peer.role == MemberRole::kLearner || peer.replica_id == source_.replica_id) continue;
    Result<std::vector<BlockRange>> damaged = co_await CopyIntactBlocks(peer, ranges);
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
                       ranges.front().first, source_.store.address, peer.store.address,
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

Task<Result<std::vector<BlockRange>>> BlockCopy::KeepDoubtfulBlocks(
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
  copier_->WriteDoubtful(std::move(marked_ranges), std::move(data), written.MakeCallback());
  co_await written;
  const BlockData kept_data = co_await core_.ReadBlocks(kept_ranges);
  repairer_.AddDamagedBlocks(kept_ranges, kept_data);
  co_return lost_ranges;
}

// The voter with the intact copies must stay a member. Only a learner can replace it, so a learner
// never defers, and none may have finished its first resync.
Task<bool> BlockCopy::CanDeferBlocks() {
  const std::vector<Member> members = core_.metadata.layout.members;
  for (const Member& member : members) {
    if (member.role == MemberRole::kVoter) continue;
    if (member.role != MemberRole::kLearner || member.replica_id == core_.GetReplicaId()) {
      co_return false;
    }
    const bool is_empty = co_await IsEmptyOrSuspect(member);
    if (!is_empty) co_return false;
  }
  co_return true;
}

Task<> BlockCopy::WriteDamagedBlocks(std::vector<BlockRange> ranges, bool is_deferred) {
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
    position = std::max(position, {min_commit_epoch_, min_commit_seq_});
    core_.SaveMetadata();
    co_await core_.WaitUntilDurable();
  }
  co_await WriteBlocks(ranges, std::move(data));
  if (!is_deferred) co_return;
  // The repairer counts a block as deferred only once the store has its mark.
  for (const uint64_t block : ExpandRanges(ranges)) repairer_.AddBlock(block);
}

// The peer compares, because its salt never leaves its store.
Task<Result<std::vector<BlockRange>>> BlockCopy::KeepMatchingBlocks(Member peer,
                                                                    std::vector<BlockRange> ranges,
                                                                    CopyComparison& comparison) {
  const uint64_t read_error_count = core_.context.GetStore().GetReadErrorCount();
  const BlockData own_data = co_await core_.ReadBlocks(ranges);
  const bool has_read_error = core_.context.GetStore().GetReadErrorCount() != read_error_count;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::vector<BlockRange> unmatched;
  uint64_t matched_commit_seq = min_commit_seq_;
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
    HashBlocksRequest request = MakeCandidateRequest(peer, min_commit_seq_, blocks[index], content);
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
  const std::vector<BlockRange> no_blocks;
  const Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(peer, no_blocks, matched_commit_seq);
  if (!reply) co_return std::unexpected(reply.error());
  newest_position_ = std::max(newest_position_, {reply->commit_epoch, reply->commit_seq});
  co_await WriteBlocks(no_blocks, BlockData());
  co_return unmatched;
}

Task<Result<std::vector<BlockRange>>> BlockCopy::FindChangedBlocks(std::vector<BlockRange> ranges) {
  std::vector<BlockRange> changed_ranges;
  Roaring page_blocks;
  uint64_t page_end_block = 0;
  for (const uint64_t block : ExpandRanges(ranges)) {
    if (block >= page_end_block) {
      const ListBlocksRequest request{.min_commit_seq = record_.start_seq,
                                      .first_block = block,
                                      .changed_after_seq = record_.base.seq};
      const Result<ListBlocksReply> reply = co_await ListSourceBlocks(request);
      if (!reply) co_return std::unexpected(reply.error());
      if (!reply->is_incremental) co_return ranges;
      page_blocks = MakeBlockSet(reply->blocks);
      page_end_block = reply->blocks.end_block;
    }
    if (page_blocks.contains(static_cast<uint32_t>(block))) AppendBlock(changed_ranges, block);
  }
  co_return changed_ranges;
}

Task<Result<std::vector<BlockRange>>> BlockCopy::CopyIntactBlocks(Member peer,
                                                                  std::vector<BlockRange> ranges) {
  Result<ReadBlocksReply> reply = co_await sources_.ReadBlocks(peer, ranges, GetReadPriority());
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  newest_position_ = std::max(newest_position_, {reply->commit_epoch, reply->commit_seq});
  PartitionedBlocks blocks = PartitionByDamage(ranges, std::move(reply->data));
  if (!blocks.intact_ranges.empty()) {
    co_await WriteBlocks(std::move(blocks.intact_ranges), std::move(blocks.intact_data));
  }
  co_return std::move(blocks.damaged_ranges);
}

Task<> BlockCopy::WriteBlocks(std::vector<BlockRange> ranges, BlockData data) {
  Future<> written;
  copier_->Write(std::move(ranges), std::move(data), written.MakeCallback());
  co_await written;
}

// Returns whether waiting for `peer`, which failed with `code`, is pointless. After a forced
// recovery two empty replicas resync at once, and must not wait for each other.
Task<bool> BlockCopy::HasNoCopy(Member peer, ErrorCode code) {
  if (code == ErrorCode::kNotFound) co_return true;
  if (record_.base.seq != 0) co_return false;
  co_return co_await IsEmptyOrSuspect(std::move(peer));
}

Task<bool> BlockCopy::IsEmptyOrSuspect(Member peer) {
  GetStatusRequest request;
  request.replica_ids.emplace(1, peer.replica_id);
  const Result<GetStatusReply> reply =
      co_await core_.context.GetPeers().Call(peer.store, std::move(request), kStatusTimeout);
  if (!reply) co_return false;
  co_return std::ranges::all_of(reply->replicas, [](const ReplicaStatus& replica) {
    return replica.state == ReplicaState::kSuspect ||
           (replica.state == ReplicaState::kResyncing && replica.last_position.seq == 0);
  });
}

bool BlockCopy::HoldsAnyBlock(const std::vector<BlockRange>& ranges) const {
  return std::ranges::any_of(ExpandRanges(ranges), [this](uint64_t block) {
    return own_blocks_.contains(static_cast<uint32_t>(block));
  });
}

Task<Result<std::vector<BlockRange>>> BlockCopy::FindDifferingBlocks(
    std::vector<BlockRange> ranges) {
  HashBlocksRequest request;
  request.replica_id = source_.replica_id;
  request.min_commit_seq = min_commit_seq_;
  request.ranges = ranges;
  request.priority = GetReadPriority();
  const Result<HashBlocksReply> reply = co_await core_.CallPeer(source_, std::move(request));
  if (!reply) co_return std::unexpected(reply.error());
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  if (reply->hashes.size() != blocks.size()) {
    co_return MakeError(ErrorCode::kCorruption, "malformed hashes from {}", source_.store.address);
  }
  const BlockData own_data = co_await core_.ReadBlocks(std::move(ranges));
  const std::vector<std::optional<Hash128>> own_hashes = HashBlocks(own_data);
  std::vector<BlockRange> differing;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!own_hashes[index] || own_hashes[index] != reply->hashes[index]) {
      AppendBlock(differing, blocks[index]);
    }
  }
  if (CountBlocks(differing) < blocks.size()) core_.loop.CountEvent("replica.resync_hash_matched");
  co_return differing;
}

void BlockCopy::SaveCursor(uint64_t cursor_block) {
  record_.cursor_block = cursor_block;
  if (progress_.unavailable_block < cursor_block) {
    progress_.unavailable_block.reset();
    progress_.logged_wait_reasons.clear();
  }
  if (core_.loop.GetTime() - cursor_save_time_ < kCursorSaveInterval) return;
  cursor_save_time_ = core_.loop.GetTime();
  core_.SaveMetadata();
}

}  // namespace walbd
