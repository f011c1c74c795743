#include "store/batch_parity.h"

#include <array>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/units.h"

namespace walbd {
namespace {

// At -O2, g++ vectorizes the loop only if `__restrict` is on parameters, and not on local
// variables.
[[gnu::noinline]] void XorBlock(uint8_t* __restrict output, const uint8_t* __restrict input) {
#pragma GCC unroll 4
  for (size_t index = 0; index < kBlockSize; ++index) output[index] ^= input[index];
}

}  // namespace

Buffer MakeParityMask(uint64_t salt, uint64_t position) {
  std::array<uint8_t, sizeof(salt) + sizeof(position)> key{};
  EncodeTo(key.data(), salt, position);
  const Hash128 hash = ComputeHash128(key);
  Buffer mask = Buffer::Allocate(kBlockSize);
  uint8_t* const end = mask.data() + kBlockSize;
  for (uint8_t* output = mask.data(); output < end;) output = EncodeFieldsTo(output, hash);
  return mask;
}

void XorBlocks(const Buffer& parity, const Buffer& blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockSize)
    XorBlock(parity.data(), blocks.data() + offset);
}

}  // namespace walbd
