#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/task.h"
#include "io/event_loop.h"
#include "protocol/channel.h"
#include "protocol/layout.h"
#include "protocol/messages.h"

namespace walbd {

class StoreLink;

// The client side of one thread's connections to stores. A connection is shared by all exchanges
// with its store, opened on first use and closed when unused. A store gets a further one for each
// shard to which it redirects an exchange. The client outlives its exchanges.
class StoreClient {
 public:
  enum class TimeoutStart : uint8_t {
    kRequest,
    kLastTransfer,  // For up to two minutes, payload for any call restarts the timeout.
  };

  // Connections that have no exchange.
  struct IdleConnections {
    struct Connection {
      StoreAddress store;
      uint8_t shard_index = 0;
      std::unique_ptr<Stream> stream;
    };

    std::vector<Connection> connections;
    uint64_t next_tag = 0;  // Replies to lower tags may still arrive.
  };

  StoreClient(EventLoop& loop, uint64_t cluster_id);
  ~StoreClient();

  EventLoop& GetLoop() const { return loop_; }

  // Where the writers that use this client keep what the stores have acknowledged to them. It is
  // null by default, and outlives those writers.
  WitnessStorage* GetWitnessStorage() const { return witness_storage_; }
  void SetWitnessStorage(WitnessStorage* storage) { witness_storage_ = storage; }

  // Starts to connect to `store`, so that a call in the next seconds need not wait for that.
  void OpenConnection(const StoreAddress& store);

  // The caller detaches or destroys the streams before the loop's next event.
  IdleConnections ReleaseIdleConnections();
  // Continues the connections of a client of the same cluster and kFormatVersion. It precedes the
  // first exchange.
  void AdoptConnections(IdleConnections idle);

  // Sends `request` once and returns its reply. A failed connection is kUnavailable, or
  // kPermissionDenied if a certificate or role was refused. After any error, the store may still
  // execute the request.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(StoreAddress store, Request request, Duration timeout,
                                             TimeoutStart timeout_start = TimeoutStart::kRequest) {
    Result<Message> reply =
        co_await CallUntyped(std::move(store), std::move(request), timeout, timeout_start);
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    if (auto* typed = std::get_if<typename Request::Reply>(&*reply)) co_return std::move(*typed);
    co_return MakeError(ErrorCode::kCorruption, "unexpected reply type {}", reply->index());
  }

 private:
  friend class Exchange;
  friend class StoreLink;

  using LinkKey = std::pair<StoreAddress, uint8_t>;  // With the index of a shard.

  Task<Result<Message>> CallUntyped(StoreAddress store, Message request, Duration timeout,
                                    TimeoutStart timeout_start);
  StoreLink& GetLink(const LinkKey& key);
  // Prefers the shard to which `replica_id` was last redirected, and then any open connection.
  StoreLink& SelectLink(const StoreAddress& store, std::optional<uint64_t> replica_id);
  void RememberShard(uint64_t replica_id, uint8_t shard_index);

  EventLoop& loop_;
  uint64_t cluster_id_;
  uint64_t next_tag_ = 1;
  WitnessStorage* witness_storage_ = nullptr;
  absl::btree_map<LinkKey, std::unique_ptr<StoreLink>> links_;
  absl::flat_hash_map<uint64_t, uint8_t> shard_indexes_;  // A cache, by replica id.
};

// An ordered, two-way sequence of messages with one store, within one connection. If the store
// answers a ShardBoundRequest with a ShardRedirect, the exchange continues on a connection of that
// shard, with the last such request. Its user sends nothing else before that request is answered.
class Exchange {
 public:
  // Callbacks run from the event loop, and may destroy the exchange.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnMessage(Message& message) = 0;
    // The connection failed. The exchange delivers and sends nothing more.
    virtual void OnBroken(const Error& error) = 0;
  };

  // `replica_id` is that of the first request, and may save a redirect.
  Exchange(StoreClient& client, const StoreAddress& store, Handler& handler,
           std::optional<uint64_t> replica_id = std::nullopt);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

  template <typename T>
  void Send(const T& message) {
    if constexpr (ShardBoundRequest<T>) bound_request_ = std::make_unique<Message>(message);
    if (channel_ != nullptr) channel_->Send(tag_, message);
  }
  void Send(const Message& message) {
    std::visit([this](const auto& typed) { Send(typed); }, message);
  }

 private:
  friend class StoreClient;
  friend class StoreLink;

  void FollowRedirect(uint8_t shard_index);

  Handler& handler_;
  uint64_t tag_;
  StoreLink* link_;  // Null once broken.
  Channel* channel_;
  std::unique_ptr<Message> bound_request_;  // The last ShardBoundRequest, or null.
};

}  // namespace walbd
