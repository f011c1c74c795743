#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "io/stream.h"
#include "tests/unit/io/loop_fixture.h"

namespace walbd {

// A test message starts with its whole size.
inline constexpr size_t kMessageHeaderSize = sizeof(uint32_t);

inline size_t GetMessageSize(ByteSpan bytes) {
  uint32_t size = kMessageHeaderSize;
  if (bytes.size() >= sizeof(size)) std::memcpy(&size, bytes.data(), sizeof(size));
  return size;
}

// A message counts as verified if its payload is a whole number of blocks.
inline size_t VerifyMessagePayload(const Buffer& message) {
  const size_t payload_size = message.size() - kMessageHeaderSize;
  return payload_size % kBlockSize == 0 ? payload_size : 0;
}

inline Buffer MakeMessage(uint32_t size, uint64_t seed) {
  Buffer message = MakePattern(size, seed);
  std::memcpy(message.data(), &size, sizeof(size));
  return message;
}

inline bool HaveSameBytes(const Buffer& left, const Buffer& right) {
  return std::ranges::equal(left.span(), right.span());
}

// Owns a stream. It keeps slices of the whole messages unless `on_message` is set.
struct MessageRecorder final : StreamHandler {
  void Attach(std::unique_ptr<ByteStream> attached) {
    stream = std::move(attached);
    stream->SetHandler(this);
  }

  Consumption OnReceive(const Buffer& data) override {
    WALBD_CHECK(stream != nullptr && !error);
    for (size_t offset = 0;;) {
      const size_t size = GetMessageSize(data.span().subspan(offset));
      if (size > data.size() - offset) return {offset, size};
      const Buffer message = data.Slice(std::exchange(offset, offset + size), size);
      on_message ? on_message(message) : messages.push_back(message);
      if (stream == nullptr) return {};
    }
  }
  void OnVerifiedMessage(ByteSpan header, Buffer payload) override {
    const Buffer message = Buffer::Allocate(header.size() + payload.size());
    std::copy_n(payload.data(), payload.size(),
                std::copy_n(header.data(), header.size(), message.data()));
    verified_payloads.push_back(std::move(payload));
    OnReceive(message);
  }
  void OnClosed(const Error& closing_error) override {
    WALBD_CHECK(stream != nullptr && !error);
    error = closing_error;
  }

  std::unique_ptr<ByteStream> stream;
  std::function<void(const Buffer&)> on_message;
  std::vector<Buffer> messages;
  std::vector<Buffer> verified_payloads;
  std::optional<Error> error;
};

}  // namespace walbd
