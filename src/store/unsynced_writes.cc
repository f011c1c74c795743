#include "store/unsynced_writes.h"

#include <ranges>
#include <roaring/roaring64map.hh>

#include "base/units.h"

namespace walbd {

void UnsyncedWrites::AddWrite(uint64_t offset, BufferList data) {
  operations_.push_back({.offset = offset, .data = std::move(data)});
}

void UnsyncedWrites::AddDiscard(uint64_t offset, uint64_t size) {
  if (!IsEmpty()) operations_.push_back({.offset = offset, .discarded_size = size});
}

void UnsyncedWrites::RemoveBefore(uint64_t end_index) {
  // A discard matters only after a write.
  for (; !IsEmpty() && (first_index_ < end_index || operations_.front().data.empty());
       ++first_index_)
    operations_.pop_front();
}

std::vector<std::pair<uint64_t, Buffer>> UnsyncedWrites::ListNewestVersions() const {
  std::vector<std::pair<uint64_t, Buffer>> versions;
  Roaring64Map covered_blocks;
  for (const Operation& operation : operations_ | std::views::reverse) {
    uint64_t offset = operation.offset;
    for (uint64_t size = 0; size < operation.discarded_size; size += kBlockSize)
      covered_blocks.add((offset + size) / kBlockSize);
    for (const Buffer& buffer : operation.data) {
      for (size_t start = 0, end = 0; start < buffer.size(); start = end += kBlockSize) {
        while (end < buffer.size() && covered_blocks.addChecked((offset + end) / kBlockSize))
          end += kBlockSize;
        if (end > start) versions.emplace_back(offset + start, buffer.Slice(start, end - start));
      }
      offset += buffer.size();
    }
  }
  return versions;
}

}  // namespace walbd
