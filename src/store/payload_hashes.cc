#include "store/payload_hashes.h"

#include <algorithm>

#include "base/checksum.h"

namespace walbd {

BlockHashes HashPayload(const Buffer& payload, uint64_t salt) {
  BlockHashes hashes;
  for (size_t offset = 0; offset < payload.size(); offset += kBlockSize)
    hashes.push_back(ComputeBlockHash(payload.data() + offset, salt));
  return hashes;
}

bool VerifyPayload(const LogEntry& entry, uint64_t salt, BlockHashes& hashes) {
  const BlockHashes actual_hashes = HashPayload(entry.payload, salt);
  const bool has_hashes = !hashes.empty();
  if (!has_hashes) hashes = actual_hashes;
  bool is_intact = true;
  for (size_t index = 0; index < entry.checksums.size(); ++index) {
    uint8_t* block = entry.payload.data() + index * kBlockSize;
    if (actual_hashes[index] != hashes[index]) InvalidateBlock(block, entry.checksums[index]);
    if (ComputeBlockChecksum(block) == entry.checksums[index]) continue;
    is_intact = false;
    if (!has_hashes) hashes[index] = kUnknownBlockHash;
  }
  return is_intact;
}

void InvalidateBlock(uint8_t* block, uint32_t checksum) {
  if (ComputeBlockChecksum(block) != checksum) return;
  std::fill_n(block, kBlockSize, uint8_t{0});
  if (ComputeBlockChecksum(block) == checksum) std::fill_n(block, kBlockSize, uint8_t{0xaa});
}

}  // namespace walbd
