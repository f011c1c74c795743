#include "tests/sim/runtime/socket.h"

#include <algorithm>
#include <utility>

#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {

class Socket::SimulatedStream final : public Stream {
 public:
  explicit SimulatedStream(std::shared_ptr<Socket> socket)
      : socket_(std::move(socket)), kill_observer_id_(ObserveKill()) {}
  SimulatedStream(const SimulatedStream&) = delete;
  SimulatedStream& operator=(const SimulatedStream&) = delete;
  ~SimulatedStream() override {
    socket_->process_->RemoveKillObserver(kill_observer_id_);
    socket_->handler_ = nullptr;
    socket_->Close();
  }

  void MoveTo(Process& target) {
    socket_->process_->RemoveKillObserver(kill_observer_id_);
    socket_->process_ = &target;
    socket_->handler_ = nullptr;
    socket_->is_receive_paused_ = false;
    kill_observer_id_ = ObserveKill();
  }

  void SetHandler(StreamHandler* handler) override {
    socket_->handler_ = handler;
    socket_->required_bytes_ = 1;
    socket_->ScheduleReceive();
  }
  void Send(Buffer data) override { socket_->Send(std::move(data)); }
  uint8_t* AllocateSendBytes(size_t size) override {
    last_allocation_ = Buffer::Allocate(size);
    socket_->Send(last_allocation_);
    return last_allocation_.data();
  }
  size_t GetQueuedBytes() const override { return socket_->send_queue_.size; }
  void SetReceivePaused(bool paused) override {
    if (std::exchange(socket_->is_receive_paused_, paused) && !paused) socket_->ScheduleReceive();
  }
  bool HasPeerClosed() const override { return socket_->close_error_.has_value(); }
  void Authenticate(const AuthenticationOptions& options) override {
    socket_->accepted_roles_ = options.accepted_roles;
    socket_->CheckPeerRole();
  }
  const PeerIdentity& GetPeerIdentity() const override {
    WALBD_CHECK(socket_->accepted_roles_.has_value());
    return socket_->peer_identity_ ? *socket_->peer_identity_ : default_identity_;
  }

 private:
  uint64_t ObserveKill() {
    return socket_->process_->AddKillObserver([this](KillMode mode) { socket_->OnKill(mode); });
  }

  std::shared_ptr<Socket> socket_;
  uint64_t kill_observer_id_;
  const PeerIdentity default_identity_{.role = Role::kAdmin, .name = "admin"};
  Buffer last_allocation_;  // Stays writable even if a closed socket drops it.
};

void Socket::ByteQueue::Append(Buffer buffer) {
  size += buffer.size();
  if (!buffer.empty()) buffers.push_back(std::move(buffer));
}

void Socket::ByteQueue::MoveTo(ByteQueue& destination, size_t count) {
  if (count == size && destination.size == 0) {
    std::swap(*this, destination);
    return;
  }
  size -= count;
  auto buffer = buffers.begin();
  for (; buffer != buffers.end() && buffer->size() <= count; ++buffer) {
    count -= buffer->size();
    destination.Append(std::move(*buffer));
  }
  if (count > 0) {
    destination.Append(buffer->Slice(0, count));
    *buffer = buffer->Slice(count, buffer->size() - count);
  }
  buffers.erase(buffers.begin(), buffer);
}

Socket::Socket(Process& process)
    : process_(&process),
      simulation_(process.GetSimulation()),
      network_(simulation_.GetNetwork()) {}

std::unique_ptr<Stream> Socket::CreateStream(std::shared_ptr<Socket> socket) {
  return std::make_unique<SimulatedStream>(std::move(socket));
}

void Socket::MoveStream(Stream& stream, Process& target) {
  dynamic_cast<SimulatedStream&>(stream).MoveTo(target);
}

void Socket::Pair(const std::shared_ptr<Socket>& client, const std::shared_ptr<Socket>& server) {
  client->peer_ = server;
  client->peer_host_ = server->GetHost();
  server->peer_ = client;
  server->peer_host_ = client->GetHost();
  client->peer_identity_ = server->process_->GetIdentity();
  server->peer_identity_ = client->process_->GetIdentity();
  client->CheckPeerRole();
  client->ScheduleTransmit();
}

void Socket::CheckPeerRole() {
  if (accepted_roles_ && peer_identity_ && !accepted_roles_->Contains(peer_identity_->role)) {
    Reset({ErrorCode::kPermissionDenied, "the peer's role is not accepted"});
  }
}

void Socket::Reset(Error error) {
  if (!IsOpen()) return;
  Close();
  close_error_ = std::move(error);
  ScheduleReceive();
}

void Socket::Send(Buffer data) {
  if (!IsOpen() || close_error_) return;
  send_queue_.Append(std::move(data));
  ScheduleTransmit();
}

void Socket::Close() {
  if (!IsOpen()) return;
  state_ = State::kClosed;
  send_queue_ = {};
  arrived_bytes_ = {};
  if (!peer_host_.empty()) AddSegment({});
}

void Socket::OnKill(KillMode mode) {
  if (mode == KillMode::kCrash) {
    Close();
  } else if (IsOpen()) {
    state_ = State::kPoweredOff;
    // Only some of the transmitted bytes had left the host.
    if (!segments_.empty()) {
      segments_.resize(simulation_.GetRandom().GenerateBetween(1, segments_.size()));
    }
  }
}

