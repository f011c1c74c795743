#include "gateway/vhost_user/device.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <filesystem>
#include <tuple>
#include <utility>

#include "gateway/vhost_user/block_request.h"
#include "gateway/vhost_user/message_format.h"
#include "io/local_peer.h"

namespace walbd::vhost_user {
namespace {

constexpr uint64_t kFeatures = kBlockFeatures | kFeatureLogAll | kFeatureIndirect |
                               kFeatureEventIndex | kFeatureProtocolFeatures | kFeatureVersion1 |
                               GetBitMask(VIRTIO_F_ANY_LAYOUT);

// Bounds both the work of one HandleMessages and the messages behind one that waits.
constexpr size_t kMaxMessageCount = 32;

// A write to another kind of file could block the thread or raise SIGPIPE.
Status TakeEvent(Message& message, FileDescriptor& event) {
  event = message.descriptors.empty() ? FileDescriptor() : std::move(message.descriptors.front());
  if (!event.IsValid()) return {};
  std::error_code error;
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event.Get()), error) !=
          "anon_inode:[eventfd]" ||
      ::fcntl(event.Get(), F_SETFL, O_NONBLOCK) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the file descriptor is not an eventfd");
  }
  return {};
}

Status CheckFeatures(uint64_t features, uint64_t offered_features) {
  if ((features & ~offered_features) == 0) return {};
  return MakeError(ErrorCode::kUnsupported, "features {:#x} were not offered",
                   features & ~offered_features);
}

}  // namespace

Device::Device(FileDescriptor socket, const ExportName& export_name,
               std::unique_ptr<DeviceRecord> record)
    : process_id_(GetPeerProcessId(socket)),
      socket_(std::move(socket)),
      export_name_(export_name.Format()),
      volume_name_(export_name.volume_name),
      info_{.is_read_only = export_name.IsReadOnly()},
      record_(std::move(record)) {}

Status Device::HandleMessages() {
  Status status = HandleQueuedMessages();
  for (size_t count = 0; status && count < kMaxMessageCount; ++count) {
    Result<std::optional<Message>> message = socket_.Receive();
    if (!message) return std::unexpected(std::move(message.error()));
    if (!*message) break;
    if (messages_.size() == kMaxMessageCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} messages wait behind one that has no reply yet", kMaxMessageCount);
    }
    messages_.push_back(std::move(**message));
    const bool had_started_handshake = has_started_handshake_;
    status = HandleQueuedMessages();
    if (has_started_handshake_ && !had_started_handshake) break;  // The caller may refuse it now.
  }
  if (status) UpdateQueues();
  return status;
}

bool Device::NeedsVolume() const {
  return std::ranges::any_of(queues_, [this](const Queue& queue) {
    return queue.ring && (queue.is_enabled || are_queues_always_enabled_ ||
                          !queue.ring->IsDrained() || MustFetchBacklog(queue));
  });
}

bool Device::HasCompletedRequests() const {
  return std::ranges::any_of(
      queues_, [](const Queue& queue) { return queue.ring && queue.ring->GetUsedIndex() != 0; });
}

bool Device::PollUnplug() {
  if (!backend_channel_ || backend_channel_->Receive()) return false;
  const bool has_peer_closed = std::exchange(backend_channel_, std::nullopt)->HasPeerClosed();
  if (!has_peer_closed || !has_completed_handshake_ || !IsSuspended() || socket_.HasPeerClosed()) {
    return false;
  }
  has_started_handshake_ = has_completed_handshake_ = false;
  return true;
}

void Device::UpdateSize(uint64_t size_bytes) {
  info_.size_bytes = size_bytes;
  is_size_change_pending_ = reported_size_bytes_ != size_bytes;
  if (!IsSuspended()) AnnounceSizeChange();
}

bool Device::IsSuspended() const {
  return std::ranges::none_of(queues_, [](const Queue& queue) { return queue.ring != nullptr; });
}

