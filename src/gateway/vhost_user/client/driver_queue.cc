#include "gateway/vhost_user/client/driver_queue.h"

#include <sys/eventfd.h>

#include "gateway/vhost_user/shared_mapping.h"

namespace walbd::vhost_user {
namespace {

constexpr size_t kAvailableRingOffset = kMaxQueueSize * sizeof(vring_desc);
constexpr size_t kUsedRingOffset = kAvailableRingOffset + 4096;

}  // namespace

DriverQueue::DriverQueue(uint8_t* rings, uint16_t size, bool has_event_index)
    : descriptors(reinterpret_cast<vring_desc*>(rings), size),
      available(*reinterpret_cast<vring_avail*>(rings + kAvailableRingOffset)),
      used(*reinterpret_cast<vring_used*>(rings + kUsedRingOffset)),
      kick(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      call(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      has_event_index_(has_event_index) {}

void DriverQueue::AddRequest(uint16_t head) {
  available.ring[next_available_index_++ & (descriptors.size() - 1)] = head;
}

void DriverQueue::PublishRequests() {
  const uint16_t old_index = available.idx;
  if (old_index == next_available_index_) return;
  StoreShared(available.idx, next_available_index_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  uint16_t& event_index = GetAvailableEvent(used, descriptors.size());
  if (has_event_index_
          ? vring_need_event(LoadShared(event_index), next_available_index_, old_index) != 0
          : (LoadShared(used.flags) & VRING_USED_F_NO_NOTIFY) == 0) {
    ::eventfd_write(kick.Get(), 1);
  }
}

std::optional<vring_used_elem> DriverQueue::TakeCompletion() {
  if (LoadShared(used.idx) == next_used_index_) {
    StoreShared(available.ring[descriptors.size()], next_used_index_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (LoadShared(used.idx) == next_used_index_) return std::nullopt;
  }
  return used.ring[next_used_index_++ & (descriptors.size() - 1)];
}

}  // namespace walbd::vhost_user
