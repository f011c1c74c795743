#include "protocol/block_reader.h"

#include <algorithm>

#include "base/checksum.h"

namespace walbd {

BlockData MergeIntactBlocks(const BlockData& data, const BlockData& other) {
  BlockData merged{.payload = Buffer::Allocate(data.checksums.size() * kBlockSize)};
  const uint8_t* bytes = data.payload.data();
  const uint8_t* other_bytes = other.payload.data();
  size_t size = 0;
  for (uint32_t index = 0; index < data.checksums.size(); ++index) {
    const bool is_damaged = std::ranges::binary_search(data.damaged_indexes, index);
    if (is_damaged && std::ranges::binary_search(other.damaged_indexes, index))
      merged.damaged_indexes.push_back(index);
    merged.checksums.push_back((is_damaged ? other : data).checksums[index]);
    if (merged.checksums.back() != kHoleChecksum) {
      std::copy_n(is_damaged ? other_bytes : bytes, kBlockSize, merged.payload.data() + size);
      size += kBlockSize;
    }
    if (data.checksums[index] != kHoleChecksum) bytes += kBlockSize;
    if (other.checksums[index] != kHoleChecksum) other_bytes += kBlockSize;
  }
  merged.payload = merged.payload.Slice(0, size);
  return merged;
}

void CopyIntactBlocks(const BlockData& data, const Buffer& output) {
  const uint8_t* input = data.payload.data();
  for (size_t index = 0; index < data.checksums.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    std::copy_n(input, kBlockSize, output.data() + index * kBlockSize);
    input += kBlockSize;
  }
}

}  // namespace walbd
