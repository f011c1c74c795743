#pragma once

// The binary encoding of wire messages and on-disk records.
//
// Integers are little-endian and fixed-width. A bool is one byte. An enum is its underlying integer
// and declares kLast. An optional is a bool and then the value. A string or vector is a 32-bit
// count and then the elements. A struct lists its fields, in order, with
//   static void VisitFields(auto& self, auto& visit) { visit(self.first, self.second); }

#include <bit>
#include <concepts>
#include <cstring>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/buffer.h"

namespace walbd {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept OptionalValue = std::same_as<T, std::optional<typename T::value_type>>;

template <typename T>
concept IntegerRange = std::ranges::contiguous_range<T> && std::integral<typename T::value_type>;

// Passes the encoding of each visited value to `sink(const void* bytes, size_t size)`.
template <typename Sink>
class Encoder {
 public:
  explicit Encoder(Sink sink) : sink_(std::move(sink)) {}

  void operator()(const auto&... values) { (EncodeValue(values), ...); }

 private:
  template <typename T>
  void EncodeValue(const T& value) {
    if constexpr (std::integral<T> || std::is_enum_v<T>) {
      sink_(&value, sizeof(value));
    } else if constexpr (OptionalValue<T>) {
      EncodeValue(value.has_value());
      if (value) EncodeValue(*value);
    } else if constexpr (IntegerRange<T>) {
      EncodeValue(static_cast<uint32_t>(value.size()));
      if (!value.empty()) sink_(value.data(), value.size() * sizeof(value[0]));
    } else if constexpr (std::ranges::range<T>) {
      EncodeValue(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) EncodeValue(element);
    } else {
      T::VisitFields(value, *this);
    }
  }

  Sink sink_;
};

size_t GetEncodedSize(const auto&... values) {
  size_t total_size = 0;
  Encoder encoder([&total_size](const void*, size_t size) { total_size += size; });
  encoder(values...);
  return total_size;
}

// Writes GetEncodedSize(values...) bytes at `output` and returns their end.
uint8_t* EncodeTo(uint8_t* output, const auto&... values) {
  Encoder encoder([&output](const void* bytes, size_t size) {
    std::memcpy(output, bytes, size);
    output += size;
  });
  encoder(values...);
  return output;
}

std::vector<uint8_t> Encode(const auto&... values) {
  std::vector<uint8_t> bytes(GetEncodedSize(values...));
  EncodeTo(bytes.data(), values...);
  return bytes;
}

// Decodes untrusted bytes. After the first malformed value, IsValid() is false and the remaining
// values are left as they were. Memory use is proportional to the input size.
class Decoder {
 public:
  explicit Decoder(ByteSpan input) : input_(input) {}

  void operator()(auto&... values) { (DecodeValue(values), ...); }

  bool IsValid() const { return valid_; }
  ByteSpan GetRemainingBytes() const { return input_; }

 private:
  void ReadBytes(void* output, size_t size) {
    valid_ = valid_ && size <= input_.size();
    if (!valid_ || size == 0) return;
    std::memcpy(output, input_.data(), size);
    input_ = input_.subspan(size);
  }

  template <std::unsigned_integral Integer>
  Integer ReadAtMost(size_t maximum) {
    Integer value = 0;
    ReadBytes(&value, sizeof(value));
    valid_ = valid_ && value <= maximum;
    return valid_ ? value : 0;
  }

  template <typename T>
  void DecodeValue(T& value) {
    if constexpr (std::same_as<T, bool>) {
      value = ReadAtMost<uint8_t>(1) != 0;
    } else if constexpr (std::integral<T>) {
      ReadBytes(&value, sizeof(value));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(ReadAtMost<std::underlying_type_t<T>>(std::to_underlying(T::kLast)));
    } else if constexpr (OptionalValue<T>) {
      value.reset();
      if (ReadAtMost<uint8_t>(1) != 0) DecodeValue(value.emplace());
    } else if constexpr (IntegerRange<T>) {
      value.resize(ReadAtMost<uint32_t>(input_.size() / sizeof(value[0])));
      ReadBytes(value.data(), value.size() * sizeof(value[0]));
    } else if constexpr (std::ranges::range<T>) {
      const auto count = ReadAtMost<uint32_t>(input_.size());
      value.clear();
      while (valid_ && value.size() < count) DecodeValue(value.emplace_back());
    } else {
      T::VisitFields(value, *this);
    }
  }

  ByteSpan input_;
  bool valid_ = true;
};

// Returns false unless `input` is exactly one well-formed encoding of `values`.
[[nodiscard]] bool Decode(ByteSpan input, auto&... values) {
  Decoder decoder(input);
  decoder(values...);
  return decoder.IsValid() && decoder.GetRemainingBytes().empty();
}

}  // namespace walbd
