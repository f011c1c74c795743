#include "gateway/vhost_user/connection.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "gateway/disk_serial.h"

namespace walbd::vhost_user {
namespace {

using Operation = BlockRequest::Operation;

// What one connection may fetch in one iteration of the loop, which other volumes share.
constexpr size_t kMaxBatchSize = 64;
// A guest must not be able to fill the log.
constexpr Duration kRefusalLogInterval = 10s;
constexpr Duration kPagePollInterval = 1ms;
constexpr Duration kPostCopyCheckInterval = 250ms;

bool CanFetch(const Device::Queue& queue) { return queue.ring && queue.ring->CanFetch(); }

bool HasCompletions(const Device::Queue& queue) {
  return queue.ring && queue.ring->HasCompletions();
}

Buffer MakeId(const std::string& volume_name, size_t size) {
  std::string serial = MakeDiskSerial(volume_name);
  serial.resize(size);
  return Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(serial.data()), size});
}

}  // namespace

Connection::Connection(const Context& context, std::unique_ptr<DeviceLease> lease)
    : ExportConnection(context),
      PolledSource(dynamic_cast<UringLoop&>(context.loop).GetPolledSources()),
      lease_(std::move(lease)),
      message_timer_(context.loop, [this] { HandleMessages(); }),
      publish_timer_(context.loop, [this] { PublishCompletions(); }) {
  message_timer_.Defer();
}

void Connection::Start() {
  is_started_ = true;
  GetDevice().SetServed(true);
  OnSizeChanged();
  StartPolling();
}

void Connection::CloseIfPeerClosed() {
  if (!IsClosed() && HasPeerClosed()) Close();
}

void Connection::OnSizeChanged() { GetDevice().UpdateSize(GetVolume().GetSize()); }

void Connection::CloseTransport() {
  message_timer_.Stop();
  publish_timer_.Stop();
  page_timer_.Stop();
  watches_.clear();
  if (!lease_) return;
  const bool needs_volume = GetDevice().NeedsVolume();
  GetDevice().SetServed(false);
  if (has_failed_ || needs_volume) lease_->device.reset();
  lease_.reset();
}

bool Connection::HasWork() const {
  return is_started_ && lease_ && MayFetchRequests() &&
         std::ranges::any_of(GetDevice().GetQueues(), CanFetch);
}

// Takes one request from each queue in turn.
void Connection::DoWork() {
  const std::span<Device::Queue> queues = GetDevice().GetQueues();
  size_t fetched_count = 0;
  size_t empty_count = 0;
  while (lease_ && MayFetchRequests() && fetched_count < kMaxBatchSize &&
         empty_count < queues.size()) {
    if (next_queue_index_ >= queues.size()) next_queue_index_ = 0;
    const size_t index = next_queue_index_++;
    if (CanFetch(queues[index])) {
      FetchRequest(index);
      ++fetched_count;
      empty_count = 0;
    } else {
      ++empty_count;
    }
  }
}

void Connection::SetNotificationsEnabled(bool is_enabled) {
  if (!lease_) return;
  for (const Device::Queue& queue : GetDevice().GetQueues()) {
    if (queue.ring) queue.ring->SetKicksEnabled(is_enabled);
  }
  if (GetDevice().GetMemory().HasFaulted()) publish_timer_.Start(Duration::zero());
}

void Connection::Fail(const Error& error) {
  LogDisconnection(GetDevice().GetVolumeName(), error);
  has_failed_ = true;
  Close();
}

bool Connection::FailIfMemoryFaulted() {
  if (!GetDevice().GetMemory().HasFaulted()) return false;
  GetLoop().CountEvent("vhost_user.memory_fault");
  Fail({ErrorCode::kInvalidArgument, "a shared file was truncated, or the dirty log is too small"});
  return true;
}

void Connection::HandleMessages() {
  watches_.clear();  // A message may close a descriptor.
  Status status = GetDevice().HandleMessages();
  if (status && GetDevice().PollUnplug()) {
    SetDisconnection(Disconnection::kUnplugged);
    return Close();
  }
  if (status) status = WatchDescriptors();
  if (!status) {
    Fail(status.error());
    return;
  }
  // The queues may have changed, and with them their request for kicks.
  SetNotificationsEnabled(false);
  StartPolling();
  UpdateSwitchover();
  if (lease_ && GetDevice().GetMemory().IsInPostCopy())
    page_timer_.StartOrKeepEarlier(kPagePollInterval);
}

void Connection::RetryMissingPages() {
  if (GetLoop().GetTime() >= next_post_copy_check_time_) {
    next_post_copy_check_time_ = GetLoop().GetTime() + kPostCopyCheckInterval;
    GetDevice().DetectPostCopyEnd();
  }
  GetDevice().RetryMissingPages();
  GetDevice().UpdateQueues();
  StartPolling();
  if (GetDevice().GetMemory().IsInPostCopy()) page_timer_.Start(kPagePollInterval);
}

