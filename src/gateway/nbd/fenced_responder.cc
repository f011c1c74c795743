#include "gateway/nbd/fenced_responder.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace walbd::nbd {
namespace {

constexpr size_t kMaxUnsentBytes = 64 * kKiB;

}  // namespace

FencedResponder::FencedResponder(Stream& stream, Features features, bool fails_requests,
                                 Callback<Disconnection> on_finished)
    : stream_(stream),
      features_(std::move(features)),
      fails_requests_(fails_requests),
      on_finished_(std::move(on_finished)) {
  stream_.SetHandler(this);
  stream_.SetReceivePaused(false);
}

StreamHandler::Consumption FencedResponder::OnReceive(const Buffer& data) {
  if (unread_payload_size_ > 0) {
    const size_t size = std::min<uint64_t>(unread_payload_size_, data.size());
    unread_payload_size_ -= size;
    if (unread_payload_size_ == 0) SendError(write_cookie_);
    return {size, 1};
  }
  if (!on_finished_ || data.size() < kRequestHeaderSize) return {0, kRequestHeaderSize};
  FieldReader reader(data.span());
  const auto magic = reader.Read<uint32_t>();
  reader.ReadBytes(sizeof(uint16_t));  // The flags.
  const auto command = reader.Read<Command>();
  const auto cookie = reader.Read<uint64_t>();
  reader.ReadBytes(sizeof(uint64_t));  // The offset.
  const auto size = reader.Read<uint32_t>();
  if (magic == kRequestMagic && command == Command::kDisconnect) {
    Finish(Disconnection::kUnplugged);
  } else if (magic != kRequestMagic || stream_.GetQueuedBytes() >= kMaxUnsentBytes ||
             (command != Command::kFlush && !fails_requests_)) {
    Finish();
  } else if (command == Command::kFlush) {
    SendFields(stream_, kSimpleReplyMagic, ReplyError::kNone, cookie);
  } else if (command == Command::kWrite && size > 0) {
    unread_payload_size_ = size;
    write_cookie_ = cookie;
  } else {
    SendError(cookie);
  }
  return {kRequestHeaderSize, 1};
}

void FencedResponder::SendError(uint64_t cookie) {
  if (!features_.has_structured_replies) {
    return SendFields(stream_, kSimpleReplyMagic, ReplyError::kIo, cookie);
  }
  const std::string message = "another process of this guest has written the volume";
  const auto message_size = static_cast<uint16_t>(message.size());
  SendFields(stream_, kStructuredReplyMagic, kChunkDone, ChunkType::kError, cookie,
             GetFieldsSize(ReplyError::kIo, message_size, message), ReplyError::kIo, message_size,
             message);
}

void FencedResponder::Finish(Disconnection disconnection) {
  if (on_finished_) std::exchange(on_finished_, nullptr)(disconnection);
}

}  // namespace walbd::nbd
