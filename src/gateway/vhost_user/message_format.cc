#include "gateway/vhost_user/message_format.h"

namespace walbd::vhost_user {

std::optional<MessageFormat> GetMessageFormat(const Message& message) {
  switch (message.header.type) {
    case RequestType::kGetFeatures:
    case RequestType::kGetProtocolFeatures:
    case RequestType::kGetQueueCount:
    case RequestType::kSetOwner:
    case RequestType::kResetOwner:
      return MessageFormat{};
    case RequestType::kSetFeatures:
    case RequestType::kSetProtocolFeatures:
      return MessageFormat{sizeof(uint64_t)};
    case RequestType::kSetMemoryTable: {
      const size_t count = message.GetPayload<MemoryTable>().region_count;
      return MessageFormat{offsetof(MemoryTable, regions) + (count * sizeof(RegionDescription)),
                           count};
    }
    case RequestType::kSetLogBase:
      return MessageFormat{sizeof(LogDescription), 1};
    case RequestType::kSetBackendChannel:
      return MessageFormat{0, 1};
    case RequestType::kGetConfig:
    case RequestType::kSetConfig:
      return MessageFormat{offsetof(ConfigRange, bytes) + message.GetPayload<ConfigRange>().size};
    case RequestType::kGetInflightRegion:
      return MessageFormat{offsetof(InflightDescription, padding)};
    case RequestType::kSetInflightRegion:
      return MessageFormat{offsetof(InflightDescription, padding), 1};
    case RequestType::kSetQueueSize:
    case RequestType::kSetQueueBase:
    case RequestType::kGetQueueBase:
    case RequestType::kSetQueueEnabled:
      return MessageFormat{sizeof(vhost_vring_state), 0, true};
    case RequestType::kSetQueueAddresses:
      return MessageFormat{sizeof(vhost_vring_addr), 0, true};
    case RequestType::kSetQueueKick:
      return MessageFormat{sizeof(uint64_t), 1, true};
    case RequestType::kSetQueueCall:
    case RequestType::kSetQueueError:
      return MessageFormat{sizeof(uint64_t),
                           (message.GetPayload<uint64_t>() & kFlagNoDescriptor) != 0 ? 0U : 1U,
                           true};
  }
  return std::nullopt;
}

}  // namespace walbd::vhost_user
