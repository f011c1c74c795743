#pragma once

#include <cstdint>
#include <optional>

#include "base/backoff.h"
#include "base/units.h"

namespace walbd {

// Decides when one member that lags behind the quorum holds back new writes. Without this, the
// slowest replica of a saturated cluster drifts until it needs a resync.
//
// While the member lags and makes progress, the writer numbers one entry for every two that the
// member acknowledges. It then keeps pacing for a period, a little above the member's rate: a burst
// at the quorum's rate would renew the lag, and the write rate would oscillate.
//
// A silent member holds nothing. One that keeps the writer waiting while its peers are mostly idle
// is far slower than they are, and is ignored for a period that doubles.
class LagLimiter {
 public:
  // A streaming member lags when a committed entry has waited this long for it, or when this much
  // cost waits. The lag becomes the stall if another member fails.
  static constexpr Duration kMaxLagTime = 15ms;
  static constexpr uint64_t kMaxLagBlocks = 2048;

  // The maximum of what the other members last reported.
  struct PeerLoad {
    uint8_t utilization_percent = 0;
    uint8_t path_utilization_percent = 0;
    TimePoint report_time;
  };

  // The floor of the write rate: an entry of `cost_blocks` is numbered after this long, whatever
  // the lag. The floors of all volumes that share a network path must fit in its bandwidth.
  static Duration GetMaxHoldTime(uint64_t cost_blocks);

  void OnAcknowledged(uint64_t entry_count, TimePoint now);
  // The member's store acknowledged an entry of any volume at `time`, so it was not silent then.
  void OnStoreProgress(TimePoint time);
  // Requires IsPacing. `cost_blocks` is positive.
  void OnEntryNumbered(uint64_t cost_blocks);
  // Credit is earned only while pacing. A stock of it would let large entries overrun the window.
  void SetLagging(bool is_lagging, TimePoint now);
  // Whether the member lags, or did recently.
  bool IsPacing(TimePoint now) const { return now <= paced_until_; }
  TimePoint GetAcknowledgementTime() const { return acknowledgement_time_; }

  // Returns whether the next entry, of `cost_blocks`, must wait. Requires IsPacing.
  // `commit_latency` is the recent time that a quorum takes for an entry.
  bool ShouldHold(uint64_t cost_blocks, Duration commit_latency, TimePoint now) const;

  // Accounts for `duration` during which this member held an entry of `cost_blocks`. Returns true
  // if that starts a period of ignoring the member.
  bool RecordHold(uint64_t cost_blocks, Duration duration, PeerLoad peers, TimePoint now);

 private:
  static constexpr Duration kMinIgnorePeriod = 1s;
  static constexpr Duration kMaxIgnorePeriod = 16s;

  double GetCreditPerEntry() const;

  double credit_ = 0;  // In acknowledged entries.
  TimePoint paced_until_ = TimePoint::min();
  // Bulk entries are paced only during a lag. Their credit limit would otherwise lower the rate.
  bool was_last_entry_bulk_ = false;
  std::optional<TimePoint> lag_start_time_;
  TimePoint acknowledgement_time_;
  Duration acknowledgement_interval_{};  // While lagging. A decaying maximum.
  TimePoint progress_time_;              // Of the member or of its store.
  TimePoint sample_start_;
  Duration sample_hold_time_{};
  TimePoint ignored_until_;
  Backoff ignore_period_{kMinIgnorePeriod, kMaxIgnorePeriod};
};

}  // namespace walbd
