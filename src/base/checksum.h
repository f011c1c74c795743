#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace walbd {

// Stands in for the checksum of a block that was never written or was discarded.
inline constexpr uint32_t kHoleChecksum = 0;

// Returns the CRC32C of `bytes`, continuing from `previous`, the CRC32C of the preceding bytes.
uint32_t ComputeCrc32c(ByteSpan bytes, uint32_t previous = 0);

// Returns the CRC32C of the 4 KiB at `block`, with kHoleChecksum mapped to 1.
uint32_t ComputeBlockChecksum(const uint8_t* block);

// Returns a nonlinear hash of the 4 KiB at `block`, which is never kHoleChecksum. Whatever two
// different blocks contain, their hashes under a secret `salt` are equal with probability 2^-32.
uint32_t ComputeBlockHash(const uint8_t* block, uint64_t salt);

// Decides whether two blocks are equal. CRC32C cannot: blocks that embed their own CRC32C collide.
struct Hash128 {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const Hash128&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.low, self.high); }
};

Hash128 ComputeHash128(ByteSpan bytes);

}  // namespace walbd
