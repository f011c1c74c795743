#pragma once

#include "gateway/vhost_user/message_socket.h"

namespace walbd::vhost_user {

// Fails unless a front end's message has a supported type, and the payload size and the number of
// file descriptors that the type requires.
Status ValidateMessage(const Message& message);

// True if the payload starts with a queue index.
bool IsQueueMessage(RequestType type);

// True if the message has a reply even without kFlagNeedsReply. It then has no acknowledgement.
bool HasExplicitReply(RequestType type);

}  // namespace walbd::vhost_user
