#pragma once

// Operations on lists of blocks.

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

// Appends `block` to `ranges`, extending the last range if it is adjacent.
void AppendBlock(std::vector<BlockRange>& ranges, uint64_t block);

std::vector<uint64_t> ExpandRanges(std::span<const BlockRange> ranges);

// Returns the blocks of `ranges`, in order, in batches of at most `max_block_count`.
std::vector<std::vector<BlockRange>> SplitRanges(std::span<const BlockRange> ranges,
                                                 uint64_t max_block_count);

// Returns the blocks of `ranges` that are below `end_block`.
std::vector<BlockRange> ClipRanges(std::span<const BlockRange> ranges, uint64_t end_block);

// `data` describes the blocks of `ranges`. Returns those that are holes and not damaged.
std::vector<BlockRange> ListHoles(std::span<const BlockRange> ranges, const BlockData& data);

// The next two take pages that start at the same block, and return a page that ends with the
// shorter one.
BlockList UniteBlockLists(const BlockList& first, const BlockList& second);
BlockList SubtractBlockList(const BlockList& blocks, const BlockList& excluded);

struct BlockRun {
  BlockRange blocks;
  Buffer data;  // Empty for holes.
};

// Returns the adjacent blocks with data, and the adjacent holes, in order. `data` describes
// `ranges`.
std::vector<BlockRun> SplitIntoRuns(std::span<const BlockRange> ranges, const BlockData& data);

}  // namespace walbd
