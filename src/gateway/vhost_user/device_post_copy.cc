// The messages and the state of a Device whose guest arrives by post-copy (post_copy.h).

#include <spdlog/spdlog.h>

#include <array>

#include "gateway/vhost_user/device.h"
#include "gateway/vhost_user/post_copy.h"

namespace walbd::vhost_user {

// Without kProtocolPageFault, QEMU refuses post-copy before a migration starts.
uint64_t Device::GetOfferedProtocolFeatures() const {
  const Status supported = CheckPostCopySupport(process_id_);
  if (supported) return kProtocolFeatures | kProtocolPageFault;
  spdlog::info("volume {}: process {} cannot be the destination of a post-copy migration: {}",
               volume_name_, process_id_, supported.error().message);
  return kProtocolFeatures;
}

Status Device::HandlePostCopyMessage(const Message& message) {
  if (message.header.type == RequestType::kPostCopyAdvise) {
    // The front end requires one for page requests. No mapping is registered with it.
    const Result<FileDescriptor> userfaultfd = OpenUserfaultfd();
    if (!userfaultfd) return std::unexpected(userfaultfd.error());
    post_copy_.is_advised = true;
    return SendReply(message, {}, std::array{userfaultfd->Get()});
  }
  if (message.header.type == RequestType::kPostCopyListen) {
    // QEMU 7.2 reconnects an incoming guest without a handshake, and keeps the earlier state.
    post_copy_.is_advised |= !has_started_handshake_;
    post_copy_.is_listening = true;
    return memory_.BeginPostCopy();
  }
  post_copy_ = {};
  memory_.EndPostCopy();
  RetryMissingPages();
  return {};
}

Status Device::DetectPostCopy() {
  if (memory_.IsInPostCopy()) return {};
  const Result<bool> is_receiving = IsReceivingPostCopy(process_id_);
  if (is_receiving) return *is_receiving ? memory_.BeginPostCopy() : Status();
  // kProtocolPageFault is not offered to a process that /proc hides.
  return is_receiving.error().code == ErrorCode::kPermissionDenied
             ? Status()
             : std::unexpected(is_receiving.error());
}

void Device::DetectPostCopyEnd() {
  if (!post_copy_.is_listening && !IsReceivingPostCopy(process_id_).value_or(true)) {
    memory_.EndPostCopy();
  }
}

void Device::RetryMissingPages() {
  for (const Queue& queue : queues_) {
    if (queue.ring) queue.ring->RetryMissingPages();
  }
}

}  // namespace walbd::vhost_user
