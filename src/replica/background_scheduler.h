#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/task.h"
#include "io/event_loop.h"
#include "protocol/activity_messages.h"
#include "protocol/writer_messages.h"
#include "replica/background_budget.h"
#include "replica/latency_monitor.h"

namespace walbd {

// One thread's side of the node's BackgroundBudget. It starts that thread's background work, one
// batch of each kind per loop iteration, and tells the budget what clients experience. A replay
// gets more batches in a long iteration, so that it keeps its share of a saturated thread.
class BackgroundScheduler {
  struct Queue;

 public:
  struct Releaser {
    void operator()(Queue* queue) const;
    uint64_t size_bytes = 0;
  };
  // Its bytes count as in flight until it is destroyed. The scheduler outlives it.
  using Permit = std::unique_ptr<Queue, Releaser>;

  // A store has `shard_count` schedulers, which divide its limit of bytes in flight.
  BackgroundScheduler(EventLoop& loop, std::shared_ptr<BackgroundBudget> budget,
                      uint32_t shard_count);

  // Waiters with different values of `flow_id` take turns. Those of one flow keep their order.
  Task<Permit> Acquire(BackgroundWork work, uint64_t size_bytes, const void* flow_id = nullptr);
  // Returns the size for the next batch of `work`.
  uint64_t GetBatchBlocks(BackgroundWork work) const;

  // See Progress::has_starved_replica. A report expires unless it is repeated.
  void ReportStarvedReplica() {
    if (!HasStarvedReplica()) loop_.CountEvent("replica.starved");
    starvation_end_time_ = loop_.GetTime() + kLoadPeriod;
  }
  bool HasStarvedReplica() const { return loop_.GetTime() < starvation_end_time_; }

  // Returns when a request that the loop is handling now may have arrived.
  TimePoint GetArrivalTime() const { return loop_.GetTime() - loop_.GetQueueingDelay(); }
  // A client's request is answered now.
  void RecordRequest(TimePoint arrival_time) {
    const TimePoint now = loop_.GetTime();
    store_latency_.Record(now, now - arrival_time);
  }
  void RecordActivity(const VolumeActivity& activity);

 private:
  using Turn = std::pair<uint64_t, uint64_t>;  // A round, and the order of arrival.
  class Waiter;

  struct Flow {
    uint64_t last_round = 0;
    size_t waiter_count = 0;
  };

  struct Queue {
    void NotifyFirst();

    absl::btree_map<Turn, Condition*> waiters;
    absl::flat_hash_map<const void*, Flow> flows;  // Those with waiters. It is never iterated.
    uint64_t arrival_count = 0;
    uint64_t in_flight_bytes = 0;
    int64_t extra_batch_count = 0;  // Those that may start without a new iteration.
  };

  EventLoop& loop_;
  const std::shared_ptr<BackgroundBudget> budget_;
  const uint64_t max_in_flight_bytes_;  // For each kind of work.
  TimePoint starvation_end_time_;
  LatencyMonitor store_latency_;
  LatencyMonitor writer_latency_;
  std::array<Queue, std::to_underlying(BackgroundWork::kLast) + 1> queues_;
};

}  // namespace walbd
