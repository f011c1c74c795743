#pragma once

// Records that follow each other without sizes, as in a batch header or a checkpoint.
//
// A record without extensions (base/codec.h) is its fields. One with extensions is
// kExtendedRecordMarker, a 32-bit size and the whole record. The test for extensions compiles to
// nothing for a type that declares none.

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/codec.h"

namespace walbd {

// No record starts with these bytes: each has a bool or a RecordKind among its first nine.
inline constexpr std::array<uint8_t, 9> kExtendedRecordMarker = {0xff, 0xff, 0xff, 0xff, 0xff,
                                                                 0xff, 0xff, 0xff, 0xff};
inline constexpr size_t kExtendedRecordPrefixSize = kExtendedRecordMarker.size() + sizeof(uint32_t);

size_t GetStreamRecordSize(const auto&... values) {
  return (HasExtensions(values...) ? kExtendedRecordPrefixSize : 0) + GetEncodedSize(values...);
}

// Writes GetStreamRecordSize(values...) bytes at `output` and returns their end.
uint8_t* EncodeStreamRecord(uint8_t* output, const auto&... values) {
  if (HasExtensions(values...)) {
    output = std::ranges::copy(kExtendedRecordMarker, output).out;
    output = EncodeTo(output, static_cast<uint32_t>(GetEncodedSize(values...)));
  }
  return EncodeTo(output, values...);
}

// Decodes untrusted bytes, to which it refers.
class RecordStreamReader {
 public:
  explicit RecordStreamReader(ByteSpan input) : input_(input) {}

  ByteSpan GetRemainingBytes() const { return input_; }

  // Decodes the first field of the next record and does not advance.
  [[nodiscard]] bool Peek(auto& field) const {
    Decoder decoder(input_.subspan(IsExtended() ? kExtendedRecordPrefixSize : 0));
    decoder(field);
    return decoder.IsValid();
  }

  // Returns false if the next record is malformed. No call may follow that.
  [[nodiscard]] bool Read(auto&... values) {
    if (!IsExtended()) {
      Decoder decoder(input_);
      decoder(values...);
      ExtensionWalker([]<typename T>(uint32_t, uint8_t, T& extension) { extension = T(); })(
          values...);
      input_ = decoder.GetRemainingBytes();
      return decoder.IsValid();
    }
    Decoder decoder(input_.subspan(kExtendedRecordMarker.size()));
    uint32_t size = 0;
    decoder(size);
    const ByteSpan remaining = decoder.GetRemainingBytes();
    if (size > remaining.size()) return false;
    input_ = remaining.subspan(size);
    return Decode(remaining.first(size), values...);
  }

 private:
  bool IsExtended() const {
    return input_.size() >= kExtendedRecordPrefixSize &&
           std::ranges::equal(input_.first(kExtendedRecordMarker.size()), kExtendedRecordMarker);
  }

  ByteSpan input_;
};

}  // namespace walbd
