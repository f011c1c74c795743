#include "replica/scrubber.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "replica/block_data.h"

namespace walbd {
namespace {

constexpr uint64_t kScrubBatchBlocks = 32;
constexpr uint64_t kMinBytesPerSecond = 16 * kMiB;  // A small store finishes early.
constexpr Duration kMaxFirstPassDelay = 60s;
constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kMaxSaveInterval = 5min;

}  // namespace

Scrubber::Scrubber(StoreContext& context, const ReplicaMap& replicas, const ReplicaOptions& options)
    : loop_(context.GetLoop()),
      store_(context.GetStore()),
      replicas_(replicas),
      interval_(std::max<Duration>(options.scrub_interval, 100ms)),
      fixed_bytes_per_second_(options.scrub_bytes_per_second),
      background_(context.GetBackground()),
      progress_(context.GetScrubProgress()),
      next_pass_time_(loop_.GetTime() + std::min(interval_, kMaxFirstPassDelay)) {
  const std::optional<ScrubPosition> position = progress_.GetPosition(store_.GetShardIndex());
  start_position_ = position ? *position : ScrubPosition{.replica_id = loop_.GenerateRandom()};
  if (fixed_bytes_per_second_ == 0) return;
  tasks_.Spawn(ScrubRepeatedly());
  if (store_.GetShardIndex() == 0) save_task_.Spawn(SaveRepeatedly());
}

void Scrubber::OnReplicaDeleted(uint64_t replica_id) {
  if (remaining_replica_ids_.empty() || remaining_replica_ids_.back() != replica_id) return;
  tasks_.CancelAll();
  tasks_.Spawn(ScrubRepeatedly());
}

Task<> Scrubber::ScrubRepeatedly() {
  for (bool is_in_pass = !remaining_replica_ids_.empty();; is_in_pass = true) {
    for (; !remaining_replica_ids_.empty(); remaining_replica_ids_.pop_back()) {
      const auto replica = replicas_.find(remaining_replica_ids_.back());
      if (replica == replicas_.end()) continue;
      ScrubPosition position = {.replica_id = replica->first};
      if (position.replica_id == start_position_.replica_id)
        position.block = std::exchange(start_position_.block, 0);
      co_await ScrubReplica(*replica->second, position);
    }
    if (is_in_pass) progress_.RecordPassEnd(store_.GetShardIndex(), loop_.GetUnixTime());
    co_await Sleep(loop_, std::max(next_pass_time_ - loop_.GetTime(), Duration::zero()));
    co_await store_.ScrubMetadata();
    next_pass_time_ = loop_.GetTime() + interval_;
    SetPassRate();
    for (const auto& [id, replica] : replicas_) remaining_replica_ids_.push_back(id);
    std::ranges::sort(remaining_replica_ids_, std::greater(),
                      [this](uint64_t id) { return id - start_position_.replica_id; });
    // The pass ends with the blocks that it skips at its start.
    if (start_position_.block > 0)
      remaining_replica_ids_.insert(remaining_replica_ids_.begin(), start_position_.replica_id);
  }
}

void Scrubber::SetPassRate() {
  const auto half_interval_ms = static_cast<uint64_t>(interval_ / 2ms);
  const uint64_t required_rate = store_.GetStatistics().allocated_bytes / half_interval_ms * 1000;
  bytes_per_second_ = fixed_bytes_per_second_.value_or(std::max(required_rate, kMinBytesPerSecond));
}

Task<> Scrubber::WaitForBatch(uint64_t size_bytes) {
  const TimePoint now = loop_.GetTime();
  const Duration duration(size_bytes * Duration(1s).count() / bytes_per_second_);
  co_await Sleep(loop_, progress_.ReserveBatch(now, duration) - now);
  co_await background_.Acquire(BackgroundWork::kRead, size_bytes, this);
}

// A restart repeats at most an eighth of the work since the previous one.
Task<> Scrubber::SaveRepeatedly() {
  for (const TimePoint start_time = loop_.GetTime();;) {
    const Duration interval = (loop_.GetTime() - start_time) / 8;
    co_await Sleep(loop_, std::clamp(interval, kMinSaveInterval, kMaxSaveInterval));
    progress_.SaveIfChanged(store_);
  }
}

Task<> Scrubber::ScrubReplica(Replica& replica, ScrubPosition position) {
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
        co_await WaitForBatch(std::exchange(batch_block_count, 0) * kBlockSize);
        const BlockData data = co_await core.ReadBlocks(batch);
        if (!core.CanServeData()) co_return;
        if (!data.damaged_indexes.empty()) loop_.CountEvent("replica.scrub_found_damage");
        replica.GetRepairer().AddDamagedBlocks(batch, data);
        batch.clear();
        progress_.SetPosition(store_.GetShardIndex(), {position.replica_id, block + 1});
      }
    }
  }
  const SnapshotKeeper::BatchPacer pace = [this](uint64_t size) { return WaitForBatch(size); };
  co_await replica.GetSnapshotKeeper().ScrubSnapshots(pace);
}

}  // namespace walbd
