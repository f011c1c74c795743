#include "base/percent_encoding.h"

#include <charconv>
#include <cstdint>

namespace walbd {

Result<std::string> DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t value = 0;
    if (std::from_chars(digits.begin(), digits.end(), value, 16).ptr - digits.begin() != 2) {
      return MakeError(ErrorCode::kInvalidArgument, "'{}' has a malformed percent escape", text);
    }
    decoded += static_cast<char>(value);
    index += 2;
  }
  return decoded;
}

}  // namespace walbd
