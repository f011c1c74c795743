#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// Decides how a thread that has run out of work waits (journal/adaptive-polling.md).
class SpinPolicy {
 public:
  enum class Action : uint8_t {
    kSleep,
    kSpin,  // Polls for at most kSpinLimit, and then sleeps.
    // Sleeps for kCoalescingDelay whatever arrives, so that no sender pays for waking the thread.
    kCoalesce,
  };

  // It covers a synchronous write to a disk.
  static constexpr Duration kSpinLimit = 1ms;
  // About the latency of a wake-up.
  static constexpr Duration kCoalescingDelay = 50us;

  // A thread with frequent events polls if its clients wait for each reply, which makes its latency
  // their throughput, or if the load needs several threads, which then wake each other.
  Action SelectAction(TimePoint now) const {
    if (!short_waits_.IsSufficient()) return Action::kSleep;
    const bool needs_polling = has_sibling_threads_ || repeated_events_.IsSufficient();
    return needs_polling && now >= suspended_until_ ? Action::kSpin : Action::kCoalesce;
  }

  void SetHasSiblingThreads(bool has_sibling_threads) { has_sibling_threads_ = has_sibling_threads; }
  // Records a wait of `duration` that ended with an event, with or without sleeping.
  void RecordWait(Duration duration) { short_waits_.Record(duration <= kSpinLimit); }
  // Records an event of a descriptor, `interval` after the one before it.
  void RecordEvent(Duration interval) { repeated_events_.Record(interval <= kSpinLimit); }

  // Records one poll. One that takes long has lost its core to another thread. A sleeping thread
  // preempts such threads when it wakes, so polling is suspended.
  void RecordPoll(TimePoint start, TimePoint end) {
    if (end - start <= kSpinLimit) return;
    suspended_until_ = end + std::min(kSuspensionFactor * (end - start), kMaxSuspension);
  }

 private:
  static constexpr int kSuspensionFactor = 32;
  static constexpr Duration kMaxSuspension = 200ms;

  // It is sufficient while there are more than `kMissCost` hits for each miss.
  template <int kMissCost>
  class Credit {
   public:
    bool IsSufficient() const { return balance_ >= kMaxBalance / 2; }
    void Record(bool is_hit) {
      balance_ = std::clamp(balance_ + (is_hit ? 1 : -kMissCost), 0, kMaxBalance);
    }

   private:
    static constexpr int kMaxBalance = 128;

    int balance_ = 0;
  };

  // A failed poll costs as much CPU time as 20 wake-ups.
  Credit<kSpinLimit / kCoalescingDelay> short_waits_;
  Credit<2> repeated_events_;
  bool has_sibling_threads_ = false;
  TimePoint suspended_until_;
};

}  // namespace walbd
