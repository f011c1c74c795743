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

bool CanFetch(const Device::Queue& queue) { return queue.ring && queue.ring->CanFetch(); }

Buffer MakeId(std::string export_name, size_t size) {
  RemoveReadOnlySuffix(export_name);
  std::string serial = MakeDiskSerial(export_name);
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
  watches_.clear();
  if (lease_ && (has_failed_ || GetDevice().NeedsVolume())) lease_->device.reset();
  lease_.reset();
}

bool Connection::HasWork() const {
  return is_started_ && lease_ && !IsAtLimit() &&
         std::ranges::any_of(GetDevice().GetQueues(), CanFetch);
}

// Takes one request from each queue in turn.
void Connection::DoWork() {
  const std::span<Device::Queue> queues = GetDevice().GetQueues();
  size_t fetched_count = 0;
  size_t empty_count = 0;
  while (lease_ && !IsAtLimit() && fetched_count < kMaxBatchSize && empty_count < queues.size()) {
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
  LogDisconnection(GetDevice().GetExportName(), error);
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
  if (status) status = WatchDescriptors();
  if (!status) {
    Fail(status.error());
    return;
  }
  // The queues may have changed, and with them their request for kicks.
  SetNotificationsEnabled(false);
  StartPolling();
  CloseIfSwitchedOver();
}

Status Connection::WatchDescriptors() {
  const auto add_watch = [this](int descriptor, auto on_readable) -> Status {
    Result<std::unique_ptr<Watch>> watch =
        dynamic_cast<UringLoop&>(GetLoop()).WatchReadable(descriptor, on_readable);
    if (!watch) return std::unexpected(std::move(watch.error()));
    watches_.push_back(std::move(*watch));
    return {};
  };
  Status status =
      add_watch(GetDevice().GetSocket().GetDescriptor(), [this] { message_timer_.Defer(); });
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

// Queues also stop when the guest pauses or reboots. If that released the volume, another guest
// could change it underneath this one's caches.
void Connection::CloseIfSwitchedOver() {
  if (GetDevice().IsMigrationSource() && !GetDevice().NeedsVolume()) Close();
}

void Connection::FetchRequest(size_t queue_index) {
  const Device::Queue& queue = GetDevice().GetQueues()[queue_index];
  DescriptorChain chain;
  if (const Status status = queue.ring->Fetch(chain); !status) {
    if (FailIfMemoryFaulted()) return;
    GetLoop().CountEvent("vhost_user.queue_failed");
    spdlog::warn("volume {}: ignoring vhost-user queue {} until the guest resets it: {}",
                 GetDevice().GetExportName(), queue_index, status.error().message);
    SignalEvent(queue.error);
    publish_timer_.Defer();  // The queue may count as drained now.
    return;
  }
  const BlockRequest request = ParseBlockRequest(GetDevice().GetMemory(), chain,
                                                 GetVolume().GetSize(), GetDevice().IsReadOnly());
  SubmitRequest(request, chain.readable, {queue_index, chain.head, std::move(chain.writable)});
}

void Connection::SubmitRequest(const BlockRequest& request, const SegmentList& readable,
                               Reply reply) {
  Buffer data;
  if (request.operation == Operation::kWrite) {
    data = Buffer::Allocate(request.size);
    WALBD_CHECK(readable.Read(GetDevice().GetMemory(), sizeof(virtio_blk_outhdr), data.span()));
  }
  if (FailIfMemoryFaulted()) return;
  const auto make_write_callback = [&](RequestKind kind) {
    return [this, index = TrackRequest(kind, request, std::move(reply))](const Status& status) {
      OnRequestDone(index, status.has_value());
    };
  };

  switch (request.operation) {
    case Operation::kRead:
      GetVolume().Read(request.offset, request.size,
                       [this, index = TrackRequest(RequestKind::kRead, request, std::move(reply))](
                           const Result<BufferList>& result) {
                         result ? OnRequestDone(index, true, *result) : OnRequestDone(index, false);
                       });
      break;
    case Operation::kWrite:
      GetVolume().Write(request.offset, std::move(data), make_write_callback(RequestKind::kWrite));
      break;
    case Operation::kZero:
      GetVolume().WriteZeroes(request.offset, request.size,
                              make_write_callback(RequestKind::kZeroing));
      break;
    case Operation::kGetId:
      CompleteRequest(reply, VIRTIO_BLK_S_OK, {MakeId(GetDevice().GetExportName(), request.size)});
      break;
    case Operation::kNone:
      CompleteRequest(reply, request.status);
      break;
  }
}

size_t Connection::TrackRequest(RequestKind kind, const BlockRequest& request, Reply reply) {
  const size_t index =
      AddRequest({.kind = kind,
                  .offset = request.offset,
                  .size = request.size,
                  .memory_bytes = request.operation == Operation::kZero ? 0 : request.size});
  if (index >= replies_.size()) replies_.resize(index + 1);
  replies_[index] = std::move(reply);
  return index;
}

void Connection::OnRequestDone(size_t index, bool is_successful, const BufferList& data) {
  RemoveRequest(index);
  if (IsClosed()) return;
  CompleteRequest(replies_[index], is_successful ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR, data);
}

void Connection::CompleteRequest(const Reply& reply, uint8_t status, const BufferList& data) {
  GuestMemory& memory = GetDevice().GetMemory();
  uint32_t data_size = 0;
  for (const Buffer& buffer : data) {
    // The front end may have removed the buffer's region meanwhile.
    if (!reply.writable.Write(memory, data_size, buffer.span())) status = VIRTIO_BLK_S_IOERR;
    data_size += buffer.size();
  }
  if (status != VIRTIO_BLK_S_OK) GetLoop().CountEvent("vhost_user.error_reply");
  const uint64_t status_offset = reply.writable.GetSize() - 1;
  const bool has_status = reply.writable.Write(memory, status_offset, GetBytes(status));
  // The used length counts only bytes that were written without a gap from the start.
  const uint32_t written_size = data_size + (has_status && data_size == status_offset ? 1 : 0);
  GetDevice().GetQueues()[reply.queue_index].ring->Complete(reply.head, written_size);
  publish_timer_.Defer();
}

void Connection::PublishCompletions() {
  if (FailIfMemoryFaulted()) return;
  // The guest's next request often follows at once, and the limits may have room again.
  StartPolling();
  for (const Device::Queue& queue : GetDevice().GetQueues()) {
    if (queue.ring && queue.ring->HasCompletions() && queue.ring->Publish()) {
      SignalEvent(queue.call);
    }
  }
  if (GetDevice().HasWaitingMessage()) {
    message_timer_.Defer();
  } else {
    CloseIfSwitchedOver();
  }
}

}  // namespace walbd::vhost_user
