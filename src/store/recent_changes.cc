#include "store/recent_changes.h"

#include "store/block_set.h"

namespace walbd {
namespace {

constexpr uint64_t kMinSegmentEntryCount = 64;
// Bounds the time of a merge. The segments then reach back 3 million entries, in about 6 MiB.
constexpr uint64_t kMaxSegmentEntryCount = uint64_t{1} << 19;
constexpr size_t kMaxSegmentsPerSize = 3;

}  // namespace

void RecentChanges::Add(uint64_t seq, BlockRange blocks) {
  if (segments_.empty()) {
    segments_.push_back({.after_seq = seq - 1});
  } else if (segments_.back().entry_count >= kMinSegmentEntryCount) {
    MergeSegments();
    segments_.push_back({.after_seq = segments_.back().last_seq});
  }
  Segment& segment = segments_.back();
  segment.last_seq = seq;
  ++segment.entry_count;
  AddRange(*segment.blocks, blocks);
}

// Sizes are powers of two, and never grow toward the end. If one size has too many segments, its
// two oldest become one of the next size.
void RecentChanges::MergeSegments() {
  for (size_t end = segments_.size(); end > kMaxSegmentsPerSize;) {
    const size_t index = end - kMaxSegmentsPerSize - 1;
    Segment& older = segments_[index];
    if (older.entry_count != segments_[end - 1].entry_count) return;
    if (older.entry_count == kMaxSegmentEntryCount) {
      segments_.erase(segments_.begin());
      return;
    }
    const auto newer = segments_.begin() + static_cast<ptrdiff_t>(index) + 1;
    *older.blocks |= *newer->blocks;
    older.last_seq = newer->last_seq;
    older.entry_count += newer->entry_count;
    segments_.erase(newer);
    end = index + 1;
  }
}

std::optional<RecentChanges::BlockSets> RecentChanges::FindBlockSets(uint64_t after_seq) const {
  if (segments_.empty() || after_seq < segments_.front().after_seq) return std::nullopt;
  BlockSets sets;
  for (const Segment& segment : segments_) {
    if (segment.last_seq > after_seq) sets.push_back(segment.blocks);
  }
  return sets;
}

}  // namespace walbd
