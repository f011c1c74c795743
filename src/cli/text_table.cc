#include "cli/text_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

namespace walbd {

std::string FormatTable(const std::vector<TableRow>& rows, size_t first_right_aligned_column) {
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths.at(column) = std::max(widths.at(column), row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += column < first_right_aligned_column
                  ? fmt::format("{:{}}  ", row[column], widths[column])
                  : fmt::format("{:>{}}  ", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string FormatPercentage(uint64_t part, uint64_t total) {
  return total == 0 ? "0%" : fmt::format("{}%", 100 * part / total);
}

std::string FormatDuration(Duration duration) {
  constexpr std::array<std::pair<Duration, std::string_view>, 5> kUnits{
      {{1h, "h"}, {1min, "min"}, {1s, "s"}, {1ms, "ms"}, {1us, "us"}}};
  const auto& [unit, name] = *std::find_if(
      kUnits.begin(), kUnits.end() - 1, [&](const auto& entry) { return duration >= entry.first; });
  const double value = std::chrono::duration<double>(duration) / unit;
  return fmt::format("{:.{}f} {}", value, value < 10 && duration % unit != 0s ? 1 : 0, name);
}

}  // namespace walbd
