#include "gateway/nbd/protocol.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace walbd::nbd {

uint8_t* WriteField(uint8_t* output, std::string_view text) {
  return std::ranges::copy(text, output).out;
}

std::string SanitizeMessage(std::string_view text) {
  std::string message(text.substr(0, kMaxStringSize));
  std::ranges::replace_if(
      message, [](unsigned char character) { return !absl::ascii_isprint(character); }, '?');
  return message;
}

}  // namespace walbd::nbd
