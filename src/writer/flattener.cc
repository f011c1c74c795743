#include "writer/flattener.h"

#include <algorithm>
#include <utility>

#include "base/zero_check.h"
#include "protocol/block_ranges.h"
#include "writer/partial_writer.h"

namespace walbd {
namespace {

constexpr Duration kFlattenPassInterval = 2s;
constexpr uint32_t kPiecesPerCopy = 4;
static_assert(kPiecesPerCopy * kMaxEntryBlocks <= kMaxReadBlocks);

}  // namespace

void Flattener::StartIfRequested() {
  if (IsRequested() && task_.GetTaskCount() == 0) task_.Spawn(RunPasses());
}

Task<> Flattener::RunPasses() {
  co_await Sleep(loop_, Duration::zero());
  while (IsRequested()) {
    const uint64_t block_count = ancestors_.GetBlockCount();
    for (uint64_t block = 0; block < block_count && IsRequested();) {
      const Result<BlockList> listed_page =
          co_await ancestors_.ListBlocks(block, std::min(block + kMaxRangeBlocks, block_count));
      const BlockList& inherited = listed_page.value();
      Future<BlockList> listed;
      const BlockRange page{block, static_cast<uint32_t>(inherited.end_block - block)};
      replicator_.GetReads().ReadAllocation(page, listed.MakeCallback());
      const BlockList own = co_await listed;
      const BlockList missing = SubtractBlockList(inherited, own);
      for (const BlockRange& range : missing.ranges) {
        for (block = std::max(block, range.first); block < range.GetEnd() && IsRequested();) {
          // One copy may span several short ranges.
          const uint64_t count = std::min<uint64_t>(kPiecesPerCopy * replicator_.GetPieceBlocks(),
                                                    missing.ranges.back().GetEnd() - block);
          const BlockRange blocks{block, static_cast<uint32_t>(count)};
          co_await CopyIntoHoles(blocks);
          block = blocks.GetEnd();
        }
      }
      block = missing.end_block;
    }
    co_await Sleep(loop_, kFlattenPassInterval);
  }
}

Task<> Flattener::WaitForLastCommit() {
  if (last_commit_) std::ignore = co_await *last_commit_;
  last_commit_.reset();
}

// It reads the ancestors while the previous copy commits.
Task<> Flattener::CopyIntoHoles(BlockRange blocks) {
  const Buffer content = Buffer::AllocateZeroed(size_t{blocks.count} * kBlockSize);
  const std::vector<BlockRange> all_blocks(1, blocks);
  // After an error, the blocks that could be read are copied, and the others are zeros.
  std::ignore = co_await ancestors_.FillHoles(blocks.first, content, all_blocks);
  co_await WaitForLastCommit();

  // A block is inherited if the read shows a hole, and no entry that the read may have missed
  // covers it. Nothing suspends between the read's completion and the appends.
  replicator_.WatchWrites(blocks);
  std::vector<BlockRange> holes;
  Future<Result<BufferList>> read;
  replicator_.GetReads().ReadData(blocks, read.MakeCallback(), &holes);
  const Result<BufferList> own = co_await read;
  const WriteWatch watch = replicator_.EndWatch();
  if (!own || !IsRequested()) co_return;
  const auto slice_content = [&](BlockRange range) {
    return content.Slice((range.first - blocks.first) * kBlockSize, range.count * kBlockSize);
  };
  std::vector<BlockRange> copied;
  for (const uint64_t block : ExpandRanges(holes)) {
    if (watch.IsWritten(block)) {
      loop_.CountEvent("writer.flatten_yielded_to_write");
    } else if (!IsAllZero(slice_content({block, 1}).span())) {
      AppendBlock(copied, block);
    }
  }
  std::vector<LogEntry> entries;
  for (const auto& batch : SplitRanges(copied, replicator_.GetPieceBlocks())) {
    for (const BlockRange& range : batch)
      entries.push_back(MakeWriteEntry(range.first, slice_content(range)));
  }
  if (entries.empty()) co_return;
  loop_.CountEvent("writer.flatten_copied");
  replicator_.AppendCopies(std::move(entries), last_commit_.emplace().MakeCallback());
}

}  // namespace walbd
