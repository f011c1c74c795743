#include "writer/commit_window.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace walbd {
namespace {

// The target latency is the base times this factor, plus kMaxQueueTime.
constexpr double kBaseLatencyFactor = 1.5;
constexpr Duration kMaxQueueTime = 4ms;
// Each round scales the window by the target over the latency, within these factors.
constexpr double kMinRoundFactor = 0.25;
constexpr double kMaxRoundFactor = 1.25;
// After this long with the smallest window, its latency is that of the path and not of a burst.
constexpr Duration kBaseMeasurementTime = 800ms;
// A round below the base latency lowers it by this fraction of the difference.
constexpr int64_t kBaseLatencyDivisor = 8;

}  // namespace

uint64_t CommitWindow::GetFreeBlocks(uint64_t uncommitted_blocks) {
  const auto limit_blocks = static_cast<uint64_t>(window_blocks_);
  if (uncommitted_blocks < limit_blocks) return limit_blocks - uncommitted_blocks;
  was_full_in_round_ = true;
  return 0;
}

void CommitWindow::RecordCommit(TimePoint send_time, uint64_t uncommitted_blocks, TimePoint now) {
  round_peak_blocks_ = std::max(round_peak_blocks_, uncommitted_blocks);
  if (send_time < round_start_time_) return;
  const Duration latency = std::max(now - send_time, Duration(1));
  UpdateBaseLatency(latency, now);
  const double factor = (base_latency_ * kBaseLatencyFactor + kMaxQueueTime) / latency;
  const auto peak_blocks = static_cast<double>(std::exchange(round_peak_blocks_, 0));
  if (factor < 1 && peak_blocks > kMinBlocks) {
    window_blocks_ = std::min(window_blocks_, peak_blocks) * std::max(factor, kMinRoundFactor);
  } else if (factor > 1 && was_full_in_round_) {
    window_blocks_ *= std::min(factor, kMaxRoundFactor);
  }
  window_blocks_ = std::clamp<double>(window_blocks_, kMinBlocks, max_blocks_);
  was_full_in_round_ = false;
  round_start_time_ = now;
}

void CommitWindow::UpdateBaseLatency(Duration latency, TimePoint now) {
  if (base_latency_ == Duration::zero()) base_latency_ = latency;
  if (latency < base_latency_) base_latency_ -= (base_latency_ - latency) / kBaseLatencyDivisor;
  if (window_blocks_ <= kMinBlocks && was_full_in_round_) {
    ++minimal_round_count_;
    minimal_total_latency_ += latency;
    if (now - minimal_start_time_ < kBaseMeasurementTime) return;
    base_latency_ = minimal_total_latency_ / minimal_round_count_;
  }
  minimal_start_time_ = now;
  minimal_round_count_ = 0;
  minimal_total_latency_ = {};
}

}  // namespace walbd
