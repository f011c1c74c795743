#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "gateway/vhost_user/protocol.h"
#include "io/file_descriptor.h"

namespace walbd::vhost_user {

template <typename T>
ByteSpan GetBytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}

struct Message {
  // Returns the start of the payload, extended with zeros if it is shorter than T.
  template <typename T>
  T GetPayload() const {
    static_assert(sizeof(T) <= kMaxPayloadSize);
    T value;
    std::memcpy(static_cast<void*>(&value), payload.data(), sizeof(T));
    return value;
  }

  MessageHeader header;
  std::array<uint8_t, kMaxPayloadSize> payload{};
  std::vector<FileDescriptor> descriptors;
};

// Frames messages and their file descriptors on a Unix socket. It never blocks.
class MessageSocket {
 public:
  explicit MessageSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  int GetDescriptor() const { return socket_.Get(); }
  bool HasPeerClosed() const;
  bool HasPartialMessage() const { return received_size_ > 0; }

  // Returns nothing until a whole message has arrived. Fails with kUnavailable once the peer has
  // closed the socket.
  Result<std::optional<Message>> Receive();
  // Sets `header.payload_size`. Fails if the socket's buffer is full: a peer awaits each reply.
  Status Send(MessageHeader header, ByteSpan payload, std::span<const int> descriptors = {});

 private:
  // Returns the number of bytes received, which is 0 if none has arrived.
  Result<size_t> ReceiveBytes(std::span<uint8_t> space);

  FileDescriptor socket_;
  Message message_;
  size_t received_size_ = 0;  // Of message_, including its header.
};

}  // namespace walbd::vhost_user
