// Device::Save and Device::Restore.

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "gateway/vhost_user/device.h"

namespace walbd::vhost_user {
namespace {

// Into SavedConnection::descriptors. 0, which is the socket's, stands for none.
using DescriptorIndex = uint32_t;

struct SavedMessage {
  uint32_t type = 0;
  std::vector<uint8_t> payload;
  std::vector<DescriptorIndex> descriptors;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.type, self.payload, self.descriptors);
  }
};

struct SavedRingAddresses : vhost_vring_addr {
  static void VisitFields(auto& self, auto& visit) {
    visit(self.index, self.flags, self.desc_user_addr, self.used_user_addr, self.avail_user_addr,
          self.log_guest_addr);
  }
};

struct SavedQueue {
  uint16_t size = 0;
  uint16_t base = 0;
  std::optional<SavedRingAddresses> addresses;
  bool is_enabled = false;
  bool is_started = false;
  DescriptorIndex kick = 0;
  DescriptorIndex call = 0;
  DescriptorIndex error = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.size, self.base, self.addresses, self.is_enabled, self.is_started, self.kick,
          self.call, self.error);
  }
};

struct SavedDeviceState {
  DescriptorIndex backend_channel = 0;
  std::vector<SavedMessage> mapping_messages;
  std::vector<SavedQueue> queues;
  bool is_post_copy_advised = false;
  bool is_post_copy_listening = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.backend_channel, self.mapping_messages, self.queues);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.is_post_copy_advised);
    visit(2, self.is_post_copy_listening);
  }
};

}  // namespace

auto Device::VisitSavedFields(auto& self, auto visit) {
  return visit(self.reported_size_bytes_, self.is_size_change_pending_, self.has_read_only_feature_,
               self.cache_mode_, self.has_started_handshake_, self.has_completed_handshake_,
               self.has_stopped_queue_, self.features_, self.are_queues_always_enabled_);
}

bool Device::CanSave() const {
  return !HasWaitingMessage() && !socket_.HasPartialMessage() && !memory_.HasFaulted() &&
         std::ranges::none_of(queues_, [](const Queue& queue) {
           return queue.ring && (queue.is_stopping || queue.ring->HasFetchedRequests());
         });
}

Result<SavedConnection> Device::Save() const {
  WALBD_CHECK(CanSave());
  if (memory_.IsLoggingEnabled() || memory_.HasLog()) {
    return MakeError(ErrorCode::kUnsupported, "its guest is migrating");
  }
  SavedConnection saved{.export_name = export_name_, .is_vhost_user = true};
  const auto save_descriptor = [&saved](int descriptor) -> DescriptorIndex {
    if (descriptor < 0) return 0;
    saved.descriptors.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    return saved.descriptors.size() - 1;
  };
  save_descriptor(socket_.GetDescriptor());
  SavedDeviceState state{.is_post_copy_advised = post_copy_.is_advised,
                         .is_post_copy_listening = post_copy_.is_listening};
  if (backend_channel_) state.backend_channel = save_descriptor(backend_channel_->GetDescriptor());
  for (const auto& [type, message] : mapping_messages_) {
    SavedMessage& saved_message = state.mapping_messages.emplace_back();
    saved_message.type = std::to_underlying(type);
    saved_message.payload.assign(message.payload.begin(),
                                 message.payload.begin() + message.header.payload_size);
    for (const FileDescriptor& file : message.descriptors) {
      saved_message.descriptors.push_back(save_descriptor(file.Get()));
    }
  }
  for (const Queue& queue : queues_) {
    state.queues.push_back({.size = queue.size,
                            .base = queue.ring ? queue.ring->GetNextAvailableIndex() : queue.base,
                            .is_enabled = queue.is_enabled,
                            .is_started = queue.ring != nullptr,
                            .kick = save_descriptor(queue.kick.Get()),
                            .call = save_descriptor(queue.call.Get()),
                            .error = save_descriptor(queue.error.Get())});
    if (queue.addresses) state.queues.back().addresses = SavedRingAddresses{*queue.addresses};
  }
  if (!std::ranges::all_of(saved.descriptors, &FileDescriptor::IsValid)) {
    return MakeError(ErrorCode::kUnavailable, "the gateway has too many open files");
  }
  saved.front_end_state =
      VisitSavedFields(*this, [&](const auto&... fields) { return Encode(state, fields...); });
  return saved;
}

Status Device::Restore(SavedConnection& saved) {
  const auto malformed = MakeError(ErrorCode::kCorruption, "its saved state is malformed");
  SavedDeviceState state;
  const auto decode = [&](auto&... fields) {
    return Decode(saved.front_end_state, state, fields...);
  };
  if (!VisitSavedFields(*this, decode)) return malformed;
  const auto take_descriptor = [&saved](DescriptorIndex index) {
    return index < saved.descriptors.size() ? std::move(saved.descriptors[index])
                                            : FileDescriptor();
  };
  if (state.backend_channel != 0) backend_channel_.emplace(take_descriptor(state.backend_channel));
  for (const SavedMessage& saved_message : state.mapping_messages) {
    if (saved_message.payload.size() > kMaxPayloadSize) return malformed;
    Message message{
        .header = {.type = static_cast<RequestType>(saved_message.type),
                   .payload_size = static_cast<uint32_t>(saved_message.payload.size())}};
    std::ranges::copy(saved_message.payload, message.payload.begin());
    for (const DescriptorIndex index : saved_message.descriptors) {
      message.descriptors.push_back(take_descriptor(index));
    }
    if (Status handled = HandleMessage(message); !handled) return handled;
  }
  post_copy_ = {state.is_post_copy_advised, state.is_post_copy_listening};
  if (Status begun = post_copy_.is_listening ? memory_.BeginPostCopy() : Status(); !begun) {
    return begun;
  }
  // StartQueue would otherwise take a used ring for that of a guest which has just arrived.
  const bool had_stopped_queue = std::exchange(has_stopped_queue_, true);
  for (const SavedQueue& queue : state.queues) {
    queues_.push_back({.size = queue.size,
                       .base = queue.base,
                       .addresses = queue.addresses,
                       .is_enabled = queue.is_enabled,
                       .kick = take_descriptor(queue.kick),
                       .call = take_descriptor(queue.call),
                       .error = take_descriptor(queue.error)});
    if (!queue.is_started) continue;
    if (Status started = StartQueue(queues_.size() - 1); !started) return started;
  }
  has_stopped_queue_ = had_stopped_queue;
  return {};
}

}  // namespace walbd::vhost_user