void Device::AnnounceSizeChange() {
  if (!backend_channel_ || !is_size_change_pending_) return;
  // A front end that has closed the channel or does not read it misses the change.
  std::ignore = backend_channel_->Send({RequestType::kConfigChanged}, {});
}

Status Device::HandleQueuedMessages() {
  for (; !messages_.empty() && !MustWait(messages_.front()); messages_.pop_front()) {
    if (const Status status = HandleMessage(messages_.front()); !status) {
      return MakeError(status.error().code, "message type {}: {}",
                       std::to_underlying(messages_.front().header.type), status.error().message);
    }
  }
  return {};
}

bool Device::MustWait(const Message& message) {
  if (message.header.type == RequestType::kGetConfig) return info_.size_bytes == 0;
  const size_t index = message.GetPayload<vhost_vring_state>().index;
  if (message.header.type != RequestType::kGetQueueBase || index >= queues_.size()) return false;
  Queue& queue = queues_[index];
  BeginStop(queue);
  return queue.ring && (!queue.ring->IsDrained() || MustFetchBacklog(queue));
}

void Device::BeginStop(Queue& queue) {
  const bool is_enabled = queue.is_enabled || are_queues_always_enabled_;
  if (queue.ring && is_enabled && is_served_ && !std::exchange(queue.is_stopping, true)) {
    queue.ring->MarkBacklog();
  }
}

bool Device::MustFetchBacklog(const Queue& queue) const {
  return queue.is_stopping && is_served_ && !memory_.IsLogMissing() && queue.ring->HasBacklog() &&
         !HasUnstartedQueueWithRequests();
}

Status Device::HandleMessage(Message& message) {
  const RequestType type = message.header.type;
  // The front end acknowledges the reply to a table with a table that has no regions.
  if (type == RequestType::kSetMemoryTable && post_copy_.HasTableExchange() &&
      message.GetPayload<MemoryTable>().region_count == 0) {
    return {};
  }
  Status status = ValidateMessage(message);
  if (status)
    status = IsQueueMessage(type) ? HandleQueueMessage(message) : HandleDeviceMessage(message);
  if (status && (type == RequestType::kSetMemoryTable || type == RequestType::kSetInflightRegion)) {
    mapping_messages_[type] = {message.header, message.payload, std::move(message.descriptors)};
  }
  // The flag counts even if REPLY_ACK was not negotiated on this connection. QEMU 7.2 reconnects a
  // device whose guest is stopped, such as a migration's destination, without negotiating again.
  if ((message.header.flags & kFlagNeedsReply) != 0 && !HasExplicitReply(type)) {
    const Status sent = SendReply(message, GetBytes(uint64_t{status ? 0U : 1U}));
    if (status) return sent;
  }
  // A guest can cause a refused configuration write, and it leaves the device usable.
  return !status && status.error().code == ErrorCode::kReadOnly ? Status() : status;
}

Status Device::HandleDeviceMessage(Message& message) {
  switch (message.header.type) {
    case RequestType::kGetFeatures:
      has_started_handshake_ = true;
      has_read_only_feature_ = IsReadOnly();
      return SendReply(message, GetBytes(GetOfferedFeatures()));
    case RequestType::kSetFeatures:
      return SetFeatures(message.GetPayload<uint64_t>());
    case RequestType::kGetProtocolFeatures:
      return SendReply(message, GetBytes(GetOfferedProtocolFeatures()));
    case RequestType::kSetProtocolFeatures:
      return CheckFeatures(message.GetPayload<uint64_t>(), kProtocolFeatures | kProtocolPageFault);
    case RequestType::kGetQueueCount:
      return SendReply(message, GetBytes(uint64_t{kMaxQueueCount}));
    case RequestType::kSetMemoryTable:
      return SetMemoryTable(message);
    case RequestType::kSetLogBase:
      return SetLog(message);
    case RequestType::kSetBackendChannel:
      backend_channel_.emplace(std::move(message.descriptors.front()));
      return {};
    case RequestType::kGetConfig:
      return SendConfig(message);
    case RequestType::kSetConfig:
      return SetConfig(message.GetPayload<ConfigRange>());
    case RequestType::kGetInflightRegion:
      return CreateInflightRegion(message);
    case RequestType::kSetInflightRegion:
      return SetInflightRegion(message);
    case RequestType::kPostCopyAdvise:
    case RequestType::kPostCopyListen:
    case RequestType::kPostCopyEnd:
      return HandlePostCopyMessage(message);
    default:  // The owner and the log's eventfd have no use.
      return {};
  }
}

