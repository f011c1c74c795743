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
constexpr uint32_t kExtentSize = 8;
static_assert(kMaxExtentCount * kExtentSize <= ExportConnection::kMinPartSize,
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
  if (header.command == Command::kBlockStatus) return GetMaxExtentCount(header.flags) * kExtentSize;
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

std::optional<Connection::Request> Connection::FinishRequest(size_t index) {
  const Request request = RemoveRequest(index);
  if (IsClosed()) return std::nullopt;
  if (state_ != State::kReceiving) pause_timer_.StartOrKeepEarlier(Duration::zero());
  return request;
}

void Connection::OnReadDone(size_t index, Result<BufferList> data) {
  if (!data || multi_entry_writes_.IsEmpty()) return ReplyToRead(index, std::move(data));
  std::vector<size_t> write_indexes =
      multi_entry_writes_.ListVisibleWrites(GetRequest(index).offset, *data);
  if (write_indexes.empty()) return ReplyToRead(index, std::move(data));
  GetLoop().CountEvent("nbd.read_reply_deferred");
  std::ranges::for_each(*data, &Buffer::Compact);
  deferred_reads_.push_back({index, std::move(*data), std::move(write_indexes)});
}

void Connection::ReplyToRead(size_t index, Result<BufferList> data) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  const bool is_first_part = !split_request_ || request->offset == split_request_->header.offset;
  if (data) {
    const uint32_t total_size = split_request_ ? split_request_->header.size : request->size;
    if (is_first_part && features_.has_structured_replies) {
      SendChunk(request->tag, ChunkType::kOffsetData, total_size, request->offset);
    } else if (is_first_part) {
      SendSimpleReply(request->tag, ReplyError::kNone);
    }
    SendData(std::move(*data), request->size);
  } else if (is_first_part) {
    FailRequest(request->tag, {ReplyError::kIo, std::move(data.error().message)});
  } else {
    spdlog::warn("closing an NBD connection: a read failed after its reply had started: {}",
                 data.error().message);
    return Close();
  }
  OnPartDone();
}

void Connection::OnWriteDone(size_t index, const Status& status) {
  if (multi_entry_writes_.IsEmpty()) return ReplyToWrite(index, status);
  multi_entry_writes_.Remove(index);
  ReplyToWrite(index, status);
  for (DeferredRead& read : std::exchange(deferred_reads_, {})) {
    std::erase(read.write_indexes, index);
    read.write_indexes.empty() ? ReplyToRead(read.index, std::move(read.data))
                               : deferred_reads_.push_back(std::move(read));
  }
}

void Connection::ReplyToWrite(size_t index, const Status& status) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  if (is_probe_needed_) GetOwner().OnConnectionStateChanged();  // See IsDraining.
  if (!status) {
    const bool is_read_only = status.error().code == ErrorCode::kReadOnly;
    FailRequest(request->tag,
                {is_read_only ? ReplyError::kPermission : ReplyError::kIo, status.error().message});
  } else if (!split_request_) {
    SendSimpleReply(request->tag, ReplyError::kNone);
  }
  OnPartDone();
}

void Connection::FailRequest(uint64_t cookie, Rejection rejection) {
  if (split_request_) {
    split_request_->rejection = std::move(rejection);
  } else {
    SendError(cookie, rejection.error, rejection.message);
  }
}

void Connection::ContinueBlockStatus(size_t index, size_t max_extent_count,
                                     std::vector<std::vector<AllocationExtent>> replies) {
  const size_t missing_count = features_.CountContexts() - replies.size();
  if (missing_count == 0 || IsClosed()) return ReplyToBlockStatus(index, replies);
  auto on_extents = [this, index, max_extent_count, replies = std::move(replies)](
                        Result<std::vector<AllocationExtent>> extents) mutable {
    if (!extents) {
      if (const std::optional<Request> request = FinishRequest(index))
        SendError(request->tag, ReplyError::kIo, extents.error().message);
      return;
    }
    WALBD_CHECK(!extents->empty());
    extents->resize(std::min(extents->size(), max_extent_count));
    replies.push_back(std::move(*extents));
    ContinueBlockStatus(index, max_extent_count, std::move(replies));
  };
  const Request& request = GetRequest(index);
  const std::vector<uint64_t>& base_ids = features_.base_snapshot_ids;
  missing_count > base_ids.size()
      ? GetVolume().GetAllocation(request.offset, request.size, std::move(on_extents))
      : GetVolume().GetChanges(base_ids[base_ids.size() - missing_count], request.offset,
                               request.size, std::move(on_extents));
}

void Connection::ReplyToBlockStatus(size_t index,
                                    const std::vector<std::vector<AllocationExtent>>& replies) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  uint32_t context_id = kAllocationContextId + (features_.has_allocation_context ? 0 : 1);
  for (const std::vector<AllocationExtent>& extents : replies) {
    const bool is_allocation = context_id == kAllocationContextId;
    const uint32_t hole_state = is_allocation ? kStateHole | kStateZero : 0;
    const uint32_t data_state = is_allocation ? 0 : kStateDirty;
    const uint16_t flags = &extents == &replies.back() ? kChunkDone : 0;
    const auto size = static_cast<uint32_t>(sizeof(context_id) + extents.size() * kExtentSize);
    SendFields(*stream_, kStructuredReplyMagic, flags, ChunkType::kBlockStatus, request->tag, size,
               context_id++);
    for (const AllocationExtent& extent : extents) {
      SendFields(*stream_, static_cast<uint32_t>(extent.size),
                 extent.is_hole ? hole_state : data_state);
    }
  }
  SetUnsentBytes(stream_->GetQueuedBytes());
}

void Connection::SendData(BufferList data, size_t expected_size) {
  size_t total_size = 0;
  for (Buffer& buffer : data) {
    total_size += buffer.size();
    if (buffer.IsCompact() && buffer.size() >= kBlockSize) {
      stream_->Send(std::move(buffer));
    } else {
      std::copy_n(buffer.data(), buffer.size(), stream_->AllocateSendBytes(buffer.size()));
    }
  }
  WALBD_CHECK(total_size == expected_size);
  SetUnsentBytes(stream_->GetQueuedBytes());
}

void Connection::SendSimpleReply(uint64_t cookie, ReplyError error) {
  SendFields(*stream_, kSimpleReplyMagic, error, cookie);
}

void Connection::SendChunk(uint64_t cookie, ChunkType type, uint32_t trailing_size,
                           const auto&... fields) {
  SendFields(*stream_, kStructuredReplyMagic, kChunkDone, type, cookie,
             GetFieldsSize(fields...) + trailing_size, fields...);
}

void Connection::SendError(uint64_t cookie, ReplyError error, std::string_view message) {
  GetLoop().CountEvent("nbd.error_reply");
  if (!features_.has_structured_replies) {
    SendSimpleReply(cookie, error);
    return;
  }
  const std::string text = SanitizeMessage(message);
  SendChunk(cookie, ChunkType::kError, 0, error, static_cast<uint16_t>(text.size()), text);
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
