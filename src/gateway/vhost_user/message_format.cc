#include "gateway/vhost_user/message_format.h"

#include <absl/algorithm/container.h>

#include <array>
#include <optional>

namespace walbd::vhost_user {
namespace {

struct MessageFormat {
  size_t min_payload_size = 0;
  size_t descriptor_count = 0;
};

// Returns nothing for an unsupported message.
std::optional<MessageFormat> GetMessageFormat(const Message& message) {
  switch (message.header.type) {
    case RequestType::kGetFeatures:
    case RequestType::kGetProtocolFeatures:
    case RequestType::kGetQueueCount:
    case RequestType::kSetOwner:
    case RequestType::kResetOwner:
    case RequestType::kPostCopyAdvise:
    case RequestType::kPostCopyListen:
    case RequestType::kPostCopyEnd:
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
    case RequestType::kSetLogEvent:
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
      return MessageFormat{sizeof(vhost_vring_state)};
    case RequestType::kSetQueueAddresses:
      return MessageFormat{sizeof(vhost_vring_addr)};
    case RequestType::kSetQueueKick:
      return MessageFormat{sizeof(uint64_t), 1};
    case RequestType::kSetQueueCall:
    case RequestType::kSetQueueError:
      return MessageFormat{sizeof(uint64_t),
                           (message.GetPayload<uint64_t>() & kFlagNoDescriptor) != 0 ? 0U : 1U};
  }
  return std::nullopt;
}

}  // namespace

Status ValidateMessage(const Message& message) {
  const std::optional<MessageFormat> format = GetMessageFormat(message);
  if (!format) return MakeError(ErrorCode::kUnsupported, "it is not supported");
  if (message.header.payload_size < format->min_payload_size ||
      message.descriptors.size() != format->descriptor_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "it has {} payload bytes and {} file descriptors, expected {} and {}",
                     message.header.payload_size, message.descriptors.size(),
                     format->min_payload_size, format->descriptor_count);
  }
  return {};
}

bool IsQueueMessage(RequestType type) {
  using enum RequestType;
  constexpr std::array kTypes = {kSetQueueSize,  kSetQueueAddresses, kSetQueueBase,
                                 kGetQueueBase,  kSetQueueKick,      kSetQueueCall,
                                 kSetQueueError, kSetQueueEnabled};
  return absl::c_linear_search(kTypes, type);
}

bool HasExplicitReply(RequestType type) {
  using enum RequestType;
  constexpr std::array kTypes = {kGetFeatures,  kGetProtocolFeatures, kGetQueueCount,
                                 kGetQueueBase, kGetConfig,           kGetInflightRegion,
                                 kSetLogBase,   kPostCopyAdvise};
  return absl::c_linear_search(kTypes, type);
}

}  // namespace walbd::vhost_user
