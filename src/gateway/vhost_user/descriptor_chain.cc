#include "gateway/vhost_user/descriptor_chain.h"

#include <algorithm>
#include <optional>

#include "base/units.h"
#include "writer/volume.h"

namespace walbd::vhost_user {
namespace {

// Bounds the time for which the probes of one chain occupy the thread.
constexpr uint64_t kMaxProbedSize = kMaxRequestSize + kMiB;

Status CheckPagesArePresent(const GuestMemory& memory, const vring_desc& descriptor,
                            const DescriptorChain& chain) {
  const uint64_t total_size = chain.readable.GetSize() + chain.writable.GetSize() + descriptor.len;
  if (total_size <= kMaxProbedSize && memory.HasPages(descriptor.addr, descriptor.len)) return {};
  return MakeError(ErrorCode::kUnavailable, "{} bytes at address {:#x} wait for post-copy",
                   descriptor.len, descriptor.addr);
}

Status AppendBuffer(const GuestMemory& memory, const vring_desc& descriptor,
                    DescriptorChain& chain) {
  if (!memory.ContainsRange(descriptor.addr, descriptor.len)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} bytes at address {:#x} are not guest memory",
                     descriptor.len, descriptor.addr);
  }
  const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
  if (!is_writable && chain.writable.GetSize() != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "a readable buffer follows a writable one");
  }
  (is_writable ? chain.writable : chain.readable).Append(descriptor.addr, descriptor.len);
  return {};
}

bool IsValidIndirectTable(const GuestMemory& memory, const vring_desc& descriptor) {
  return (descriptor.flags & VRING_DESC_F_NEXT) == 0 && descriptor.len % sizeof(vring_desc) == 0 &&
         memory.ContainsRange(descriptor.addr, descriptor.len);
}

}  // namespace

void SegmentList::Append(uint64_t address, uint32_t size) {
  segments_.push_back({address, size});
  size_ += size;
}

bool SegmentList::CopyParts(uint64_t offset, auto bytes, auto copy) const {
  WALBD_CHECK(offset <= size_ && bytes.size() <= size_ - offset);
  for (auto segment = segments_.begin(); !bytes.empty(); ++segment) {
    if (offset >= segment->size) {
      offset -= segment->size;
      continue;
    }
    const size_t part_size = std::min<uint64_t>(segment->size - offset, bytes.size());
    if (!copy(segment->address + offset, bytes.first(part_size))) return false;
    bytes = bytes.subspan(part_size);
    offset = 0;
  }
  return true;
}

bool SegmentList::Read(const GuestMemory& memory, uint64_t offset, std::span<uint8_t> bytes) const {
  return CopyParts(offset, bytes, [&memory](uint64_t address, std::span<uint8_t> part) {
    return memory.Read(address, part);
  });
}

bool SegmentList::Write(GuestMemory& memory, uint64_t offset, ByteSpan bytes) const {
  return CopyParts(offset, bytes, [&memory](uint64_t address, ByteSpan part) {
    return memory.Write(address, part);
  });
}

Status ReadDescriptorChain(const GuestMemory& memory, std::span<const vring_desc> table,
                           uint16_t head, DescriptorChain& chain) {
  chain.head = head;
  std::optional<uint64_t> indirect_address;
  size_t table_size = table.size();
  size_t index = head;
  for (size_t buffer_count = 0; buffer_count < kMaxQueueSize;) {
    if (index >= table_size) {
      return MakeError(ErrorCode::kInvalidArgument, "descriptor index {} exceeds a table of {}",
                       index, table_size);
    }
    vring_desc descriptor{};
    if (indirect_address) {
      WALBD_CHECK(memory.Read(*indirect_address + (index * sizeof(descriptor)),
                              {reinterpret_cast<uint8_t*>(&descriptor), sizeof(descriptor)}));
    } else {
      descriptor = table[index];
      std::atomic_signal_fence(std::memory_order_seq_cst);  // See GuestMemory::Read.
    }

    if (memory.IsInPostCopy()) {
      if (Status status = CheckPagesArePresent(memory, descriptor, chain); !status) return status;
    }
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (indirect_address || !IsValidIndirectTable(memory, descriptor)) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the indirect table of {} bytes at address {:#x} with flags {:#x} is "
                         "nested or invalid",
                         descriptor.len, descriptor.addr, descriptor.flags);
      }
      indirect_address = descriptor.addr;
      table_size = descriptor.len / sizeof(descriptor);
      index = 0;
      continue;
    }
    if (Status status = AppendBuffer(memory, descriptor, chain); !status) return status;
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) return {};
    index = descriptor.next;
    ++buffer_count;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the chain at descriptor {} has a loop or more than {} buffers", head,
                   kMaxQueueSize);
}

}  // namespace walbd::vhost_user
