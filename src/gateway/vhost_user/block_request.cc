#include "gateway/vhost_user/block_request.h"

#include <algorithm>

#include "writer/volume.h"

namespace walbd::vhost_user {
namespace {

using Operation = BlockRequest::Operation;

// With the header and the status, a request fits in QEMU's default queue of 128 descriptors.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kMaxSegmentSize = 256 * kKiB;
static_assert(uint64_t{kMaxSegmentCount} * kMaxSegmentSize <= kMaxRequestSize);

template <typename T>
bool ReadValue(const GuestMemory& memory, const SegmentList& segments, uint64_t offset, T& value) {
  return segments.GetSize() >= offset + sizeof(T) &&
         segments.Read(memory, offset, {reinterpret_cast<uint8_t*>(&value), sizeof(T)});
}

Result<BlockRequest> MakeRangeRequest(Operation operation, uint64_t sector, uint64_t size,
                                      uint64_t volume_size) {
  // The used ring reports a length in 32 bits.
  const uint64_t max_size = operation == Operation::kZero ? kMaxZeroingSize : UINT32_MAX;
  if (size % kSectorSize != 0 || size > max_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "its size of {} bytes is not a multiple of {} of at most {}", size,
                     kSectorSize, max_size);
  }
  if (sector > volume_size / kSectorSize || size > volume_size - (sector * kSectorSize)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} bytes at sector {} exceed the volume's {} bytes", size, sector,
                     volume_size);
  }
  if (size == 0) return BlockRequest{};
  return BlockRequest{
      .operation = operation, .offset = sector * kSectorSize, .size = static_cast<uint32_t>(size)};
}

Result<BlockRequest> ParseZeroing(const GuestMemory& memory, const SegmentList& readable,
                                  uint32_t type, uint64_t volume_size) {
  virtio_blk_discard_write_zeroes range{};
  if (readable.GetSize() != sizeof(virtio_blk_outhdr) + sizeof(range) ||
      !ReadValue(memory, readable, sizeof(virtio_blk_outhdr), range)) {
    return MakeError(ErrorCode::kInvalidArgument, "type {} needs exactly one range", type);
  }
  const uint32_t permitted_flags =
      type == VIRTIO_BLK_T_WRITE_ZEROES ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0;
  if ((range.flags & ~permitted_flags) != 0) {
    return MakeError(ErrorCode::kUnsupported, "type {} does not support the flags {:#x}", type,
                     range.flags);
  }
  return MakeRangeRequest(Operation::kZero, range.sector, range.num_sectors * kSectorSize,
                          volume_size);
}

}  // namespace

virtio_blk_config MakeBlockConfig(uint64_t size_bytes) {
  constexpr uint16_t kSectorsPerBlock = kBlockSize / kSectorSize;
  return {.capacity = size_bytes / kSectorSize,
          .size_max = kMaxSegmentSize,
          .seg_max = kMaxSegmentCount,
          .blk_size = kSectorSize,
          .physical_block_exp = std::countr_zero(kSectorsPerBlock),
          .min_io_size = kSectorsPerBlock,
          .wce = 0,  // Every completed write is durable, so the guest need not send flushes.
          .num_queues = kMaxQueueCount,
          .max_discard_sectors = kMaxZeroingSize / kSectorSize,
          .max_discard_seg = 1,
          .discard_sector_alignment = kSectorsPerBlock,
          .max_write_zeroes_sectors = kMaxZeroingSize / kSectorSize,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

BlockRequest BlockRequest::GetPart(uint32_t start) const {
  BlockRequest part{.operation = operation, .offset = offset + start, .size = size - start};
  if (part.size > kMaxRequestSize && operation != Operation::kZero) {
    part.size = kMaxRequestSize - (part.offset % kBlockSize);
  }
  return part;
}

Result<BlockRequest> ParseBlockRequest(const GuestMemory& memory, const DescriptorChain& chain,
                                       uint64_t volume_size, bool is_read_only) {
  virtio_blk_outhdr header{};
  if (!ReadValue(memory, chain.readable, 0, header)) {
    return MakeError(ErrorCode::kInvalidArgument, "its header has {} bytes, expected {}",
                     chain.readable.GetSize(), sizeof(header));
  }
  const uint64_t output_size = chain.readable.GetSize() - sizeof(header);
  const uint64_t input_size = chain.writable.GetSize() - 1;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      if (output_size != 0) {
        return MakeError(ErrorCode::kInvalidArgument, "a read has a device-readable data buffer");
      }
      return MakeRangeRequest(Operation::kRead, header.sector, input_size, volume_size);
    case VIRTIO_BLK_T_OUT:
      if (is_read_only) break;
      if (input_size != 0) {
        return MakeError(ErrorCode::kInvalidArgument, "a write has a device-writable data buffer");
      }
      return MakeRangeRequest(Operation::kWrite, header.sector, output_size, volume_size);
    case VIRTIO_BLK_T_FLUSH:
      return BlockRequest{};
    case VIRTIO_BLK_T_GET_ID:
      return BlockRequest{
          .operation = Operation::kGetId,
          .size = static_cast<uint32_t>(std::min<uint64_t>(input_size, VIRTIO_BLK_ID_BYTES))};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      if (is_read_only) break;
      return ParseZeroing(memory, chain.readable, header.type, volume_size);
    default:
      return MakeError(ErrorCode::kUnsupported, "type {} is not supported", header.type);
  }
  return MakeError(ErrorCode::kReadOnly, "it writes to a read-only export");
}

}  // namespace walbd::vhost_user
