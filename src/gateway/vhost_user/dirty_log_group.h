#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace walbd::vhost_user {

// A bit of a used ring's flags: the dirty log may have pages that the front end has not read.
inline constexpr uint16_t kUsedFlagUnsyncedLog = 0x8000;

// The devices of one front end, which may be on different threads. They share the guest's memory
// and one dirty log, which QEMU discards when it loses its back end. A stale page of one disk can
// be written to any other, so kUsedFlagUnsyncedLog is set, and obeyed, for all of them together.
class DirtyLogGroup {
 public:
  struct Member {
    std::vector<uint16_t*> logged_flags;  // Of the used rings that run with the dirty log on.
    bool has_lost_pages = false;          // A ring has arrived with kUsedFlagUnsyncedLog.
  };

  // Release 0.2 misreads kUsedFlagUnsyncedLog, so no ring gets it while `may_set_flag` is false.
  explicit DirtyLogGroup(std::shared_ptr<const std::atomic<bool>> may_set_flag)
      : may_set_flag_(std::move(may_set_flag)) {}

  bool MaySetFlag() const { return *may_set_flag_; }

  // A device holds the lock from any change of its rings or their mappings until SetMember.
  std::unique_lock<std::mutex> AcquireLock() { return std::unique_lock(mutex_); }
  // Both require the lock.
  void SetMember(const void* device, Member member);
  void RemoveMember(const void* device);

  // Sets kUsedFlagUnsyncedLog in every member's `logged_flags`. It takes the lock.
  void MarkLogUnsynced();
  void MarkLostPages() { has_lost_pages_ = true; }
  // It stays true, because a guest that resets its devices may keep its memory.
  bool HasLostPages() const { return has_lost_pages_; }

 private:
  const std::shared_ptr<const std::atomic<bool>> may_set_flag_;
  std::mutex mutex_;
  absl::flat_hash_map<const void*, Member> members_;
  std::atomic<bool> has_lost_pages_ = false;
};

}  // namespace walbd::vhost_user
