// The framing, validation and acknowledgement of messages.

#include <sys/eventfd.h>

#include <set>

#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

using VhostUserMessageTest = VhostUserDeviceFixture;

TEST_F(VhostUserMessageTest, InvalidMessagesCloseTheConnection) {
  struct Case {
    RequestType type;
    std::vector<uint8_t> payload;
    std::vector<int> descriptors;
  };
  const auto encode = [](const auto& value) {
    return std::vector(GetBytes(value).begin(), GetBytes(value).end());
  };
  const auto encode_region = [&](RegionDescription region) {
    return encode(MemoryTable{.region_count = 1, .regions = {region}});
  };
  const auto encode_addresses = [&](auto field, int64_t change) {
    vhost_vring_addr addresses = front_end.GetQueueAddresses(0);
    addresses.*field += change;
    return encode(addresses);
  };
  const int memory = front_end.GetMemoryFile().Get();
  const uint64_t memory_size = front_end.GetMemory().size();
  const FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  const std::vector<Case> cases = {
      {RequestType{1000}},
      {RequestType::kGetFeatures, std::vector<uint8_t>(kMaxPayloadSize + 1)},
      {RequestType::kGetFeatures, {}, {memory}},
      {RequestType::kSetFeatures, {1}},
      {RequestType::kSetFeatures, encode(GetBitMask(VIRTIO_F_RING_PACKED))},
      {RequestType::kSetProtocolFeatures, encode(GetBitMask(14))},
      {RequestType::kGetConfig, encode(ConfigRange{.size = UINT32_MAX})},
      {RequestType::kSetMemoryTable, encode(MemoryTable{.region_count = 9})},
      {RequestType::kSetMemoryTable, encode(MemoryTable{})},  // The running rings disappear.
      {RequestType::kSetMemoryTable, encode_region({.size = 1})},
      {RequestType::kSetMemoryTable, encode_region({.size = 1}), {event.Get()}},
      {RequestType::kSetMemoryTable, encode_region({.size = memory_size + 1}), {memory}},
      {RequestType::kSetMemoryTable,
       encode_region({.size = 2, .file_offset = UINT64_MAX}),
       {memory}},
      {RequestType::kSetMemoryTable, encode_region({UINT64_MAX, 2}), {memory}},
      {RequestType::kSetLogBase, encode(LogDescription{memory_size + 1}), {memory}},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{0, 8})},  // The queue is started.
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 0})},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 3})},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 2 * kMaxQueueSize})},
      {RequestType::kGetQueueBase, encode(vhost_vring_state{kMaxQueueCount})},
      {RequestType::kSetQueueAddresses, encode_addresses(&vhost_vring_addr::used_user_addr, 2)},
      {RequestType::kSetQueueAddresses, encode_addresses(&vhost_vring_addr::desc_user_addr, -16)},
      {RequestType::kSetQueueAddresses,
       encode_addresses(&vhost_vring_addr::desc_user_addr, memory_size - 16)},
      {RequestType::kSetQueueKick, encode(uint64_t{1}), {event.Get()}},  // It has no addresses.
      {RequestType::kSetQueueKick, encode(kFlagNoDescriptor)},
      {RequestType::kSetQueueCall, encode(uint64_t{0}), {memory}},
      {RequestType::kGetInflightRegion, encode(InflightDescription{0, 0, UINT16_MAX, 256})},
      {RequestType::kSetInflightRegion,
       encode(InflightDescription{memory_size, 0, 1, 256}),
       {memory}},
  };
  for (const Case& test_case : cases) {
    Attach(*guest);
    ExpectWorkingDisk(*guest);
    SCOPED_TRACE(&test_case - cases.data());
    const auto reply = front_end.Call(test_case.type, test_case.payload, test_case.descriptors);
    // A failure cannot be acknowledged in place of a reply that has its own payload.
    const std::set types_with_reply = {RequestType::kGetFeatures, RequestType::kGetConfig,
                                       RequestType::kSetLogBase, RequestType::kGetQueueBase,
                                       RequestType::kGetInflightRegion};
    if (types_with_reply.contains(test_case.type)) {
      EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kUnavailable);
    } else {
      EXPECT_TRUE(reply && reply->GetPayload<uint64_t>() != 0);
    }
    WaitForDisconnection();
  }
}

TEST_F(VhostUserMessageTest, MessageMayArriveInPieces) {
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  const std::array<uint32_t, 5> message = {std::to_underlying(RequestType::kGetQueueBase), kVersion,
                                           8};
  for (const uint8_t byte : GetBytes(message)) {
    EXPECT_FALSE(HasMessage(front_end.GetSocket()));
    ASSERT_EQ(::write(front_end.GetSocket().GetDescriptor(), &byte, 1), 1);
  }
  EXPECT_EQ(ReceiveBase(), 0);
}

TEST_F(VhostUserMessageTest, OnlyTheCacheModeIsWritableConfiguration) {
  Attach(*guest);
  const auto is_accepted = [&](const ConfigRange& range) {
    return front_end.Call(RequestType::kSetConfig, GetBytes(range))
               .value()
               .GetPayload<uint64_t>() == 0;
  };
  constexpr uint32_t kCacheModeOffset = offsetof(virtio_blk_config, wce);
  EXPECT_FALSE(is_accepted({.offset = 0, .size = 8}));
  EXPECT_FALSE(is_accepted({.offset = kCacheModeOffset, .size = 2, .bytes = {1}}));
  EXPECT_EQ(front_end.GetConfig()->wce, 0);
  EXPECT_TRUE(is_accepted({.offset = kCacheModeOffset, .size = 1, .bytes = {1}}));
  EXPECT_EQ(front_end.GetConfig()->wce, 1);
  EXPECT_TRUE(is_accepted({.size = sizeof(virtio_blk_config), .flags = kConfigFlagMigration}));
  EXPECT_EQ(front_end.GetConfig()->wce, 0);
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity}, kVolumeSize / kSectorSize);
}

TEST_F(VhostUserMessageTest, CapacityIsAlsoAtConfigurationOffset256) {
  Attach(*guest);
  const ConfigRange range{.offset = 256, .size = sizeof(uint64_t)};
  const auto reply =
      front_end.Call(RequestType::kGetConfig, GetBytes(range)).value().GetPayload<ConfigRange>();
  EXPECT_TRUE(std::ranges::equal(std::span(reply.bytes).first(range.size),
                                 GetBytes(kVolumeSize / kSectorSize)));
}

TEST_F(VhostUserMessageTest, ReplyToALogHasItsDescription) {
  Attach(*guest);
  const FileDescriptor log = CreateMemoryFile("log", kLogSize).value();
  const auto reply = front_end.Call(RequestType::kSetLogBase, GetBytes(LogDescription{kLogSize}),
                                    std::array{log.Get()});
  EXPECT_EQ(reply.value().header.payload_size, sizeof(LogDescription));
}

TEST_F(VhostUserMessageTest, LegacyDriverMayAcceptAnyLayout) {
  ExpectWorkingDisk(*StartGuest({.features = GetBitMask(VIRTIO_F_ANY_LAYOUT)}));
}

TEST_F(VhostUserMessageTest, LogEventIsAccepted) {
  Attach(*guest);
  const FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  const auto reply = front_end.Call(RequestType::kSetLogEvent, {}, std::array{event.Get()});
  ASSERT_TRUE(reply && reply->GetPayload<uint64_t>() == 0);
  ExpectWorkingDisk(*guest);
}

}  // namespace
}  // namespace walbd::vhost_user
