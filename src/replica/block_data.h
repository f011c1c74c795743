#pragma once

// Operations on the content of lists of blocks.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "protocol/block_ranges.h"
#include "protocol/log_entry.h"

namespace walbd {

// Checks the ranges of a ReadBlocksRequest to a replica of `block_count` blocks.
Status ValidateReadRanges(std::span<const BlockRange> ranges, uint64_t block_count);

// Returns the hash of each block of `data`, as HashBlocksReply defines them.
std::vector<std::optional<Hash128>> HashBlocks(const BlockData& data);

// Gives each damaged block of `data` content that fails its checksum, so that it stays detectably
// damaged where it is written.
BlockData MaterializeDamage(const BlockData& data);

struct PartitionedBlocks {
  std::vector<BlockRange> intact_ranges;
  BlockData intact_data;
  std::vector<BlockRange> damaged_ranges;
};

// `data` describes the blocks of `ranges`.
PartitionedBlocks PartitionByDamage(std::span<const BlockRange> ranges, BlockData data);

}  // namespace walbd
