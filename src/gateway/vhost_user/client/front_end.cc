#include "gateway/vhost_user/client/front_end.h"

#include <cerrno>
#include <utility>

#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

uint64_t GetUserAddress(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

}  // namespace

Result<std::unique_ptr<FrontEnd>> FrontEnd::Create(Options options) {
  std::unique_ptr<FrontEnd> front_end(new FrontEnd(std::move(options)));
  const Options& settings = front_end->options_;
  const uint64_t size = front_end->GetBufferAddress() + settings.buffer_bytes;
  Result<FileDescriptor> file = CreateMemoryFile("walbd-guest", size);
  if (!file) return std::unexpected(std::move(file.error()));
  auto memory = SharedMapping::Create(*file, 0, size, front_end->has_faulted_);
  if (!memory) return std::unexpected(std::move(memory.error()));
  front_end->memory_file_ = std::move(*file);
  front_end->memory_ = std::move(*memory);
  for (size_t index = 0; index < settings.queue_count; ++index) {
    const DriverQueue& queue = front_end->queues_.emplace_back(
        &front_end->GetMemory()[index * DriverQueue::kRingBytes], settings.queue_size,
        (settings.features & kFeatureEventIndex) != 0);
    if (!queue.kick.IsValid() || !queue.call.IsValid()) {
      return MakeSystemError(errno, "cannot create an eventfd");
    }
  }
  return front_end;
}

Status FrontEnd::Connect(FileDescriptor socket) {
  socket_.emplace(std::move(socket));
  for (const auto& [type, required_features] :
       {std::pair(RequestType::kGetFeatures, options_.features),
        std::pair(RequestType::kGetProtocolFeatures, kProtocolFeatures)}) {
    const Result<Message> reply = Call(type, {});
    if (!reply) return std::unexpected(reply.error());
    if (const uint64_t missing = required_features & ~reply->GetPayload<uint64_t>(); missing != 0) {
      return MakeError(ErrorCode::kUnsupported, "the back end lacks features {:#x}", missing);
    }
  }
  Status status = socket_->Send({RequestType::kSetProtocolFeatures}, GetBytes(kProtocolFeatures));
  CallUnlessFailed(status, RequestType::kSetOwner, {});
  return status;
}

Status FrontEnd::StartQueues() {
  Status status;
  CallUnlessFailed(status, RequestType::kSetFeatures, GetBytes(options_.features));
  if (status) status = ShareInflightRegion();
  MemoryTable table{.region_count = 1};
  table.regions[0] = {.size = GetMemory().size(),
                      .user_address = GetUserAddress(GetMemory().data())};
  CallUnlessFailed(status, RequestType::kSetMemoryTable, GetBytes(table),
                   std::array{memory_file_.Get()});
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    DriverQueue& queue = queues_[index];
    const auto set_state = [&](RequestType type, uint32_t value) {
      CallUnlessFailed(status, type, GetBytes(vhost_vring_state{index, value}));
    };
    const auto set_event = [&](RequestType type, const FileDescriptor& event) {
      CallUnlessFailed(status, type, GetBytes(uint64_t{index}), std::array{event.Get()});
    };
    set_state(RequestType::kSetQueueSize, options_.queue_size);
    set_state(RequestType::kSetQueueBase, LoadShared(queue.used.idx));
    CallUnlessFailed(status, RequestType::kSetQueueAddresses, GetBytes(GetQueueAddresses(index)));
    set_event(RequestType::kSetQueueCall, queue.call);
    set_event(RequestType::kSetQueueKick, queue.kick);
    set_state(RequestType::kSetQueueEnabled, 1);
  }
  return status;
}

Status FrontEnd::ShareInflightRegion() {
  if (!inflight_region_) {
    Result<Message> reply = Call(RequestType::kGetInflightRegion,
                                 GetBytes(InflightDescription{.queue_count = options_.queue_count,
                                                              .queue_size = options_.queue_size}));
    if (!reply) return std::unexpected(std::move(reply.error()));
    if (reply->descriptors.empty()) {
      return MakeError(ErrorCode::kUnsupported, "the back end returned no in-flight region");
    }
    inflight_region_ = std::move(*reply);
  }
  Status status;
  CallUnlessFailed(status, RequestType::kSetInflightRegion,
                   GetBytes(inflight_region_->GetPayload<InflightDescription>()),
                   std::array{inflight_region_->descriptors.front().Get()});
  return status;
}

Result<Message> FrontEnd::ReceiveReply(RequestType type) {
  while (true) {
    Result<std::optional<Message>> reply = socket_->Receive();
    if (!reply) return std::unexpected(std::move(reply.error()));
    if (*reply && (*reply)->header.type == type) return std::move(**reply);
    if (*reply) {
      return MakeError(ErrorCode::kInvalidArgument, "a reply has message type {}, expected {}",
                       std::to_underlying((*reply)->header.type), std::to_underlying(type));
    }
    const Status waited = options_.wait_for_input(socket_->GetDescriptor());
    if (!waited) return std::unexpected(waited.error());
  }
}

Result<Message> FrontEnd::Call(RequestType type, ByteSpan payload,
                               std::span<const int> descriptors) {
  const Status sent = socket_->Send({type, kVersion | kFlagNeedsReply}, payload, descriptors);
  if (!sent) return std::unexpected(sent.error());
  return ReceiveReply(type);
}

void FrontEnd::CallUnlessFailed(Status& status, RequestType type, ByteSpan payload,
                                std::span<const int> descriptors) {
  if (!status) return;
  const Result<Message> reply = Call(type, payload, descriptors);
  if (!reply) {
    status = std::unexpected(reply.error());
  } else if (reply->GetPayload<uint64_t>() != 0) {
    status = MakeError(ErrorCode::kInvalidArgument, "the back end refused message type {}",
                       std::to_underlying(type));
  }
}

Result<virtio_blk_config> FrontEnd::GetConfig() {
  const ConfigRange range{.size = sizeof(virtio_blk_config)};
  const Result<Message> reply = Call(
      RequestType::kGetConfig, GetBytes(range).first(offsetof(ConfigRange, bytes) + range.size));
  if (!reply) return std::unexpected(reply.error());
  virtio_blk_config config{};
  std::memcpy(&config, &reply->payload[offsetof(ConfigRange, bytes)], sizeof(config));
  return config;
}

vhost_vring_addr FrontEnd::GetQueueAddresses(uint32_t index) const {
  const DriverQueue& queue = queues_[index];
  return {.index = index,
          .desc_user_addr = GetUserAddress(queue.descriptors.data()),
          .used_user_addr = GetUserAddress(&queue.used),
          .avail_user_addr = GetUserAddress(&queue.available),
          .log_guest_addr = GetUserAddress(&queue.used) - GetUserAddress(GetMemory().data())};
}

}  // namespace walbd::vhost_user
