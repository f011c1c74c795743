#include "cli/confirmation.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <iostream>
#include <string>

namespace walbd {

Status Confirm(bool is_confirmed, std::string_view action) {
  if (is_confirmed) return {};
  if (isatty(STDIN_FILENO) == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "stdin is not a terminal: pass --yes to {}",
                     action);
  }
  fmt::print(stderr, "Really {}? [y/N] ", action);
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer == "y" || answer == "yes") return {};
  return MakeError(ErrorCode::kInvalidArgument, "cancelled; nothing was changed");
}

}  // namespace walbd
