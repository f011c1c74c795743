#include "load_generator/nbd_client.h"

#include <algorithm>
#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "gateway/nbd/client_handshake.h"
#include "gateway/nbd/protocol.h"
#include "io/system_error.h"
#include "load_generator/byte_queue.h"
#include "load_generator/nbd_uri.h"

namespace walbd::bench {
namespace {

constexpr size_t kReplyHeaderSize = 16;
constexpr size_t kMaxReceiveSize = 256 * kKiB;
// The server starts on a batch of this size while the client produces the next.
constexpr size_t kSendBatchSize = 64 * kKiB;

void AppendFields(ByteQueue& queue, const auto&... fields) {
  uint8_t* output = queue.Append(nbd::GetFieldsSize(fields...)).data();
  ((output = nbd::WriteField(output, fields)), ...);
}

class NbdClient final : public BlockClient {
 public:
  NbdClient(NbdExport nbd_export, Poller& poller, Observer& observer)
      : export_(std::move(nbd_export)),
        observer_(observer),
        registration_(poller, [this](uint32_t /*events*/) { HandleEvents(); }) {}

  ~NbdClient() override {
    if (state_ != State::kTransmission) return;
    AppendRequest(nbd::Command::kDisconnect, 0, {});
    SendQueued();
  }

  void Connect() override {
    const Endpoint& server = export_.server;
    socket_ = server.CreateSocket();
    if (!socket_.IsValid()) return DisconnectOnSystemError("cannot create a socket");
    server.ConfigureConnection(socket_);
    if (connect(socket_.Get(), server.GetAddress(), server.size) != 0 && errno != EINPROGRESS) {
      return DisconnectOnSystemError("cannot connect");
    }
    // The server speaks first, so input also signals the result of a pending connect.
    state_ = State::kConnecting;
    handshake_ = nbd::ClientHandshake(export_.name, nbd::Option::kGo);
    const Status status = registration_.SetEvents(socket_.Get(), EPOLLIN);
    if (!status) Fail(status.error().message);
  }

  void QueueRead(uint32_t slot, ByteRange range) override {
    ExpectReply(slot, range.size);
    AppendRequest(nbd::Command::kRead, slot, range);
  }

  std::span<uint8_t> QueueWrite(uint32_t slot, ByteRange range) override {
    ExpectReply(slot, 0);
    AppendRequest(nbd::Command::kWrite, slot, range);
    return output_.Append(range.size);
  }

  void SendQueued() override {
    const ByteSpan bytes = output_.GetContents();
    if (bytes.empty()) return;
    const ssize_t sent_size = send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_size >= 0) {
      output_.Consume(static_cast<size_t>(sent_size));
    } else if (errno != EAGAIN) {
      shutdown(socket_.Get(), SHUT_RDWR);  // HandleEvents reports the end of the input.
    }
    is_blocked_ = !output_.GetContents().empty();
    // Changing the events of a registered descriptor cannot fail.
    WALBD_CHECK(registration_.SetEvents(socket_.Get(), is_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN));
  }

 private:
  enum class State : uint8_t { kDisconnected, kConnecting, kNegotiating, kTransmission };

  void HandleEvents() {
    const std::span<uint8_t> space =
        input_.Reserve(std::clamp(expected_reply_bytes_, kBlockSize, kMaxReceiveSize));
    const ssize_t size = recv(socket_.Get(), space.data(), space.size(), 0);
    if (size == 0) return Disconnect({ErrorCode::kIo, "the server closed the connection"});
    if (size < 0 && errno != EAGAIN) {
      return DisconnectOnSystemError(state_ == State::kConnecting ? "cannot connect"
                                                                  : "cannot receive");
    }
    if (size > 0) input_.Commit(static_cast<size_t>(size));
    while (ParseMessage()) {
      if (!is_blocked_ && output_.GetContents().size() >= kSendBatchSize) SendQueued();
    }
    SendQueued();
  }

  void ExpectReply(uint32_t slot, uint64_t payload_size) {
    if (slot >= reply_payload_sizes_.size()) reply_payload_sizes_.resize(slot + 1);
    reply_payload_sizes_[slot] = payload_size;
    expected_reply_bytes_ += kReplyHeaderSize + payload_size;
  }

