#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <utility>

#include "base/buffer.h"

namespace walbd::fuzz {

// Interprets a fuzzer's input as a sequence of choices. Past its end, every byte is zero.
class FuzzInput {
 public:
  explicit FuzzInput(ByteSpan bytes) : bytes_(bytes) {}

  bool IsEmpty() const { return bytes_.empty(); }

  // Returns up to `size` bytes.
  ByteSpan TakeBytes(size_t size) {
    size = std::min(size, bytes_.size());
    return std::exchange(bytes_, bytes_.subspan(size)).first(size);
  }

  template <std::integral T = uint8_t>
  T Take() {
    T value = 0;
    std::ranges::copy(TakeBytes(sizeof(T)), reinterpret_cast<uint8_t*>(&value));
    return value;
  }

  bool TakeBool() { return Take() % 2 != 0; }

  // `Enum` declares kLast.
  template <typename Enum>
  Enum TakeEnum() {
    return static_cast<Enum>(Take() % (std::to_underlying(Enum::kLast) + 1));
  }

 private:
  ByteSpan bytes_;
};

// A change to an integer that favors small differences and boundary values.
class IntegerMutation {
 public:
  explicit IntegerMutation(FuzzInput& input);

  uint64_t Apply(uint64_t value) const { return is_relative_ ? value + operand_ : operand_; }

 private:
  bool is_relative_ = false;
  uint64_t operand_ = 0;
};

// Runs one input. Each fuzzer defines it.
void RunFuzzInput(FuzzInput& input);

}  // namespace walbd::fuzz
