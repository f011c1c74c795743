#include "replica/scrub_progress.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace walbd {

ScrubProgress::ScrubProgress(const Store& store) {
  Record record;
  if (Decode(store.GetProperty(StoreProperty::kScrubPosition), record)) {
    shards_ = std::move(record.shards);
    if (shards_.empty()) shards_.push_back({.position = record.position});
  }
  // A split leaves every replica in shard 0, whose last pass has covered them.
  const std::optional<uint64_t> pass_end =
      shards_.empty() ? std::nullopt : shards_.front().pass_end_unix_seconds;
  shards_.resize(store.GetShardCount(), {.pass_end_unix_seconds = pass_end});
}

void ScrubProgress::SaveIfChanged(Store& store) {
  Record record;
  {
    const std::scoped_lock lock(mutex_);
    if (!std::exchange(has_changed_, false)) return;
    record.shards = shards_;
  }
  const std::optional<ScrubPosition> position = record.shards.front().position;
  if (store.GetFormatVersion() < kFeatureFormatVersion) {
    if (!position) return;
    record.shards.clear();
  }
  record.position = position.value_or(ScrubPosition());
  store.SetProperty(StoreProperty::kScrubPosition, Encode(record), [] {});
}

std::optional<ScrubPosition> ScrubProgress::GetPosition(uint32_t shard_index) const {
  const std::scoped_lock lock(mutex_);
  return shards_.at(shard_index).position;
}

void ScrubProgress::SetPosition(uint32_t shard_index, ScrubPosition position) {
  const std::scoped_lock lock(mutex_);
  shards_.at(shard_index).position = position;
  has_changed_ = true;
}

void ScrubProgress::RecordPassEnd(uint32_t shard_index, Duration unix_time) {
  const std::scoped_lock lock(mutex_);
  shards_.at(shard_index).pass_end_unix_seconds = std::max<int64_t>(unix_time / 1s, 0);
  has_changed_ = true;
}

std::optional<uint64_t> ScrubProgress::GetPassAgeSeconds(Duration unix_time) const {
  const std::scoped_lock lock(mutex_);
  const uint64_t now_seconds = std::max<int64_t>(unix_time / 1s, 0);
  const Shard oldest = std::ranges::min(shards_, {}, &Shard::pass_end_unix_seconds);
  return oldest.pass_end_unix_seconds.transform(
      [&](uint64_t end_seconds) { return now_seconds - std::min(end_seconds, now_seconds); });
}

TimePoint ScrubProgress::ReserveBatch(TimePoint now, Duration duration) {
  const std::scoped_lock lock(mutex_);
  const TimePoint start_time = std::max(next_batch_time_, now);
  next_batch_time_ = start_time + duration;
  return start_time;
}

}  // namespace walbd
