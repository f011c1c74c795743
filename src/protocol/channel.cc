#include "protocol/channel.h"

#include <utility>

namespace walbd {

Channel::Channel(EventLoop& loop, std::unique_ptr<Stream> stream, Handler& handler)
    : stream_(std::move(stream)),
      handler_(handler),
      heartbeat_timer_(loop, [this] { OnHeartbeatTimer(); }),
      failure_timer_(loop, [this] { handler_.OnFailed(error_.value_or(Error())); }) {
  stream_->SetHandler(this);
  heartbeat_timer_.Start(kHeartbeatInterval);
}

void Channel::Send(uint64_t tag, const Message& message) {
  std::visit([this, tag](const auto& typed) { Send(tag, typed); }, message);
}

void Channel::Fail(Error error) {
  if (error_) return;
  error_ = std::move(error);
  heartbeat_timer_.Stop();
  failure_timer_.Start(Duration::zero());  // Lets the queued bytes leave first.
}

StreamHandler::Consumption Channel::OnReceive(const Buffer& data) {
  silent_interval_count_ = 0;
  size_t offset = 0;
  Message message;
  while (!error_) {
    const ByteSpan remaining = data.span().subspan(offset);
    if (remaining.size() < sizeof(FrameHeader)) return {offset, sizeof(FrameHeader)};
    const Result<FrameHeader> header = DecodeFrameHeader(remaining);
    if (!header) {
      Fail(header.error());
      break;
    }
    if (remaining.size() < header->GetFrameSize()) return {offset, header->GetFrameSize()};
    if (Status decoded = DecodeFrame(*header, data, offset, message); !decoded) {
      Fail(std::move(decoded.error()));
      break;
    }
    offset += header->GetFrameSize();
    if (!std::holds_alternative<Heartbeat>(message)) handler_.OnMessage(header->tag, message);
  }
  return {data.size(), 0};
}

void Channel::OnHeartbeatTimer() {
  if (++silent_interval_count_ > kMaxSilentIntervals) {
    Fail({ErrorCode::kTimeout, fmt::format("the peer missed {} heartbeats", kMaxSilentIntervals)});
    return;
  }
  if (!has_sent_) Send(0, Heartbeat());
  has_sent_ = false;
  heartbeat_timer_.Start(kHeartbeatInterval);
}

}  // namespace walbd
