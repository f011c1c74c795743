#include "store/snapshot_index.h"

#include <algorithm>

#include "base/checksum.h"

namespace walbd {
namespace {

constexpr uint32_t kChunkPageBits = 20;
constexpr uint32_t kChunkPageMask = (1U << kChunkPageBits) - 1;
constexpr uint32_t kChunkBlockBits = 32 - kChunkPageBits;

uint64_t GetChunkKey(uint32_t block, uint64_t page_group) {
  return page_group << 32 | block >> kChunkBlockBits;
}

}  // namespace

void SnapshotIndex::AddEntries(std::span<const PreservedBlock> entries) {
  while (!entries.empty()) {
    const uint64_t page = GetEntryCount() / kIndexPageEntries;
    const size_t room = kIndexPageEntries - tail_.size() % kIndexPageEntries;
    const std::span piece = entries.first(std::min(room, entries.size()));
    entries = entries.subspan(piece.size());
    for (const PreservedBlock& entry : piece) {
      has_replaced_entries_ |= !blocks_.addChecked(entry.block);
      std::vector<uint32_t>& values =
          chunks_[GetChunkKey(entry.block, page >> kChunkPageBits)].values;
      // Doubling would waste a third of the memory.
      if (values.size() == values.capacity()) values.reserve(values.size() + values.size() / 8 + 6);
      values.push_back(entry.block << kChunkPageBits | (page & kChunkPageMask));
    }
    tail_.insert(tail_.end(), piece.begin(), piece.end());
    checksum_ = ComputeCrc32c({reinterpret_cast<const uint8_t*>(piece.data()), piece.size_bytes()},
                              checksum_);
    if (piece.size() == room) page_checksums_.push_back(checksum_);
  }
}

void SnapshotIndex::DropFullPages() {
  const auto kept_count = static_cast<ptrdiff_t>(tail_.size() % kIndexPageEntries);
  if (tail_.size() < kIndexPageEntries) return;
  stored_page_count_ += tail_.size() / kIndexPageEntries;
  tail_ = std::vector(tail_.end() - kept_count, tail_.end());
}

uint64_t SnapshotIndex::FindPage(uint32_t block) {
  for (uint64_t group = page_checksums_.size() >> kChunkPageBits;; --group) {
    if (const auto chunk = chunks_.find(GetChunkKey(block, group)); chunk != chunks_.end()) {
      auto& [values, sorted_count] = chunk->second;
      std::sort(values.begin() + sorted_count, values.end());
      std::inplace_merge(values.begin(), values.begin() + sorted_count, values.end());
      sorted_count = values.size();
      const uint32_t highest_value = block << kChunkPageBits | kChunkPageMask;
      const auto next = std::ranges::upper_bound(values, highest_value);
      if (next != values.begin() && (next[-1] | kChunkPageMask) == highest_value)
        return group << kChunkPageBits | (next[-1] & kChunkPageMask);
    }
    WALBD_CHECK(group > 0);
  }
}

bool SnapshotIndex::IsPageIntact(uint64_t page, ByteSpan bytes) const {
  return ComputeCrc32c(bytes, page == 0 ? 0 : page_checksums_[page - 1]) == page_checksums_[page];
}

}  // namespace walbd
