#include "gateway/nbd/multi_entry_writes.h"

#include <algorithm>

#include "base/zero_check.h"

namespace walbd::nbd {
namespace {

// The writer copies a larger payload, so keeping it would double the request's memory.
constexpr size_t kMaxKeptPayloadSize = 4 * kMiB;

}  // namespace

void MultiEntryWrites::Add(size_t request_index, uint64_t offset, uint64_t size,
                           const Buffer& payload) {
  Write& write = writes_.emplace_back(Write{request_index, offset, offset + size});
  if (payload.size() <= kMaxKeptPayloadSize) write.payload = payload;
}

void MultiEntryWrites::Remove(size_t request_index) {
  std::erase_if(writes_, [=](const Write& write) { return write.request_index == request_index; });
}

std::vector<size_t> MultiEntryWrites::ListVisibleWrites(uint64_t offset,
                                                        const BufferList& data) const {
  std::vector<size_t> request_indexes;
  for (const Buffer& buffer : data) {
    for (const Write& write : writes_) {
      if (write.IsVisibleIn(offset, buffer.span())) request_indexes.push_back(write.request_index);
    }
    offset += buffer.size();
  }
  return request_indexes;
}

bool MultiEntryWrites::Write::IsVisibleIn(uint64_t data_offset, ByteSpan data) const {
  const uint64_t overlap_end = std::min(end_offset, data_offset + data.size());
  for (uint64_t start = std::max(offset, data_offset); start < overlap_end;) {
    if (!payload) return true;
    const uint64_t size = std::min(RoundUp(start + 1, kBlockSize), overlap_end) - start;
    const ByteSpan bytes = data.subspan(start - data_offset, size);
    const bool is_equal =
        payload->empty() ? IsAllZero(bytes)
                         : std::ranges::equal(bytes, payload->span().subspan(start - offset, size));
    if (is_equal) return true;
    start += size;
  }
  return false;
}

}  // namespace walbd::nbd
