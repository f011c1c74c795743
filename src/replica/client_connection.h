#pragma once

#include <cstdint>
#include <memory>

#include "base/task.h"
#include "protocol/channel.h"
#include "replica/reply_address.h"
#include "store/store.h"

namespace walbd {

class ShardServer;

// The server side of one connection. Closing it releases its writers' claims.
class ClientConnection : private Channel::Handler {
 public:
  // `stream` is authenticated, and has delivered no message. The references outlive the connection.
  ClientConnection(EventLoop& loop, std::unique_ptr<Stream> stream, Store& store,
                   ShardServer& server);
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  ~ClientConnection() override;

  // `on_closed` destroys the connection.
  void SetCloseHandler(Callback<const Error&> on_closed) { on_closed_ = std::move(on_closed); }

 private:
  void OnMessage(uint64_t tag, Message& message) override;
  void OnFailed(const Error& error) override { std::exchange(on_closed_, nullptr)(error); }
  void OnFirstMessage(uint64_t tag, const Message& message);
  Task<> RefuseOnceOutdated();

  Store& store_;
  ShardServer& server_;
  const Stream& stream_;  // Owned by the channel.
  Channel channel_;
  ReplyAddress client_;
  Timer hello_timer_;
  uint64_t message_count_ = 0;  // Only of a confined gateway.
  Callback<const Error&> on_closed_;
  TaskGroup tasks_;
};

}  // namespace walbd
