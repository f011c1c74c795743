#pragma once

// Conversions between block ranges and a bitmap of blocks.

#include <cstdint>
#include <optional>
#include <roaring/roaring.hh>

#include "protocol/log_entry.h"

namespace walbd {

void AddRange(Roaring& blocks, BlockRange range);
Roaring MakeBlockSet(const BlockList& list);
// Returns the lowest of `blocks` at or after `first_block`.
std::optional<uint64_t> FindNextBlock(const Roaring& blocks, uint64_t first_block);
// Returns the blocks in [first_block, end_block) as at most `max_range_count` ranges. The page also
// ends early to bound the time of the call.
BlockList ListRanges(const Roaring& blocks, uint64_t first_block, uint64_t end_block,
                     size_t max_range_count);

}  // namespace walbd
