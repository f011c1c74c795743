#include "gateway/nbd/connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "gateway/nbd/saved_state.h"
#include "io/tls/revocation.h"
#include "io/uring_loop.h"

namespace walbd::nbd {
namespace {

// More than the socket buffers of both ends and the stream can hold.
constexpr int64_t kMaxBacklogBytes = 128 * kMiB;
constexpr Duration kPausedPollInterval = 1s;
constexpr size_t kMaxExtentCount = 8192;
static_assert(kMaxExtentCount * kExtentDescriptorSize <= ExportConnection::kMinPartSize,
              "a block status request cannot be split");

size_t GetMaxExtentCount(uint16_t flags) {
  return (flags & kCommandRequestOne) != 0 ? 1 : kMaxExtentCount;
}

bool IsWriteCommand(Command command) {
  return command == Command::kWrite || command == Command::kWriteZeroes ||
         command == Command::kTrim;
}

// Returns nothing for an unknown command. Every write is durable when it completes, so FUA has no
// effect. NO_HOLE has none because the cluster, not the block, holds the space reservation.
std::optional<uint16_t> GetPermittedFlags(Command command, const Features& features) {
  switch (command) {
    case Command::kRead:
      return kCommandFua | (features.has_structured_replies ? kCommandDontFragment : 0);
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kBlockStatus:
      return kCommandFua | kCommandRequestOne;
    case Command::kWrite:
    case Command::kDisconnect:
    case Command::kFlush:
    case Command::kTrim:
    case Command::kCache:
      return kCommandFua;
  }
  return std::nullopt;
}

}  // namespace

Connection::Connection(const Context& context, std::unique_ptr<Stream> stream,
                       std::string export_name, Features features)
    : ExportConnection(context),
      stream_(std::move(stream)),
      export_name_(std::move(export_name)),
      features_(std::move(features)),
      tls_peer_(stream_->GetTlsPeer()),
      pause_timer_(context.loop, [this] { OnPauseTimer(); }),
      hang_up_timer_(context.loop, [this] { PollHangUp(); }) {
  hang_up_timer_.Start(kPausedPollInterval);
  stream_->SetReceivePaused(true);
  stream_->SetHandler(this);
}

void Connection::Start() {
  is_started_ = true;
  stream_->SetReceivePaused(false);
}

void Connection::CloseIfPeerClosed() {
  // After NBD_CMD_DISC no request is unread, and the client may have closed only its sending side.
  if (IsClosed() || state_ == State::kDisconnecting || !HasPeerClosed()) return;
  GetLoop().CountEvent("nbd.unread_requests_dropped");
  Close();
}

// The client may have closed this connection although HasPeerClosed is false: TCP delivers a close
// only after the bytes before it. But a closed socket answers any reply with a reset. So wait for
// the next reply to leave, and from then on check the peer before each batch of writes. A
// remote client's reset may be delayed too, so its next write waits for a probe. The probe is not
// sent earlier, because libnbd stops sending once it has received anything until a reply follows.
// Requests before the next write need not wait.
void Connection::OnConnectionAdded() {
  possibly_stale_bytes_ = kMaxBacklogBytes;
  if (IsClosed() || stream_->IsUnixSocket()) return;
  is_probe_needed_ = stream_->StartProbe();  // After NBD_CMD_DISC too, for PollPeerProbe.
  probe_poll_delay_.Reset();
  is_reply_needed_ = !is_probe_needed_ && GetOutstandingCount() > 0;
}

bool Connection::IsDraining() const {
  return (is_probe_needed_ && HasOutstandingWrite()) ||
         (state_ == State::kDisconnecting && GetOutstandingCount() > 0);
}

bool Connection::IsRevoked() const { return tls_peer_ && tls::IsRevokedInProcess(*tls_peer_); }

// A connection that is disconnecting closes by itself.
bool Connection::CanSave() const {
  return GetOutstandingCount() == 0 && !split_request_ && state_ != State::kDisconnecting;
}

// Only a Unix socket shows at once that its client has closed it, which the order of writes across
// a reconnect relies on.
Result<SavedConnection> Connection::Save() {
  if (!stream_->IsUnixSocket() || tls_peer_) {
    return MakeError(ErrorCode::kUnsupported, "it uses TCP or TLS");
  }
  Result<DetachedStream> detached =
      dynamic_cast<UringLoop&>(GetLoop()).DetachStream(std::move(stream_));
  if (!detached) return std::unexpected(std::move(detached.error()));
  SavedConnection saved{
      .export_name = export_name_,
      .front_end_state = Encode(SavedNbdState{features_, std::move(detached->unconsumed_bytes),
                                              std::move(detached->unsent_bytes)})};
  saved.descriptors.push_back(std::move(detached->socket));
  return saved;
}

StreamHandler::Consumption Connection::OnReceive(const Buffer& data) {
  bool must_check_peer = possibly_stale_bytes_ > 0;
  size_t position = 0;
  size_t required_bytes = 1;
  while (state_ == State::kReceiving) {
    // A split write consumes its header with its first part. A split read does so with its last, so
    // that the stream calls again for each part.
    const bool is_in_payload = split_request_ && split_request_->header.command == Command::kWrite;
    const size_t header_size = is_in_payload ? 0 : kRequestHeaderSize;
    if (data.size() - position < header_size) {
      required_bytes = header_size;
      break;
    }
    if (IsAtLimit(stream_->GetQueuedBytes()) || IsHeldBySuspension()) {
      PauseReceive(State::kThrottled);
      break;
    }
    const std::optional<Header> header =
        split_request_ ? split_request_->GetRemainder()
                       : ParseHeader(data.span().subspan(position, header_size));
    if (!header) return {};
    if (MustWaitForSize(*header)) {
      PauseReceive(State::kThrottled);
      pause_timer_.Start(kSizePollInterval);
      break;
    }
    const std::optional<uint32_t> admitted_size = AdmitRequest(*header);
    if (!admitted_size) {
      PauseReceive(State::kWaitingForMemory);
      break;
    }
    const size_t payload_size = header->command == Command::kWrite ? *admitted_size : 0;
    if (data.size() - position < header_size + payload_size) {
      required_bytes = header_size + payload_size;
      break;
    }
    if (is_probe_needed_ && IsWriteCommand(header->command)) {
      PauseReceive(State::kProbingRemotePeer);
      break;
    }
    if (is_reply_needed_ && IsWriteCommand(header->command) &&
        (GetOutstandingCount() > 0 || stream_->GetQueuedBytes() > 0)) {
      PauseReceive(State::kProbingPeer);
      break;
    }
    if (must_check_peer && IsWriteCommand(header->command)) {
      must_check_peer = false;
      CloseIfPeerClosed();
      if (IsClosed()) return {};
    }
    SubmitPart(*header, *admitted_size, data.Slice(position + header_size, payload_size));
    if (header->command != Command::kRead || *admitted_size == GetPayloadSize(*header)) {
      position += header_size + payload_size;
    }
  }
  if (possibly_stale_bytes_ > 0) possibly_stale_bytes_ -= static_cast<int64_t>(position);
  return {position, required_bytes};
}

void Connection::OnSendQueueEmpty() {
  SetUnsentBytes(0);
  is_reply_needed_ = false;
  if (state_ == State::kProbingPeer) state_ = State::kThrottled;
  if (state_ != State::kReceiving) pause_timer_.StartOrKeepEarlier(Duration::zero());
}

void Connection::OnClosed(const Error& /*error*/) { Close(); }

void Connection::CloseTransport() {
  stream_.reset();
  pause_timer_.Stop();
  hang_up_timer_.Stop();
}

std::optional<Connection::Header> Connection::ParseHeader(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.Read<uint32_t>();
  const Header header{reader.Read<uint16_t>(), reader.Read<Command>(), reader.Read<uint64_t>(),
                      reader.Read<uint64_t>(), reader.Read<uint32_t>()};
  if (magic != kRequestMagic) {
    spdlog::warn("closing an NBD connection: request magic is {:#x}, expected {:#x}", magic,
                 kRequestMagic);
  } else if (header.command == Command::kWrite && header.size > kMaxRequestSize) {
    spdlog::warn("closing an NBD connection: a write of {} bytes exceeds the maximum of {}",
                 header.size, kMaxRequestSize);
  } else {
    return header;
  }
  GetLoop().CountEvent("nbd.malformed_request");
  Close();
  return std::nullopt;
}

uint32_t Connection::GetPayloadSize(const Header& header) {
  if (header.command == Command::kBlockStatus)
    return GetMaxExtentCount(header.flags) * kExtentDescriptorSize;
  const bool has_data = header.command == Command::kRead || header.command == Command::kWrite;
  return has_data && header.size <= kMaxRequestSize ? header.size : 0;
}

bool Connection::ExceedsVolume(const Header& header) const {
  const uint64_t volume_size = GetVolume().GetSize();
  return header.offset > volume_size || header.size > volume_size - header.offset;
}

bool Connection::MustWaitForSize(const Header& header) {
  const std::optional<TimePoint> earlier_time = std::exchange(size_wait_time_, std::nullopt);
  if (split_request_ || admitted_size_ || !ExceedsVolume(header)) return false;
  const TimePoint arrival_time = earlier_time.value_or(GetLoop().GetTime());
  if (!GetVolume().PollSize(arrival_time)) size_wait_time_ = arrival_time;
  return size_wait_time_ && !HasPeerClosed();
}

std::optional<uint32_t> Connection::AdmitRequest(const Header& header) {
  if (split_request_ && GetOutstandingCount() > 0) return std::nullopt;
  // A probe may be sent only when the whole write has arrived. See OnConnectionAdded.
  const bool may_split = !is_probe_needed_ || header.command != Command::kWrite;
  if (!admitted_size_ || (!may_split && *admitted_size_ < header.size)) {
    SetUnsentBytes(stream_->GetQueuedBytes());
    admitted_size_ = ReserveMemory(header.offset, GetPayloadSize(header), may_split);
  }
  return admitted_size_;
}

void Connection::SubmitPart(Header header, uint32_t admitted_size, Buffer payload) {
  admitted_size_.reset();
  payload.Compact();
  if (!split_request_ && admitted_size < GetPayloadSize(header)) {
    GetLoop().CountEvent("nbd.request_split");
    split_request_ = {.header = header, .rejection = Validate(header)};
  }
  if (split_request_) {
    split_request_->submitted_size += admitted_size;
    header.size = admitted_size;
    split_request_->rejection ? OnPartDone() : HandleRequest(header, std::move(payload));
    if (GetOutstandingCount() > 0) PauseReceive(State::kWaitingForMemory);
  } else {
    HandleRequest(header, std::move(payload));
  }
  ReleaseReservation();
}

void Connection::OnPartDone() {
  if (!split_request_) return;
  const auto& [header, submitted_size, rejection] = *split_request_;
  if (submitted_size < header.size) return;
  if (rejection) {
    SendError(header.cookie, rejection->error, rejection->message);
  } else if (header.command == Command::kWrite) {
    SendSimpleReply(header.cookie, ReplyError::kNone);
  }
  split_request_.reset();
}

void Connection::HandleRequest(const Header& header, Buffer payload) {
  if (const std::optional<Rejection> rejection = Validate(header)) {
    SendError(header.cookie, rejection->error, rejection->message);
    return;
  }
  switch (header.command) {
    case Command::kRead:
      GetVolume().Read(header.offset, header.size,
                       [this, index = TrackRequest(header, RequestKind::kRead, header.size)](
                           Result<BufferList> data) { OnReadDone(index, std::move(data)); });
      break;
    case Command::kWrite: {
      const size_t index = TrackWrite(header, RequestKind::kWrite, payload);
      GetVolume().Write(header.offset, std::move(payload),
                        [this, index](const Status& status) { OnWriteDone(index, status); });
      break;
    }
    case Command::kTrim:
    case Command::kWriteZeroes:
      GetVolume().WriteZeroes(header.offset, header.size,
                              [this, index = TrackWrite(header, RequestKind::kZeroing, Buffer())](
                                  const Status& status) { OnWriteDone(index, status); });
      break;
    case Command::kBlockStatus:
      ContinueBlockStatus(
          TrackRequest(header, RequestKind::kBlockStatus, GetPayloadSize(header)),
          std::max<size_t>(1, GetMaxExtentCount(header.flags) / features_.CountContexts()), {});
      break;
    case Command::kFlush:  // Every completed write is already durable.
    case Command::kCache:
      SendSimpleReply(header.cookie, ReplyError::kNone);
      break;
    case Command::kDisconnect:
      SetDisconnection(Disconnection::kUnplugged);
      PauseReceive(State::kDisconnecting);
      break;
  }
}

std::optional<Connection::Rejection> Connection::Validate(const Header& header) const {
  const auto reject = [](std::string message) {
    return Rejection{ReplyError::kInvalid, std::move(message)};
  };
  if (header.command == Command::kDisconnect) return std::nullopt;  // It never has a reply.
  const std::optional<uint16_t> permitted_flags = GetPermittedFlags(header.command, features_);
  if (!permitted_flags) {
    return reject(fmt::format("unknown command {}", std::to_underlying(header.command)));
  }
  if ((header.flags & ~*permitted_flags) != 0) {
    return reject(fmt::format("flags {:#x} are not valid for command {}", header.flags,
                              std::to_underlying(header.command)));
  }
  if (header.command == Command::kFlush) return std::nullopt;
  if (header.size == 0) return reject("the request length is zero");
  if (ExceedsVolume(header)) {
    const bool stores_data = IsWriteCommand(header.command) && header.command != Command::kTrim;
    return Rejection{stores_data ? ReplyError::kNoSpace : ReplyError::kInvalid,
                     fmt::format("{} bytes at offset {} exceed the volume size of {} bytes",
                                 header.size, header.offset, GetVolume().GetSize())};
  }
  if (header.command == Command::kRead && header.size > kMaxRequestSize) {
    return Rejection{
        features_.has_structured_replies ? ReplyError::kOverflow : ReplyError::kInvalid,
        fmt::format("a read of {} bytes exceeds the maximum of {}", header.size, kMaxRequestSize)};
  }
  if (header.command == Command::kBlockStatus && features_.CountContexts() == 0) {
    return reject("no metadata context was negotiated for this export");
  }
  return std::nullopt;
}

size_t Connection::TrackRequest(const Header& header, RequestKind kind, uint32_t memory_bytes) {
  return AddRequest({.kind = kind,
                     .tag = header.cookie,
                     .offset = header.offset,
                     .size = header.size,
                     .memory_bytes = memory_bytes});
}

size_t Connection::TrackWrite(const Header& header, RequestKind kind, const Buffer& payload) {
  const size_t index = TrackRequest(header, kind, payload.size());
  if (MultiEntryWrites::IsMultiEntry(header.offset, header.size)) {
    multi_entry_writes_.Add(index, header.offset, header.size, payload);
  }
  return index;
}

void Connection::PauseReceive(State state) {
  state_ = state;
  charged_bytes_at_pause_ = GetChargedBytes();
  if (!hang_up_timer_.IsPending()) hang_up_timer_.Start(kPausedPollInterval);
  stream_->SetReceivePaused(true);
  pause_timer_.Start(Duration::zero());
}

void Connection::PollProbe() {
  if (!stream_->PollProbe()) {
    pause_timer_.Start(probe_poll_delay_.TakeDelay());
    return;
  }
  is_probe_needed_ = false;
  PauseReceive(State::kThrottled);
  CloseIfPeerClosed();
}

// A paused stream need not report a close. A client that has closed only its sending side still
// reads replies, but before Start no reply would reveal a full close of a TCP connection.
void Connection::PollHangUp() {
  if (is_started_ && state_ == State::kReceiving) return;
  const bool is_abandoned = is_started_ ? stream_->PollPeerHangUp() : HasPeerClosed();
  is_abandoned ? Close() : hang_up_timer_.Start(kPausedPollInterval);
}

void Connection::OnPauseTimer() {
  SetUnsentBytes(stream_->GetQueuedBytes());
  if (state_ == State::kWaitingForMemory && GetChargedBytes() < charged_bytes_at_pause_) {
    state_ = State::kThrottled;
  }
  if (state_ == State::kThrottled && IsHeldBySuspension()) return;
  if (state_ == State::kThrottled && !IsAtLimit(stream_->GetQueuedBytes())) {
    state_ = State::kReceiving;
    stream_->SetReceivePaused(false);
    return;
  }
  if (GetOutstandingCount() > 0) return;  // A completion starts the timer again.
  if (state_ == State::kDisconnecting) GetOwner().OnConnectionStateChanged();
  if (state_ == State::kProbingRemotePeer) {
    PollProbe();
    return;
  }
  stream_->GetQueuedBytes() == 0 ? Close() : pause_timer_.Start(kPausedPollInterval);
}

}  // namespace walbd::nbd
