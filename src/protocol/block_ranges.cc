#include "protocol/block_ranges.h"

#include <algorithm>
#include <iterator>

#include "base/checksum.h"

namespace walbd {
namespace {

// Appends [first_block, end_block), which may be empty, and starts at or after the last range.
void AppendRange(std::vector<BlockRange>& ranges, uint64_t first_block, uint64_t end_block) {
  if (!ranges.empty() && first_block <= ranges.back().GetEnd()) {
    BlockRange& last = ranges.back();
    const uint64_t merged_count = std::max(end_block, last.GetEnd()) - last.first;
    last.count = static_cast<uint32_t>(std::min<uint64_t>(merged_count, UINT32_MAX));
    first_block = last.GetEnd();
  }
  if (first_block < end_block)
    ranges.push_back({first_block, static_cast<uint32_t>(end_block - first_block)});
}

}  // namespace

void AppendBlock(std::vector<BlockRange>& ranges, uint64_t block) {
  if (ranges.empty() || ranges.back().GetEnd() != block) ranges.push_back({.first = block});
  ++ranges.back().count;
}

std::vector<uint64_t> ExpandRanges(std::span<const BlockRange> ranges) {
  std::vector<uint64_t> blocks;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block) blocks.push_back(block);
  }
  return blocks;
}

std::vector<std::vector<BlockRange>> SplitRanges(std::span<const BlockRange> ranges,
                                                 uint64_t max_block_count) {
  std::vector<std::vector<BlockRange>> batches;
  uint64_t room = 0;
  for (BlockRange range : ranges) {
    while (range.count > 0) {
      if (room == 0) {
        batches.emplace_back();
        room = max_block_count;
      }
      const auto count = static_cast<uint32_t>(std::min<uint64_t>(room, range.count));
      batches.back().push_back({range.first, count});
      range = {range.first + count, range.count - count};
      room -= count;
    }
  }
  return batches;
}

std::vector<BlockRange> ClipRanges(std::span<const BlockRange> ranges, uint64_t end_block) {
  std::vector<BlockRange> clipped;
  for (const BlockRange& range : ranges) {
    if (range.first >= end_block) continue;
    clipped.push_back(
        {range.first, static_cast<uint32_t>(std::min(range.GetEnd(), end_block) - range.first)});
  }
  return clipped;
}

std::vector<BlockRange> ListHoles(std::span<const BlockRange> ranges, const BlockData& data) {
  std::vector<BlockRange> holes;
  uint32_t index = 0;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block, ++index) {
      if (data.checksums[index] == kHoleChecksum &&
          !std::ranges::binary_search(data.damaged_indexes, index))
        AppendBlock(holes, block);
    }
  }
  return holes;
}

BlockList UniteBlockLists(const BlockList& first, const BlockList& second) {
  std::vector<BlockRange> sorted;
  std::ranges::merge(first.ranges, second.ranges, std::back_inserter(sorted), {},
                     &BlockRange::first, &BlockRange::first);
  BlockList united{.end_block = std::min(first.end_block, second.end_block)};
  for (const BlockRange& range : ClipRanges(sorted, united.end_block))
    AppendRange(united.ranges, range.first, range.GetEnd());
  return united;
}

BlockList SubtractBlockList(const BlockList& blocks, const BlockList& excluded) {
  BlockList remaining{.end_block = std::min(blocks.end_block, excluded.end_block)};
  auto gap = excluded.ranges.begin();
  for (const BlockRange& range : ClipRanges(blocks.ranges, remaining.end_block)) {
    uint64_t block = range.first;
    for (; gap != excluded.ranges.end() && gap->first < range.GetEnd(); ++gap) {
      if (block < gap->first) AppendRange(remaining.ranges, block, gap->first);
      block = std::max(block, gap->GetEnd());
      if (block > range.GetEnd()) break;  // It may cover the next range too.
    }
    if (block < range.GetEnd()) AppendRange(remaining.ranges, block, range.GetEnd());
  }
  return remaining;
}

std::vector<BlockRun> SplitIntoRuns(std::span<const BlockRange> ranges, const BlockData& data) {
  std::vector<BlockRun> runs;
  size_t index = 0;
  size_t offset = 0;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd();) {
      const bool is_hole = data.checksums[index] == kHoleChecksum;
      BlockRun& run = runs.emplace_back(BlockRange{block, 0});
      for (; block < range.GetEnd() && (data.checksums[index] == kHoleChecksum) == is_hole;
           ++block, ++index) {
        ++run.blocks.count;
      }
      if (!is_hole) run.data = data.payload.Slice(offset, run.blocks.count * kBlockSize);
      offset += run.data.size();
    }
  }
  return runs;
}

}  // namespace walbd
