#include "base/codec.h"

#include <algorithm>

namespace walbd {

bool ExtensionTable::Parse(ByteSpan input) {
  while (!input.empty()) {
    ExtensionHeader header;
    Decoder decoder(input);
    decoder(header);
    input = decoder.GetRemainingBytes();
    if (!decoder.IsValid() || header.tag == 0 || header.size > input.size()) return false;
    entries_.push_back({header.struct_index, header.tag, input.first(header.size)});
    input = input.subspan(header.size);
  }
  return std::ranges::is_sorted(entries_, {}, &Entry::struct_index);
}

std::optional<ByteSpan> ExtensionTable::Find(uint32_t struct_index, uint8_t tag) {
  while (next_index_ < entries_.size() && entries_[next_index_].struct_index < struct_index)
    ++next_index_;
  for (size_t index = next_index_;
       index < entries_.size() && entries_[index].struct_index == struct_index; ++index) {
    if (entries_[index].tag == tag) return entries_[index].value;
  }
  return std::nullopt;
}

}  // namespace walbd