Status Connection::WatchDescriptors() {
  const auto add_watch = [this](int descriptor, auto on_readable) -> Status {
    Result<std::unique_ptr<Watch>> watch =
        dynamic_cast<UringLoop&>(GetLoop()).WatchReadable(descriptor, on_readable);
    if (!watch) return std::unexpected(std::move(watch.error()));
    watches_.push_back(std::move(*watch));
    return {};
  };
  const auto on_message = [this] { message_timer_.Defer(); };
  Status status = add_watch(GetDevice().GetSocket().GetDescriptor(), on_message);
  if (const auto& channel = GetDevice().GetBackendChannel(); status && channel) {
    status = add_watch(channel->GetDescriptor(), on_message);
  }
  for (const Device::Queue& queue : GetDevice().GetQueues()) {
    if (!status || !queue.ring) continue;
    status = add_watch(queue.kick.Get(), [this, kick = queue.kick.Get()] {
      eventfd_t kick_count = 0;
      ::eventfd_read(kick, &kick_count);
      StartPolling();
    });
  }
  return status;
}

void Connection::UpdateSwitchover() {
  const bool is_in_switchover =
      GetDevice().GetMemory().IsLoggingEnabled() && GetDevice().HasWaitingMessage();
  if (std::exchange(is_in_switchover_, is_in_switchover) != is_in_switchover) {
    GetOwner().OnConnectionStateChanged();
  }
}

void Connection::FetchRequest(size_t queue_index) {
  const Device::Queue& queue = GetDevice().GetQueues()[queue_index];
  FetchedRequest fetched{.queue_index = queue_index,
                         .is_recovered = queue.ring->HasRecoveredRequests()};
  const Status status = queue.ring->Fetch(fetched.chain);
  if (fetched.is_recovered) GetDevice().UpdateQueues();
  if (!status) {
    if (FailIfMemoryFaulted()) return;
    if (status.error().code == ErrorCode::kUnavailable) {
      return GetLoop().CountEvent("vhost_user.missing_page");
    }
    GetLoop().CountEvent("vhost_user.queue_failed");
    spdlog::warn("volume {}: ignoring vhost-user queue {} until the guest resets it: {}",
                 GetDevice().GetVolumeName(), queue_index, status.error().message);
    SignalEvent(queue.error);
    publish_timer_.Defer();  // The queue may count as drained now.
    return;
  }
  StartRequest(std::move(fetched));
}

void Connection::StartRequest(FetchedRequest&& fetched, std::optional<TimePoint> fetch_time) {
  const Result<BlockRequest> request = ParseBlockRequest(
      GetDevice().GetMemory(), fetched.chain, GetVolume().GetSize(), GetDevice().IsReadOnly());
  if (request) {
    fetched.request = *request;
    if (request->operation == Operation::kWrite || request->operation == Operation::kZero) {
      fetched.write_id = unpublished_writes_.Add(request->offset, request->size);
    }
    return SubmitOrHold(std::move(fetched));
  }
  if (FailIfMemoryFaulted()) return;
  const TimePoint time = fetch_time.value_or(GetLoop().GetTime());
  if (GetVolume().PollSize(time)) return RefuseRequest(fetched, request.error());
  requests_awaiting_size_.emplace_back(std::move(fetched), time);
  size_timer_.StartOrKeepEarlier(kSizePollInterval);
}

void Connection::SubmitOrHold(FetchedRequest&& fetched) {
  if (fetched.write_id != 0 && unpublished_writes_.OverlapsEarlierWrite(fetched.write_id)) {
    held_writes_.push_back(std::move(fetched));
  } else {
    SubmitNextPart(std::move(fetched));
  }
}

void Connection::RestartRequestsAwaitingSize() {
  for (auto& [fetched, fetch_time] : std::exchange(requests_awaiting_size_, {})) {
    if (!IsClosed()) StartRequest(std::move(fetched), fetch_time);
  }
}

void Connection::RefuseRequest(const FetchedRequest& fetched, const Error& error) {
  if (GetLoop().GetTime() >= next_refusal_log_time_) {
    next_refusal_log_time_ = GetLoop().GetTime() + kRefusalLogInterval;
    spdlog::warn("volume {}: refusing a vhost-user request: {}", GetDevice().GetVolumeName(),
                 error.message);
  }
  CompleteRequest(fetched,
                  error.code == ErrorCode::kUnsupported ? VIRTIO_BLK_S_UNSUPP : VIRTIO_BLK_S_IOERR);
}

bool Connection::AdmitPart(FetchedRequest& fetched, BlockRequest& part) {
  if (part.operation == Operation::kNone || part.operation == Operation::kGetId) return true;
  const uint32_t payload_size = part.operation == Operation::kZero ? 0 : part.size;
  const std::optional<uint32_t> admitted_size = ReserveMemory(part.offset, payload_size);
  if (admitted_size && *admitted_size < payload_size) {
    part.size = *admitted_size;
    if (!std::exchange(fetched.is_split, true)) ++split_request_count_;
  }
  return admitted_size.has_value();
}

