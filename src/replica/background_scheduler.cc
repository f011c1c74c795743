#include "replica/background_scheduler.h"

#include <algorithm>

namespace walbd {
namespace {

constexpr uint64_t kStoreInFlightBytes = 32 * kMiB;
constexpr uint64_t kMinShardInFlightBytes = 8 * kMiB;
constexpr uint64_t kLargeBatchBlocks = 128;
// Occupies a thread for about 100 µs, for which a client's request may have to wait.
constexpr uint64_t kSmallBatchBlocks = 32;
// A replay starts one more batch for each such time that the previous loop iteration took.
constexpr Duration kIterationTimePerReplayBatch = 400us;
// No rate bounds the device queue of journal reads, so they get this fraction of the bytes in
// flight.
constexpr uint64_t kJournalReadInFlightDivisor = 8;

}  // namespace

// A position in a queue. No later arrival precedes the first waiter.
class BackgroundScheduler::Waiter {
 public:
  Waiter(EventLoop& loop, Queue& queue, const void* flow_id)
      : queue_(queue), flow_id_(flow_id), changed_(loop) {
    const uint64_t round = queue.waiters.empty() ? 0 : queue.waiters.begin()->first.first;
    Flow& flow = queue.flows[flow_id];
    flow.last_round = flow.waiter_count++ == 0 ? round : flow.last_round + 1;
    turn_ = {flow.last_round, queue.arrival_count++};
    queue.waiters.emplace(turn_, &changed_);
  }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() {
    if (--queue_.flows[flow_id_].waiter_count == 0) queue_.flows.erase(flow_id_);
    queue_.waiters.erase(turn_);
    queue_.NotifyFirst();
  }

  Task<> WaitForTurn(uint64_t max_in_flight_bytes) {
    while (queue_.waiters.begin()->first != turn_ ||
           queue_.in_flight_bytes >= max_in_flight_bytes) {
      co_await changed_.Wait();
    }
  }

 private:
  Queue& queue_;
  const void* flow_id_;
  Condition changed_;
  Turn turn_;
};

void BackgroundScheduler::Queue::NotifyFirst() {
  if (!waiters.empty()) waiters.begin()->second->NotifyAll();
}

void BackgroundScheduler::Releaser::operator()(Queue* queue) const {
  queue->in_flight_bytes -= size_bytes;
  queue->NotifyFirst();
}

BackgroundScheduler::BackgroundScheduler(EventLoop& loop, std::shared_ptr<BackgroundBudget> budget,
                                         uint32_t shard_count)
    : loop_(loop),
      budget_(std::move(budget)),
      max_in_flight_bytes_(std::max(kStoreInFlightBytes / shard_count, kMinShardInFlightBytes)),
      store_latency_(*budget_, LatencySignal::kStore),
      writer_latency_(*budget_, LatencySignal::kWriter) {}

Task<BackgroundScheduler::Permit> BackgroundScheduler::Acquire(BackgroundWork work,
                                                               uint64_t size_bytes,
                                                               const void* flow_id) {
  Queue& queue = queues_[std::to_underlying(work)];
  Waiter waiter(loop_, queue, flow_id);
  const uint64_t divisor = work == BackgroundWork::kJournalRead ? kJournalReadInFlightDivisor : 1;
  co_await waiter.WaitForTurn(max_in_flight_bytes_ / divisor);
  const TimePoint now = loop_.GetTime();
  const TimePoint start_time = budget_->Reserve(now, work, size_bytes);
  if (queue.extra_batch_count > 0) {
    --queue.extra_batch_count;
  } else {
    co_await Sleep(loop_, start_time - now);
    if (IsReplay(work)) {
      queue.extra_batch_count = loop_.GetQueueingDelay() / kIterationTimePerReplayBatch;
    }
  }
  queue.in_flight_bytes += size_bytes;
  co_return Permit(&queue, Releaser{size_bytes});
}

uint64_t BackgroundScheduler::GetBatchBlocks(BackgroundWork work) const {
  // A target does not know whether its source has clients.
  const bool may_delay_clients = work == BackgroundWork::kRead
                                     ? budget_->GetBytesPerSecond(loop_.GetTime()).has_value()
                                     : work != BackgroundWork::kUrgentCopy;
  return may_delay_clients ? kSmallBatchBlocks : kLargeBatchBlocks;
}

void BackgroundScheduler::RecordActivity(const VolumeActivity& activity) {
  DurationHistogram latencies = activity.reads.latency;
  latencies += activity.writes.latency;
  if (latencies.GetCount() > 0) writer_latency_.Record(loop_.GetTime(), latencies);
}

}  // namespace walbd