void Socket::ScheduleTransmit() {
  if (is_transmit_scheduled_ || send_queue_.size == 0 || peer_host_.empty()) return;
  is_transmit_scheduled_ = true;
  process_->PostAtIterationEnd([self = shared_from_this()] { self->Transmit(); });
}

void Socket::Transmit() {
  is_transmit_scheduled_ = false;
  const NetworkOptions& options = network_.GetOptions();
  Random& random = simulation_.GetRandom();
  if (send_queue_.size == 0) return;
  while (send_queue_.size > 0 && unread_sent_bytes_ < options.socket_buffer_bytes) {
    size_t size = std::min(send_queue_.size, options.socket_buffer_bytes - unread_sent_bytes_);
    size = std::min(size, options.max_segment_bytes);
    if (random.GenerateBool(options.split_probability)) size = random.GenerateBetween(1, size);
    ByteQueue bytes;
    send_queue_.MoveTo(bytes, size);
    unread_sent_bytes_ += size;
    AddSegment(std::move(bytes));
  }
  if (send_queue_.size == 0 && handler_ != nullptr) handler_->OnSendQueueEmpty();
}

void Socket::AddSegment(ByteQueue bytes) {
  if (peer_host_ == GetHost()) {  // Within a host, bytes and closes arrive at once.
    segments_.push_back({simulation_.GetTime(), std::move(bytes)});
    if (segments_.size() == 1) ScheduleDelivery();
    return;
  }
  const Duration transmit_time(bytes.size * 1'000'000'000 /
                               network_.GetBandwidth(GetHost(), peer_host_));
  link_busy_until_ = std::max(link_busy_until_, simulation_.GetTime()) + transmit_time;
  const TimePoint sent_time =
      std::max(link_busy_until_, network_.ReserveIngress(peer_host_, bytes.size));
  segments_.push_back({sent_time + network_.GenerateLatency(), std::move(bytes)});
  if (segments_.size() == 1) ScheduleDelivery();
}

void Socket::ScheduleDelivery() {
  simulation_.Schedule(segments_.front().arrival_time - simulation_.GetTime(),
                       [self = shared_from_this()] { self->DeliverSegment(); });
}

void Socket::DeliverSegment() {
  if (!network_.IsReachable(GetHost(), peer_host_)) {
    network_.WaitForHeal([self = shared_from_this()] { self->DeliverSegment(); });
    return;
  }
  ByteQueue bytes = std::move(segments_.front().bytes);
  segments_.pop_front();
  if (!segments_.empty()) ScheduleDelivery();

  const std::shared_ptr<Socket> peer = peer_.lock();
  if (peer && peer->IsOpen()) {
    if (bytes.size == 0) peer->close_error_ = {ErrorCode::kUnavailable, "the peer closed"};
    bytes.MoveTo(peer->arrived_bytes_, bytes.size);
    peer->ScheduleReceive();
  } else if (simulation_.HasLiveProcess(peer_host_) &&
             network_.IsReachable(peer_host_, GetHost()) &&
             simulation_.GetRandom().GenerateBool()) {
    // As in TCP, the reset may overtake unread bytes. It is also how a restarted host answers.
    Reset({ErrorCode::kUnavailable, "the peer reset the connection"});
  }
}

void Socket::ScheduleReceive() {
  if (is_receive_scheduled_) return;
  is_receive_scheduled_ = true;
  process_->Post([self = shared_from_this(), process = process_] {
    self->is_receive_scheduled_ = false;
    process == self->process_ ? self->Receive() : self->ScheduleReceive();
  });
}

void Socket::Receive() {
  if (!CanReceive()) return;
  if (const std::shared_ptr<Socket> peer = peer_.lock(); peer && arrived_bytes_.size > 0) {
    peer->unread_sent_bytes_ -= arrived_bytes_.size;
    peer->ScheduleTransmit();
  }
  if (arrived_bytes_.size > 0 && read_bytes_.size + arrived_bytes_.size < required_bytes_) {
    handler_->OnPartialReceive();
  }
  arrived_bytes_.MoveTo(read_bytes_, arrived_bytes_.size);
  while (CanReceive() && read_bytes_.size >= required_bytes_) CallOnReceive();
  if (CanReceive() && close_error_) {
    Close();
    std::exchange(handler_, nullptr)->OnClosed(*close_error_);
  }
}

void Socket::CallOnReceive() {
  const Buffer data = Buffer::Allocate(read_bytes_.size);
  uint8_t* output = data.data();
  for (const Buffer& buffer : read_bytes_.buffers) {
    output = std::copy_n(buffer.data(), buffer.size(), output);
  }
  read_bytes_.buffers.clear();
  read_bytes_.size = 0;
  const StreamHandler* handler = handler_;
  const auto [consumed_bytes, required_bytes] = handler_->OnReceive(data);
  if (handler_ == nullptr) return;
  WALBD_CHECK(consumed_bytes <= data.size());
  read_bytes_.Append(data.Slice(consumed_bytes, data.size() - consumed_bytes));
  if (handler_ != handler) return;
  required_bytes_ = std::max<size_t>(required_bytes, 1);
  // A handler that consumed nothing is not called again with the same bytes, unless it paused.
  if (consumed_bytes == 0 && !is_receive_paused_) {
    required_bytes_ = std::max(required_bytes_, data.size() + 1);
  }
}

}  // namespace walbd::sim
