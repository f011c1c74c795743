#include "tests/cluster/history/sector_pattern.h"

#include <gtest/gtest.h>

namespace walbd::history {
namespace {

TEST(SectorPatternTest, DecodesWriteIdAndZeros) {
  EXPECT_EQ(DecodeSector(EncodeSector(77, 5), 5), 77);
  EXPECT_EQ(DecodeSector(Sector{}, 5), kZeroValue);
}

TEST(SectorPatternTest, RejectsSectorAtAnotherIndex) {
  EXPECT_EQ(DecodeSector(EncodeSector(77, 5), 6), kInvalidValue);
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
