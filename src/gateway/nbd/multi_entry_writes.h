#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "protocol/writer_messages.h"

namespace walbd::nbd {

// The unanswered writes of one connection that may commit as several log entries, so that a read
// can show a part of them before their reply.
//
// A client sends an unanswered write again after a restart. If it had already read that write, it
// could read it, then a later one, and then it again. So the reply to such a read follows the
// write's. Other reads do not wait, because the write may be waiting for space.
class MultiEntryWrites {
 public:
  static bool IsMultiEntry(uint64_t offset, uint64_t size) {
    if (offset % kBlockSize + size <= kBlockSize) return false;
    return size > kBulkBlocks * kBlockSize || (offset | size) % kBlockSize != 0;
  }

  // `payload` is empty for a write of zeros.
  void Add(size_t request_index, uint64_t offset, uint64_t size, const Buffer& payload);
  void Remove(size_t request_index);
  bool IsEmpty() const { return writes_.empty(); }
  // Returns the request indexes of the writes of which `data`, read at `offset`, may have a block.
  std::vector<size_t> ListVisibleWrites(uint64_t offset, const BufferList& data) const;

 private:
  struct Write {
    size_t request_index = 0;
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    std::optional<Buffer> payload;  // Absent if it is too large to keep.

    bool IsVisibleIn(uint64_t data_offset, ByteSpan data) const;
  };

  std::vector<Write> writes_;
};

}  // namespace walbd::nbd
