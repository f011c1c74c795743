#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

#include "base/check.h"
#include "base/units.h"

namespace walbd::sim {

// SplitMix64. Unlike the standard distributions, its results are the same with every library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t Generate() {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t value = state_;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Returns a value in [0, limit).
  uint64_t GenerateBelow(uint64_t limit) {
    WALBD_CHECK(limit > 0);
    return Generate() % limit;
  }

  // Returns a value in [minimum, maximum].
  uint64_t GenerateBetween(uint64_t minimum, uint64_t maximum) {
    WALBD_CHECK(minimum <= maximum);
    return minimum + GenerateBelow(maximum - minimum + 1);
  }

  // Returns a value in [minimum, maximum], with each power of two about equally likely.
  uint64_t GenerateLogUniform(uint64_t minimum, uint64_t maximum) {
    const uint64_t width = GenerateBetween(std::bit_width(minimum), std::bit_width(maximum));
    const uint64_t limit = uint64_t{1} << width;
    return GenerateBetween(std::max(minimum, limit / 2), std::min(maximum, limit - 1));
  }

  // Returns a duration in [minimum, maximum].
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return Duration(GenerateBetween(minimum.count(), maximum.count()));
  }

  // Returns true with the given probability.
  bool GenerateBool(double probability = 0.5) {
    return static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }

  // Returns a reference to a random element of a non-empty range.
  auto& ChooseElement(auto& range) {
    return *std::next(std::begin(range), static_cast<int64_t>(GenerateBelow(std::size(range))));
  }

 private:
  uint64_t state_;
};

}  // namespace walbd::sim
