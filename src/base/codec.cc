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

std::optional<ByteSpan> ExtensionTable::Find(uint32_t struct_index, uint8_t tag) const {
  for (auto entry = std::ranges::lower_bound(entries_, struct_index, {}, &Entry::struct_index);
       entry != entries_.end() && entry->struct_index == struct_index; ++entry) {
    if (entry->tag == tag) return entry->value;
  }
  return std::nullopt;
}

}  // namespace walbd
