#pragma once

// The virtio block device: its features, configuration space and request format.

#include <cstdint>

#include "base/units.h"
#include "gateway/vhost_user/descriptor_chain.h"
#include "gateway/vhost_user/protocol.h"

namespace walbd::vhost_user {

inline constexpr uint64_t kBlockFeatures =
    GetBitMask(VIRTIO_BLK_F_SIZE_MAX) | GetBitMask(VIRTIO_BLK_F_SEG_MAX) |
    GetBitMask(VIRTIO_BLK_F_BLK_SIZE) | GetBitMask(VIRTIO_BLK_F_FLUSH) |
    GetBitMask(VIRTIO_BLK_F_TOPOLOGY) | GetBitMask(VIRTIO_BLK_F_CONFIG_WCE) |
    GetBitMask(VIRTIO_BLK_F_MQ) | GetBitMask(VIRTIO_BLK_F_DISCARD) |
    GetBitMask(VIRTIO_BLK_F_WRITE_ZEROES);

inline constexpr uint64_t kMaxZeroingSize = kGiB;

virtio_blk_config MakeBlockConfig(uint64_t size_bytes);

struct BlockRequest {
  enum class Operation : uint8_t {
    kRead,   // The data goes to the start of the writable bytes.
    kWrite,  // The data follows the header in the readable bytes.
    kZero,
    kGetId,
    kNone,  // The request succeeds at once.
  };

  // Returns the longest part from byte `start` on that meets the preconditions of Volume. Two parts
  // never share a block, so each block is still written atomically.
  BlockRequest GetPart(uint32_t start) const;

  Operation operation = Operation::kNone;
  uint64_t offset = 0;
  uint32_t size = 0;
};

// Fails with kUnsupported for an unknown type or flag. It assumes nothing about how the bytes are
// divided among descriptors, and does not enforce size_max and seg_max, which firmware ignores.
Result<BlockRequest> ParseBlockRequest(const GuestMemory& memory, const DescriptorChain& chain,
                                       uint64_t volume_size, bool is_read_only);

}  // namespace walbd::vhost_user
