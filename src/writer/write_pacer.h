#pragma once

#include <cstdint>

#include "base/units.h"
#include "writer/log_window.h"

namespace walbd {

// Limits a volume's write rate so that a lagging member can catch up (journal/slow-replica.md).
// The slowest member of a saturated cluster would otherwise drift until it needs a resync.
//
// One fact decides: the *unpaced rate*, which the quorum would sustain without that member. Writes
// are paced to kPacedRateShare of it, and only for a member that reaches kMinMemberRateShare.
//
// Each cycle ends with a probe that measures the unpaced rate. Cycles follow the wall clock, so
// that all writers probe together: one that probed alone would take the capacity that the others
// leave. Clocks that differ thus weaken the pacing, and cost the clients nothing.
class WritePacer {
 public:
  static constexpr double kPacedRateShare = 0.8;
  // Below kPacedRateShare, because a volume's rates are noisy. One that stopped pacing by mistake
  // would take the capacity that the others leave, and its member would never catch up.
  static constexpr double kMinMemberRateShare = 2.0 / 3;
  // A probe starts every kLoadPeriod, so the stores' load reports are fresh at its end.
  static constexpr Duration kProbeDuration = 100ms;

  explicit WritePacer(TimePoint now) : cycle_start_{now}, phase_start_{now} {}

  bool IsPhaseOver(TimePoint now) const { return now >= phase_end_time_; }
  // Starts a cycle, and returns true, or starts its probe.
  // `flusher_load_percent` is the highest Progress::flusher_load_percent in the quorum.
  bool StartPhase(const CommitTotals& totals, uint8_t flusher_load_percent, TimePoint now,
                  Duration unix_time);

  // Whether pacing is for a member that acknowledged `entry_count` entries in the last cycle.
  bool IsNearlyEqual(uint64_t entry_count) const;

  // A member lags at `now`.
  void RecordLag(bool is_nearly_equal, TimePoint now);
  // Whether entries need TryAdmit: a nearly equal member has lagged within a cycle, or journals
  // that the pacing has drained may still absorb a burst.
  bool IsActive(TimePoint now) const {
    return now - (flusher_load_ >= kPacedRateShare ? kRefillDuration : kLoadPeriod) < lag_time_;
  }
  // Admits an entry of `cost_blocks` and returns zero, or returns how long the entry must wait.
  // `waiting_blocks` is the cost that only the pacer delays, this entry included.
  Duration TryAdmit(uint64_t cost_blocks, uint64_t waiting_blocks, TimePoint now);
  // Entries are offered only about this often. Admissions may be that far from the rate either way.
  void SetBatchInterval(Duration interval) { batch_interval_ = interval; }

 private:
  static constexpr Duration kRefillDuration = 5 * kLoadPeriod;

  struct Checkpoint {
    TimePoint time;
    CommitTotals totals;
  };

  // What was committed between two checkpoints.
  struct Sample {
    double seconds = 0;
    double entry_count = 0;
    double cost_blocks = 0;
    double block_seconds = 0;
  };

  static Sample MakeSample(const Checkpoint& start, const Checkpoint& end);
  void EndCycle(const CommitTotals& totals, uint8_t flusher_load_percent, TimePoint now);
  void RecordProbe(const Sample& probe);
  // Rates are in blocks per second, and zero before the first probe.
  double GetProbedRate() const;
  double LimitToFlushRate(double rate) const;
  double GetUnpacedRate() const { return LimitToFlushRate(GetProbedRate()); }

  Duration batch_interval_{};
  Checkpoint cycle_start_;
  Checkpoint phase_start_;
  bool is_probing_ = false;
  bool has_lagged_ = false;                // In this phase.
  TimePoint lag_time_ = TimePoint::min();  // The last one of a nearly equal member.
  TimePoint phase_end_time_;
  Sample last_cycle_;
  double flusher_load_ = 0;           // At the end of the last cycle.
  Sample probes_;                     // Decaying sums.
  double unpaced_queue_blocks_ = 0;   // The mean cost that awaits the quorum without pacing.
  TimePoint next_admission_time_;     // At the paced rate.
  TimePoint next_turn_time_;          // No entry is admitted before it.
  TimePoint decision_time_;           // Of the last TryAdmit.
  uint64_t waiting_blocks_ = 0;       // Since then.
  double waiting_block_seconds_ = 0;  // In this cycle.
};

}  // namespace walbd
