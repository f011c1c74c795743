#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace walbd::bench {

// The filler of `walbd bench --filled` repeats after this many units.
inline constexpr uint64_t kFillerPeriod = 127;

// Generates and recognizes the contents of units (aligned ranges of 512 to 4,096 bytes).
//
// The contents are a function of the seed, the volume, the unit's index and a version. They are a
// slice of a random pool XORed with a 64-bit key, so they neither compress nor deduplicate, and
// cost about as much as a copy. The first 8 bytes encode the version. Thread-safe.
class DataGenerator {
 public:
  explicit DataGenerator(uint64_t seed);

  void Generate(uint64_t volume_index, uint64_t unit_index, uint64_t version,
                std::span<uint8_t> unit) const;

  // Returns the version for which Generate produces every byte of `unit`, if there is one.
  std::optional<uint64_t> DecodeVersion(uint64_t volume_index, uint64_t unit_index,
                                        ByteSpan unit) const;

  // The first 8 bytes of a unit determine the others.
  void Expand(uint64_t first_word, std::span<uint8_t> unit) const;
  // Returns the word for which Expand produces every byte of `unit`, if there is one.
  std::optional<uint64_t> DecodeFirstWord(ByteSpan unit) const;

  void GenerateFiller(uint64_t unit_index, std::span<uint8_t> unit) const {
    Expand(unit_index % kFillerPeriod, unit);
  }
  bool IsFiller(uint64_t unit_index, ByteSpan unit) const {
    return DecodeFirstWord(unit) == unit_index % kFillerPeriod;
  }

 private:
  uint64_t ComputeVersionMask(uint64_t volume_index, uint64_t unit_index) const;

  uint64_t seed_;
  std::vector<uint64_t> pool_;
};

}  // namespace walbd::bench
