#pragma once

#include <span>

#include "base/checksum.h"
#include "load_generator/data_generator.h"
#include "store/checksum_format.h"

namespace walbd::bench {

// A block then has the same filler by its index in its volume and by its index in its extent.
static_assert(kExtentBlocks % kFillerPeriod == 0);

// Returns the checksums of an extent that holds only filler.
inline ExtentChecksums ComputeFillerChecksums(const DataGenerator& generator, uint64_t salt) {
  ExtentChecksums checksums;
  const Buffer block = Buffer::Allocate(kBlockSize);
  for (size_t index = 0; index < checksums.size(); ++index) {
    generator.GenerateFiller(index, block.span());
    checksums[index] = ComputeBlockHash(block.data(), salt);
  }
  return checksums;
}

}  // namespace walbd::bench
