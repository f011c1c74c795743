#include "store/sector_stamp.h"

#include <cstring>

namespace walbd {
namespace {

constexpr uint64_t kStampHashMask = 0xffff'ffff'0000'0000;

uint64_t LoadStamp(const uint8_t* sector) {
  uint64_t stamp = 0;
  std::memcpy(&stamp, sector + kSectorDataSize, kStampSize);
  return stamp;
}

void StoreStamp(uint8_t* sector, uint64_t stamp) {
  std::memcpy(sector + kSectorDataSize, &stamp, kStampSize);
}

}  // namespace

// The hash is the finalizer of SplitMix64. Bit 32 is set and bit 33 is clear, so that a sector of
// zeros or of ones never has a valid stamp.
uint64_t SectorStamps::ComputeStamp(uint64_t sector_index, uint32_t generation) const {
  uint64_t hash = salt_ ^ ((first_sector_index_ + sector_index) << 32 | generation);
  hash = (hash ^ hash >> 30) * 0xbf58'476d'1ce4'e5b9;
  hash = (hash ^ hash >> 27) * 0x94d0'49bb'1331'11eb;
  return (hash >> 34 << 34) | uint64_t{1} << 32 | generation;
}

uint64_t SectorStamps::ComputeBlankStamp(uint64_t sector_index) const {
  return ComputeStamp(sector_index, 0) ^ kStampHashMask;
}

void SectorStamps::StampSectors(std::span<uint8_t> sectors, uint64_t position,
                                uint64_t boot_count) const {
  uint64_t sector_index = position / kMinSectorSize % sector_count_;
  auto generation = static_cast<uint32_t>(boot_count + position / kMinSectorSize / sector_count_);
  for (size_t offset = 0; offset < sectors.size(); offset += kMinSectorSize) {
    StoreStamp(sectors.data() + offset, ComputeStamp(sector_index, generation));
    if (++sector_index < sector_count_) continue;
    sector_index = 0;
    ++generation;
  }
}

Buffer SectorStamps::MakeBlankSectors(uint64_t position, uint64_t size) const {
  Buffer sectors = Buffer::AllocateZeroed(size);
  for (uint64_t offset = 0; offset < size; offset += kMinSectorSize) {
    StoreStamp(sectors.data() + offset,
               ComputeBlankStamp((position + offset) / kMinSectorSize % sector_count_));
  }
  return sectors;
}

bool SectorStamps::IsBlank(const uint8_t* sector, uint64_t position) const {
  return LoadStamp(sector) == ComputeBlankStamp(position / kMinSectorSize % sector_count_);
}

StampAge SectorStamps::GetStampAge(const uint8_t* sector, uint64_t position,
                                   uint64_t boot_count) const {
  if (IsBlank(sector, position)) return StampAge::kOlder;
  const uint64_t stamp = LoadStamp(sector);
  const auto generation = static_cast<uint32_t>(stamp);
  if (stamp != ComputeStamp(position / kMinSectorSize % sector_count_, generation))
    return StampAge::kInvalid;
  const uint64_t lap = position / kMinSectorSize / sector_count_;
  const auto difference = static_cast<int32_t>(generation - (boot_count + lap));
  if (difference == 0) return StampAge::kEqual;
  return difference < 0 ? StampAge::kOlder : StampAge::kNewer;
}

}  // namespace walbd
