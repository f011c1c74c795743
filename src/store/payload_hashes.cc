#include "store/payload_hashes.h"

#include <algorithm>

#include "base/checksum.h"

namespace walbd {
namespace {

constexpr uint32_t kReflectedCrc32cPolynomial = 0x82f6'3b78;

// A CRC is linear, so the difference of two is the CRC of the error alone. Running the register
// backward over zeros reduces it to the wrong bits at the offset of the wrong byte. A torn block
// has such an offset once in 4,000 times, so the hash decides.
bool CorrectBlock(uint8_t* block, uint32_t checksum, uint64_t salt, uint32_t hash) {
  uint32_t error = ComputeBlockChecksum(block) ^ checksum;
  if (error == 0) return ComputeBlockHash(block, salt) == hash;
  for (size_t offset = kBlockSize; offset-- > 0;) {
    for (int bit = 0; bit < 8; ++bit) {
      error = error >> 31 != 0 ? (error ^ kReflectedCrc32cPolynomial) << 1 | 1 : error << 1;
    }
    if (error > UINT8_MAX) continue;
    block[offset] ^= error;
    if (ComputeBlockChecksum(block) == checksum && ComputeBlockHash(block, salt) == hash)
      return true;
    block[offset] ^= error;
  }
  return false;
}

}  // namespace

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

bool CorrectPayload(const LogEntry& entry, uint64_t salt, const BlockHashes& hashes) {
  for (size_t index = 0; index < entry.checksums.size(); ++index) {
    uint8_t* block = entry.payload.data() + index * kBlockSize;
    if (!CorrectBlock(block, entry.checksums[index], salt, hashes[index])) return false;
  }
  return true;
}

void InvalidateBlock(uint8_t* block, uint32_t checksum) {
  if (ComputeBlockChecksum(block) != checksum) return;
  std::fill_n(block, kBlockSize, uint8_t{0});
  if (ComputeBlockChecksum(block) == checksum) std::fill_n(block, kBlockSize, uint8_t{0xaa});
}

}  // namespace walbd
