#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>

#include "protocol/channel.h"

namespace walbd {

class Replica;

// The part of a client's connection that outlives it, for replies that are produced later.
struct ClientLink {
  Channel* channel = nullptr;                            // Null once the connection is closed.
  absl::btree_map<uint64_t, Replica*> claimed_replicas;  // By the tag of the writer's exchange.
  PeerIdentity peer;
  uint32_t format_version = 0;  // The highest that the client supports. 0 before its hello.
};

// One exchange of one client. Messages to a closed connection are dropped.
struct ReplyAddress {
  void Send(const auto& message) const {
    if (link->channel != nullptr) link->channel->Send(tag, message);
  }
  void SendError(Error error) const { Send(ErrorReply{std::move(error)}); }
  // Closes the connection of a client that broke the protocol.
  void Fail(Error error) const {
    if (link->channel != nullptr) link->channel->Fail(std::move(error));
  }
  // The client is not reading its replies, so it gets no more data for now.
  bool IsCongested() const {
    return link->channel == nullptr || link->channel->GetQueuedBytes() > 256 * kMiB;
  }
  bool operator==(const ReplyAddress&) const = default;

  std::shared_ptr<ClientLink> link;
  uint64_t tag = 0;
};

}  // namespace walbd