Status Device::HandleQueueMessage(Message& message) {
  const RequestType type = message.header.type;
  auto [index, value] = message.GetPayload<vhost_vring_state>();
  if (type == RequestType::kSetQueueCall || type == RequestType::kSetQueueError) {
    index &= ~kFlagNoDescriptor;
  }
  if (index >= kMaxQueueCount) {
    return MakeError(ErrorCode::kInvalidArgument, "queue index {} exceeds the maximum of {}", index,
                     kMaxQueueCount - 1);
  }
  if (index >= queues_.size()) queues_.resize(index + 1);
  Queue& queue = queues_[index];
  if (queue.ring && (type == RequestType::kSetQueueSize || type == RequestType::kSetQueueBase)) {
    return MakeError(ErrorCode::kInvalidArgument, "queue {} is started", index);
  }

  switch (type) {
    case RequestType::kSetQueueSize:
      queue.size = value;
      if (std::has_single_bit(value) && value <= kMaxQueueSize) return {};
      return MakeError(ErrorCode::kInvalidArgument,
                       "queue size {} is not a power of two of at most {}", value, kMaxQueueSize);
    case RequestType::kSetQueueBase:
      queue.base = value;
      return {};
    case RequestType::kGetQueueBase:
      StopQueue(queue);
      return SendReply(message, GetBytes(vhost_vring_state{index, queue.base}));
    case RequestType::kSetQueueAddresses:
      queue.addresses = message.GetPayload<vhost_vring_addr>();
      return queue.ring ? queue.ring->MapRings(*queue.addresses) : Status();
    case RequestType::kSetQueueEnabled:
      if (value == 0) BeginStop(queue);
      queue.is_enabled = value != 0;
      queue.is_stopping &= !queue.is_enabled;
      return {};
    case RequestType::kSetQueueKick: {
      const Status status = TakeEvent(message, queue.kick);
      return status && !queue.ring ? StartQueue(index) : status;
    }
    case RequestType::kSetQueueCall: {
      const Status status = TakeEvent(message, queue.call);
      has_completed_handshake_ = true;  // QEMU's handshake ends with this message.
      // An interrupt may have gone to the previous descriptor.
      if (status && queue.ring) SignalEvent(queue.call);
      return status;
    }
    default:
      return TakeEvent(message, queue.error);
  }
}

Status Device::SendReply(const Message& request, ByteSpan payload,
                         std::span<const int> descriptors) {
  return socket_.Send({request.header.type, kVersion | kFlagReply}, payload, descriptors);
}

// Without kFeatureLogAll, QEMU refuses to migrate or save the guest.
uint64_t Device::GetOfferedFeatures() const {
  const bool may_migrate = !record_ || record_->MayMigrate();
  return (kFeatures & ~(may_migrate ? 0 : kFeatureLogAll)) | (IsReadOnly() ? kFeatureReadOnly : 0);
}

Status Device::SetFeatures(uint64_t features) {
  features_ = features;
  are_queues_always_enabled_ = (features & kFeatureProtocolFeatures) == 0;
  memory_.SetLoggingEnabled((features & kFeatureLogAll) != 0);
  // A guest keeps the features of an earlier connection, whatever this one has offered.
  has_read_only_feature_ = (features & kFeatureReadOnly) != 0;
  Status status = CheckFeatures(features, kFeatures | kFeatureReadOnly);
  if (status && record_) record_->SetDirtyLogEnabled(memory_.IsLoggingEnabled());
  return status;
}

