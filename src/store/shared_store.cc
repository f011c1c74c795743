#include "store/shared_store.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kBarrierPollInterval = 1ms;

}  // namespace

uint32_t GetShardCount(const SharedStore& shared) { return shared.superblock.GetShardCount(); }

void AddShardStatistics(const StoreStatistics& shard, StoreStatistics& total) {
  for (const auto field :
       {&StoreStatistics::journal_size_bytes, &StoreStatistics::journal_unflushed_bytes,
        &StoreStatistics::journal_retained_bytes, &StoreStatistics::spilled_bytes,
        &StoreStatistics::appended_blocks, &StoreStatistics::read_blocks,
        &StoreStatistics::journal_batch_count, &StoreStatistics::journal_written_bytes,
        &StoreStatistics::flushed_bytes, &StoreStatistics::metadata_written_bytes,
        &StoreStatistics::checksum_error_count, &StoreStatistics::replica_count,
        &StoreStatistics::max_replica_count, &StoreStatistics::released_bytes}) {
    total.*field += shard.*field;
  }
  // These are fractions of the elapsed time.
  for (const auto field : {&StoreStatistics::throttle_delay_ns, &StoreStatistics::flusher_busy_ns})
    total.*field = std::max(total.*field, shard.*field);
}

Task<Status> SharedStore::WaitForAllShards(EventLoop& loop, uint32_t shard_index) {
  const uint32_t count = ++shards_[shard_index].barrier_count;
  for (uint32_t index = 0; index < superblock.GetShardCount(); ++index) {
    while (shards_[index].barrier_count < count && flushes.GetStatus())
      co_await Sleep(loop, kBarrierPollInterval);
  }
  co_return flushes.GetStatus();
}

void SharedStore::AddMoveId(uint64_t move_id) {
  const std::scoped_lock lock(mutex_);
  move_ids_.insert(move_id);
}

bool SharedStore::HasMoveId(uint64_t move_id) const {
  const std::scoped_lock lock(mutex_);
  return move_ids_.contains(move_id);
}

void SharedStore::SetFindings(uint32_t shard_index, ShardFindings findings) {
  const std::scoped_lock lock(mutex_);
  findings_[shard_index] = std::move(findings);
}

StoreFindings SharedStore::MergeFindings() const {
  const std::scoped_lock lock(mutex_);
  StoreFindings merged{.progress = {.boot_count = UINT64_MAX}};
  const std::vector<uint64_t> published_positions =
      options.published_progress.value_or(StoreProgress()).shard_positions;
  for (size_t index = 0; index < findings_.size(); ++index) {
    const ShardFindings& shard = findings_[index];
    const uint64_t own_progress = shard.state.position + shard.state.progress_offset;
    uint64_t progress = own_progress;
    for (const ShardFindings& witness : findings_) {
      if (index < witness.witnessed_progress.size())
        progress = std::max(progress, witness.witnessed_progress[index]);
    }
    merged.is_behind_witness |= progress > own_progress;
    if (findings_.size() > 1) merged.progress.shard_positions.push_back(own_progress);
    if (findings_.size() > 1 && index < published_positions.size())
      progress = std::max(progress, published_positions[index]);
    merged.progress.boot_count = std::min(merged.progress.boot_count, shard.state.boot_count);
    merged.progress.durable_position += own_progress;
    merged.max_boot_count = std::max(merged.max_boot_count, shard.state.boot_count);
    merged.shard_progress.push_back(progress);
    merged.damage = std::max(merged.damage, shard.damage);
    merged.has_read_error |= shard.has_read_error;
    merged.is_closed &= shard.state.is_closed;
    merged.unused_spill_reserve += shard.unused_spill_reserve;
  }
  return merged;
}

std::vector<uint64_t> SharedStore::ListProgress() const {
  std::vector<uint64_t> progress;
  if (superblock.GetShardCount() == 1) return progress;
  for (uint32_t index = 0; index < superblock.GetShardCount(); ++index)
    progress.push_back(GetProgress(index));
  return progress;
}

}  // namespace walbd
