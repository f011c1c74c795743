#include "host_device/nbd_handshake.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <system_error>
#include <vector>

#include "base/units.h"
#include "gateway/nbd/protocol.h"

namespace walbd::host_device {
namespace {

constexpr int kHandshakePollMilliseconds = 200;
constexpr size_t kGreetingBytes = 18;
constexpr size_t kOptionReplyHeaderBytes = 20;
constexpr size_t kMaxOptionReplyBytes = 64 * kKiB;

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

bool SendFields(const FileDescriptor& socket, const auto&... fields) {
  Bytes bytes(nbd::GetFieldsSize(fields...));
  uint8_t* output = bytes.data();
  ((output = nbd::WriteField(output, fields)), ...);
  return ::send(socket.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

// Reads the replies to NBD_OPT_GO or NBD_OPT_INFO into `connection`.
Status ReceiveExportInfo(NbdConnection& connection, const WaitPredicate& keeps_waiting) {
  while (true) {
    const Result<Bytes> header =
        ReceiveBytes(connection.socket, kOptionReplyHeaderBytes, keeps_waiting);
    if (!header) return std::unexpected(header.error());
    nbd::FieldReader header_reader(*header);
    const auto magic = header_reader.Read<uint64_t>();
    header_reader.Read<nbd::Option>();
    const auto type = header_reader.Read<nbd::OptionReply>();
    const auto size = header_reader.Read<uint32_t>();
    if (magic != nbd::kOptionReplyMagic || size > kMaxOptionReplyBytes) {
      return MakeError(ErrorCode::kIo,
                       "the gateway's option reply has a wrong magic number or length");
    }
    const Result<Bytes> payload = ReceiveBytes(connection.socket, size, keeps_waiting);
    if (!payload) return std::unexpected(payload.error());
    if (type == nbd::OptionReply::kAck) return {};
    nbd::FieldReader reader(*payload);
    if (type != nbd::OptionReply::kInfo) {
      return MakeError(
          type == nbd::OptionReply::kErrorPolicy ? ErrorCode::kConflict : ErrorCode::kUnavailable,
          "the gateway refuses: {}", nbd::SanitizeMessage(reader.ReadBytes(size)));
    }
    if (reader.Read<nbd::InfoType>() != nbd::InfoType::kExport) continue;
    connection.size_bytes = reader.Read<uint64_t>();
    connection.transmission_flags = reader.Read<uint16_t>();
  }
}

Result<NbdConnection> Negotiate(const ExportAddress& address, nbd::Option option,
                                const WaitPredicate& keeps_waiting) {
  Result<FileDescriptor> socket = ConnectSocket(address);
  if (!socket) return std::unexpected(socket.error());
  const Result<Bytes> greeting = ReceiveBytes(*socket, kGreetingBytes, keeps_waiting);
  if (!greeting) return std::unexpected(greeting.error());
  if (nbd::FieldReader(*greeting).Read<uint64_t>() != nbd::kGreetingMagic) {
    return MakeError(ErrorCode::kIo, "'{}' is not an NBD server", address.socket_path);
  }
  const std::string_view name = address.export_name;
  const auto name_size = static_cast<uint32_t>(name.size());
  const uint16_t info_request_count = 0;
  if (!SendFields(*socket, uint32_t{nbd::kHandshakeFixedNewstyle}, nbd::kOptionMagic, option,
                  nbd::GetFieldsSize(name_size, name, info_request_count), name_size, name,
                  info_request_count)) {
    return MakeSocketError("send to", address);
  }
  NbdConnection connection{std::move(*socket)};
  const Status received = ReceiveExportInfo(connection, keeps_waiting);
  if (!received) return std::unexpected(received.error());
  return connection;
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
