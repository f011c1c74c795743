#include "base/checksum.h"

#include <isa-l/crc.h>
// It selects AVX2 or AVX-512 at run time. The library's default is SSE2.
#include <xxh_x86dispatch.h>

#include <climits>

#include "base/units.h"

namespace walbd {
namespace {

// ISA-L and xxHash return without a VZEROUPPER. On Intel processors, each later change between SSE
// and AVX instructions then costs more than the checksum of a block (journal/checksums.md).
void ClearUpperVectorState() {
  // NOLINTNEXTLINE(hicpp-no-assembler): the intrinsic needs a function compiled for AVX.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");
}

}  // namespace

uint32_t ComputeCrc32c(ByteSpan bytes, uint32_t previous) {
  WALBD_CHECK(bytes.size() <= INT_MAX);
  // ISA-L declares the input mutable but only reads it.
  const uint32_t crc =
      ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
  ClearUpperVectorState();
  return crc;
}

uint32_t ComputeBlockChecksum(const uint8_t* block) {
  const uint32_t crc = ComputeCrc32c({block, kBlockSize});
  return crc == kHoleChecksum ? 1 : crc;
}

uint32_t ComputeBlockHash(const uint8_t* block, uint64_t salt) {
  const auto hash = static_cast<uint32_t>(XXH3_64bits_withSeed(block, kBlockSize, salt));
  ClearUpperVectorState();
  return hash == kHoleChecksum ? 1 : hash;
}

Hash128 ComputeHash128(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  ClearUpperVectorState();
  return {.low = hash.low64, .high = hash.high64};
}

}  // namespace walbd
