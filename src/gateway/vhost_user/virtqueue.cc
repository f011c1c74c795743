#include "gateway/vhost_user/virtqueue.h"

#include <algorithm>
#include <utility>

namespace walbd::vhost_user {
namespace {

// Returns null unless the range is in one region and aligned.
template <typename T>
T* FindRing(const GuestMemory& memory, uint64_t user_address, size_t size, size_t alignment) {
  uint8_t* bytes = memory.FindUserRange(user_address, size);
  return reinterpret_cast<uintptr_t>(bytes) % alignment == 0 ? reinterpret_cast<T*>(bytes)
                                                             : nullptr;
}

}  // namespace

Virtqueue::Virtqueue(GuestMemory& memory, uint64_t& next_fetch_counter, const Options& options)
    : memory_(memory),
      next_fetch_counter_(next_fetch_counter),
      size_(options.size),
      has_event_index_(options.has_event_index),
      inflight_(options.inflight),
      next_available_index_(options.base),
      known_available_index_(options.base),
      is_in_flight_(options.size) {}

Result<std::unique_ptr<Virtqueue>> Virtqueue::Start(GuestMemory& memory,
                                                    uint64_t& next_fetch_counter,
                                                    const Options& options) {
  WALBD_CHECK(std::has_single_bit(options.size));
  std::unique_ptr<Virtqueue> queue(new Virtqueue(memory, next_fetch_counter, options));
  if (Status mapped = queue->MapRings(options.addresses); !mapped) {
    return std::unexpected(std::move(mapped.error()));
  }
  queue->published_index_ = LoadShared(queue->used_->idx);
  queue->StoreUsed(queue->used_->flags, 0);  // Release 0.3 kept its own state in the unused bits.
  if (queue->inflight_) {
    if (Status status = queue->RecoverRequests(); !status) return std::unexpected(status.error());
  }
  return queue;
}

void Virtqueue::MarkBacklog() {
  const uint16_t available_count =
      has_ring_pages_ ? LoadShared(available_->idx) - next_available_index_ : 0;
  backlog_count_ = recovered_requests_.size() + std::min(available_count, size_);
}

Status Virtqueue::RecoverRequests() {
  Result<std::vector<InflightTable::Request>> requests = inflight_->Recover(published_index_);
  if (!requests) return std::unexpected(std::move(requests.error()));
  recovered_requests_.assign(requests->begin(), requests->end());
  if (!requests->empty()) {
    next_fetch_counter_ = std::max(next_fetch_counter_, requests->back().counter + 1);
  }
  // Requests are fetched in order, and each is either published or in the table.
  known_available_index_ = next_available_index_ = published_index_ + requests->size();
  return {};
}

uint16_t Virtqueue::Stop() {
  WALBD_CHECK(IsDrained());
  // A previous back end may have been killed between storing the index and logging it.
  StoreUsed(used_->idx, published_index_);
  SetKicksEnabled(true);
  if (inflight_) inflight_->Clear();
  return next_available_index_;
}

size_t Virtqueue::GetAvailableRingSize() const {
  return sizeof(vring_avail) + ((size_ + (has_event_index_ ? 1 : 0)) * sizeof(uint16_t));
}

size_t Virtqueue::GetUsedRingSize() const {
  return sizeof(vring_used) + (size_ * sizeof(vring_used_elem)) +
         (has_event_index_ ? sizeof(uint16_t) : 0);
}

void Virtqueue::RetryMissingPages() {
  has_ring_pages_ =
      has_ring_pages_ || (memory_.HasUserPages(descriptors_, size_ * sizeof(vring_desc)) &&
                          memory_.HasUserPages(available_, GetAvailableRingSize()) &&
                          memory_.HasUserPages(used_, GetUsedRingSize()));
  is_awaiting_pages_ = !has_ring_pages_;
}

Status Virtqueue::MapRings(const vhost_vring_addr& addresses) {
  descriptors_ = FindRing<vring_desc>(memory_, addresses.desc_user_addr, size_ * sizeof(vring_desc),
                                      VRING_DESC_ALIGN_SIZE);
  available_ = FindRing<vring_avail>(memory_, addresses.avail_user_addr, GetAvailableRingSize(),
                                     VRING_AVAIL_ALIGN_SIZE);
  used_ = FindRing<vring_used>(memory_, addresses.used_user_addr, GetUsedRingSize(),
                               VRING_USED_ALIGN_SIZE);
  if (descriptors_ == nullptr || available_ == nullptr || used_ == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the rings of queue {} at {:#x}, {:#x} and {:#x} are misaligned or not in "
                     "guest memory",
                     addresses.index, addresses.desc_user_addr, addresses.avail_user_addr,
                     addresses.used_user_addr);
  }
  has_ring_pages_ = false;
  RetryMissingPages();
  used_log_address_.reset();
  if ((addresses.flags & GetBitMask(VHOST_VRING_F_LOG)) != 0) {
    used_log_address_ = addresses.log_guest_addr;
  }
  return {};
}

Status Virtqueue::Fetch(DescriptorChain& chain) {
  const Status status = FetchChain(chain);
  if (!status) {
    is_awaiting_pages_ = status.error().code == ErrorCode::kUnavailable;
    has_failed_ = !is_awaiting_pages_;
    return status;
  }
  is_in_flight_[chain.head] = true;
  ++fetched_count_;
  if (backlog_count_ > 0) --backlog_count_;
  if (!recovered_requests_.empty()) {
    recovered_requests_.pop_front();
    return {};
  }
  ++next_available_index_;
  if (inflight_) inflight_->RecordFetch({next_fetch_counter_++, chain.head});
  return {};
}

Status Virtqueue::FetchChain(DescriptorChain& chain) {
  if (recovered_requests_.empty() && known_available_index_ == next_available_index_) {
    known_available_index_ = LoadShared(available_->idx);
    const auto count = static_cast<uint16_t>(known_available_index_ - next_available_index_);
    if (count == 0 || count > size_) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the available index moved from {} to {} in a queue of size {}",
                       next_available_index_, known_available_index_, size_);
    }
  }
  const uint16_t head = recovered_requests_.empty()
                            ? LoadShared(available_->ring[next_available_index_ & (size_ - 1)])
                            : recovered_requests_.front().head;
  if (Status status = ReadDescriptorChain(memory_, {descriptors_, size_}, head, chain); !status) {
    return status;
  }
  if (is_in_flight_[head]) {
    return MakeError(ErrorCode::kInvalidArgument, "descriptor {} is already in flight", head);
  }
  if (chain.writable.GetSize() == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the chain at descriptor {} has no status byte",
                     head);
  }
  return {};
}

