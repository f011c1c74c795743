#pragma once

#include <string>

namespace walbd {

// Returns `word` as one word of a POSIX shell, in quotes only if it needs them.
std::string QuoteShellWord(const std::string& word);

}  // namespace walbd
