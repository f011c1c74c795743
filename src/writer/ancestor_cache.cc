#include "writer/ancestor_cache.h"

#include <algorithm>

#include "base/zero_check.h"

namespace walbd {

// A snapshot's id is random, and consecutive blocks do not displace each other.
size_t AncestorCache::LocateSlot(uint64_t snapshot_id, uint64_t block) {
  std::call_once(is_allocated_, [this] {
    // NOLINTBEGIN(*avoid-c-arrays)
    slots_ = std::make_unique<Slot[]>(slot_count_);
    content_ = std::make_unique_for_overwrite<uint8_t[]>(slot_count_ * kBlockSize);
    // NOLINTEND(*avoid-c-arrays)
  });
  return (snapshot_id % slot_count_ + block) % slot_count_;
}

bool AncestorCache::FindBlock(uint64_t snapshot_id, uint64_t block, std::span<uint8_t> output) {
  if (slot_count_ == 0) return false;
  const size_t index = LocateSlot(snapshot_id, block);
  const std::scoped_lock lock(mutexes_[index % mutexes_.size()]);
  const Slot& slot = slots_[index];
  if (slot.snapshot_id != snapshot_id || slot.block != block) return false;
  if (!slot.is_zero) std::copy_n(&content_[index * kBlockSize], kBlockSize, output.data());
  return true;
}

void AncestorCache::AddBlock(uint64_t snapshot_id, uint64_t block, ByteSpan content) {
  if (slot_count_ == 0) return;
  const size_t index = LocateSlot(snapshot_id, block);
  const bool is_zero = IsAllZero(content);
  const std::scoped_lock lock(mutexes_[index % mutexes_.size()]);
  slots_[index] = {snapshot_id, static_cast<uint32_t>(block), is_zero};
  if (!is_zero) std::ranges::copy(content, &content_[index * kBlockSize]);
}

}  // namespace walbd
