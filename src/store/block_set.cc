#include "store/block_set.h"

namespace walbd {

void AddRange(Roaring& blocks, BlockRange range) {
  if (range.count == 1) {
    blocks.add(static_cast<uint32_t>(range.first));
  } else if (range.count > 1) {
    blocks.addRange(range.first, range.GetEnd());
  }
}

Roaring MakeBlockSet(const BlockList& list) {
  Roaring blocks;
  for (const BlockRange& range : list.ranges) AddRange(blocks, range);
  return blocks;
}

std::optional<uint64_t> FindNextBlock(const Roaring& blocks, uint64_t first_block) {
  if (blocks.isEmpty() || first_block > blocks.maximum()) return std::nullopt;
  auto position = blocks.begin();
  position.equalorlarger(static_cast<uint32_t>(first_block));
  return *position;
}

BlockList ListRanges(const Roaring& blocks, uint64_t first_block, uint64_t end_block,
                     size_t max_range_count) {
  constexpr uint64_t kRunProbeBlocks = 4096;
  constexpr size_t kMaxStepCount = 16384;
  BlockList list{.end_block = end_block};
  if (first_block >= end_block) return list;
  auto position = blocks.begin();
  position.equalorlarger(static_cast<uint32_t>(first_block));
  for (size_t step = 0; position != blocks.end() && *position < end_block; ++step) {
    const uint64_t block = *position;
    const bool is_adjacent = !list.ranges.empty() && list.ranges.back().GetEnd() == block &&
                             list.ranges.back().count < UINT32_MAX / 2;
    if (step == kMaxStepCount || (!is_adjacent && list.ranges.size() == max_range_count)) {
      list.end_block = block;
      break;
    }
    if (!is_adjacent) list.ranges.push_back({.first = block});
    // A long discard is a run of millions of blocks.
    const uint64_t probe_end = block + kRunProbeBlocks;
    if (block % kRunProbeBlocks == 0 && probe_end < end_block &&
        blocks.containsRange(block, probe_end)) {
      list.ranges.back().count += kRunProbeBlocks;
      position.equalorlarger(static_cast<uint32_t>(probe_end));
    } else {
      ++list.ranges.back().count;
      ++position;
    }
  }
  return list;
}

}  // namespace walbd
