#pragma once

// Checks of log elements and block data that arrive from a peer.

#include <cstdint>
#include <span>

#include "base/result.h"
#include "protocol/log_entry.h"

namespace walbd {

// Epochs and seqs from a peer are at most this, so that arithmetic on them cannot overflow.
inline constexpr uint64_t kMaxLogCounter = uint64_t{1} << 62;

// Checks that `entry` can follow `previous` in a volume of `block_count` blocks, and that its
// payload matches its checksums.
Status ValidateEntry(const LogEntry& entry, LogPosition previous, uint64_t block_count);

// The two halves of ValidateEntry.
Status ValidateEntryFields(const LogEntry& entry, LogPosition previous, uint64_t block_count);
bool HasIntactPayload(const LogEntry& entry);

// Checks that epochs and first seqs ascend strictly.
bool IsValidHistory(const EpochHistory& epochs);

// Checks that `data` describes `block_count` blocks and that its payload matches its checksums.
bool IsValidBlockData(const BlockData& data, uint64_t block_count);

// Checks that `list` is a nonempty page that starts at `first_block` and ends by `end_block`.
bool IsValidBlockList(const BlockList& list, uint64_t first_block, uint64_t end_block);

uint64_t CountBlocks(std::span<const BlockRange> ranges);

}  // namespace walbd
