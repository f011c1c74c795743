#include "gateway/vhost_user/dirty_log_group.h"

#include <utility>

namespace walbd::vhost_user {

void DirtyLogGroup::SetMember(const void* device, Member member) {
  if (member.has_lost_pages) has_lost_pages_ = true;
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

}  // namespace walbd::vhost_user
