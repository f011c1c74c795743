#include "writer/bulk_window.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kMinCalibrationTime = 20ms;
constexpr int64_t kMinCalibrationPieceCount = 4;
// The target latency is the base times this factor, plus kTargetQueueTime.
constexpr double kTargetOverBaseLatency = 1.25;
constexpr Duration kTargetQueueTime = 250us;
// Each round scales the window by the target over the latency, within these factors. The increment
// makes the windows of volumes that share a queue converge, and keeps each above two blocks.
constexpr double kMinWindowFactor = 0.5;
constexpr double kMaxWindowFactor = 1.25;
constexpr double kWindowIncrementBlocks = 1;
// A stall of the quorum is not multiplied.
constexpr Duration kMaxGap = 100ms;

}  // namespace

bool BulkWindow::HasSmallNeighbors() const {
  return std::ranges::any_of(members_, [](const auto& member) {
    return member->IsFollowing() && member->GetProgress().has_small_requests != 0;
  });
}

double BulkWindow::GetCurrentWindowBlocks() const {
  return is_calibrating_ ? std::min<double>(window_blocks_ / 2, kBulkBlocks) : window_blocks_;
}

uint64_t BulkWindow::GetFreeBulkBlocks(uint64_t in_flight_blocks) {
  const TimePoint now = loop_.GetTime();
  const bool was_active = std::exchange(is_active_, HasSmallNeighbors());
  if (!is_active_) return UINT64_MAX;
  if (!was_active || now >= next_calibration_time_) {
    // The offset keeps a calibration out of the WritePacer's probes.
    const Duration period_time = (loop_.GetUnixTime() + kLoadPeriod / 2) % kLoadPeriod;
    next_calibration_time_ = now + kLoadPeriod - period_time;
    is_calibrating_ = true;
    round_ = {.start_time = now};
  }
  const uint64_t limit_blocks = std::max<uint64_t>(
      RoundDown(static_cast<uint64_t>(GetCurrentWindowBlocks()), kBulkBlocks), kBulkBlocks);
  if (now < gap_end_time_) {
    gap_timer_.StartOrKeepEarlier(gap_end_time_ - now);
  } else if (in_flight_blocks < limit_blocks) {
    return limit_blocks - in_flight_blocks;
  }
  round_.was_window_full = true;
  return 0;
}

void BulkWindow::RecordPieceCompletion(TimePoint send_time) {
  const TimePoint now = loop_.GetTime();
  if (send_time >= round_.start_time) AddToRound(now - send_time, now);
  const double gap_factor = kBulkBlocks / GetCurrentWindowBlocks() - 1;
  gap_end_time_ =
      now + std::min(std::chrono::duration_cast<Duration>((now - send_time) * gap_factor), kMaxGap);
}

void BulkWindow::AddToRound(Duration piece_latency, TimePoint now) {
  ++round_.piece_count;
  round_.total_latency += piece_latency;
  const Duration latency = std::max(round_.total_latency / round_.piece_count, Duration(1));
  if (is_calibrating_) {
    if (round_.piece_count < kMinCalibrationPieceCount ||
        now - round_.start_time < kMinCalibrationTime) {
      return;
    }
    is_calibrating_ = false;
    const Duration previous = std::exchange(last_calibration_latency_, latency);
    base_latency_ = previous == Duration::zero() ? latency : std::min(previous, latency);
  } else {
    if (static_cast<double>((round_.piece_count + 1) * kBulkBlocks) <= window_blocks_) return;
    const double factor = (base_latency_ * kTargetOverBaseLatency + kTargetQueueTime) / latency;
    if (factor < 1 || round_.was_window_full) {
      window_blocks_ = window_blocks_ * std::clamp(factor, kMinWindowFactor, kMaxWindowFactor);
      window_blocks_ += kWindowIncrementBlocks;
    }
  }
  round_ = {.start_time = now};
}

}  // namespace walbd
