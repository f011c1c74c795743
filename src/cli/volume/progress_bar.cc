#include "cli/volume/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "config/size.h"

namespace walbd {
namespace {

constexpr uint64_t kBarWidth = 24;
constexpr Duration kDrawInterval = 100ms;
constexpr const char* kEraseLine = "\r\x1b[K";

}  // namespace

std::string FormatProgress(const std::string& label, uint64_t done_bytes, uint64_t total_bytes,
                           Duration elapsed_time) {
  std::string bar(kBarWidth * done_bytes / total_bytes, '=');
  if (bar.size() < kBarWidth) bar += '>';
  std::string line =
      fmt::format("{} [{:<{}}] {:3}%  {} of {}", label, bar, kBarWidth,
                  100 * done_bytes / total_bytes, FormatSize(done_bytes), FormatSize(total_bytes));
  if (done_bytes == 0 || elapsed_time < 1s) return line;
  const double remaining_ratio =
      static_cast<double>(total_bytes - done_bytes) / static_cast<double>(done_bytes);
  const auto seconds = static_cast<uint64_t>(elapsed_time * remaining_ratio / 1s);
  return line + fmt::format(", {}:{:02} left", seconds / 60, seconds % 60);
}

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), is_enabled_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_enabled_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::Update(uint64_t done_bytes, uint64_t total_bytes) {
  if (!is_enabled_) return;
  const TimePoint now = ReadClock();
  if (now < next_draw_time_) return;
  next_draw_time_ = now + kDrawInterval;
  fmt::print(stderr, "{}{}", kEraseLine,
             FormatProgress(label_, done_bytes, total_bytes, now - start_time_));
}

}  // namespace walbd
