#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "gateway/vhost_user/guest_memory.h"

namespace walbd::vhost_user {

// A sequence of bytes in ranges of guest physical memory. It holds no pointer, so it stays valid
// when the memory's regions change.
class SegmentList {
 public:
  void Append(uint64_t address, uint32_t size);
  uint64_t GetSize() const { return size_; }

  // The range at `offset` is within GetSize. They return false if it is no longer guest memory.
  [[nodiscard]] bool Read(const GuestMemory& memory, uint64_t offset,
                          std::span<uint8_t> bytes) const;
  [[nodiscard]] bool Write(GuestMemory& memory, uint64_t offset, ByteSpan bytes) const;

 private:
  struct Segment {
    uint64_t address = 0;
    uint32_t size = 0;
  };

  // Calls `copy(address, part)` for each part of `bytes` that one segment holds.
  bool CopyParts(uint64_t offset, auto bytes, auto copy) const;

  absl::InlinedVector<Segment, 2> segments_;
  uint64_t size_ = 0;
};

// A validated copy of the descriptors of one request.
struct DescriptorChain {
  uint16_t head = 0;
  SegmentList readable;
  SegmentList writable;
};

// Follows the chain that starts at `table[head]`, through an indirect table if it has one. Fails on
// a bad index, a loop, more than kMaxQueueSize buffers, a buffer outside `memory`, or a readable
// buffer after a writable one. During post-copy, it fails with kUnavailable if a page of the chain
// is missing, or if the chain is larger than any request within the device's limits.
Status ReadDescriptorChain(const GuestMemory& memory, std::span<const vring_desc> table,
                           uint16_t head, DescriptorChain& chain);

}  // namespace walbd::vhost_user
