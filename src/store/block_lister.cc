#include "store/block_lister.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace walbd {
namespace {

// Bounds the checksum pages that one page of a list loads.
constexpr size_t kMaxListedExtents = 128;
constexpr size_t kRangesPerStep = 2048;

}  // namespace

Task<Roaring> BlockLister::CollectUnflushedBlocks(uint64_t through_seq, uint64_t first_block,
                                                  uint64_t end_block) {
  Roaring blocks;
  for (uint64_t seq = replica_.flushed_seq + 1; seq <= through_seq;
       seq = std::max(seq, replica_.flushed_seq) + 1) {
    const LogEntry& entry = replica_.GetEntry(seq).entry;
    if (entry.blocks.first < end_block && entry.blocks.GetEnd() > first_block)
      AddRange(blocks, entry.blocks);
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  co_return blocks;
}

Task<> BlockLister::AddWrittenBlocks(uint32_t logical_index, Roaring& blocks) {
  const MappedExtent* mapped = replica_.extents.Find(logical_index);
  if (mapped != nullptr) co_await core_.region.GetChecksums().Load(mapped->extent);
  mapped = replica_.extents.Find(logical_index);
  if (mapped == nullptr) co_return;
  // After a read error, a block that may be written is listed. A new extent is known without a
  // load.
  const ChecksumTable::Checksums checksums =
      core_.region.GetChecksums().GetKnownChecksums(mapped->extent);
  const uint64_t first_block = uint64_t{logical_index} * kExtentBlocks;
  const bool may_be_dirty = mapped->pending_write_count > 0 || replica_.dirty_map.HasZeros();
  const auto is_written = [&](uint32_t index) {
    // The last extent may end above 2^32 blocks, and its checksums there may be unknown.
    if (first_block + index >= replica_.settings.block_count) return false;
    const uint64_t seq = may_be_dirty ? replica_.dirty_map.Find(first_block + index) : 0;
    if (seq == 0) return checksums[index] != kHoleChecksum;
    return replica_.GetEntry(seq).entry.kind == EntryKind::kWrite;
  };
  for (uint32_t first = 0, end = 0; first < kExtentBlocks; first = ++end) {
    while (end < kExtentBlocks && is_written(end)) ++end;
    AddRange(blocks, {first_block + first, end - first});
  }
  if (pacer_.CountWork(kExtentBlocks / 4)) co_await pacer_.Yield();
}

Task<BlockList> BlockLister::ListPage(const Roaring& blocks, uint64_t first_block,
                                      uint64_t end_block) {
  BlockList list{.end_block = first_block};
  while (list.end_block < end_block && list.ranges.size() + kRangesPerStep <= kMaxBlockListRanges) {
    if (list.end_block > first_block) co_await pacer_.Yield();
    const BlockList step = ListRanges(blocks, list.end_block, end_block, kRangesPerStep);
    list.ranges.insert(list.ranges.end(), step.ranges.begin(), step.ranges.end());
    list.end_block = step.end_block;
  }
  co_return list;
}

Task<> BlockLister::RunListAllocatedBlocks(uint64_t first_block, uint64_t end_block,
                                           Callback<BlockList> done) {
  co_await pacer_.Yield();
  std::vector<uint32_t> logical_indexes;
  const ExtentMap& extents = replica_.extents;
  for (auto index = extents.FindNextIndex(first_block / kExtentBlocks);
       index && uint64_t{*index} * kExtentBlocks < end_block;
       index = extents.FindNextIndex(*index + 1)) {
    if (logical_indexes.size() == kMaxListedExtents) {
      end_block = uint64_t{*index} * kExtentBlocks;
    } else {
      logical_indexes.push_back(*index);
    }
  }
  Roaring blocks;
  for (const uint32_t index : logical_indexes) co_await AddWrittenBlocks(index, blocks);
  BlockList list = co_await ListPage(blocks, first_block, end_block);
  if (!core_.device.HasFailed()) done(std::move(list));
}

Task<> BlockLister::RunListChangedBlocks(uint64_t after_seq, uint64_t through_seq,
                                         uint64_t first_block, uint64_t end_block,
                                         Callback<std::optional<BlockList>> done) {
  co_await pacer_.Yield();
  Roaring blocks = co_await CollectUnflushedBlocks(through_seq, first_block, end_block);
  const std::optional<RecentChanges::BlockSets> recent_sets =
      after_seq > replica_.base.changed_after_seq ? replica_.recent_changes.FindBlockSets(after_seq)
                                                  : std::nullopt;
  std::vector<const Roaring*> flushed_sets;
  if (recent_sets) {
    for (const auto& set : *recent_sets) flushed_sets.push_back(set.get());
  } else if (after_seq < replica_.flushed_seq) {
    flushed_sets.push_back(&replica_.base.changed_blocks);
  }
  for (const Roaring* flushed_set : flushed_sets) {
    const BlockList flushed = co_await ListPage(*flushed_set, first_block, end_block);
    end_block = flushed.end_block;
    for (const BlockRange& range : flushed.ranges) {
      AddRange(blocks, range);
      if (pacer_.CountWork(1)) co_await pacer_.Yield();
    }
  }
  std::optional<BlockList> list = co_await ListPage(blocks, first_block, end_block);
  // Flushed entries are in the change record, unless they were released. Both seqs only grow.
  if (after_seq < std::max(replica_.base.changed_after_seq, replica_.reset_seq)) list.reset();
  if (!core_.device.HasFailed()) done(std::move(list));
}

}  // namespace walbd
