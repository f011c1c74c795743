#pragma once

#include <string>
#include <string_view>

namespace walbd {

struct DecodedComponent {
  std::string text;
  bool has_malformed_escape = false;  // `text` has each such '%' unchanged.
};

// Decodes the %XX escapes of a URI component.
DecodedComponent DecodePercentEscapes(std::string_view text);

}  // namespace walbd