  void AppendRequest(nbd::Command command, uint64_t cookie, ByteRange range) {
    AppendFields(output_, nbd::kRequestMagic, uint16_t{0}, command, cookie, range.offset,
                 static_cast<uint32_t>(range.size));
  }

  // The Parse functions return whether they consumed a message and the connection is still open.
  bool ParseMessage() {
    const ByteSpan bytes = input_.GetContents();
    return state_ == State::kTransmission ? ParseReply(bytes) : ParseHandshake(bytes);
  }

  bool ParseHandshake(ByteSpan bytes) {
    const size_t size = handshake_.GetExpectedSize();
    if (bytes.size() < size) return false;
    const Result<std::vector<uint8_t>> output = handshake_.Consume(bytes.first(size));
    if (!output) return Fail(output.error().message);
    input_.Consume(size);
    if (!output->empty()) std::ranges::copy(*output, output_.Append(output->size()).begin());
    state_ = State::kNegotiating;
    if (!handshake_.IsDone()) return true;
    if (const auto& refusal = handshake_.GetRefusal()) {
      Disconnect(
          {ErrorCode::kConflict, fmt::format("the server refused the export with error {:#x}: {}",
                                             std::to_underlying(refusal->type), refusal->message)});
      return false;
    }
    state_ = State::kTransmission;
    observer_.OnConnected(handshake_.GetExportSize());
    return true;
  }

  bool ParseReply(ByteSpan bytes) {
    if (bytes.size() < kReplyHeaderSize) return false;
    nbd::FieldReader reader(bytes);
    const auto magic = reader.Read<uint32_t>();
    const auto error = reader.Read<uint32_t>();
    const auto slot = reader.Read<uint64_t>();
    if (magic != nbd::kSimpleReplyMagic || slot >= reply_payload_sizes_.size() ||
        !reply_payload_sizes_[slot]) {
      return Fail("a reply has a wrong magic number, or the cookie of no request in flight");
    }
    if (error != 0) {
      return Fail(fmt::format("a request failed with NBD error {} ({})", error,
                              std::system_category().message(static_cast<int>(error))));
    }
    const size_t size = kReplyHeaderSize + *reply_payload_sizes_[slot];
    if (bytes.size() < size) return false;
    reply_payload_sizes_[slot].reset();
    expected_reply_bytes_ -= size;
    input_.Consume(size);
    observer_.OnCompleted(static_cast<uint32_t>(slot), bytes.first(size).subspan(kReplyHeaderSize));
    return true;
  }

  // Returns false, for the Parse functions.
  bool Fail(std::string message) {
    Close();
    observer_.OnFailed({ErrorCode::kIo, std::move(message)});
    return false;
  }

  void Disconnect(Error error) {
    Close();
    observer_.OnDisconnected(std::move(error));
  }

  void DisconnectOnSystemError(std::string_view action) {
    const int error_number = errno;
    Error error = MakeSystemError(error_number, action).error();
    if (error_number == EAGAIN) error.code = ErrorCode::kUnavailable;
    Disconnect(std::move(error));
  }

  void Close() {
    registration_.Remove();
    socket_ = FileDescriptor();
    state_ = State::kDisconnected;
    is_blocked_ = false;
    input_.Clear();
    output_.Clear();
    reply_payload_sizes_.clear();
    expected_reply_bytes_ = 0;
  }

  NbdExport export_;
  Observer& observer_;

  FileDescriptor socket_;
  Poller::Registration registration_;
  State state_ = State::kDisconnected;
  bool is_blocked_ = false;  // The socket's send buffer is full.
  ByteQueue input_;
  ByteQueue output_;
  nbd::ClientHandshake handshake_{export_.name, nbd::Option::kGo};
  std::vector<std::optional<uint64_t>> reply_payload_sizes_;  // By slot, for requests in flight.
  uint64_t expected_reply_bytes_ = 0;
};

}  // namespace

Result<Target> CreateNbdTarget(std::string name, std::string_view uri) {
  const Result<NbdExport> nbd_export = ResolveNbdUri(uri);
  if (!nbd_export) return std::unexpected(nbd_export.error());
  const auto create_client = [nbd_export = *nbd_export](Poller& poller,
                                                        BlockClient::Observer& observer) {
    return std::make_unique<NbdClient>(nbd_export, poller, observer);
  };
  return Target{.name = std::move(name), .create_client = create_client};
}

}  // namespace walbd::bench