template <typename T>
void Virtqueue::StoreUsed(T& field, std::type_identity_t<T> value) {
  StoreShared(field, value);
  if (!used_log_address_) return;
  const auto offset = reinterpret_cast<uint8_t*>(&field) - reinterpret_cast<uint8_t*>(used_);
  memory_.MarkDirty(*used_log_address_ + offset, sizeof(T));
}

void Virtqueue::Complete(uint16_t head, uint32_t written_size) {
  WALBD_CHECK(is_in_flight_[head]);
  vring_used_elem& element =
      used_->ring[(published_index_ + completed_heads_.size()) & (size_ - 1)];
  StoreUsed(element.id, head);
  StoreUsed(element.len, written_size);
  completed_heads_.push_back(head);
}

bool Virtqueue::Publish() {
  const uint16_t old_index = published_index_;
  published_index_ += completed_heads_.size();
  if (inflight_) inflight_->BeginPublish(completed_heads_);
  StoreUsed(used_->idx, published_index_);
  if (inflight_) inflight_->EndPublish(completed_heads_, published_index_);
  for (const uint16_t head : completed_heads_) is_in_flight_[head] = false;
  fetched_count_ -= completed_heads_.size();
  completed_heads_.clear();

  // The guest stores its request for an interrupt and then loads the used index.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_) return (LoadShared(available_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(LoadShared(available_->ring[size_]), published_index_, old_index) != 0;
}

void Virtqueue::SetKicksEnabled(bool is_enabled) {
  if (!has_ring_pages_) return;
  if (!has_event_index_) {
    StoreUsed(used_->flags, is_enabled ? 0 : VRING_USED_F_NO_NOTIFY);
  } else {
    // The guest kicks when its index passes the event index, so one that it has passed disables.
    StoreUsed(GetAvailableEvent(*used_, size_), next_available_index_ - (is_enabled ? 0 : 1));
  }
  // The guest stores the available index and then loads the request for a kick.
  if (is_enabled) std::atomic_thread_fence(std::memory_order_seq_cst);
}

}  // namespace walbd::vhost_user
