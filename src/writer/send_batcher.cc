#include "writer/send_batcher.h"

#include <algorithm>
#include <utility>

namespace walbd {

// One stall raises the mean by little, and one prompt answer shows that the queues are gone.
void OverloadDelayMeter::RecordLatency(Duration latency) {
  min_latency_ = std::min(min_latency_, latency);
  const Duration excess = std::min(latency - min_latency_, kMaxDelay + kTolerance);
  mean_excess_ += (excess - mean_excess_) / 4;
  delay_ = std::max(std::min(mean_excess_, excess) - kTolerance, Duration::zero());
}

bool SendBatcher::TryAdmitWrites(uint64_t uncommitted_blocks, uint64_t waiting_blocks) {
  return TryJoinBatch(write_delay_, uncommitted_blocks > 0 && uncommitted_blocks + waiting_blocks <
                                                                  kMaxOutstandingBlocks);
}

// A store that throttles writes answers reads at once, and the last read may be hours old.
bool SendBatcher::TryAdmitReads(uint64_t outstanding_blocks) {
  return TryJoinBatch(std::min(reads_.GetDelay(), write_delay_),
                      outstanding_blocks < kMaxOutstandingBlocks);
}

bool SendBatcher::TryJoinBatch(Duration overload_delay, bool may_wait) {
  if (overload_delay == Duration::zero()) return true;
  const TimePoint now = loop_.GetTime();
  if (now == batch_time_) return true;
  // A batch arrives before the members have finished the previous one.
  const TimePoint next_batch_time = batch_time_ + overload_delay * 7 / 8;
  if (may_wait && now < next_batch_time) {
    timer_.StartOrKeepEarlier(next_batch_time - now);
    return false;
  }
  batch_time_ = now;
  if (timer_.IsPending()) {
    timer_.Stop();
    timer_.Defer();  // The refused requests of the other kind join this batch.
  }
  return true;
}

}  // namespace walbd
