#include "protocol/validation.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "protocol/snapshot_info.h"

namespace walbd {
namespace {

// Returns whether `payload` is exactly the blocks whose checksum is not kHoleChecksum.
bool MatchesChecksums(const Buffer& payload, const BlockChecksums& checksums) {
  size_t offset = 0;
  for (const uint32_t checksum : checksums) {
    if (checksum == kHoleChecksum) continue;
    if (payload.size() - offset < kBlockSize) return false;
    if (ComputeBlockChecksum(payload.data() + offset) != checksum) return false;
    offset += kBlockSize;
  }
  return offset == payload.size();
}

}  // namespace

Status ValidateEntry(const LogEntry& entry, LogPosition previous, uint64_t block_count) {
  Status status = ValidateEntryFields(entry, previous, block_count);
  if (!status || HasIntactPayload(entry)) return status;
  return MakeError(ErrorCode::kCorruption, "entry ({}, {}) fails its checksum",
                   entry.position.epoch, entry.position.seq);
}

bool HasIntactPayload(const LogEntry& entry) {
  return MatchesChecksums(entry.payload, entry.checksums);
}

Status ValidateEntryFields(const LogEntry& entry, LogPosition previous, uint64_t block_count) {
  const auto reject = [&entry](std::string_view cause) {
    return MakeError(ErrorCode::kCorruption, "entry ({}, {}) {}", entry.position.epoch,
                     entry.position.seq, cause);
  };
  const bool is_epoch_start = entry.kind == EntryKind::kEpochStart;
  const bool has_valid_epoch = is_epoch_start
                                   ? entry.position.epoch > previous.epoch
                                   : entry.position.epoch == previous.epoch && previous.epoch != 0;
  if (entry.position.seq != previous.seq + 1 || !has_valid_epoch) {
    return reject(fmt::format("cannot follow ({}, {})", previous.epoch, previous.seq));
  }
  if (entry.kind == EntryKind::kSnapshot && GetSnapshotId(entry) == 0)
    return reject("has no snapshot id");
  if (entry.HasBlocks() && (entry.blocks.count == 0 || !entry.blocks.IsWithin(block_count))) {
    return reject("has an empty or out-of-range block range");
  }
  const size_t data_block_count = entry.kind == EntryKind::kWrite ? entry.blocks.count : 0;
  if (data_block_count > kMaxEntryBlocks || entry.checksums.size() != data_block_count ||
      entry.payload.size() != data_block_count * kBlockSize) {
    return reject("has a payload or checksum list of the wrong size");
  }
  return {};
}

bool IsValidHistory(const EpochHistory& epochs) {
  EpochRecord previous;
  for (const EpochRecord& record : epochs) {
    if (record.epoch <= previous.epoch || record.first_seq <= previous.first_seq) return false;
    previous = record;
  }
  return previous.epoch <= kMaxLogCounter && previous.first_seq <= kMaxLogCounter;
}

bool IsValidBlockData(const BlockData& data, uint64_t block_count) {
  const auto is_without_data = [&data](uint32_t index) {
    return index < data.checksums.size() && data.checksums[index] == kHoleChecksum;
  };
  return data.checksums.size() == block_count &&
         std::ranges::adjacent_find(data.damaged_indexes, std::greater_equal()) ==
             data.damaged_indexes.end() &&
         std::ranges::all_of(data.damaged_indexes, is_without_data) &&
         MatchesChecksums(data.payload, data.checksums);
}

bool IsValidBlockList(const BlockList& list, uint64_t first_block, uint64_t end_block) {
  if (list.end_block <= first_block || list.end_block > end_block) return false;
  uint64_t previous_end = first_block;
  for (const BlockRange& range : list.ranges) {
    if (range.count == 0 || range.first < previous_end || !range.IsWithin(list.end_block)) {
      return false;
    }
    previous_end = range.GetEnd();
  }
  return true;
}

uint64_t CountBlocks(std::span<const BlockRange> ranges) {
  uint64_t block_count = 0;
  for (const BlockRange& range : ranges) block_count += range.count;
  return block_count;
}

}  // namespace walbd
