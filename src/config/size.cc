#include "config/size.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <optional>

namespace walbd {
namespace {

constexpr std::array<std::string_view, 7> kUnitNames = {"B",   "KiB", "MiB", "GiB",
                                                        "TiB", "PiB", "EiB"};
// 10^19 times the largest unit fits in 128 bits.
constexpr size_t kMaxDigitCount = 19;

// Returns log2 of the unit's size in bytes. `unit` is in lower case.
std::optional<size_t> GetUnitShift(std::string_view unit) {
  if (unit.empty() || unit == "b" || unit == "bytes") return 0;
  const size_t index = std::string_view("kmgtp").find(unit.front());
  unit.remove_prefix(1);
  const bool has_valid_suffix = unit.empty() || unit == "b" || unit == "i" || unit == "ib";
  if (index == std::string_view::npos || !has_valid_suffix) return std::nullopt;
  return 10 * (index + 1);
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const std::string normalized =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  const size_t number_size =
      std::min(normalized.find_first_not_of("0123456789."), normalized.size());
  std::string digits = normalized.substr(0, number_size);
  const std::optional<size_t> shift =
      GetUnitShift(std::string(absl::StripAsciiWhitespace(normalized.substr(number_size))));
  size_t decimal_count = 0;
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    decimal_count = digits.size() - point;
  }
  if (!shift || digits.empty() || digits.contains('.')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid size '{}': expected a number with an optional unit K, M, G, T or P, "
                     "such as 100G",
                     text);
  }
  if (digits.size() > kMaxDigitCount) {
    return MakeError(ErrorCode::kInvalidArgument, "size '{}' is too large: more than {} digits",
                     text, kMaxDigitCount);
  }
  __uint128_t scaled_bytes = 0;
  for (const char digit : digits) scaled_bytes = scaled_bytes * 10 + (digit - '0');
  scaled_bytes <<= *shift;
  for (; decimal_count > 0; --decimal_count, scaled_bytes /= 10) {
    if (scaled_bytes % 10 != 0) {
      return MakeError(ErrorCode::kInvalidArgument, "size '{}' is not a whole number of bytes",
                       text);
    }
  }
  if (scaled_bytes > std::numeric_limits<int64_t>::max()) {
    return MakeError(ErrorCode::kInvalidArgument, "size '{}' is too large: it must be below 8 EiB",
                     text);
  }
  return static_cast<uint64_t>(scaled_bytes);
}

std::string FormatSize(uint64_t size_bytes) {
  auto value = static_cast<double>(size_bytes);
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) ++unit_index;
  return fmt::format("{:g} {}", std::round(value * 10) / 10, kUnitNames.at(unit_index));
}

}  // namespace walbd
