#include "writer/sequential_write_tracker.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// A log may rewrite its last page of 8 KiB, and an unaligned write becomes several entries.
constexpr uint64_t kMaxDistanceBlocks = 2;
// Bounds the search for a waiting write. Further ones keep their position in the queue.
constexpr size_t kMaxWaitingWriteCount = 16;
// Sequential writes that fill the window would otherwise starve the other writes.
constexpr uint64_t kMaxPassingBlocks = 64;
// Random writes seldom continue each other this often, so they replace no stream that has.
constexpr uint64_t kEstablishedWriteCount = 3;
constexpr Duration kStreamTimeout = 1s;

bool IsSmallWrite(const LogEntry& entry) {
  return entry.HasBlocks() && entry.blocks.count < kBulkBlocks;
}

bool IsNear(uint64_t first_block, uint64_t end_block) {
  return std::max(first_block, end_block) - std::min(first_block, end_block) <= kMaxDistanceBlocks;
}

}  // namespace

bool SequentialWriteTracker::IsNearRecentEnd(uint64_t first_block) const {
  for (uint64_t block = first_block; block <= first_block + kMaxDistanceBlocks; ++block) {
    if (block > 0 && recent_end_blocks_[block % kRecentEndCount] == block) return true;
  }
  return false;
}

void SequentialWriteTracker::RecordAppend(const LogEntry& entry) {
  if (!IsSmallWrite(entry) || waiting_writes_.size() >= kMaxWaitingWriteCount) return;
  const auto is_continued = [&](const Stream& stream) {
    return stream.write_count > 0 && IsNear(entry.blocks.first, stream.end_block);
  };
  if (std::ranges::any_of(streams_, is_continued) || IsNearRecentEnd(entry.blocks.first)) {
    waiting_writes_.push_back(entry.blocks);
  }
}

void SequentialWriteTracker::RecordNumbering(const LogEntry& entry, bool has_passed) {
  passing_blocks_ = has_passed ? passing_blocks_ + entry.GetCost() : 0;
  const auto position = std::ranges::find(waiting_writes_, entry.blocks);
  if (position != waiting_writes_.end()) waiting_writes_.erase(position);
}

void SequentialWriteTracker::RecordCommit(const LogEntry& entry, TimePoint now) {
  if (!IsSmallWrite(entry)) return;
  const uint64_t end_block = entry.blocks.GetEnd();
  const auto continued = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.write_count > 0 && IsNear(entry.blocks.first, stream.end_block);
  });
  if (continued != streams_.end()) {
    *continued = {end_block, continued->write_count + 1, now};
  } else if (IsNearRecentEnd(entry.blocks.first)) {
    *std::ranges::min_element(streams_, {}, [now](const Stream& stream) {
      const bool is_established =
          stream.write_count >= kEstablishedWriteCount && now - stream.write_time < kStreamTimeout;
      return std::pair(is_established, stream.write_time);
    }) = {end_block, 1, now};
  }
  recent_end_blocks_[end_block % kRecentEndCount] = end_block;
}

std::optional<size_t> SequentialWriteTracker::FindWaitingWrite(const LogWindow& window) const {
  if (waiting_writes_.empty() || passing_blocks_ >= kMaxPassingBlocks) return std::nullopt;
  return window.FindReadyEntry([this](const LogEntry& entry) {
    return std::ranges::find(waiting_writes_, entry.blocks) != waiting_writes_.end();
  });
}

}  // namespace walbd
