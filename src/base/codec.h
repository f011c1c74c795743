#pragma once

// The binary encoding of wire messages and on-disk records.
//
// Integers are little-endian and fixed-width. A bool is one byte. An enum is its underlying integer
// and declares kLast. An optional is a bool and then the value. A string or vector is a 32-bit
// count and then the elements. A struct lists its fields, in order, with
//   static void VisitFields(auto& self, auto& visit) { visit(self.first, self.second); }
//
// That list never changes once it is released. A struct grows by *extensions*, each with a tag from
// 1 to 255 that is never reused:
//   static void VisitExtensions(auto& self, auto& visit) { visit(1, self.third); }
// A record is the fields of its values, and then the extensions of all structs in them, at any
// depth. An extension that equals its value-initialized type is omitted, so a record that uses
// none has the bytes that it had before they were added. A decoder skips unknown extensions.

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

// Passes the fields of each visited value to `sink(const void* bytes, size_t size)`.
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

// Precedes the value of an extension, which is a record of `size` bytes.
struct ExtensionHeader {
  uint32_t struct_index = 0;  // Counts the structs of the enclosing record's fields, in preorder.
  uint8_t tag = 0;
  uint32_t size = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.struct_index, self.tag, self.size);
  }
};

// Calls `function(struct_index, tag, extension)` for each extension in the visited values.
template <typename Function>
class ExtensionWalker {
 public:
  explicit ExtensionWalker(Function function) : function_(std::move(function)) {}

  void operator()(auto&... values) { (WalkValue(values), ...); }

 private:
  template <typename Value, typename T = std::remove_const_t<Value>>
  void WalkValue(Value& value) {
    if constexpr (std::integral<T> || std::is_enum_v<T> || IntegerRange<T>) {
      return;
    } else if constexpr (OptionalValue<T>) {
      if (value) WalkValue(*value);
    } else if constexpr (std::ranges::range<T>) {
      for (auto& element : value) WalkValue(element);
    } else {
      auto visit = [this, struct_index = struct_count_++](uint8_t tag, auto& extension) {
        function_(struct_index, tag, extension);
      };
      if constexpr (requires { T::VisitExtensions(value, visit); }) {
        T::VisitExtensions(value, visit);
      }
      T::VisitFields(value, *this);
    }
  }

  Function function_;
  uint32_t struct_count_ = 0;
};

// Like ExtensionWalker, but only for the extensions that are encoded.
void ForEachUsedExtension(auto function, const auto&... values) {
  ExtensionWalker walker(
      [&function]<typename T>(uint32_t struct_index, uint8_t tag, const T& extension) {
        if (extension != T()) function(struct_index, tag, extension);
      });
  walker(values...);
}

bool HasExtensions(const auto&... values) {
  bool has_extensions = false;
  ForEachUsedExtension([&](uint32_t, uint8_t, const auto&) { has_extensions = true; }, values...);
  return has_extensions;
}

size_t GetFieldsSize(const auto&... values) {
  size_t total_size = 0;
  Encoder encoder([&total_size](const void*, size_t size) { total_size += size; });
  encoder(values...);
  return total_size;
}

size_t GetEncodedSize(const auto&... values) {
  size_t total_size = GetFieldsSize(values...);
  ForEachUsedExtension(
      [&total_size](uint32_t, uint8_t, const auto& extension) {
        total_size += GetFieldsSize(ExtensionHeader()) + GetEncodedSize(extension);
      },
      values...);
  return total_size;
}

// Writes GetFieldsSize(values...) bytes at `output` and returns their end.
uint8_t* EncodeFieldsTo(uint8_t* output, const auto&... values) {
  Encoder encoder([&output](const void* bytes, size_t size) {
    std::memcpy(output, bytes, size);
    output += size;
  });
  encoder(values...);
  return output;
}

// Writes the record of `values`, which has GetEncodedSize(values...) bytes, and returns its end.
uint8_t* EncodeTo(uint8_t* output, const auto&... values) {
  output = EncodeFieldsTo(output, values...);
  ForEachUsedExtension(
      [&output](uint32_t struct_index, uint8_t tag, const auto& extension) {
        const auto size = static_cast<uint32_t>(GetEncodedSize(extension));
        output = EncodeFieldsTo(output, ExtensionHeader{struct_index, tag, size});
        output = EncodeTo(output, extension);
      },
      values...);
  return output;
}

std::vector<uint8_t> Encode(const auto&... values) {
  std::vector<uint8_t> bytes(GetEncodedSize(values...));
  EncodeTo(bytes.data(), values...);
  return bytes;
}

// Decodes fields from untrusted bytes. After the first malformed value, IsValid() is false and the
// remaining values are left as they were. Memory use is proportional to the input size.
class Decoder {
 public:
  explicit Decoder(ByteSpan input) : input_(input) {}

  void operator()(auto&... values) { (DecodeValue(values), ...); }

  bool IsValid() const { return valid_; }
  ByteSpan GetRemainingBytes() const { return input_; }

 private:
  static constexpr size_t kMaxReservedBytesPerInputByte = 4;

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
      if constexpr (requires { value.reserve(count); }) {
        const size_t max_count = kMaxReservedBytesPerInputByte * input_.size() / sizeof(value[0]);
        value.reserve(count < max_count ? count : max_count);
      }
      while (valid_ && value.size() < count) DecodeValue(value.emplace_back());
    } else {
      T::VisitFields(value, *this);
    }
  }

  ByteSpan input_;
  bool valid_ = true;
};

// The extensions of one record. The entries point into the `input` of Parse.
class ExtensionTable {
 public:
  // Returns false unless `input` is a sequence of extensions in the order of their structs.
  [[nodiscard]] bool Parse(ByteSpan input);
  // `struct_index` does not decrease from one call to the next.
  std::optional<ByteSpan> Find(uint32_t struct_index, uint8_t tag);

 private:
  struct Entry {
    uint32_t struct_index = 0;
    uint8_t tag = 0;
    ByteSpan value;
  };

  std::vector<Entry> entries_;
  size_t next_index_ = 0;  // The entries before it belong to earlier structs.
};

// Returns false unless `input` is exactly one well-formed record of `values`.
[[nodiscard]] bool Decode(ByteSpan input, auto&... values) {
  Decoder decoder(input);
  decoder(values...);
  ExtensionTable extensions;
  const ByteSpan remaining = decoder.GetRemainingBytes();
  bool is_valid = decoder.IsValid() && (remaining.empty() || extensions.Parse(remaining));
  ExtensionWalker walker([&]<typename T>(uint32_t struct_index, uint8_t tag, T& extension) {
    extension = T();
    if (const std::optional<ByteSpan> value = extensions.Find(struct_index, tag)) {
      is_valid = is_valid && Decode(*value, extension);
    }
  });
  walker(values...);
  return is_valid;
}

}  // namespace walbd
