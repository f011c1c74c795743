#include "load_generator/data_generator.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

#include "base/units.h"

namespace walbd::bench {
namespace {

using WordPair = uint64_t __attribute__((vector_size(16)));

constexpr size_t kPoolOffsetCount = 1024;  // With one unit, the pool fits the L1 cache.

// The finalizer of SplitMix64, which is a bijection.
uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

DataGenerator::DataGenerator(uint64_t seed)
    : seed_(MixBits(seed + 1)), pool_(kPoolOffsetCount + (kBlockSize / sizeof(uint64_t))) {
  std::ranges::generate(pool_, std::mt19937_64(seed));
}

void DataGenerator::Generate(uint64_t volume_index, uint64_t unit_index, uint64_t version,
                             std::span<uint8_t> unit) const {
  Expand(ComputeVersionMask(volume_index, unit_index) ^ version, unit);
}

std::optional<uint64_t> DataGenerator::DecodeVersion(uint64_t volume_index, uint64_t unit_index,
                                                     ByteSpan unit) const {
  const std::optional<uint64_t> first_word = DecodeFirstWord(unit);
  if (!first_word) return std::nullopt;
  return *first_word ^ ComputeVersionMask(volume_index, unit_index);
}

std::optional<uint64_t> DataGenerator::DecodeFirstWord(ByteSpan unit) const {
  uint64_t first_word = 0;
  std::memcpy(&first_word, unit.data(), sizeof(first_word));
  std::array<uint8_t, kBlockSize> expected;  // NOLINT(*-member-init): Expand fills it.
  Expand(first_word, std::span(expected).first(unit.size()));
  if (std::memcmp(expected.data(), unit.data(), unit.size()) != 0) return std::nullopt;
  return first_word;
}

uint64_t DataGenerator::ComputeVersionMask(uint64_t volume_index, uint64_t unit_index) const {
  return MixBits(MixBits(seed_ + volume_index) + unit_index);
}

void DataGenerator::Expand(uint64_t first_word, std::span<uint8_t> unit) const {
  const uint64_t key = MixBits(first_word);
  const uint64_t* source = &pool_[key % kPoolOffsetCount];
#pragma GCC unroll 8
  for (size_t offset = 0; offset < unit.size(); offset += sizeof(WordPair), source += 2) {
    const WordPair words = WordPair{source[0], source[1]} ^ key;
    std::memcpy(&unit[offset], &words, sizeof(words));
  }
  std::memcpy(unit.data(), &first_word, sizeof(first_word));
}

}  // namespace walbd::bench
