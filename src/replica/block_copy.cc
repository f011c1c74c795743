#include "replica/block_copy.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "protocol/validation.h"
#include "replica/block_data.h"

namespace walbd {
namespace {

constexpr size_t kMaxPendingBatches = 192;
constexpr uint64_t kMaxScannedBlocks = 16384;  // For one batch, including the skipped ones.
constexpr Duration kCursorSaveInterval = 100ms;
constexpr Duration kMaxBatchDelay = 10s;
constexpr Duration kSpaceCheckInterval = 100ms;
// A shorter run of changed blocks is cheaper to read than to look up in the source's allocation.
constexpr uint64_t kMinHoleRunBlocks = 256;

}  // namespace

BlockCopy::BlockCopy(ReplicaCore& core, Repairer& repairer, Member source, ResyncRecord& record,
                     CopyProgress& progress, const QuorumMonitor& quorum)
    : core_(core),
      record_(record),
      progress_(progress),
      session_(core, std::move(source), quorum),
      plan_(core, session_, record, progress),
      damaged_copy_(core, session_, repairer, record, progress) {}

Task<Result<LogPosition>> BlockCopy::Run(bool has_lacked_space) {
  Status status;
  if (record_.start_seq > record_.GetProvenSeq()) status = co_await plan_.ListBlocks();
  if (status) status = co_await plan_.DiscardHoles(has_lacked_space ? 1 : kMinHoleRunBlocks);
  if (status) status = co_await CopyUntilOutOfSpace();
  if (status) {
    status = co_await session_.IncludeCommitPosition(session_.GetSource(),
                                                     session_.GetMinCommitPosition().seq);
  }
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return session_.GetNewestPosition();
}

// Batches that waited for space would keep their permits, which the store's other resyncs need.
Task<Status> BlockCopy::CopyUntilOutOfSpace() {
  std::optional<Status> result;
  Condition finished(core_.loop);
  TaskGroup tasks;
  tasks.Spawn(RunCopy(result, finished));
  while (!result) {
    if (session_.GetCopier().IsWaitingForSpace()) {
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
  progress_.remaining_blocks = plan_.GetBlocksToCopy().cardinality();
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
  auto position = plan_.GetBlocksToCopy().begin();
  const auto end = plan_.GetBlocksToCopy().end();
  while (position != end || !pending.empty()) {
    if (position == end || pending.size() == kMaxPendingBatches ||
        (!pending.empty() && pending.front().result.IsReady())) {
      Status status = co_await pending.front().result;
      co_await Sleep(core_.loop, Duration::zero());  // Lets the batch's task finish.
      if (!status) co_return status;
      progress_.RecordCopiedBlocks(pending.front().scanned_count);
      SaveCursor(pending.front().end_block);
      pending.pop_front();
      continue;
    }
    if (core_.overruns.IsTooSlow(core_.loop.GetTime())) co_await WaitForCommittedEntries();
    PendingBatch& batch = pending.emplace_back();
    std::vector<BlockRange> ranges;
    uint64_t block_count = 0;
    const uint64_t max_block_count =
        core_.context.GetBackground().GetBatchBlocks(session_.GetWorkKind());
    for (; position != end && block_count < max_block_count &&
           batch.scanned_count < kMaxScannedBlocks;
         ++position, ++batch.scanned_count) {
      batch.end_block = uint64_t{*position} + 1;
      if (session_.GetCopier().IsOverwritten(*position)) continue;
      AppendBlock(ranges, *position);
      ++block_count;
    }
    BackgroundScheduler::Permit permit = co_await core_.context.GetBackground().Acquire(
        session_.GetWorkKind(), block_count * kBlockSize);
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
  if (plan_.HoldsAnyBlock(ranges)) {
    Result<std::vector<BlockRange>> differing = co_await FindDifferingBlocks(std::move(ranges));
    if (!differing) co_return done(std::unexpected(std::move(differing.error())));
    ranges = std::move(*differing);
  }
  // Even an empty write waits for a checkpoint: a block that compared equal may have been copied by
  // an earlier attempt that did not wait for one.
  if (ranges.empty()) {
    co_await session_.WriteBlocks(std::move(ranges), BlockData());
    co_return done(Status());
  }
  // The source supplies what a helper does not.
  if (const Member* helper = session_.SelectHelper()) {
    Result<std::vector<BlockRange>> remaining = co_await session_.CopyIntactBlocks(*helper, ranges);
    if (remaining) ranges = std::move(*remaining);
    if (ranges.empty()) co_return done(Status());
  }
  Result<std::vector<BlockRange>> damaged =
      co_await session_.CopyIntactBlocks(session_.GetSource(), std::move(ranges));
  if (!damaged) co_return done(std::unexpected(std::move(damaged.error())));
  if (damaged->empty()) co_return done(Status());
  core_.loop.CountEvent("replica.resync_source_damaged");
  done(co_await damaged_copy_.CopyDamagedBlocks(std::move(*damaged)));
}

Task<Result<std::vector<BlockRange>>> BlockCopy::FindDifferingBlocks(
    std::vector<BlockRange> ranges) {
  HashBlocksRequest request;
  request.replica_id = session_.GetSource().replica_id;
  request.min_commit_seq = session_.GetMinCommitPosition().seq;
  request.ranges = ranges;
  request.priority = session_.GetReadPriority();
  const Result<HashBlocksReply> reply =
      co_await core_.CallPeer(session_.GetSource(), std::move(request));
  if (!reply) co_return std::unexpected(reply.error());
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  if (reply->hashes.size() != blocks.size()) {
    co_return MakeError(ErrorCode::kCorruption, "malformed hashes from {}",
                        session_.GetSource().store.address);
  }
  const BlockData own_data = co_await core_.ReadBlocks(std::move(ranges));
  const std::vector<std::optional<Hash128>> own_hashes = HashBlocks(own_data);
  std::vector<BlockRange> differing;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!own_hashes[index] || own_hashes[index] != reply->hashes[index]) {
      AppendBlock(differing, blocks[index]);
    }
  }
  if (CountBlocks(differing) == blocks.size()) co_return differing;
  core_.loop.CountEvent("replica.resync_hash_matched");
  // A kept block is as new as the source's.
  if (reply->commit_seq > core_.log.GetStableSeq()) {
    const Status included =
        co_await session_.IncludeCommitPosition(session_.GetSource(), reply->commit_seq);
    if (!included) co_return std::unexpected(included.error());
  }
  co_return differing;
}

void BlockCopy::SaveCursor(uint64_t cursor_block) {
  record_.cursor_block = cursor_block;
  if (progress_.unavailable_block < cursor_block) {
    progress_.unavailable_block.reset();
    progress_.logged_wait_reasons.clear();
  }
  // The last cursor makes the replica a complete copy, which a forced recovery may need.
  const bool is_last = cursor_block >= core_.GetBlockCount();
  if (!is_last && core_.loop.GetTime() - cursor_save_time_ < kCursorSaveInterval) return;
  cursor_save_time_ = core_.loop.GetTime();
  core_.SaveMetadata();
}

}  // namespace walbd
