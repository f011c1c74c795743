#include "config/shell_quoting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string_view>

namespace walbd {

std::string QuoteShellWord(const std::string& word) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_./,=:@").contains(character);
  };
  if (!word.empty() && std::ranges::all_of(word, is_plain)) return word;
  return "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
}

}  // namespace walbd
