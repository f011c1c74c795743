#include "replica/copy_plan.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"
#include "replica/block_data.h"
#include "store/block_set.h"

namespace walbd {
namespace {

// Bounds what one write of holes adds to a checkpoint.
constexpr uint64_t kMaxDiscardBlocks = 65536;
constexpr size_t kMaxDiscardRanges = 128;  // It is charged as that many blocks.

void AddBlocksBelow(Roaring& blocks, const BlockList& list, uint64_t end_block) {
  for (const BlockRange& range : list.ranges) {
    if (range.first >= end_block) break;
    blocks.addRange(range.first, std::min(range.GetEnd(), end_block));
  }
}

}  // namespace

// The whole set is fetched first, because the source's record of changes keeps growing with
// entries that this replica gets from the log.
Task<Status> CopyPlan::ListBlocks() {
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

Task<Result<bool>> CopyPlan::ListBlocksOfRange(uint64_t first_block, CopiedRange range) {
  bool is_incremental = true;
  for (uint64_t block = first_block; block < range.end_block;) {
    const ListBlocksRequest request{
        .min_commit_seq = record_.start_seq, .first_block = block, .changed_after_seq = range.seq};
    const Result<ListBlocksReply> reply = co_await session_.ListSourceBlocks(request);
    if (!reply) co_return std::unexpected(reply.error());
    AddBlocksBelow(blocks_to_copy_, reply->blocks, range.end_block);
    is_incremental = is_incremental && reply->is_incremental;
    block = reply->blocks.end_block;
    progress_.RecordStep();
  }
  // A new replica may hold the blocks of the one that seeded it, which no record of changes covers.
  const bool lists_own_blocks = !is_incremental || range.seq == 0;
  for (uint64_t block = first_block; lists_own_blocks && block < range.end_block;) {
    const BlockList list = co_await core_.ListAllocatedBlocks(block);
    AddBlocksBelow(own_blocks_, list, range.end_block);
    block = list.end_block;
    progress_.RecordStep();
  }
  co_return is_incremental;
}

// Holes come first, because the copies may need the extents that they free.
Task<Status> CopyPlan::DiscardHoles(uint64_t min_run_blocks) {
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
  const Status included = co_await session_.IncludeCommitPosition(
      session_.GetSource(), session_.GetMinCommitPosition().seq);
  if (!included) co_return included;
  // The writes of an earlier attempt must be checkpointed before the allocation is relied on.
  std::vector<BlockRange> no_blocks;
  co_await session_.WriteBlocks(std::move(no_blocks), BlockData());
  for (auto block = FindNextBlock(*holes, 0); block;) {
    const BlockList allocated = co_await core_.ListAllocatedBlocks(*block);
    co_await DiscardBlocks(MakeBlockSet(allocated) & *holes);
    block = FindNextBlock(*holes, allocated.end_block);
    progress_.RecordStep();
  }
  blocks_to_copy_ -= *holes;
  co_return Status();
}

Task<Result<Roaring>> CopyPlan::FindSourceHoles(Roaring candidates) {
  for (auto block = FindNextBlock(candidates, 0); block;) {
    const ListBlocksRequest request{.min_commit_seq = session_.GetMinCommitPosition().seq,
                                    .first_block = *block};
    const Result<ListBlocksReply> reply = co_await session_.ListSourceBlocks(request);
    if (!reply) co_return std::unexpected(reply.error());
    candidates -= MakeBlockSet(reply->blocks);
    block = FindNextBlock(candidates, reply->blocks.end_block);
    progress_.RecordStep();
  }
  co_return std::move(candidates);
}

Task<> CopyPlan::DiscardBlocks(Roaring blocks) {
  for (auto block = FindNextBlock(blocks, 0); block;) {
    const uint64_t end_block = std::min(*block + kMaxDiscardBlocks, core_.GetBlockCount());
    BlockList batch = ListRanges(blocks, *block, end_block, kMaxDiscardRanges);
    block = FindNextBlock(blocks, batch.end_block);
    const BackgroundScheduler::Permit permit = co_await core_.context.GetBackground().Acquire(
        session_.GetWorkKind(), kMaxDiscardRanges * kBlockSize);
    BlockData data;
    data.checksums.resize(CountBlocks(batch.ranges), kHoleChecksum);
    co_await session_.WriteBlocks(std::move(batch.ranges), std::move(data));
    progress_.RecordStep();
  }
}

bool CopyPlan::HoldsAnyBlock(const std::vector<BlockRange>& ranges) const {
  return std::ranges::any_of(ExpandRanges(ranges), [this](uint64_t block) {
    return own_blocks_.contains(static_cast<uint32_t>(block));
  });
}

}  // namespace walbd
