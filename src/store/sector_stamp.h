#pragma once

// From format version 4 on, every sector of the journal ends with a stamp that names the write of
// that sector. A sector that a power cut left unwritten therefore has the valid stamp of an earlier
// write, which damage does not produce (journal/journal-stamps.md).

#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/units.h"
#include "store/superblock.h"

namespace walbd {

inline constexpr uint64_t kStampSize = 8;
// The bytes of a sector that precede its stamp.
inline constexpr uint64_t kSectorDataSize = kMinSectorSize - kStampSize;

// How the write that stamped a sector compares with the writes of one boot at one position.
enum class StampAge : uint8_t {
  kInvalid,  // The sector is damaged, misdirected, or was never stamped.
  kOlder,    // The sector is blank, or from an earlier lap or boot.
  kEqual,
  kNewer,  // The sector is from a later boot.
};

// Computes and checks the stamps of one journal. All positions are multiples of kMinSectorSize.
//
// A stamp is a generation, which is the boot count plus the lap, and a salted hash of the
// generation and the sector's index in the journal region. The generation of a sector rises with
// each write.
class SectorStamps {
 public:
  explicit SectorStamps(const Superblock& superblock)
      : salt_(superblock.salt),
        first_sector_index_((superblock.GetJournal().offset - kHeaderRegionSize) / kMinSectorSize),
        sector_count_(superblock.journal_size / kMinSectorSize) {}

  // Overwrites the last kStampSize bytes of each of `sectors`, which start at `position`.
  void StampSectors(std::span<uint8_t> sectors, uint64_t position, uint64_t boot_count) const;
  // Returns `size` bytes of sectors that belong to no batch. `size` is a multiple of kBlockSize.
  Buffer MakeBlankSectors(uint64_t position, uint64_t size) const;

  bool IsBlank(const uint8_t* sector, uint64_t position) const;
  StampAge GetStampAge(const uint8_t* sector, uint64_t position, uint64_t boot_count) const;

 private:
  uint64_t ComputeStamp(uint64_t sector_index, uint32_t generation) const;
  uint64_t ComputeBlankStamp(uint64_t sector_index) const;

  uint64_t salt_;
  uint64_t first_sector_index_;  // Of the ring, in the journal region.
  uint64_t sector_count_;
};

}  // namespace walbd
