#pragma once

#include <cstdint>
#include <functional>

#include "io/event_loop.h"

namespace walbd {

// Estimates the *overload delay* of requests: by how much their recent latency exceeds their lowest
// one plus kTolerance. A distant or slow member causes none while it keeps up.
class OverloadDelayMeter {
 public:
  static constexpr Duration kTolerance = 20ms;
  static constexpr Duration kMaxDelay = 1s;

  void RecordLatency(Duration latency);
  Duration GetDelay() const { return delay_; }

 private:
  Duration min_latency_ = Duration::max();
  Duration mean_excess_{};
  Duration delay_{};
};

// Makes the small requests of a volume share packets while its members are overloaded
// (journal/saturated-fleet.md). Packets take most of such a machine's time, and a request that left
// at once would wait in a queue instead. A request waits for less than the overload delay.
//
// It only decides when requests are sent. What completes them does not change.
class SendBatcher {
 public:
  // A volume that has this much outstanding fills its packets without waiting.
  static constexpr uint64_t kMaxOutstandingBlocks = 64;

  // `send_requests` must offer the requests that were refused again.
  SendBatcher(EventLoop& loop, std::move_only_function<void()> send_requests)
      : loop_(loop), timer_(loop, std::move(send_requests)) {}

  // `latency` includes the write's wait for the WritePacer and for its batch.
  void RecordCommit(Duration latency, uint64_t outstanding_blocks) {
    commits_.RecordLatency(latency);
    write_delay_ =
        outstanding_blocks < kMaxOutstandingBlocks ? commits_.GetDelay() : Duration::zero();
  }
  void RecordReadLatency(Duration latency) { reads_.RecordLatency(latency); }
  // The overload delay of writes, or zero if too many are outstanding to be batched.
  Duration GetWriteDelay() const { return write_delay_; }

  // Each returns whether the waiting requests may leave in this iteration of the loop. The caller
  // must offer refused ones again whenever a request of either kind completes.
  bool TryAdmitWrites(uint64_t uncommitted_blocks, uint64_t waiting_blocks);
  bool TryAdmitReads(uint64_t outstanding_blocks);

 private:
  bool TryJoinBatch(Duration overload_delay, bool may_wait);

  EventLoop& loop_;
  OverloadDelayMeter commits_;
  OverloadDelayMeter reads_;
  Duration write_delay_{};
  TimePoint batch_time_;
  Timer timer_;
};

}  // namespace walbd
