#include "base/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <numeric>
#include <vector>

#include "base/codec.h"
#include "base/units.h"

namespace walbd {
namespace {

constexpr size_t kBodySize = kBlockSize - sizeof(uint32_t);

// Returns a block whose last four bytes are the CRC32C of the others, XORed with `mask`.
std::vector<uint8_t> MakeBlockWithEmbeddedCrc(uint8_t value, uint32_t mask = 0) {
  std::vector<uint8_t> block(kBlockSize, value);
  EncodeTo(block.data() + kBodySize, ComputeCrc32c({block.data(), kBodySize}) ^ mask);
  return block;
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValue) {
  std::vector<uint8_t> digits(9);
  std::iota(digits.begin(), digits.end(), '1');
  EXPECT_EQ(ComputeCrc32c(digits), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c({}), 0);
}

TEST(ChecksumTest, ContinuesAtAnySplit) {
  std::vector<uint8_t> bytes(1000);
  std::iota(bytes.begin(), bytes.end(), 0);
  const ByteSpan span = bytes;
  for (size_t split = 0; split <= span.size(); ++split) {
    ASSERT_EQ(ComputeCrc32c(span.subspan(split), ComputeCrc32c(span.first(split))),
              ComputeCrc32c(span));
  }
}

TEST(ChecksumTest, BlockWithZeroCrcIsNotAHole) {
  // Solves for the mask one bit at a time, by running the CRC register backward from all ones.
  constexpr uint32_t kPolynomial = 0x82f63b78;
  uint32_t state = ~0U;
  for (int bit = 0; bit < 32; ++bit) {
    state = (state >> 31) != 0 ? ((state ^ kPolynomial) << 1) | 1 : state << 1;
  }
  const std::vector<uint8_t> block = MakeBlockWithEmbeddedCrc(7, ~state);
  ASSERT_EQ(ComputeCrc32c(block), kHoleChecksum);
  EXPECT_NE(ComputeBlockChecksum(block.data()), kHoleChecksum);
}

// Stored hashes were computed with the library's default instruction set.
TEST(ChecksumTest, BlockHashDoesNotDependOnTheInstructionSet) {
  std::vector<uint8_t> bytes(kBlockSize + 64);
  std::iota(bytes.begin(), bytes.end(), 0);
  for (size_t offset = 0; offset < 64; ++offset) {
    const uint64_t salt = offset * 0x9e37'79b9'7f4a'7c15;
    EXPECT_EQ(ComputeBlockHash(&bytes[offset], salt),
              static_cast<uint32_t>(XXH3_64bits_withSeed(&bytes[offset], kBlockSize, salt)));
  }
}

TEST(ChecksumTest, HashSeparatesBlocksWhoseCrcsCollide) {
  const std::vector<uint8_t> first = MakeBlockWithEmbeddedCrc(1);
  const std::vector<uint8_t> second = MakeBlockWithEmbeddedCrc(2);
  EXPECT_EQ(ComputeBlockChecksum(first.data()), ComputeBlockChecksum(second.data()));
  EXPECT_NE(ComputeHash128(first), ComputeHash128(second));
  EXPECT_EQ(ComputeHash128(first), ComputeHash128(MakeBlockWithEmbeddedCrc(1)));
}

}  // namespace
}  // namespace walbd