Status Device::SetLog(const Message& message) {
  const auto description = message.GetPayload<LogDescription>();
  Status status = memory_.SetLog(message.descriptors.front(), description);
  if (!status) return status;
  // QEMU ignores the reply's payload, and rust-vmm's front end expects the description.
  return SendReply(message, GetBytes(description));
}

Status Device::SetMemoryTable(const Message& message) {
  const auto table = message.GetPayload<MemoryTable>();
  const std::span regions = std::span(table.regions).first(table.region_count);
  Status status = DetectPostCopy();
  if (status) status = memory_.SetRegions(regions, message.descriptors);
  for (const Queue& queue : queues_) {
    if (status && queue.ring) status = queue.ring->MapRings(*queue.addresses);
  }
  if (!status || !post_copy_.HasTableExchange()) return status;
  // The reply's addresses only translate page requests, and this back end makes none.
  return SendReply(message, std::span(message.payload).first(message.header.payload_size));
}

Status Device::SendConfig(const Message& message) {
  auto range = message.GetPayload<ConfigRange>();
  // Fields that were added to the specification later are zero.
  range.bytes = {};
  virtio_blk_config config = MakeBlockConfig(info_.size_bytes);
  config.wce = cache_mode_;
  // Older releases of Cloud Hypervisor and Firecracker ask for offset 256 to get offset 0.
  const size_t offset = range.offset == kMaxConfigSize ? 0 : range.offset;
  const ByteSpan bytes = GetBytes(config).subspan(std::min(offset, sizeof(config)));
  std::ranges::copy(bytes, range.bytes.begin());
  if (offset == 0) {
    reported_size_bytes_ = info_.size_bytes;
    is_size_change_pending_ = false;
  }
  return SendReply(message, GetBytes(range).first(offsetof(ConfigRange, bytes) + range.size));
}

Status Device::SetConfig(const ConfigRange& range) {
  const uint64_t cache_mode_index = offsetof(virtio_blk_config, wce) - uint64_t{range.offset};
  if ((range.flags & kConfigFlagMigration) == 0 && (cache_mode_index != 0 || range.size != 1)) {
    return MakeError(ErrorCode::kReadOnly, "{} configuration bytes at offset {} are not writable",
                     range.size, range.offset);
  }
  if (cache_mode_index < range.size) cache_mode_ = range.bytes[cache_mode_index];
  return {};
}

Status Device::CreateInflightRegion(const Message& message) {
  auto description = message.GetPayload<InflightDescription>();
  const Result<FileDescriptor> file = InflightRegion::CreateFile(description);
  if (!file) return std::unexpected(file.error());
  has_new_inflight_region_ = true;
  return SendReply(message, GetBytes(description), std::array{file->Get()});
}

Status Device::SetInflightRegion(const Message& message) {
  if (!IsSuspended()) return MakeError(ErrorCode::kInvalidArgument, "a queue is started");
  Result<InflightRegion> region = InflightRegion::Map(memory_, message.descriptors.front(),
                                                      message.GetPayload<InflightDescription>());
  if (!region) return std::unexpected(std::move(region.error()));
  inflight_region_ = std::move(*region);
  return {};
}

