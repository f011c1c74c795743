#include "protocol/frame.h"

#include <array>
#include <cstring>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

template <typename T>
bool DecodeMessage(ByteSpan fields, Buffer&& payload, Message& message) {
  T& typed = message.emplace<T>();
  if constexpr (MessageWithPayload<T>) {
    T::GetPayload(typed) = std::move(payload);
  } else if (!payload.empty()) {
    return false;
  }
  return Decode(fields, typed);
}

template <typename... Types>
consteval auto MakeDecoders(std::type_identity<std::variant<Types...>> /*message*/) {
  return std::array{&DecodeMessage<Types>...};
}

constexpr auto kDecoders = MakeDecoders(std::type_identity<Message>());

}  // namespace

Result<FrameHeader> DecodeFrameHeader(ByteSpan bytes) {
  WALBD_CHECK(bytes.size() >= sizeof(FrameHeader));
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.type >= kDecoders.size() || header.fields_size > kMaxFrameFieldsSize ||
      header.payload_size > kMaxFramePayloadSize) {
    return MakeError(ErrorCode::kCorruption,
                     "malformed frame header: type {}, fields_size {}, payload_size {}",
                     header.type, header.fields_size, header.payload_size);
  }
  return header;
}

size_t GetRequiredFrameSize(ByteSpan bytes) {
  if (bytes.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  return DecodeFrameHeader(bytes).value_or(FrameHeader()).GetFrameSize();
}

size_t VerifyAppendPayload(const Buffer& frame) {
  const Result<FrameHeader> header = DecodeFrameHeader(frame.span());
  if (!header || header->type != GetMessageType<AppendRequest>()) return 0;
  Message message;
  const bool is_intact = DecodeFrame(*header, frame, 0, message) &&
                         HasIntactPayload(std::get<AppendRequest>(message).entry);
  return is_intact ? header->payload_size : 0;
}

Status DecodeFrame(const FrameHeader& header, const Buffer& data, size_t offset, Message& message) {
  const ByteSpan prefix = data.span().subspan(offset, sizeof(header) + header.fields_size);
  Buffer payload;
  if (header.payload_size != 0) payload = data.Slice(offset + prefix.size(), header.payload_size);
  return DecodeFrame(header, prefix, std::move(payload), message);
}

Status DecodeFrame(const FrameHeader& header, ByteSpan prefix, Buffer payload, Message& message) {
  if (ComputeCrc32c(prefix.subspan(sizeof(header.checksum))) != header.checksum) {
    return MakeError(ErrorCode::kCorruption, "checksum mismatch in a frame of type {}",
                     header.type);
  }
  if (!kDecoders[header.type](prefix.subspan(sizeof(header)), std::move(payload), message)) {
    return MakeError(ErrorCode::kCorruption, "malformed message of type {}", header.type);
  }
  return {};
}

}  // namespace walbd
