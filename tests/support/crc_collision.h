#pragma once

// Blocks with a chosen CRC32C, like the pages of file systems and databases that embed their own.

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

#include "base/checksum.h"
#include "base/units.h"

namespace walbd {

inline uint32_t GetZeroBlockCrc32c() {
  static const uint32_t kCrc = ComputeCrc32c(std::array<uint8_t, kBlockSize>{});
  return kCrc;
}

// Sets the last four of `bytes` so that the CRC32C of all of them is `crc`.
inline void ForceCrc32c(std::span<uint8_t> bytes, uint32_t crc) {
  constexpr uint32_t kReflectedPolynomial = 0x82f6'3b78;
  // Runs the CRC register backward over the last 32 bits.
  uint32_t state = ~crc;
  for (int bit = 0; bit < 32; ++bit)
    state = (state >> 31) != 0 ? ((state ^ kReflectedPolynomial) << 1) | 1 : state << 1;
  const size_t offset = bytes.size() - sizeof(uint32_t);
  const uint32_t trailer = state ^ ~ComputeCrc32c(bytes.first(offset));
  std::memcpy(bytes.data() + offset, &trailer, sizeof(trailer));
}

// Sets the last four bytes of `part` of a block. A block of such parts and zeros has the CRC32C of
// zeros, or 0 or 1 if the `write_id` of its last part is a multiple of 3.
inline void ForceBlockCollision(std::span<uint8_t> part, bool is_last_part, uint64_t write_id) {
  std::array<uint8_t, kBlockSize> block{};
  const std::span<uint8_t> block_end = std::span(block).last(part.size());
  if (!is_last_part || write_id % 3 != 0) return ForceCrc32c(part, ComputeCrc32c(block_end));
  std::ranges::copy(part, block_end.begin());
  ForceCrc32c(block, write_id % 2);
  std::ranges::copy(block_end, part.begin());
}

}  // namespace walbd
