#include "base/percent_encoding.h"

#include <charconv>
#include <cstdint>

namespace walbd {

DecodedComponent DecodePercentEscapes(std::string_view text) {
  DecodedComponent decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t value = 0;
    if (text[index] == '%' &&
        std::from_chars(digits.begin(), digits.end(), value, 16).ptr - digits.begin() == 2) {
      decoded.text += static_cast<char>(value);
      index += 2;
    } else {
      decoded.text += text[index];
      decoded.has_malformed_escape |= text[index] == '%';
    }
  }
  return decoded;
}

}  // namespace walbd
