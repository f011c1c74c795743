#include "store/batch_parity.h"

#include <array>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/units.h"

namespace walbd {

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
  uint8_t* __restrict output = parity.data();
  const uint8_t* const end = blocks.data() + blocks.size();
  for (const uint8_t* __restrict input = blocks.data(); input < end; input += kBlockSize) {
    for (size_t index = 0; index < kBlockSize; ++index) output[index] ^= input[index];
  }
}

}  // namespace walbd
