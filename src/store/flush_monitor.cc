#include "store/flush_monitor.h"

#include <algorithm>

namespace walbd {
namespace {

// Polling keeps wakeups off the path of the other shards' journal writes.
constexpr Duration kMinFlushPollInterval = 50us;
constexpr Duration kMaxFlushPollInterval = 10ms;

}  // namespace

uint64_t FlushMonitor::CountOtherFlushes(uint32_t shard_index) const {
  uint64_t count = 0;
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    if (index == shard_index) continue;
    // It is read first, so it does not exceed the started id.
    const uint64_t finished_end_id = shards_[index].finished_end_id;
    count += shards_[index].started_end_id - finished_end_id;
  }
  return count;
}

uint64_t FlushMonitor::CountOtherNoSpaceReports(uint32_t shard_index) const {
  uint64_t count = 0;
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    if (index != shard_index) count += shards_[index].no_space_count;
  }
  return count;
}

void FlushMonitor::Fail(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (status_) status_ = std::unexpected(error);
}

Status FlushMonitor::GetStatus() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

Task<Status> FlushMonitor::WaitForOtherShards(EventLoop& loop, uint32_t shard_index) const {
  std::array<uint64_t, kMaxShardCount> end_ids{};
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    if (index != shard_index) end_ids[index] = shards_[index].started_end_id;
  }
  Duration interval = kMinFlushPollInterval;
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    while (shards_[index].finished_end_id < end_ids[index] && GetStatus()) {
      co_await Sleep(loop, interval);
      interval = std::min(2 * interval, kMaxFlushPollInterval);
    }
  }
  co_return GetStatus();
}

}  // namespace walbd
