#include "tests/cluster/history/sector_pattern.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/support/crc_collision.h"

namespace walbd::history {
namespace {

TEST(SectorPatternTest, DecodesWriteIdAndZeros) {
  EXPECT_EQ(DecodeSector(EncodeSector(77, 5), 5), 77);
  EXPECT_EQ(DecodeSector(Sector{}, 5), kZeroValue);
}

TEST(SectorPatternTest, RejectsSectorAtAnotherIndex) {
  EXPECT_EQ(DecodeSector(EncodeSector(77, 5), 6), kInvalidValue);
}

TEST(SectorPatternTest, CollidingBlocksHaveTheCrcOfZerosOrZeroOrOne) {
  std::set<uint32_t> crcs;
  for (uint64_t first_id = kCrcCollisionFlag + 1; first_id <= kCrcCollisionFlag + 12; ++first_id) {
    uint32_t crc = 0;
    for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
      const Sector sector = EncodeSector(first_id + index, index);
      EXPECT_EQ(DecodeSector(sector, index), first_id + index);
      crc = ComputeCrc32c({reinterpret_cast<const uint8_t*>(sector.data()), kSectorSize}, crc);
    }
    crcs.insert(crc);
  }
  EXPECT_EQ(crcs, (std::set<uint32_t>{0, 1, GetZeroBlockCrc32c()}));
}

TEST(SectorPatternTest, RejectsEveryBitFlip) {
  for (const Sector& original : {EncodeSector(1, 5), Sector{}}) {
    for (size_t bit = 0; bit < kSectorSize * 8; ++bit) {
      Sector sector = original;
      sector[bit / 64] ^= uint64_t{1} << (bit % 64);
      ASSERT_EQ(DecodeSector(sector, 5), kInvalidValue) << bit;
    }
  }
}

}  // namespace
}  // namespace walbd::history
