#include "host_device/nbd_handshake.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <system_error>
#include <vector>

#include "gateway/nbd/client_handshake.h"

namespace walbd::host_device {
namespace {

constexpr int kHandshakePollMilliseconds = 200;

using Bytes = std::vector<uint8_t>;

std::unexpected<Error> MakeSocketError(std::string_view verb, const ExportAddress& address) {
  return MakeError(ErrorCode::kUnavailable, "cannot {} the gateway at '{}': {}", verb,
                   address.socket_path, std::generic_category().message(errno));
}

Result<FileDescriptor> ConnectSocket(const ExportAddress& address) {
  sockaddr_un socket_address{.sun_family = AF_UNIX};
  address.socket_path.copy(socket_address.sun_path, sizeof(socket_address.sun_path) - 1);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  // A Unix socket connects at once, or fails if the gateway's backlog is full.
  if (::connect(socket.Get(), reinterpret_cast<const sockaddr*>(&socket_address),
                sizeof(socket_address)) != 0 ||
      ::fcntl(socket.Get(), F_SETFL, 0) != 0) {
    return MakeSocketError("connect to", address);
  }
  return socket;
}

Result<Bytes> ReceiveBytes(const FileDescriptor& socket, size_t size,
                           const WaitPredicate& keeps_waiting) {
  Bytes bytes(size);
  for (size_t offset = 0; offset < size;) {
    pollfd request{.fd = socket.Get(), .events = POLLIN, .revents = 0};
    if (::poll(&request, 1, kHandshakePollMilliseconds) <= 0) {
      if (keeps_waiting()) continue;
      return MakeError(ErrorCode::kTimeout,
                       "the gateway does not answer, or the volume has no quorum");
    }
    const ssize_t received_size = ::recv(socket.Get(), &bytes[offset], size - offset, 0);
    if (received_size <= 0)
      return MakeError(ErrorCode::kUnavailable, "the gateway has closed the connection");
    offset += received_size;
  }
  return bytes;
}

Result<NbdConnection> Negotiate(const ExportAddress& address, nbd::Option option,
                                const WaitPredicate& keeps_waiting) {
  Result<FileDescriptor> socket = ConnectSocket(address);
  if (!socket) return std::unexpected(socket.error());
  nbd::ClientHandshake handshake(address.export_name, option);
  while (!handshake.IsDone()) {
    const Result<Bytes> input = ReceiveBytes(*socket, handshake.GetExpectedSize(), keeps_waiting);
    if (!input) return std::unexpected(input.error());
    const Result<Bytes> output = handshake.Consume(*input);
    if (!output) {
      return MakeError(output.error().code, "'{}': {}", address.socket_path,
                       output.error().message);
    }
    if (!output->empty() && ::send(socket->Get(), output->data(), output->size(), MSG_NOSIGNAL) !=
                                std::ssize(*output)) {
      return MakeSocketError("send to", address);
    }
  }
  if (const auto& refusal = handshake.GetRefusal()) {
    return MakeError(refusal->type == nbd::OptionReply::kErrorPolicy ? ErrorCode::kConflict
                                                                     : ErrorCode::kUnavailable,
                     "the gateway refuses: {}", refusal->message);
  }
  return NbdConnection{std::move(*socket), handshake.GetExportSize(),
                       handshake.GetTransmissionFlags()};
}

}  // namespace

Result<NbdConnection> OpenExport(const ExportAddress& address, const WaitPredicate& keeps_waiting) {
  return Negotiate(address, nbd::Option::kGo, keeps_waiting);
}

Result<uint64_t> QueryExportSize(const ExportAddress& address, const WaitPredicate& keeps_waiting) {
  const Result<NbdConnection> connection = Negotiate(address, nbd::Option::kInfo, keeps_waiting);
  if (!connection) return std::unexpected(connection.error());
  return connection->size_bytes;
}

}  // namespace walbd::host_device