Status Device::StartQueue(size_t index) {
  Queue& queue = queues_[index];
  if (queue.size == 0 || !queue.addresses) {
    return MakeError(ErrorCode::kInvalidArgument, "queue {} has no size or no addresses", index);
  }
  Virtqueue::Options options{.size = queue.size,
                             .addresses = *queue.addresses,
                             .has_event_index = (features_ & kFeatureEventIndex) != 0,
                             .base = queue.base};
  if (inflight_region_) {
    Result<InflightTable> table = inflight_region_->GetTable(index, queue.size);
    if (!table) return std::unexpected(std::move(table.error()));
    options.inflight = *table;
  }
  Result<std::unique_ptr<Virtqueue>> ring = Virtqueue::Start(memory_, next_fetch_counter_, options);
  if (!ring) return std::unexpected(std::move(ring.error()));
  // A driver starts with empty rings after a reset, so this one comes from a saved state.
  if (record_ && has_new_inflight_region_ && (*ring)->GetUsedIndex() != 0) {
    if (Status checked = record_->CheckLoadedGuest(); !checked) return checked;
  }
  if (record_) record_->SetQueuesRunning(true);
  // A migrated or restored guest has the size that another process has read.
  const bool has_guest_arrived = reported_size_bytes_ && !has_stopped_queue_ &&
                                 !HasCompletedRequests() && (*ring)->GetUsedIndex() != 0;
  is_size_change_pending_ |= has_guest_arrived;
  if (IsSuspended() || has_guest_arrived) AnnounceSizeChange();
  queue.ring = std::move(*ring);
  // A previous back end may have been killed between a completion and its interrupt.
  SignalEvent(queue.call);
  return {};
}

void Device::StopQueue(Queue& queue) {
  queue.is_stopping = false;
  if (!queue.ring) return;
  has_stopped_queue_ = true;
  has_new_inflight_region_ = false;
  queue.base = std::exchange(queue.ring, nullptr)->Stop();
  if (record_ && IsSuspended() && !HasRecoveredRequests()) record_->SetQueuesRunning(false);
}

bool Device::HasRecoveredRequests() const {
  return FindOldestRecoveredQueue() != nullptr || HasUnstartedQueueWithRequests();
}

bool Device::HasUnstartedQueueWithRequests() const {
  for (size_t index = 0; inflight_region_ && index < inflight_region_->GetQueueCount(); ++index) {
    const bool is_started = index < queues_.size() && queues_[index].ring;
    if (!is_started && inflight_region_->HasInflightMark(index)) return true;
  }
  return false;
}

const Virtqueue* Device::FindOldestRecoveredQueue() const {
  const Virtqueue* oldest = nullptr;
  for (const Queue& queue : queues_) {
    if (!queue.ring || !queue.ring->HasRecoveredRequests()) continue;
    if (oldest == nullptr || queue.ring->GetRecoveredCounter() < oldest->GetRecoveredCounter()) {
      oldest = queue.ring.get();
    }
  }
  return oldest;
}

void Device::UpdateQueues() {
  using enum Virtqueue::FetchMode;
  const Virtqueue* oldest = FindOldestRecoveredQueue();
  const bool awaits_queue = HasUnstartedQueueWithRequests();
  // A queue that stops must drain. Otherwise, a store to guest memory must be able to migrate.
  const bool may_resubmit = HasWaitingMessage() || (!awaits_queue && !memory_.IsLogMissing());
  for (const Queue& queue : queues_) {
    if (!queue.ring) continue;
    if (oldest != nullptr || awaits_queue) {
      queue.ring->SetFetchMode(queue.ring.get() == oldest && may_resubmit ? kRecovered : kNone);
    } else if (MustFetchBacklog(queue)) {
      queue.ring->SetFetchMode(kBacklog);
    } else {
      const bool is_enabled = queue.is_enabled || are_queues_always_enabled_;
      const bool may_fetch = is_enabled && !HasWaitingMessage() && !memory_.IsLogMissing();
      queue.ring->SetFetchMode(may_fetch ? kAll : kNone);
    }
  }
}

void SignalEvent(const FileDescriptor& event) {
  if (event.IsValid()) ::eventfd_write(event.Get(), 1);
}

void LogDisconnection(const std::string& volume_name, const Error& error) {
  spdlog::log(error.code == ErrorCode::kUnavailable ? spdlog::level::info : spdlog::level::warn,
              "volume {}: closing a vhost-user connection: {}", volume_name, error.message);
}

}  // namespace walbd::vhost_user