void Connection::SubmitNextPart(FetchedRequest&& fetched) {
  BlockRequest part = fetched.request.GetPart(fetched.completed_size);
  if (!AdmitPart(fetched, part)) return waiting_requests_.push_back(std::move(fetched));
  Buffer data;
  if (part.operation == Operation::kWrite) {
    data = Buffer::Allocate(part.size);
    if (!fetched.chain.readable.Read(GetDevice().GetMemory(),
                                     sizeof(virtio_blk_outhdr) + fetched.completed_size,
                                     data.span())) {
      ReleaseReservation();
      RefuseRequest(fetched, {ErrorCode::kInvalidArgument, "its data is no longer guest memory"});
      return;
    }
  }
  if (FailIfMemoryFaulted()) return;
  const auto make_write_callback = [&](RequestKind kind) {
    return [this, index = TrackPart(kind, part, std::move(fetched))](const Status& status) {
      OnPartDone(index, status.has_value());
    };
  };

  switch (part.operation) {
    case Operation::kRead:
      GetVolume().Read(part.offset, part.size,
                       [this, index = TrackPart(RequestKind::kRead, part, std::move(fetched))](
                           const Result<BufferList>& result) {
                         result ? OnPartDone(index, true, *result) : OnPartDone(index, false);
                       });
      break;
    case Operation::kWrite:
      GetVolume().Write(part.offset, std::move(data), make_write_callback(RequestKind::kWrite));
      break;
    case Operation::kZero:
      GetVolume().WriteZeroes(part.offset, part.size, make_write_callback(RequestKind::kZeroing));
      break;
    case Operation::kGetId:
      WALBD_CHECK(ReturnData(fetched, {MakeId(GetDevice().GetVolumeName(), part.size)}));
      [[fallthrough]];
    case Operation::kNone:
      CompleteRequest(fetched, VIRTIO_BLK_S_OK);
      break;
  }
}

size_t Connection::TrackPart(RequestKind kind, const BlockRequest& part, FetchedRequest&& fetched) {
  const size_t index =
      AddRequest({.kind = kind,
                  .offset = part.offset,
                  .size = part.size,
                  .memory_bytes = part.operation == Operation::kZero ? 0 : part.size});
  if (index >= fetched_requests_.size()) fetched_requests_.resize(index + 1);
  fetched_requests_[index] = std::move(fetched);
  return index;
}

void Connection::OnPartDone(size_t index, bool is_successful, const BufferList& data) {
  FetchedRequest& fetched = fetched_requests_[index];
  fetched.completed_size += RemoveRequest(index).size;
  if (IsClosed()) return;
  if (!is_successful || !ReturnData(fetched, data)) {
    CompleteRequest(fetched, VIRTIO_BLK_S_IOERR);
  } else if (fetched.completed_size == fetched.request.size) {
    CompleteRequest(fetched, VIRTIO_BLK_S_OK);
  } else {
    SubmitNextPart(FetchedRequest(std::move(fetched)));  // The next part may reuse `index`.
  }
  for (FetchedRequest& waiting : std::exchange(waiting_requests_, {})) {
    if (!IsClosed()) SubmitNextPart(std::move(waiting));
  }
}

bool Connection::ReturnData(FetchedRequest& fetched, const BufferList& data) {
  for (const Buffer& buffer : data) {
    if (!fetched.chain.writable.Write(GetDevice().GetMemory(), fetched.returned_size,
                                      buffer.span())) {
      return false;
    }
    fetched.returned_size += buffer.size();
  }
  return true;
}

void Connection::CompleteRequest(const FetchedRequest& fetched, uint8_t status) {
  if (status != VIRTIO_BLK_S_OK) GetLoop().CountEvent("vhost_user.error_reply");
  if (fetched.write_id != 0) unpublished_writes_.MarkCompleted(fetched.write_id);
  if (fetched.is_split) --split_request_count_;
  const SegmentList& writable = fetched.chain.writable;
  const uint64_t status_offset = writable.GetSize() - 1;
  const bool has_status = writable.Write(GetDevice().GetMemory(), status_offset, GetBytes(status));
  // The used length counts only bytes that were written without a gap from the start.
  const uint32_t written_size =
      fetched.returned_size + (has_status && fetched.returned_size == status_offset ? 1 : 0);
  GetDevice().GetQueues()[fetched.queue_index].ring->Complete(fetched.chain.head, written_size);
  publish_timer_.Defer();
}

void Connection::PublishCompletions() {
  if (FailIfMemoryFaulted()) return;
  // The guest's next request often follows at once, and the limits may have room again.
  StartPolling();
  for (const Device::Queue& queue : GetDevice().GetQueues()) {
    if (HasCompletions(queue) && queue.ring->Publish()) SignalEvent(queue.call);
  }
  if (GetDevice().HasWaitingMessage()) message_timer_.Defer();
  unpublished_writes_.RemoveCompleted();
  for (FetchedRequest& held : std::exchange(held_writes_, {})) {
    if (!IsClosed()) SubmitOrHold(std::move(held));
  }
}

}  // namespace walbd::vhost_user
