#pragma once

// Self-describing sector contents: a signature, the write's id, and pseudo-random words that depend
// on the id and on the sector's index in the volume.

#include <array>
#include <cstdint>

#include "tests/cluster/history/history.h"

namespace walbd::history {

using Sector = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

// "NBDHISTO" in memory. The corruption tests find client data in store files by it.
inline constexpr uint64_t kSectorSignature = 0x4f5453494844424e;

// A write whose id has this bit makes the CRC32Cs of blocks collide, whichever such writes their
// sectors come from. Most blocks get that of zeros, and the others 0 or 1.
inline constexpr uint64_t kCrcCollisionFlag = uint64_t{1} << 63;

Sector EncodeSector(uint64_t write_id, uint64_t sector_index);

// Returns the id of the write that produced `sector` at `sector_index`, kZeroValue or
// kInvalidValue.
uint64_t DecodeSector(const Sector& sector, uint64_t sector_index);

}  // namespace walbd::history
