#pragma once

// From kIntegrityFormatVersion on, a batch that is acknowledged ends with a parity block. Until a
// later header proves the batch durable, damage to it looks like a torn write. The parity lets
// recovery restore one block, and so keep the batch in either case.

#include <cstdint>

#include "base/buffer.h"

namespace walbd {

// Returns the XOR of all blocks of an intact batch at `position`, with its parity block. It is
// secret, so that no payload turns the parity block into a header.
Buffer MakeParityMask(uint64_t salt, uint64_t position);

// XORs each block of `blocks` into the block `parity`.
void XorBlocks(const Buffer& parity, const Buffer& blocks);

}  // namespace walbd
