#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace walbd::vhost_user {

class MessageSocket;

// A bit of a used ring's flags: the dirty log may have pages that the front end has not read.
inline constexpr uint16_t kUsedFlagUnsyncedLog = 0x8000;

// The devices of one front end, which may be on different threads. They share the guest's memory
// and one dirty log, which QEMU discards when it loses its back end. A stale page of one disk can
// be written to any other, so kUsedFlagUnsyncedLog is set, and obeyed, for all of them together.
class DirtyLogGroup {
 public:
  struct Member {
    std::vector<uint16_t*> logged_flags;  // Of the used rings that run with the dirty log on.
    const MessageSocket* unstarted_socket = nullptr;  // The device's, until it starts a queue.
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

  // `has_lost_pages`: the ring has arrived with kUsedFlagUnsyncedLog. Requires the lock.
  void RecordQueueStart(bool has_lost_pages);
  // Whether a write that the guest has already sent by another protocol may run. QEMU sends the
  // start of the queues before the guest resumes, so an unread message may still show lost pages.
  // With `requires_queue_start`, it is false until a queue has started. It takes the lock.
  bool MayGuestWrite(bool requires_queue_start);
  // `is_idle`: a device has finished its handshake, and no start has followed. Requires the lock.
  void SetIdleAfterHandshake(bool is_idle) { is_idle_after_handshake_ = is_idle; }
  // A disk had an unsynced log when the last gateway process stopped.
  void MarkUnsyncedDisk() { has_unsynced_disk_ = true; }
  bool HasStartedQueue() const { return has_started_queue_; }
  void RecordQueueStop() { has_stopped_queue_ = true; }
  // If so, the front end has read the dirty log since it connected, or has had none.
  bool HasStoppedQueue() const { return has_stopped_queue_; }
  // Whether the guest has had no ring since its devices connected. It takes the lock. QEMU 7.2
  // reconnects a stopped device without a handshake, so only an unsynced disk counts as reset then.
  bool HasOnlyResetDevices();

  // A reset discards kUsedFlagUnsyncedLog, so only the ownership records show whether an incoming
  // guest without a used ring has lost pages. The first PollMemoryCheck calls `start_check`, on any
  // thread. It takes the lock.
  void RequireMemoryCheck(std::function<void()> start_check);
  void MarkMemoryVerified() { is_memory_verified_ = true; }
  // Returns whether the guest may write, which is false from RequireMemoryCheck until
  // MarkMemoryVerified. Only a request of the guest may cause a call. It may take the lock.
  bool PollMemoryCheck();
  bool IsMemoryVerified() const { return is_memory_verified_; }

 private:
  const std::shared_ptr<const std::atomic<bool>> may_set_flag_;
  std::mutex mutex_;
  absl::flat_hash_map<const void*, Member> members_;
  std::atomic<bool> has_lost_pages_ = false;
  std::atomic<bool> has_unsynced_disk_ = false;
  std::atomic<bool> has_started_queue_ = false;
  std::atomic<bool> has_stopped_queue_ = false;
  std::atomic<bool> requires_memory_check_ = false;
  std::atomic<bool> is_memory_verified_ = false;
  std::function<void()> start_memory_check_;  // Null once it has been called.
  bool is_idle_after_handshake_ = false;
};

}  // namespace walbd::vhost_user
