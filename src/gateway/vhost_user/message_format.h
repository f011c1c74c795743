#pragma once

#include <cstddef>
#include <optional>

#include "gateway/vhost_user/message_socket.h"

namespace walbd::vhost_user {

// What a front end's message must contain.
struct MessageFormat {
  size_t min_payload_size = 0;
  size_t descriptor_count = 0;
  bool is_for_queue = false;
};

// Returns nothing for an unsupported message.
std::optional<MessageFormat> GetMessageFormat(const Message& message);

}  // namespace walbd::vhost_user
