#pragma once

// The messages of the vhost-user protocol, in host byte order. Virtio structures are little-endian.

#define VIRTIO_RING_NO_LEGACY  // Omits functions that are not valid C++.
#include <linux/vhost_types.h>
#include <linux/virtio_blk.h>
#include <linux/virtio_ring.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace walbd::vhost_user {

static_assert(std::endian::native == std::endian::little);

enum class RequestType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogEvent = 7,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kGetQueueBase = 11,
  kSetQueueKick = 12,
  kSetQueueCall = 13,
  kSetQueueError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetQueueEnabled = 18,
  kSetBackendChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kPostCopyAdvise = 28,
  kPostCopyListen = 29,
  kPostCopyEnd = 30,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,

  // The back end sends this one, on the channel of kSetBackendChannel.
  kConfigChanged = 2,
};

inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kFlagReply = 1 << 2;
inline constexpr uint32_t kFlagNeedsReply = 1 << 3;

struct MessageHeader {
  RequestType type{};
  uint32_t flags = kVersion;
  uint32_t payload_size = 0;
};

constexpr uint64_t GetBitMask(unsigned bit_index) { return uint64_t{1} << bit_index; }

inline constexpr uint64_t kFeatureLogAll = GetBitMask(VHOST_F_LOG_ALL);
inline constexpr uint64_t kFeatureIndirect = GetBitMask(VIRTIO_RING_F_INDIRECT_DESC);
inline constexpr uint64_t kFeatureEventIndex = GetBitMask(VIRTIO_RING_F_EVENT_IDX);
inline constexpr uint64_t kFeatureProtocolFeatures = GetBitMask(30);
inline constexpr uint64_t kFeatureVersion1 = GetBitMask(VIRTIO_F_VERSION_1);
inline constexpr uint64_t kFeatureReadOnly = GetBitMask(VIRTIO_BLK_F_RO);

inline constexpr uint64_t kProtocolMultipleQueues = GetBitMask(0);
inline constexpr uint64_t kProtocolSharedLog = GetBitMask(1);
inline constexpr uint64_t kProtocolReplyAck = GetBitMask(3);
inline constexpr uint64_t kProtocolBackendChannel = GetBitMask(5);
inline constexpr uint64_t kProtocolPageFault = GetBitMask(8);
inline constexpr uint64_t kProtocolConfig = GetBitMask(9);
inline constexpr uint64_t kProtocolInflight = GetBitMask(12);
// Those that both sides here implement.
inline constexpr uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolSharedLog |
                                              kProtocolReplyAck | kProtocolBackendChannel |
                                              kProtocolConfig | kProtocolInflight;

// The payload of kSetQueueKick, kSetQueueCall and kSetQueueError.
inline constexpr uint64_t kQueueIndexMask = 0xff;
inline constexpr uint64_t kFlagNoDescriptor = 0x100;

inline constexpr size_t kMaxQueueCount = kQueueIndexMask + 1;
inline constexpr size_t kMaxQueueSize = 1024;
inline constexpr size_t kMaxRegionCount = 8;
inline constexpr size_t kMaxConfigSize = 256;
inline constexpr uint64_t kLogPageSize = 4096;
inline constexpr uint64_t kSectorSize = 512;

// Returns the field that follows the used ring's elements.
inline uint16_t& GetAvailableEvent(vring_used& used, size_t queue_size) {
  void* field = &used.ring[queue_size];
  return *static_cast<uint16_t*>(field);
}

struct RegionDescription {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint64_t user_address = 0;  // In the front end's address space.
  uint64_t file_offset = 0;
};

// A message may omit the unused regions.
struct MemoryTable {
  uint32_t region_count = 0;
  uint32_t padding = 0;
  std::array<RegionDescription, kMaxRegionCount> regions{};
};

struct LogDescription {
  uint64_t size = 0;
  uint64_t file_offset = 0;
};

struct InflightDescription {
  uint64_t size = 0;
  uint64_t file_offset = 0;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

// In ConfigRange::flags. It permits a write to read-only fields.
inline constexpr uint32_t kConfigFlagMigration = 1;

// A message has only the first `size` of the bytes.
struct ConfigRange {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
  std::array<uint8_t, kMaxConfigSize> bytes{};
};

inline constexpr size_t kMaxPayloadSize = sizeof(ConfigRange);
static_assert(sizeof(MemoryTable) <= kMaxPayloadSize);

}  // namespace walbd::vhost_user
