#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <type_traits>

#include "io/event_loop.h"
#include "io/stream.h"
#include "protocol/frame.h"
#include "protocol/messages.h"

namespace walbd {

// Exchanges framed messages over a stream, and fails when the peer is silent for too long.
// The side that sends Hello is the client. It sends heartbeats, and the server answers them.
class Channel : private StreamHandler {
 public:
  static constexpr Duration kHeartbeatInterval = 1s;
  // The channel fails after this many intervals without a received byte. Intervals are counted,
  // not timed, so a pause of this process does not fail its channels.
  static constexpr int kMaxSilentIntervals = 5;

  class Handler {
   public:
    virtual ~Handler() = default;
    // It may call Fail, and must not destroy the channel.
    virtual void OnMessage(uint64_t tag, Message& message) = 0;
    // The last callback. It runs from the event loop and may destroy the channel.
    virtual void OnFailed(const Error& error) = 0;
  };

  Channel(EventLoop& loop, std::unique_ptr<Stream> stream, Handler& handler);

  template <typename T>
  void Send(uint64_t tag, const T& message) {
    if (error_) return;
    const size_t size = GetFramePrefixSize(message);
    EncodeFramePrefix(tag, message, {stream_->AllocateSendBytes(size), size});
    if constexpr (MessageWithPayload<T>) {
      if (!T::GetPayload(message).empty()) stream_->Send(T::GetPayload(message));
    }
    if constexpr (std::is_same_v<T, Hello>) BecomeClient();
    idle_interval_count_ = 0;
  }
  void Send(uint64_t tag, const Message& message);

  // For a stream on which an earlier channel has sent Hello.
  void BecomeClient();
  // Returns the stream, or null if the channel has failed. Only the destructor may follow.
  std::unique_ptr<Stream> ReleaseStream() { return error_ ? nullptr : std::move(stream_); }

  size_t GetQueuedBytes() const { return stream_->GetQueuedBytes(); }
  // Returns when a payload, or a part of a frame, last arrived.
  TimePoint GetTransferTime() const { return transfer_time_; }

  // The channel fails at the header of a larger frame.
  void SetMaxFrameSize(size_t size) { max_frame_size_ = size; }

  // Stops sending and delivering messages, and schedules OnFailed.
  void Fail(Error error);
  // Like Fail, after sending `error` to the peer. OnFailed waits briefly for the peer to close: a
  // socket that is closed while bytes arrive answers with a reset, which can discard the reply.
  void Refuse(const Error& error);

 private:
  Consumption OnReceive(const Buffer& data) override;
  void OnPartialReceive() override;
  // Fails the channel, and returns nothing, if the header is malformed or the frame too large.
  std::optional<FrameHeader> ParseHeader(ByteSpan bytes);
  Consumption DeliverFrames(const Buffer& data);
  void OnClosed(const Error& error) override;
  void OnHeartbeatTimer();
  void StartHeartbeatTimer(int64_t slot_count);

  EventLoop& loop_;
  std::unique_ptr<Stream> stream_;
  Handler& handler_;
  std::optional<Error> error_;
  size_t max_frame_size_ = SIZE_MAX;
  bool is_client_ = false;
  int idle_interval_count_ = 0;
  int silent_interval_count_ = 0;
  TimePoint transfer_time_;
  Timer heartbeat_timer_;
  Timer failure_timer_;
};

}  // namespace walbd
