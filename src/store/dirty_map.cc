#include "store/dirty_map.h"

#include <algorithm>
#include <bit>
#include <iterator>

namespace walbd {
namespace {

constexpr uint64_t kSlotBlocks = 8;
constexpr uint64_t kJournalBytesPerShard = 16 * kMiB;
// A shard with more slots than this shrinks when it is almost empty.
constexpr size_t kMaxIdleCapacity = 64;
constexpr size_t kMaxCapacityPerSlot = 32;
// A journal holds far fewer entries than this, so the lower bits identify a seq.
constexpr uint32_t kTagFlag = uint32_t{1} << 31;

uint32_t MakeTag(uint64_t seq) { return static_cast<uint32_t>(seq) | kTagFlag; }

uint64_t GetSlotEnd(uint64_t block, BlockRange blocks) {
  return std::min(RoundUp(block + 1, kSlotBlocks), blocks.GetEnd());
}

}  // namespace

DirtyMap::Table::Table(uint64_t journal_size)
    : shards_(std::bit_ceil(DivideRoundingUp(journal_size, kJournalBytesPerShard))) {
  static_assert(std::tuple_size_v<Tags> == kSlotBlocks);
}

size_t DirtyMap::Table::GetShardIndex(uint64_t key) const {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return (key * kGoldenRatio >> 48) & (shards_.size() - 1);
}

uint64_t DirtyMap::GetKey(uint64_t block) const {
  return (uint64_t{id_} << 32) | (block / kSlotBlocks);
}

uint64_t DirtyMap::GetSeq(uint32_t tag) const {
  return tag == 0 ? 0 : last_seq_ - (MakeTag(last_seq_) - tag) % kTagFlag;
}

void DirtyMap::Add(const LogEntry& entry, absl::FunctionRef<void(uint64_t)> on_superseded) {
  last_seq_ = entry.position.seq;
  if (entry.kind == EntryKind::kZero) AddZero(entry);
  if (entry.kind != EntryKind::kWrite) return;
  for (uint64_t block = entry.blocks.first; block < entry.blocks.GetEnd();) {
    const uint64_t key = GetKey(block);
    Table::Tags& tags = table_.shards_[table_.GetShardIndex(key)][key];
    for (const uint64_t end = GetSlotEnd(block, entry.blocks); block < end; ++block) {
      const uint32_t tag = std::exchange(tags[block % kSlotBlocks], MakeTag(last_seq_));
      if (tag != 0) on_superseded(GetSeq(tag));
    }
  }
}

void DirtyMap::AddZero(const LogEntry& entry) {
  const uint64_t first = entry.blocks.first;
  const uint64_t end = entry.blocks.GetEnd();
  for (const uint64_t boundary : {first, end}) {
    const auto next = zeros_.lower_bound(boundary);
    if (next == zeros_.begin() || std::prev(next)->second.end_block <= boundary) continue;
    const ZeroRange remainder = std::prev(next)->second;
    std::prev(next)->second.end_block = boundary;
    zeros_.emplace(boundary, remainder);
  }
  zeros_.erase(zeros_.lower_bound(first), zeros_.lower_bound(end));
  zeros_.emplace(first, ZeroRange{.end_block = end, .seq = entry.position.seq});
}

void DirtyMap::Remove(const LogEntry& entry) {
  removed_seq_ = entry.position.seq;
  if (entry.kind == EntryKind::kZero) RemoveZero(entry);
  if (entry.kind != EntryKind::kWrite) return;
  for (uint64_t block = entry.blocks.first; block < entry.blocks.GetEnd();) {
    const uint64_t key = GetKey(block);
    Table::Shard& shard = table_.shards_[table_.GetShardIndex(key)];
    const auto slot = shard.find(key);
    WALBD_CHECK(slot != shard.end());  // It holds this entry or a newer one.
    for (const uint64_t end = GetSlotEnd(block, entry.blocks); block < end; ++block) {
      uint32_t& tag = slot->second[block % kSlotBlocks];
      if (tag == MakeTag(removed_seq_)) tag = 0;
    }
    if (slot->second != Table::Tags{}) continue;
    shard.erase(slot);
    if (shard.capacity() > std::max(kMaxIdleCapacity, kMaxCapacityPerSlot * shard.size()))
      shard.rehash(0);
  }
}

void DirtyMap::RemoveZero(const LogEntry& entry) {
  auto zero = zeros_.lower_bound(entry.blocks.first);
  while (zero != zeros_.end() && zero->first < entry.blocks.GetEnd()) {
    zero = zero->second.seq == entry.position.seq ? zeros_.erase(zero) : std::next(zero);
  }
}

// Without the attribute, g++ deletes the call of prefetch as free of side effects.
[[gnu::flatten]] void DirtyMap::PrefetchSlot(uint64_t block) const {
  const uint64_t key = GetKey(block);
  table_.shards_[table_.GetShardIndex(key)].prefetch(key);
}

uint64_t DirtyMap::Find(uint64_t block) const {
  if (removed_seq_ == last_seq_) return 0;
  const uint64_t key = GetKey(block);
  const Table::Shard& shard = table_.shards_[table_.GetShardIndex(key)];
  const auto slot = shard.find(key);
  const uint64_t write_seq = slot == shard.end() ? 0 : GetSeq(slot->second[block % kSlotBlocks]);
  if (zeros_.empty()) return write_seq;
  const auto next = zeros_.upper_bound(block);
  if (next == zeros_.begin() || std::prev(next)->second.end_block <= block) return write_seq;
  return std::max(write_seq, std::prev(next)->second.seq);
}

}  // namespace walbd
