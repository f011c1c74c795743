#include "gateway/vhost_user/message_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(kMaxRegionCount * sizeof(int))> bytes{};
};

}  // namespace

bool MessageSocket::HasPeerClosed() const {
  pollfd request{.fd = socket_.Get(), .events = POLLRDHUP};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, 0)) > 0;
}

Result<std::optional<Message>> MessageSocket::Receive() {
  const MessageHeader& header = message_.header;
  while (true) {
    std::span<uint8_t> space;
    if (received_size_ < sizeof(header)) {
      space = std::span(reinterpret_cast<uint8_t*>(&message_.header), sizeof(header))
                  .subspan(received_size_);
    } else if ((header.flags & kVersionMask) != kVersion || header.payload_size > kMaxPayloadSize) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "a message has version {} and {} payload bytes, expected {} and at most {}",
                       header.flags & kVersionMask, header.payload_size, kVersion, kMaxPayloadSize);
    } else {
      space = std::span(message_.payload)
                  .first(header.payload_size)
                  .subspan(received_size_ - sizeof(header));
    }
    if (space.empty()) {
      received_size_ = 0;
      return std::exchange(message_, {});
    }
    const Result<size_t> size = ReceiveBytes(space);
    if (!size) return std::unexpected(size.error());
    if (*size == 0) return std::nullopt;
    received_size_ += *size;
  }
}

Result<size_t> MessageSocket::ReceiveBytes(std::span<uint8_t> space) {
  ControlBuffer control;
  iovec vector{space.data(), space.size()};
  msghdr request{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  const ssize_t size = ::recvmsg(socket_.Get(), &request, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  if (size == 0 || (size < 0 && errno == ECONNRESET)) return MakePeerClosedError();
  if (size < 0) return MakeSystemError(errno, "cannot receive a message");

  for (cmsghdr* entry = CMSG_FIRSTHDR(&request); entry != nullptr;
       entry = CMSG_NXTHDR(&request, entry)) {
    if (entry->cmsg_level != SOL_SOCKET || entry->cmsg_type != SCM_RIGHTS) continue;
    const std::span descriptors(reinterpret_cast<const int*>(CMSG_DATA(entry)),
                                (entry->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (const int descriptor : descriptors) message_.descriptors.emplace_back(descriptor);
  }
  if ((request.msg_flags & MSG_CTRUNC) != 0 || message_.descriptors.size() > kMaxRegionCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a message has more than {} file descriptors, or exceeds the open file limit",
                     kMaxRegionCount);
  }
  return size;
}

Status MessageSocket::Send(MessageHeader header, ByteSpan payload,
                           std::span<const int> descriptors) {
  WALBD_CHECK(descriptors.size() <= kMaxRegionCount);
  header.payload_size = payload.size();
  std::array vectors = {iovec{&header, sizeof(header)},
                        iovec{const_cast<uint8_t*>(payload.data()), payload.size()}};
  msghdr request{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  ControlBuffer control;
  if (!descriptors.empty()) {
    request.msg_control = &control;
    request.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr& entry = *CMSG_FIRSTHDR(&request);
    entry.cmsg_len = CMSG_LEN(descriptors.size_bytes());
    entry.cmsg_level = SOL_SOCKET;
    entry.cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(&entry), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t size = ::sendmsg(socket_.Get(), &request, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_equal(size, sizeof(header) + payload.size())) return {};
  if (size >= 0 || errno == EAGAIN) {
    return MakeError(ErrorCode::kInvalidArgument, "the peer does not read its messages");
  }
  if (errno == EPIPE || errno == ECONNRESET) return MakePeerClosedError();
  return MakeSystemError(errno, "cannot send a message");
}

}  // namespace walbd::vhost_user
