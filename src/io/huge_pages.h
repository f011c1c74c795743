#pragma once

#include <sys/mman.h>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd {

inline constexpr size_t kHugePageSize = 2 * kMiB;

// Like Buffer::Allocate. It asks the kernel for huge pages, which it may refuse.
inline Buffer AllocateHugePages(size_t size) {
  if (size < kHugePageSize) return Buffer::Allocate(size);
  const Buffer buffer = Buffer::Allocate(size + kHugePageSize);
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  Buffer aligned = buffer.Slice(RoundUp(address, kHugePageSize) - address, size);
  ::madvise(aligned.data(), size, MADV_HUGEPAGE);
  return aligned;
}

}  // namespace walbd
