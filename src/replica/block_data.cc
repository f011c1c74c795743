#include "replica/block_data.h"

#include <algorithm>

#include "protocol/admin_messages.h"
#include "protocol/validation.h"

namespace walbd {

Status ValidateReadRanges(std::span<const BlockRange> ranges, uint64_t block_count) {
  const auto is_valid = [block_count](const BlockRange& range) {
    return range.count > 0 && range.IsWithin(block_count);
  };
  if (std::ranges::all_of(ranges, is_valid) && CountBlocks(ranges) <= kMaxReadBlocks) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the ranges are empty, out of range or above {} blocks", kMaxReadBlocks);
}

std::vector<std::optional<Hash128>> HashBlocks(const BlockData& data) {
  std::vector<std::optional<Hash128>> hashes(data.checksums.size(), Hash128());
  size_t offset = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    hashes[index] = ComputeHash128(data.payload.span().subspan(offset, kBlockSize));
    offset += kBlockSize;
  }
  for (const uint32_t index : data.damaged_indexes) hashes[index].reset();
  return hashes;
}

BlockData MaterializeDamage(const BlockData& data) {
  constexpr uint32_t kWrongChecksumOfZeros = 1;
  BlockData result{.checksums = data.checksums,
                   .payload = Buffer::AllocateZeroed(data.payload.size() +
                                                     data.damaged_indexes.size() * kBlockSize)};
  const uint8_t* input = data.payload.data();
  uint8_t* output = result.payload.data();
  for (uint32_t index = 0; index < data.checksums.size(); ++index) {
    if (std::ranges::binary_search(data.damaged_indexes, index)) {
      result.checksums[index] = kWrongChecksumOfZeros;
      output += kBlockSize;
    } else if (data.checksums[index] != kHoleChecksum) {
      output = std::copy_n(input, kBlockSize, output);
      input += kBlockSize;
    }
  }
  return result;
}

// Damaged blocks have no payload, so only their checksums are dropped.
PartitionedBlocks PartitionByDamage(std::span<const BlockRange> ranges, BlockData data) {
  PartitionedBlocks result{.intact_data = {.payload = std::move(data.payload)}};
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const bool is_damaged = std::ranges::binary_search(data.damaged_indexes, index);
    AppendBlock(is_damaged ? result.damaged_ranges : result.intact_ranges, blocks[index]);
    if (!is_damaged) result.intact_data.checksums.push_back(data.checksums[index]);
  }
  return result;
}

}  // namespace walbd
