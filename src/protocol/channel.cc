#include "protocol/channel.h"

#include <utility>

namespace walbd {
namespace {

// An idle connection costs mostly wakeups (journal/idle-cost.md). So the timers of a loop expire
// together, in a few slots. Only a client's use more than one, to spread its heartbeats.
constexpr int64_t kSlotCount = 8;
constexpr Duration kSlotDuration = Channel::kHeartbeatInterval / kSlotCount;
// A side sends a heartbeat when this many intervals have ended since it last sent anything. The
// client is first, so an idle server only answers.
constexpr int kClientIdleIntervals = 2;
constexpr int kServerIdleIntervals = 3;
constexpr Duration kRefusalLingerTimeout = 250ms;

}  // namespace

Channel::Channel(EventLoop& loop, std::unique_ptr<Stream> stream, Handler& handler)
    : loop_(loop),
      stream_(std::move(stream)),
      handler_(handler),
      heartbeat_timer_(loop, [this] { OnHeartbeatTimer(); }),
      failure_timer_(loop, [this] { handler_.OnFailed(error_.value_or(Error())); }) {
  stream_->SetHandler(this);
  StartHeartbeatTimer(kSlotCount - loop.GetTime().time_since_epoch() / kSlotDuration % kSlotCount);
}

void Channel::BecomeClient() {
  is_client_ = true;
  StartHeartbeatTimer(1 + static_cast<int64_t>(loop_.GenerateRandom() % kSlotCount));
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

void Channel::Refuse(const Error& error) {
  if (error_) return;
  Send(0, ErrorReply{error});
  Fail(error);
  failure_timer_.Start(kRefusalLingerTimeout);
}

void Channel::OnClosed(const Error& error) {
  Fail(error);
  if (failure_timer_.IsPending()) failure_timer_.Start(Duration::zero());
}

StreamHandler::Consumption Channel::OnReceive(const Buffer& data) {
  silent_interval_count_ = 0;
  return DeliverFrames(data);
}

void Channel::OnPartialReceive() {
  silent_interval_count_ = 0;
  transfer_time_ = loop_.GetTime();
}

std::optional<FrameHeader> Channel::ParseHeader(ByteSpan bytes) {
  const Result<FrameHeader> header = DecodeFrameHeader(bytes);
  if (header && header->GetFrameSize() <= max_frame_size_) return *header;
  Fail(header
           ? Error{ErrorCode::kCorruption, fmt::format("a frame exceeds {} bytes", max_frame_size_)}
           : header.error());
  return std::nullopt;
}

StreamHandler::Consumption Channel::DeliverFrames(const Buffer& data) {
  size_t offset = 0;
  Message message;
  while (!error_) {
    const ByteSpan remaining = data.span().subspan(offset);
    if (remaining.size() < sizeof(FrameHeader)) return {offset, sizeof(FrameHeader)};
    const std::optional<FrameHeader> header = ParseHeader(remaining);
    if (!header) break;
    if (remaining.size() < header->GetFrameSize()) return {offset, header->GetFrameSize()};
    if (Status decoded = DecodeFrame(*header, data, offset, message); !decoded) {
      Fail(std::move(decoded.error()));
      break;
    }
    offset += header->GetFrameSize();
    if (header->payload_size > 0) transfer_time_ = loop_.GetTime();
    if (!std::holds_alternative<Heartbeat>(message)) {
      handler_.OnMessage(header->tag, message);
    } else if (!is_client_ && GetQueuedBytes() == 0) {
      Send(0, Heartbeat());
    }
  }
  return {data.size(), 0};
}

void Channel::OnHeartbeatTimer() {
  if (++silent_interval_count_ > kMaxSilentIntervals) {
    Fail({ErrorCode::kTimeout, fmt::format("the peer missed {} heartbeats", kMaxSilentIntervals)});
    return;
  }
  if (++idle_interval_count_ >= (is_client_ ? kClientIdleIntervals : kServerIdleIntervals)) {
    Send(0, Heartbeat());
  }
  StartHeartbeatTimer(kSlotCount);
}

void Channel::StartHeartbeatTimer(int64_t slot_count) {
  const Duration elapsed_in_slot = loop_.GetTime().time_since_epoch() % kSlotDuration;
  heartbeat_timer_.Start(slot_count * kSlotDuration - elapsed_in_slot);
}

}  // namespace walbd
