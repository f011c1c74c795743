#include "gateway/vhost_user/dirty_log_group.h"

#include <algorithm>
#include <utility>

namespace walbd::vhost_user {

void DirtyLogGroup::SetMember(const void* device, Member member) {
  members_[device] = std::move(member);
  UpdateLostPages();
}

void DirtyLogGroup::RemoveMember(const void* device) {
  members_.erase(device);
  UpdateLostPages();
}

void DirtyLogGroup::MarkLogUnsynced() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [device, member] : members_) {
    for (uint16_t* flags : member.logged_flags) {
      std::atomic_ref(*flags).fetch_or(kUsedFlagUnsyncedLog);
    }
  }
}

void DirtyLogGroup::UpdateLostPages() {
  has_lost_pages_ =
      std::ranges::any_of(members_, [](const auto& entry) { return entry.second.has_lost_pages; });
}

}  // namespace walbd::vhost_user
