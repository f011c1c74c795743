#include "io/socket_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <utility>

#include "io/connect.h"
#include "io/local_peer.h"
#include "io/system_error.h"

namespace walbd {
namespace {

// A larger queue is sent by the loop, so that a handler sees it drain in the same iteration.
constexpr size_t kMaxSendJobSize = 16 * kKiB;

// POLLHUP and POLLERR count in addition to `events`.
bool HasPendingEvent(const FileDescriptor& socket, int16_t events) {
  pollfd request{.fd = socket.Get(), .events = events};
  int ready_count = 0;
  do {
    ready_count = ::poll(&request, 1, 0);
  } while (ready_count < 0 && errno == EINTR);
  return ready_count > 0;
}

}  // namespace

void SocketContext::FlushStreams(SendWorker* worker) {
  const size_t count = streams_to_flush.size();
  for (size_t index = 0; index < count; ++index) {
    SocketStream* stream = streams_to_flush[index];
    if (stream == nullptr) continue;
    stream->flush_index_.reset();
    stream->Flush(worker);
  }
  if (worker != nullptr) worker->Submit();
  streams_to_flush.erase(streams_to_flush.begin(), streams_to_flush.begin() + count);
  for (SocketStream* stream : streams_to_flush) {
    if (stream != nullptr) *stream->flush_index_ -= count;
  }
}

SocketStream::SocketStream(SocketContext& context)
    : context_(context),
      registration_(context.poller, [this](uint32_t events) { OnEvents(events); }),
      send_queue_(context.free_send_chunks),
      receive_buffer_(context.receive_arena),
      notification_timer_(context.loop, [this] { NotifyHandler(); }) {}

SocketStream::~SocketStream() {
  if (context_.receiving_stream == this) context_.receiving_stream = nullptr;
  if (flush_index_) context_.streams_to_flush[*flush_index_] = nullptr;
  FinishSendJob();
  if (tls_session_) tls_session_->SendClosingAlert(socket_);
}

void SocketStream::Adopt(DetachedStream detached) {
  socket_ = std::move(detached.socket);
  tls_session_ = std::move(detached.tls_session);
  peer_ = std::move(detached.peer);
  receive_buffer_.Assign(detached.unconsumed_bytes);
  Send(Buffer::CopyFrom(detached.unsent_bytes));
}

void SocketStream::Connect(const std::string& address) { connect_task_.Spawn(RunConnect(address)); }

Task<> SocketStream::RunConnect(std::string address) {
  Result<FileDescriptor> socket =
      co_await ConnectSocket(context_.loop, context_.poller, std::move(address));
  if (socket) {
    co_await Establish(std::move(*socket));
  } else {
    Close(std::move(socket.error()));
  }
}

void SocketStream::Authenticate(const AuthenticationOptions& options) {
  if (error_) return Close(*error_);
  authentication_ = std::make_unique<tls::AuthenticationRequest>(
      tls::AuthenticationRequest{options, tls::GetProcessCredentials(), send_queue_.CopyBytes()});
  send_queue_.Consume(send_queue_.GetSize());
  if (!socket_.IsValid()) return;
  registration_.Remove();
  is_waiting_for_space_ = false;
  connect_task_.Spawn(Establish(std::move(socket_)));
}

Task<> SocketStream::Establish(FileDescriptor socket) {
  if (const std::unique_ptr<tls::AuthenticationRequest> request = std::move(authentication_)) {
    Result<tls::AuthenticatedSocket> authenticated =
        co_await tls::AuthenticateSocket(context_.poller, std::move(socket), *request);
    if (!authenticated) co_return Close(std::move(authenticated.error()));
    WALBD_CHECK(receive_buffer_.GetSize() == 0);
    socket = std::move(authenticated->socket);
    peer_ = std::move(authenticated->peer);
    tls_session_ = std::move(authenticated->session);
  }
  socket_ = std::move(socket);
  ScheduleFlush();
  notification_timer_.Defer();
}

Result<DetachedStream> SocketStream::Detach() {
  WALBD_CHECK(context_.receiving_stream != this);
  if (error_) return std::unexpected(*error_);
  if (!socket_.IsValid()) return MakeError(ErrorCode::kUnavailable, "the stream is not connected");
  FinishSendJob();
  registration_.Remove();
  const Buffer unconsumed = receive_buffer_.GetBytes();
  return DetachedStream{.socket = std::move(socket_),
                        .unconsumed_bytes = {unconsumed.span().begin(), unconsumed.span().end()},
                        .unsent_bytes = send_queue_.CopyBytes(),
                        .tls_session = std::move(tls_session_),
                        .peer = peer_};
}

void SocketStream::SetHandler(StreamHandler* handler) {
  handler_ = handler;
  required_size_ = 1;
  notification_timer_.Defer();
}

void SocketStream::Send(Buffer data) {
  send_queue_.Append(std::move(data));
  ScheduleFlush();
}

uint8_t* SocketStream::AllocateSendBytes(size_t size) {
  ScheduleFlush();
  return send_queue_.Allocate(size);
}

void SocketStream::SetReceivePaused(bool paused) {
  // The poller is told of a pause when the socket is next ready.
  if (std::exchange(is_receive_paused_, paused) != paused && (!paused || error_)) {
    notification_timer_.Defer();
  }
}

uint32_t SocketStream::GetPeerProcessId() const { return walbd::GetPeerProcessId(socket_); }

bool SocketStream::HasPeerClosed() const {
  if (error_ || HasReceivedCloseNotify()) return true;
  return HasPendingEvent(socket_, POLLRDHUP) ||
         GetLocalTcpPeerState(socket_) != LocalTcpPeerState::kOpen;
}

// TCP shows a full close only after something has been sent. TLS libraries limit consecutive empty
// records, so a peer gets one.
bool SocketStream::PollPeerHangUp() {
  if (error_ || HasPendingEvent(socket_, 0)) return true;
  if (!HasPeerClosed()) return false;
  if (GetLocalTcpPeerState(socket_) == LocalTcpPeerState::kClosed) return true;
  if (tls_session_ && !HasUndeliveredBytes() && !std::exchange(is_hang_up_probe_sent_, true)) {
    SendEmptyRecord();
  }
  return false;
}

bool SocketStream::HasUndeliveredBytes() const {
  int unacknowledged_size = 0;
  ::ioctl(socket_.Get(), SIOCOUTQ, &unacknowledged_size);
  return unacknowledged_size > 0 || send_queue_.GetSize() > 0;
}

void SocketStream::SendEmptyRecord() {
  if (tls_session_->Send(socket_, {}) < 0) Close(MakeConnectionError(errno).error());
}

bool SocketStream::IsUnixSocket() const {
  int domain = AF_UNSPEC;
  socklen_t size = sizeof(domain);
  ::getsockopt(socket_.Get(), SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_UNIX;
}

// A connection without TLS never leaves the host.
bool SocketStream::StartProbe() {
  is_probe_sent_ = false;
  return tls_session_ != nullptr;
}

// The probe is an empty TLS record, which the peer's application does not see. An open socket
// acknowledges it, and a closed one answers with a reset.
bool SocketStream::PollProbe() {
  if (HasPeerClosed()) return true;
  if (HasUndeliveredBytes()) return false;
  if (std::exchange(is_probe_sent_, true)) return true;
  SendEmptyRecord();
  return false;
}

void SocketStream::OnEvents(uint32_t events) {
  if (is_waiting_for_space_ && (events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0) {
    is_waiting_for_space_ = false;
    ScheduleFlush();
  }
  if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) == 0) return;
  // Bytes that the handler can already use go first, which bounds the receive buffer.
  if (CanReceive() && receive_buffer_.GetSize() < required_size_) Receive();
  NotifyHandler();
}

void SocketStream::UpdateEvents() {
  if (!socket_.IsValid()) return;
  uint32_t events = 0;
  if (CanReceive()) events |= EPOLLIN;
  if (is_waiting_for_space_) events |= EPOLLOUT;
  if (Status status = registration_.SetEvents(socket_.Get(), events); !status) {
    Close(std::move(status.error()));
  }
}

void SocketStream::ScheduleFlush() {
  if (flush_index_ || is_waiting_for_space_) return;
  flush_index_ = context_.streams_to_flush.size();
  context_.streams_to_flush.push_back(this);
}

void SocketStream::FinishSendJob() {
  if (!send_job_) return;
  const size_t sent_size = std::exchange(send_job_, nullptr)->Finish();
  send_queue_.Consume(tls_session_->RecordSentBytes(sent_size));
}

void SocketStream::Flush(SendWorker* worker) {
  if (send_job_) {
    // Later bytes never wait for the worker, and neither does a loop that has time to send.
    if (worker != nullptr && !send_job_->IsDone() &&
        send_queue_.GetSize() == send_job_plaintext_size_) {
      return ScheduleFlush();
    }
    FinishSendJob();
    if (send_queue_.GetSize() == 0 && handler_ != nullptr) return handler_->OnSendQueueEmpty();
  }
  if (!CanSend()) send_queue_.Consume(send_queue_.GetSize());
  if (!socket_.IsValid() || send_queue_.GetSize() == 0) return;

  std::array<iovec, IOV_MAX> vector_storage;
  const std::span<iovec> vectors = send_queue_.FillVectors(vector_storage);
  if (worker != nullptr && tls_session_ && !tls_session_->HasUnsentRecords() &&
      send_queue_.GetSize() <= kMaxSendJobSize) {
    send_job_ = std::make_shared<SendJob>(socket_.Get(), tls_session_->Seal(vectors));
    send_job_plaintext_size_ = send_queue_.GetSize();
    worker->Enqueue(send_job_);
    UpdateEvents();
    return ScheduleFlush();
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t sent_size = tls_session_
                                ? tls_session_->Send(socket_, vectors)
                                : ::sendmsg(socket_.Get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent_size < 0 && errno != EAGAIN && errno != EINTR) {
    // The peer's last bytes may explain the failure. The shutdown puts an end after them.
    error_ = MakeConnectionError(errno).error();
    ::shutdown(socket_.Get(), SHUT_RDWR);
    send_queue_.Consume(send_queue_.GetSize());
    notification_timer_.Defer();
    return;
  }
  if (sent_size > 0) send_queue_.Consume(sent_size);
  is_waiting_for_space_ = send_queue_.GetSize() != 0;
  UpdateEvents();
  if (CanSend() && !is_waiting_for_space_ && handler_ != nullptr) handler_->OnSendQueueEmpty();
}

void SocketStream::Receive() {
  const size_t previous_size = receive_buffer_.GetSize();
  ReadSocket();
  const size_t size = receive_buffer_.GetSize();
  if (CanReceive() && size > previous_size && size < required_size_) handler_->OnPartialReceive();
}

void SocketStream::ReadSocket() {
  if (tls_session_) {
    Status status = tls_session_->Receive(socket_, receive_buffer_, required_size_);
    if (!status && !HasReceivedCloseNotify()) Close(std::move(status.error()));
    return;
  }
  const std::span<uint8_t> space = receive_buffer_.PrepareSpace(required_size_);
  const ssize_t received_size = ::recv(socket_.Get(), space.data(), space.size(), MSG_DONTWAIT);
  const int error_number = errno;
  receive_buffer_.Commit(std::max<ssize_t>(received_size, 0));
  if (received_size == 0) {
    Close(MakePeerClosedError().error());
  } else if (received_size < 0 && error_number != EAGAIN && error_number != EINTR) {
    Close(MakeConnectionError(error_number).error());
  }
}

void SocketStream::NotifyHandler() {
  SocketContext& context = context_;
  while (CanReceive() && !has_reported_error_ && receive_buffer_.GetSize() >= required_size_) {
    const StreamHandler* handler = handler_;
    const Buffer data = receive_buffer_.GetBytes();
    context.receiving_stream = this;
    const auto [consumed_size, required_size] = handler_->OnReceive(data);
    if (std::exchange(context.receiving_stream, nullptr) == nullptr) return;  // It was destroyed.
    if (consumed_size != 0) receive_buffer_.Consume(consumed_size);
    if (handler_ != handler) continue;
    // A handler that consumed nothing is not called again with the same bytes, unless it paused.
    const bool needs_more_bytes = consumed_size == 0 && !is_receive_paused_;
    required_size_ = std::max(required_size, needs_more_bytes ? data.size() + 1 : 1);
  }
  // Like the end of a plaintext stream, close_notify leaves a paused handler able to send replies.
  if (HasReceivedCloseNotify() && CanReceive()) Close(MakePeerClosedError().error());
  UpdateEvents();

  // A paused handler may be waiting for the send queue to drain, so it learns of a failure too.
  if (!error_ || handler_ == nullptr || has_reported_error_) return;
  if (socket_.IsValid() && !is_receive_paused_) return;
  const Error error = *error_;
  Close(error);
  has_reported_error_ = true;
  handler_->OnClosed(error);
}

void SocketStream::Close(Error error) {
  FinishSendJob();
  if (!error_) error_ = std::move(error);
  registration_.Remove();
  if (tls_session_) std::exchange(tls_session_, nullptr)->SendClosingAlert(socket_);
  socket_ = FileDescriptor();
  is_waiting_for_space_ = false;
  send_queue_.Consume(send_queue_.GetSize());
  notification_timer_.Defer();
}

}  // namespace walbd
