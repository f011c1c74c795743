#pragma once

#include <algorithm>
#include <cstdint>
#include <variant>

#include "protocol/frame.h"

namespace walbd {

// Returns the whole frame of `message`.
inline Buffer EncodeFrame(uint64_t tag, const Message& message) {
  return std::visit(
      [tag]<typename T>(const T& typed) {
        Buffer payload;
        if constexpr (MessageWithPayload<T>) payload = T::GetPayload(typed);
        const size_t prefix_size = GetFramePrefixSize(typed);
        Buffer frame = Buffer::Allocate(prefix_size + payload.size());
        EncodeFramePrefix(tag, typed, frame.span().first(prefix_size));
        std::copy_n(payload.data(), payload.size(), frame.data() + prefix_size);
        return frame;
      },
      message);
}

// Returns a frame with a valid checksum around arbitrary `fields`.
inline Buffer EncodeRawFrame(uint32_t type, uint64_t tag, ByteSpan fields, ByteSpan payload) {
  Buffer frame = Buffer::Allocate(sizeof(FrameHeader) + fields.size() + payload.size());
  uint8_t* covered = frame.data() + sizeof(FrameHeader::checksum);
  uint8_t* end = EncodeTo(covered, type, static_cast<uint32_t>(fields.size()),
                          static_cast<uint32_t>(payload.size()), tag);
  end = std::ranges::copy(fields, end).out;
  EncodeTo(frame.data(), ComputeCrc32c({covered, end}));
  std::ranges::copy(payload, end);
  return frame;
}

}  // namespace walbd
