#include "store/dirty_map.h"

#include <algorithm>
#include <iterator>

namespace walbd {
namespace {

// An emptied shard with more slots than this returns its memory.
constexpr size_t kMaxIdleCapacity = 4096;

}  // namespace

void DirtyMap::Add(const LogEntry& entry) {
  const uint64_t first = entry.blocks.first;
  const uint64_t end = entry.blocks.GetEnd();
  if (entry.kind == EntryKind::kWrite) {
    for (uint64_t block = first; block < end; ++block) {
      writes_[block % kShardCount][static_cast<uint32_t>(block)] = entry.position.seq;
    }
  } else if (entry.kind == EntryKind::kZero) {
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
}

void DirtyMap::Remove(const LogEntry& entry) {
  if (entry.kind == EntryKind::kWrite) {
    for (uint64_t block = entry.blocks.first; block < entry.blocks.GetEnd(); ++block) {
      auto& shard = writes_[block % kShardCount];
      const auto write = shard.find(static_cast<uint32_t>(block));
      if (write == shard.end() || write->second != entry.position.seq) continue;
      shard.erase(write);
      if (shard.empty() && shard.capacity() > kMaxIdleCapacity) shard.rehash(0);
    }
  } else if (entry.kind == EntryKind::kZero) {
    auto zero = zeros_.lower_bound(entry.blocks.first);
    while (zero != zeros_.end() && zero->first < entry.blocks.GetEnd()) {
      zero = zero->second.seq == entry.position.seq ? zeros_.erase(zero) : std::next(zero);
    }
  }
}

uint64_t DirtyMap::Find(uint64_t block) const {
  const auto& shard = writes_[block % kShardCount];
  const auto write = shard.find(static_cast<uint32_t>(block));
  const uint64_t write_seq = write == shard.end() ? 0 : write->second;
  if (zeros_.empty()) return write_seq;
  const auto next = zeros_.upper_bound(block);
  if (next == zeros_.begin() || std::prev(next)->second.end_block <= block) return write_seq;
  return std::max(write_seq, std::prev(next)->second.seq);
}

}  // namespace walbd
