#include "writer/write_pacer.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <utility>

namespace walbd {
namespace {

// A probe with fewer entries than this is coarse, so the earlier probes keep most of the weight.
constexpr double kProbeMemoryEntryCount = 32;
constexpr double kMinProbeDecay = 0.5;
// By Little's law, this bounds an entry's wait to four commit latencies of the unpaced volume.
constexpr double kMaxWaitingOverUncommitted = 4;
// Drained journals are refilled at this multiple of the flush rate, until their throttles apply.
constexpr double kRefillRateShare = 1.1;
// Admissions may fall this far behind the rate, so that a late timer does not lower it.
constexpr Duration kPacingBurstTime = 1ms;
// Waiting entries are admitted together, up to this far ahead of the rate. Single entries would
// each get a journal header, and so fill the journals faster than the unpaced volume does.
constexpr Duration kMaxPacingTurnTime = 5ms;
constexpr double kMaxPacingTurnBlocks = 32;

}  // namespace

WritePacer::Sample WritePacer::MakeSample(const Checkpoint& start, const Checkpoint& end) {
  return {.seconds = std::chrono::duration<double>(end.time - start.time).count(),
          .entry_count = static_cast<double>(end.totals.entry_count - start.totals.entry_count),
          .cost_blocks = static_cast<double>(end.totals.cost_blocks - start.totals.cost_blocks),
          .block_seconds = end.totals.block_seconds - start.totals.block_seconds};
}

bool WritePacer::StartPhase(const CommitTotals& totals, uint8_t flusher_load_percent, TimePoint now,
                            Duration unix_time) {
  const Duration period_time = unix_time % kLoadPeriod;
  const bool is_probe = period_time < kProbeDuration;
  if (!is_probe) EndCycle(totals, flusher_load_percent, now);
  // Without a lag the volume was not paced, nor did it take the capacity that others left.
  if (is_probing_ || !has_lagged_) RecordProbe(MakeSample(phase_start_, {now, totals}));
  phase_start_ = {now, totals};
  is_probing_ = is_probe;
  has_lagged_ = false;
  phase_end_time_ = now + (is_probe ? kProbeDuration : kLoadPeriod) - period_time;
  next_admission_time_ = next_turn_time_ =
      std::clamp(next_admission_time_, now - batch_interval_, now + batch_interval_);
  return !is_probe;
}

void WritePacer::EndCycle(const CommitTotals& totals, uint8_t flusher_load_percent, TimePoint now) {
  last_cycle_ = MakeSample(std::exchange(cycle_start_, {now, totals}), {now, totals});
  flusher_load_ = flusher_load_percent / 100.0;
  // Pacing moves entries from the quorum's queues to its own. Only their sum shows a lower load.
  const double outstanding_block_seconds =
      last_cycle_.block_seconds + std::exchange(waiting_block_seconds_, 0);
  if (outstanding_block_seconds < unpaced_queue_blocks_ * last_cycle_.seconds) {
    unpaced_queue_blocks_ = outstanding_block_seconds / last_cycle_.seconds;
  }
}

void WritePacer::RecordProbe(const Sample& probe) {
  if (probe.seconds > 2 * std::chrono::duration<double>(kLoadPeriod).count()) return;  // Idle.
  const double decay = std::max(
      kMinProbeDecay, kProbeMemoryEntryCount / (kProbeMemoryEntryCount + probe.entry_count));
  probes_ = {.seconds = decay * probes_.seconds + probe.seconds,
             .cost_blocks = decay * probes_.cost_blocks + probe.cost_blocks};
  if (probe.block_seconds > unpaced_queue_blocks_ * probe.seconds && probe.seconds > 0) {
    unpaced_queue_blocks_ = probe.block_seconds / probe.seconds;
  }
}

double WritePacer::GetProbedRate() const {
  return probes_.seconds > 0 ? probes_.cost_blocks / probes_.seconds : 0;
}

// The journals absorb a probe at a rate that the flushers may not sustain.
double WritePacer::LimitToFlushRate(double rate) const {
  if (flusher_load_ == 0 || last_cycle_.cost_blocks == 0) return rate;
  return std::min(rate, last_cycle_.cost_blocks / last_cycle_.seconds / flusher_load_);
}

void WritePacer::RecordLag(bool is_nearly_equal, TimePoint now) {
  has_lagged_ = true;
  if (is_nearly_equal) lag_time_ = now;
}

bool WritePacer::IsNearlyEqual(uint64_t entry_count) const {
  if (last_cycle_.entry_count == 0) return false;
  const double cost_blocks =
      last_cycle_.cost_blocks * static_cast<double>(entry_count) / last_cycle_.entry_count;
  // A volume exceeds its unpaced rate while it takes the capacity that paced volumes leave.
  const double unpaced_blocks =
      std::min(last_cycle_.cost_blocks / kPacedRateShare, GetUnpacedRate() * last_cycle_.seconds);
  return cost_blocks > unpaced_blocks * kMinMemberRateShare;
}

Duration WritePacer::TryAdmit(uint64_t cost_blocks, uint64_t waiting_blocks, TimePoint now) {
  const double unpaced_rate = GetUnpacedRate();
  if (unpaced_rate == 0) return {};
  const std::chrono::duration<double> elapsed = now - std::exchange(decision_time_, now);
  waiting_block_seconds_ +=
      static_cast<double>(std::exchange(waiting_blocks_, 0)) * elapsed.count();
  if (now < next_turn_time_) {
    // Clients that mostly have no write in flight would not slow down, so they never wait.
    const double max_waiting_blocks = kMaxWaitingOverUncommitted * unpaced_queue_blocks_ - 1;
    if (static_cast<double>(waiting_blocks) > max_waiting_blocks) return {};
    waiting_blocks_ = waiting_blocks;
    return std::min(next_turn_time_, phase_end_time_) - now;
  }
  // A member without a lag costs no rate that the flushers sustain, even after an inaccurate probe.
  double rate = LimitToFlushRate(std::numeric_limits<double>::infinity());
  if (now - kLoadPeriod >= lag_time_) rate *= kRefillRateShare;
  if (lag_time_ == now) {
    // A probe without a limit would refill the quorum's queues, which may outlast a cycle.
    rate = is_probing_ ? LimitToFlushRate(GetProbedRate() / kPacedRateShare)
                       : unpaced_rate * kPacedRateShare;
  }
  const std::chrono::duration<double> entry_time(static_cast<double>(cost_blocks) / rate);
  next_admission_time_ = std::max(next_admission_time_, now - kPacingBurstTime - batch_interval_) +
                         std::chrono::duration_cast<Duration>(entry_time);
  const double turn_seconds =
      std::min(ToSeconds(kMaxPacingTurnTime + batch_interval_), kMaxPacingTurnBlocks / rate);
  if (waiting_blocks <= cost_blocks || ToSeconds(next_admission_time_ - now) >= turn_seconds)
    next_turn_time_ = next_admission_time_;
  return {};
}

}  // namespace walbd
