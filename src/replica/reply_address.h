#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/channel.h"

namespace walbd {

class Replica;
struct ClientLink;

// The connections of one confined gateway to one shard.
struct GatewayLinks {
  size_t CountUnreadBytes() const;

  std::vector<ClientLink*> links;  // Open.
  size_t reading_bytes = 0;        // Of the replies that reads in progress will add.
};

// The part of a client's connection that outlives it, for replies that are produced later.
struct ClientLink {
  Channel* channel = nullptr;                            // Null once the connection is closed.
  absl::btree_map<uint64_t, Replica*> claimed_replicas;  // By the tag of the writer's exchange.
  PeerIdentity peer;
  uint32_t format_version = 0;  // The highest that the client supports. 0 before its hello.
  std::shared_ptr<GatewayLinks> gateway_links;  // Null unless the peer is confined.
  size_t forwarded_request_count = 0;           // Passed to the ShardRouter, and not yet answered.
  // Replaces `channel` in the link of one request that another loop has forwarded, until its reply.
  Callback<Message> on_forwarded_reply;
};

inline size_t GatewayLinks::CountUnreadBytes() const {
  size_t unread_bytes = 0;
  for (const ClientLink* link : links) unread_bytes += link->channel->GetQueuedBytes();
  return unread_bytes;
}

// Counts a read in its gateway's `reading_bytes` for as long as it exists.
class ReadCharge {
 public:
  ReadCharge(const ClientLink& link, size_t size_bytes)
      : gateway_links_(link.gateway_links), size_bytes_(size_bytes) {
    if (gateway_links_) gateway_links_->reading_bytes += size_bytes_;
  }
  ReadCharge(ReadCharge&&) = default;
  ReadCharge& operator=(ReadCharge&&) = delete;
  ~ReadCharge() {
    if (gateway_links_) gateway_links_->reading_bytes -= size_bytes_;
  }

 private:
  std::shared_ptr<GatewayLinks> gateway_links_;
  size_t size_bytes_;
};

// One exchange of one client. Messages to a closed connection are dropped.
struct ReplyAddress {
  void Send(const auto& message) const {
    if (link->channel != nullptr) {
      link->channel->Send(tag, message);
    } else if (link->on_forwarded_reply) [[unlikely]] {
      std::exchange(link->on_forwarded_reply, nullptr)(message);
    }
  }
  void SendError(Error error) const { Send(ErrorReply{std::move(error)}); }
  // Closes the connection of a client that broke the protocol.
  void Fail(Error error) const {
    link->channel != nullptr ? link->channel->Fail(std::move(error)) : SendError(std::move(error));
  }
  // The client is not reading its replies, so it gets no more data for now. That keeps a confined
  // gateway below ConfinedLinks::kMaxUnreadBytes, however many volumes and connections it has.
  bool IsCongested() const {
    if (link->channel == nullptr) return !link->on_forwarded_reply;
    const GatewayLinks* gateway = link->gateway_links.get();
    return (gateway != nullptr ? gateway->CountUnreadBytes() + gateway->reading_bytes
                               : link->channel->GetQueuedBytes()) > 256 * kMiB;
  }
  bool operator==(const ReplyAddress&) const = default;

  std::shared_ptr<ClientLink> link;
  uint64_t tag = 0;
};

}  // namespace walbd
