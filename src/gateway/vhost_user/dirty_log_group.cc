#include "gateway/vhost_user/dirty_log_group.h"

#include <algorithm>
#include <utility>

#include "gateway/vhost_user/message_socket.h"

namespace walbd::vhost_user {

void DirtyLogGroup::SetMember(const void* device, Member member) {
  members_[device] = std::move(member);
}

void DirtyLogGroup::RemoveMember(const void* device) { members_.erase(device); }

void DirtyLogGroup::MarkLogUnsynced() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [device, member] : members_) {
    for (uint16_t* flags : member.logged_flags) {
      std::atomic_ref(*flags).fetch_or(kUsedFlagUnsyncedLog);
    }
  }
}

void DirtyLogGroup::RecordQueueStart(bool has_lost_pages) {
  has_started_queue_ = true;
  if (has_lost_pages) MarkLostPages();
}

bool DirtyLogGroup::MayGuestWrite(bool requires_queue_start) {
  const std::scoped_lock lock(mutex_);
  if (has_lost_pages_ || (requires_queue_start && !has_started_queue_)) return false;
  return std::ranges::none_of(members_, [](const auto& entry) {
    const MessageSocket* socket = entry.second.unstarted_socket;
    return socket != nullptr && socket->IsReadable();
  });
}

bool DirtyLogGroup::HasOnlyResetDevices() {
  const std::scoped_lock lock(mutex_);
  return (is_idle_after_handshake_ || has_unsynced_disk_) && !has_started_queue_;
}

void DirtyLogGroup::RequireMemoryCheck(std::function<void()> start_check) {
  const std::scoped_lock lock(mutex_);
  if (!requires_memory_check_.exchange(true)) start_memory_check_ = std::move(start_check);
}

bool DirtyLogGroup::PollMemoryCheck() {
  if (!requires_memory_check_ || is_memory_verified_) return true;
  const std::scoped_lock lock(mutex_);
  if (start_memory_check_) std::exchange(start_memory_check_, nullptr)();
  return false;
}

}  // namespace walbd::vhost_user
