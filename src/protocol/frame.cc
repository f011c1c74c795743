#include "protocol/frame.h"

#include <array>
#include <cstring>
#include <utility>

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

Status DecodeFrame(const FrameHeader& header, const Buffer& data, size_t offset, Message& message) {
  const ByteSpan prefix = data.span().subspan(offset, sizeof(header) + header.fields_size);
  Buffer payload;
  if (header.payload_size != 0) payload = data.Slice(offset + prefix.size(), header.payload_size);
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
