#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/units.h"
#include "io/clock.h"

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
  std::string label_;
  bool is_enabled_;
  TimePoint start_time_ = ReadClock();
  TimePoint next_draw_time_;
};

}  // namespace walbd
