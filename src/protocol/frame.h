#pragma once

// A frame is a FrameHeader, the message's encoded fields, and its payload. The header's checksum
// covers the rest of the header and the fields. Payload blocks have their own checksums.

#include <cstdint>
#include <variant>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/result.h"
#include "protocol/messages.h"

namespace walbd {

struct FrameHeader {
  uint32_t checksum = 0;
  uint32_t type = 0;
  uint32_t fields_size = 0;
  uint32_t payload_size = 0;
  uint64_t tag = 0;  // Chosen by the client to identify an exchange. 0 is the connection itself.

  size_t GetFrameSize() const { return sizeof(FrameHeader) + fields_size + payload_size; }
};
static_assert(sizeof(FrameHeader) == 24);

inline constexpr size_t kMaxFrameFieldsSize = 16 * kMiB;
inline constexpr size_t kMaxFramePayloadSize = 2 * kMiB;

template <typename T>
concept MessageWithPayload = requires(T& message) { T::GetPayload(message); };

template <typename T, uint32_t kIndex = 0>
consteval uint32_t GetMessageType() {
  if constexpr (std::same_as<T, std::variant_alternative_t<kIndex, Message>>) {
    return kIndex;
  } else {
    return GetMessageType<T, kIndex + 1>();
  }
}

// Returns the size of a frame without its payload.
size_t GetFramePrefixSize(const auto& message) {
  return sizeof(FrameHeader) + GetEncodedSize(message);
}

// Fills `output`, which has GetFramePrefixSize(message) bytes.
template <typename T>
void EncodeFramePrefix(uint64_t tag, const T& message, std::span<uint8_t> output) {
  uint32_t payload_size = 0;
  if constexpr (MessageWithPayload<T>) payload_size = T::GetPayload(message).size();
  const auto fields_size = static_cast<uint32_t>(output.size() - sizeof(FrameHeader));
  const std::span<uint8_t> covered = output.subspan(sizeof(FrameHeader::checksum));
  uint8_t* fields = EncodeTo(covered.data(), GetMessageType<T>(), fields_size, payload_size, tag);
  EncodeTo(fields, message);
  EncodeTo(output.data(), ComputeCrc32c(covered));
}

// `bytes` holds at least a FrameHeader. Validates its type and sizes.
Result<FrameHeader> DecodeFrameHeader(ByteSpan bytes);

// Decodes the whole frame at `offset` of `data` into `message`, whose payload refers to `data`.
Status DecodeFrame(const FrameHeader& header, const Buffer& data, size_t offset, Message& message);

}  // namespace walbd
