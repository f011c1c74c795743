#include "store/block_writer.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace walbd {
namespace {

// Bounds how long a journal write can queue behind the flusher in the device.
constexpr uint64_t kMaxWritingBytes = 4 * kMiB;
constexpr uint64_t kMaxWritingBytesBesideSmallRequests = kMiB;
constexpr uint64_t kMinWritingCount = 8;  // Of merged writes in those bytes.
// The most blocks that are sorted in one step.
constexpr ptrdiff_t kMaxSortSize = 2048;

}  // namespace

Task<> BlockWriter::SortBlocks() {
  const auto is_before = [](const BlockWrite& left, const BlockWrite& right) {
    return std::tie(left.offset, right.order) < std::tie(right.offset, left.order);
  };
  // A quicksort that can yield: each range is split at its median until it is small.
  absl::InlinedVector<std::span<BlockWrite>, 8> ranges = {blocks_};
  while (!ranges.empty()) {
    const std::span<BlockWrite> range = ranges.back();
    ranges.pop_back();
    if (std::ssize(range) <= kMaxSortSize) {
      std::ranges::sort(range, is_before);
    } else {
      std::ranges::nth_element(range, range.begin() + std::ssize(range) / 2, is_before);
      ranges.push_back(range.first(range.size() / 2));
      ranges.push_back(range.subspan(range.size() / 2));
    }
    if (pacer_.CountWork(range.size() / 2)) co_await pacer_.Yield();
  }
  const auto superseded = std::ranges::unique(blocks_, {}, &BlockWrite::offset);
  blocks_.erase(superseded.begin(), superseded.end());
}

uint64_t BlockWriter::GetMaxWritingBytes() const {
  return has_small_requests_ ? kMaxWritingBytesBesideSmallRequests : kMaxWritingBytes;
}

size_t BlockWriter::MergeBlocks(size_t first, BufferList& data) const {
  size_t end = first;
  for (size_t run = first;
       end < blocks_.size() &&
       (end - first) * kBlockSize < GetMaxWritingBytes() / kMinWritingCount &&
       blocks_[end].offset == blocks_[first].offset + (end - first) * kBlockSize;
       ++end) {
    const BlockWrite& start = blocks_[run];
    const size_t run_size = (end - run) * kBlockSize;
    if (end > run && blocks_[end].source == start.source &&
        blocks_[end].source_offset == start.source_offset + run_size) {
      data.back() = start.source->Slice(start.source_offset, run_size + kBlockSize);
    } else {
      run = end;
      data.push_back(blocks_[end].source->Slice(blocks_[end].source_offset, kBlockSize));
    }
  }
  return end;
}

Task<> BlockWriter::WriteBlocks(std::function<void(double)> on_progress) {
  OperationCounter flushers;
  for (size_t first = 0, end = 0; first < blocks_.size(); first = end) {
    BufferList data;
    end = MergeBlocks(first, data);
    const size_t limit =
        std::min(get_window_(), GetMaxWritingBytes() / ((end - first) * kBlockSize));
    // Refilling a quarter at a time keeps the queue deep at a fraction of the resumptions.
    if (flushers.GetCount() >= limit) {
      co_await flushers.WaitUntilAtMost(limit * 3 / 4);
      const size_t writing_count = std::min(first, flushers.GetCount() * (end - first));
      on_progress(static_cast<double>(first - writing_count) / static_cast<double>(blocks_.size()));
    }
    device_.Write(blocks_[first].offset, std::move(data), Device::Durability::kAfterSync,
                  flushers.Start());
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  co_await flushers.WaitUntilAtMost(0);
}

}  // namespace walbd
