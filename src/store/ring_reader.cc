#include "store/ring_reader.h"

#include <algorithm>

#include "io/huge_pages.h"

namespace walbd {
namespace {

constexpr uint64_t kMinSlabSize = 64 * kKiB;
constexpr uint64_t kMaxSlabSize = 32 * kMiB;
constexpr uint64_t kMaxReadSize = kHugePageSize;
constexpr uint64_t kMaxReadAheadSize = 16 * kMiB;

}  // namespace

void RingReader::StartRead() {
  if (slabs_.empty() ||
      slabs_.back().position + slabs_.back().bytes.size() == requested_position_) {
    const uint64_t size =
        std::clamp(requested_position_ - start_position_, kMinSlabSize, kMaxSlabSize);
    // Faulting in 4 KiB pages takes longer than the reads that fill them.
    if (spare_slab_.size() != size) spare_slab_ = AllocateHugePages(size);
    slabs_.push_back({requested_position_, std::exchange(spare_slab_, {})});
  }
  const Slab& slab = slabs_.back();
  const uint64_t offset = requested_position_ - slab.position;
  const Buffer bytes = slab.bytes.Slice(offset, std::min(kMaxReadSize, slab.bytes.size() - offset));
  PendingRead& read = reads_.emplace_back(PendingRead{requested_position_ + bytes.size()});
  device_.ReadRing(region_, requested_position_, bytes, read.counter);
  requested_position_ = read.end_position;
}

Task<> RingReader::WaitUntilReady(uint64_t end_position) {
  while (!IsReady(end_position)) {
    const uint64_t size = std::min((ready_position_ - start_position_) / 2, kMaxReadAheadSize);
    while (requested_position_ <= ready_position_ + size) StartRead();
    // The new reads reach the device only when the loop's iteration ends.
    if (reads_.front().counter.GetCount() == 0) co_await Sleep(loop_, Duration::zero());
    co_await reads_.front().counter.WaitUntilAtMost(0);
    ready_position_ = reads_.front().end_position;
    reads_.pop_front();
  }
}

std::deque<RingReader::Slab>::const_iterator RingReader::FindSlab(uint64_t position) const {
  return std::prev(std::ranges::upper_bound(slabs_, position, {}, &Slab::position));
}

void RingReader::PrefetchBlock(uint64_t position) const {
  if (!IsReady(position + kBlockSize)) return;
  position = RoundDown(position, kBlockSize);
  const auto slab = FindSlab(position);
  const uint8_t* block = slab->bytes.data() + (position - slab->position);
  for (size_t offset = 0; offset < kBlockSize; offset += kCacheLineSize)
    __builtin_prefetch(block + offset);
}

Buffer RingReader::GetBytes(uint64_t position, uint64_t size) const {
  WALBD_CHECK(IsReady(position + size) && position >= slabs_.front().position);
  auto slab = FindSlab(position);
  uint64_t offset = position - slab->position;
  if (offset + size <= slab->bytes.size()) return slab->bytes.Slice(offset, size);
  Buffer joined = Buffer::Allocate(size);
  for (uint64_t joined_size = 0; joined_size < size; ++slab, offset = 0) {
    const uint64_t piece_size = std::min(size - joined_size, slab->bytes.size() - offset);
    std::copy_n(slab->bytes.data() + offset, piece_size, joined.data() + joined_size);
    joined_size += piece_size;
  }
  return joined;
}

void RingReader::Drop(uint64_t position) {
  for (; slabs_.size() > 1 && slabs_[1].position <= position; slabs_.pop_front()) {
    if (slabs_.front().bytes.IsUnique()) spare_slab_ = slabs_.front().bytes;
  }
}

}  // namespace walbd
