#include "replica/scrubber.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/codec.h"
#include "replica/block_data.h"

namespace walbd {
namespace {

constexpr uint64_t kScrubBatchBlocks = 64;
constexpr Duration kMaxFirstPassDelay = 60s;
constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kMaxSaveInterval = 5min;

}  // namespace

Scrubber::Scrubber(EventLoop& loop, Store& store, const ReplicaMap& replicas,
                   const ReplicaOptions& options)
    : loop_(loop),
      store_(store),
      replicas_(replicas),
      interval_(std::max<Duration>(options.scrub_interval, 100ms)),
      limiter_(loop, options.scrub_bytes_per_second, kScrubBatchBlocks * kBlockSize),
      next_pass_time_(loop.GetTime() + std::min(interval_, kMaxFirstPassDelay)) {
  if (store.GetShardIndex() != 0 ||
      !Decode(store.GetProperty(StoreProperty::kScrubPosition), start_position_))
    start_position_ = {.replica_id = loop.GenerateRandom()};
  if (options.scrub_bytes_per_second > 0) tasks_.Spawn(ScrubRepeatedly());
}

void Scrubber::OnReplicaDeleted(uint64_t replica_id) {
  if (remaining_replica_ids_.empty() || remaining_replica_ids_.back() != replica_id) return;
  tasks_.CancelAll();
  tasks_.Spawn(ScrubRepeatedly());
}

Task<> Scrubber::ScrubRepeatedly() {
  while (true) {
    for (; !remaining_replica_ids_.empty(); remaining_replica_ids_.pop_back()) {
      const auto replica = replicas_.find(remaining_replica_ids_.back());
      if (replica == replicas_.end()) continue;
      Position position = {.replica_id = replica->first};
      if (position.replica_id == start_position_.replica_id)
        position.block = std::exchange(start_position_.block, 0);
      co_await ScrubReplica(*replica->second, position);
    }
    co_await Sleep(loop_, std::max(next_pass_time_ - loop_.GetTime(), Duration::zero()));
    co_await store_.ScrubMetadata();
    save_time_ = loop_.GetTime();
    next_pass_time_ = loop_.GetTime() + interval_;
    for (const auto& [id, replica] : replicas_) remaining_replica_ids_.push_back(id);
    std::ranges::sort(remaining_replica_ids_, std::greater(),
                      [this](uint64_t id) { return id - start_position_.replica_id; });
    // The pass ends with the blocks that it skips at its start.
    if (start_position_.block > 0)
      remaining_replica_ids_.insert(remaining_replica_ids_.begin(), start_position_.replica_id);
  }
}

// A restart repeats at most an eighth of the work since the previous one.
void Scrubber::SavePositionIfDue(Position position) {
  if (store_.GetShardIndex() != 0) return;  // Only that shard has properties.
  const TimePoint now = loop_.GetTime();
  if (now - save_time_ < std::clamp((now - start_time_) / 8, kMinSaveInterval, kMaxSaveInterval)) {
    return;
  }
  save_time_ = now;
  store_.SetProperty(StoreProperty::kScrubPosition, Encode(position), [] {});
}

Task<> Scrubber::ScrubReplica(Replica& replica, Position position) {
  ReplicaCore& core = replica.GetCore();
  for (uint64_t page_block = position.block;
       page_block < core.GetBlockCount() && core.CanServeData();) {
    const BlockList page = co_await core.ListAllocatedBlocks(page_block);
    Future<> verified;
    core.log.VerifyChecksumPages(page_block, page.end_block, verified.MakeCallback());
    co_await verified;
    page_block = page.end_block;
    std::vector<BlockRange> batch;
    uint64_t batch_block_count = 0;
    for (const BlockRange& range : page.ranges) {
      for (uint64_t block = range.first; block < range.GetEnd(); ++block) {
        AppendBlock(batch, block);
        const bool is_last = block + 1 == page.ranges.back().GetEnd();
        if (++batch_block_count < kScrubBatchBlocks && !is_last) continue;
        const BandwidthLimiter::Permit permit =
            co_await limiter_.Acquire(std::exchange(batch_block_count, 0) * kBlockSize);
        const BlockData data = co_await core.ReadBlocks(batch);
        if (!core.CanServeData()) co_return;
        if (!data.damaged_indexes.empty()) loop_.CountEvent("replica.scrub_found_damage");
        replica.GetRepairer().AddDamagedBlocks(batch, data);
        batch.clear();
        SavePositionIfDue({position.replica_id, block + 1});
      }
    }
  }
}

}  // namespace walbd
