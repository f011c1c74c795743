#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "io/event_loop.h"
#include "io/stream.h"

namespace walbd {

// Finds the shard that a new connection asks for. It consumes no byte, so that the shard reads and
// checks the same Hello. Any other first message asks for shard 0, which refuses it.
class HelloReader : private StreamHandler {
 public:
  HelloReader(EventLoop& loop, std::unique_ptr<Stream> stream);

  // `done` gets the shard's index, or why the connection ended. It may destroy the reader.
  void Start(Callback<Result<uint8_t>> done);
  // The stream is paused, and needs a new handler.
  std::unique_ptr<Stream> TakeStream() { return std::move(stream_); }

 private:
  Consumption OnReceive(const Buffer& data) override;
  void OnClosed(const Error& error) override;
  // Sends heartbeats, and ends a silent connection, as a Channel does.
  void OnHeartbeatTimer();
  void Finish(Result<uint8_t> result);

  std::unique_ptr<Stream> stream_;
  Result<uint8_t> result_;
  int silent_interval_count_ = 0;
  Callback<Result<uint8_t>> done_;
  Timer heartbeat_timer_;
  Timer done_timer_;
};

}  // namespace walbd
