#include "tests/cluster/history/sector_pattern.h"

#include "tests/support/crc_collision.h"

namespace walbd::history {

Sector EncodeSector(uint64_t write_id, uint64_t sector_index) {
  Sector sector{kSectorSignature, write_id, sector_index};
  const uint64_t seed = write_id * 0x9e3779b97f4a7c15 + sector_index * sector.size();
  for (size_t index = 3; index < sector.size(); ++index) {
    const uint64_t product = (seed + index) * 0xbf58476d1ce4e5b9;
    sector[index] = (product ^ (product >> 29)) * 0x94d049bb133111eb;
  }
  if ((write_id & kCrcCollisionFlag) != 0) {
    ForceBlockCollision({reinterpret_cast<uint8_t*>(sector.data()), kSectorSize},
                        (sector_index + 1) % kSectorsPerBlock == 0, write_id);
  }
  return sector;
}

uint64_t DecodeSector(const Sector& sector, uint64_t sector_index) {
  const uint64_t write_id = sector[1];
  const Sector expected = write_id == kZeroValue ? Sector{} : EncodeSector(write_id, sector_index);
  return sector == expected ? write_id : kInvalidValue;
}

}  // namespace walbd::history
