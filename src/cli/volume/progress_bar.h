#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/units.h"

namespace walbd {

// Returns a line such as "Importing [=====>    ]  52%  5.2 GiB of 10 GiB, 0:12 left".
std::string FormatProgress(const std::string& label, uint64_t done_bytes, uint64_t total_bytes,
                           Duration elapsed_time);

// Draws progress on stderr if that is a terminal. The destructor erases the line.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // It may be called at any rate. `total_bytes` is not zero.
  void Update(uint64_t done_bytes, uint64_t total_bytes);

 private:
  using Clock = std::chrono::steady_clock;

  std::string label_;
  bool is_enabled_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_draw_time_;
};

}  // namespace walbd
