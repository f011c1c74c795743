#include "gateway/vhost_user/virtqueue.h"

#include <algorithm>
#include <utility>

#include "gateway/vhost_user/dirty_log_group.h"

namespace walbd::vhost_user {
namespace {

constexpr int kReorderedCountShift = 1;  // Above VRING_USED_F_NO_NOTIFY.
constexpr uint16_t kMaxReorderedCount = (kUsedFlagUnsyncedLog - 1) >> kReorderedCountShift;

// Returns null unless the range is in one region and aligned.
template <typename T>
T* FindRing(const GuestMemory& memory, uint64_t user_address, size_t size, size_t alignment) {
  uint8_t* bytes = memory.FindUserRange(user_address, size);
  return reinterpret_cast<uintptr_t>(bytes) % alignment == 0 ? reinterpret_cast<T*>(bytes)
                                                             : nullptr;
}

}  // namespace

Virtqueue::Virtqueue(GuestMemory& memory, const Options& options)
    : memory_(memory),
      size_(options.size),
      has_event_index_(options.has_event_index),
      inflight_(options.inflight),
      next_available_index_(options.base),
      known_available_index_(options.base),
      fetch_numbers_(options.size) {}

Result<std::unique_ptr<Virtqueue>> Virtqueue::Start(GuestMemory& memory, const Options& options) {
  WALBD_CHECK(std::has_single_bit(options.size));
  std::unique_ptr<Virtqueue> queue(new Virtqueue(memory, options));
  if (Status mapped = queue->MapRings(options.addresses); !mapped) {
    return std::unexpected(std::move(mapped.error()));
  }
  queue->published_index_ = LoadShared(queue->used_->idx);
  if (options.has_lost_pages) {
    queue->MarkLostPages();
  } else if (queue->inflight_) {
    if (Status status = queue->RecoverRequests(); !status) return std::unexpected(status.error());
  }
  queue->MarkBacklog();
  return queue;
}

void Virtqueue::MarkBacklog() {
  const uint16_t available_count = LoadShared(available_->idx) - next_available_index_;
  backlog_count_ = recovered_heads_.size() + std::min(available_count, size_);
}

void Virtqueue::MarkLostPages() {
  StoreUsed(used_->flags, LoadShared(used_->flags) | kUsedFlagUnsyncedLog);
  inflight_.reset();
  has_lost_pages_ = has_failed_ = true;
}

Status Virtqueue::RecoverRequests() {
  const uint16_t flags = LoadShared(used_->flags);
  flags_ = flags & ~kUsedFlagUnsyncedLog;
  reordered_count_ = flags_ >> kReorderedCountShift;
  if (flags != flags_ && !inflight_->IsInitialized()) {
    MarkLostPages();
    return {};
  }
  if (!memory_.IsLoggingEnabled()) ClearUnsyncedLogFlag();
  Result<std::vector<uint16_t>> heads = inflight_->Recover(published_index_);
  if (heads && heads->empty() && reordered_count_ != 0) {
    heads = FindUnfinishedHeads();
    for (const uint16_t head : heads.value_or(std::vector<uint16_t>()))
      inflight_->RecordFetch(head);
  }
  if (!heads) return std::unexpected(std::move(heads.error()));
  recovered_heads_.assign(heads->begin(), heads->end());
  highest_completed_number_ = heads->size();  // Later requests may have completed before them.
  // Requests are fetched in order, and each is either published or in the table.
  known_available_index_ = next_available_index_ = published_index_ + heads->size();
  return {};
}

Result<std::vector<uint16_t>> Virtqueue::FindUnfinishedHeads() const {
  const auto error = MakeError(
      ErrorCode::kCorruption,
      "the VM was migrated or saved while its gateway was down, and the requests that were in "
      "flight cannot be determined; reset the guest");
  // Before `first_index`, the available ring and the used ring contain the same requests.
  const uint16_t first_index = published_index_ - reordered_count_;
  const uint16_t available_count = LoadShared(available_->idx) - first_index;
  if (available_count >= size_ || available_count < reordered_count_) return error;
  std::vector<uint16_t> heads(available_count);
  for (uint16_t offset = 0; offset < available_count; ++offset) {
    heads[offset] = LoadShared(available_->ring[(first_index + offset) & (size_ - 1)]);
    if (heads[offset] >= size_) return error;
  }
  for (uint16_t offset = 0; offset < reordered_count_; ++offset) {
    const uint32_t head = LoadShared(used_->ring[(first_index + offset) & (size_ - 1)].id);
    const auto oldest_request = std::ranges::find(heads, head);
    if (oldest_request == heads.end()) return error;
    heads.erase(oldest_request);
  }
  return heads;
}

uint16_t Virtqueue::Stop() {
  WALBD_CHECK(IsDrained());
  // A previous back end may have been killed between storing the index and logging it.
  StoreUsed(used_->idx, published_index_);
  SetKicksEnabled(true);
  ClearUnsyncedLogFlag();
  if (inflight_) inflight_->Clear();
  return next_available_index_;
}

void Virtqueue::ClearUnsyncedLogFlag() {
  if (inflight_) StoreUsed(used_->flags, flags_);
}

Status Virtqueue::MapRings(const vhost_vring_addr& addresses) {
  const size_t event_size = has_event_index_ ? sizeof(uint16_t) : 0;
  descriptors_ = FindRing<vring_desc>(memory_, addresses.desc_user_addr, size_ * sizeof(vring_desc),
                                      VRING_DESC_ALIGN_SIZE);
  available_ = FindRing<vring_avail>(memory_, addresses.avail_user_addr,
                                     sizeof(vring_avail) + (size_ * sizeof(uint16_t)) + event_size,
                                     VRING_AVAIL_ALIGN_SIZE);
  used_ = FindRing<vring_used>(memory_, addresses.used_user_addr,
                               sizeof(vring_used) + (size_ * sizeof(vring_used_elem)) + event_size,
                               VRING_USED_ALIGN_SIZE);
  if (descriptors_ == nullptr || available_ == nullptr || used_ == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the rings of queue {} at {:#x}, {:#x} and {:#x} are misaligned or not in "
                     "guest memory",
                     addresses.index, addresses.desc_user_addr, addresses.avail_user_addr,
                     addresses.used_user_addr);
  }
  used_log_address_.reset();
  if ((addresses.flags & GetBitMask(VHOST_VRING_F_LOG)) != 0) {
    used_log_address_ = addresses.log_guest_addr;
  }
  return {};
}

Status Virtqueue::Fetch(DescriptorChain& chain) {
  const Status status = FetchChain(chain);
  if (!status) {
    has_failed_ = true;
    return status;
  }
  fetch_numbers_[chain.head] = ++last_fetch_number_;
  ++fetched_count_;
  if (backlog_count_ > 0) --backlog_count_;
  if (!recovered_heads_.empty()) {
    recovered_heads_.pop_front();
    return {};
  }
  ++next_available_index_;
  if (inflight_) inflight_->RecordFetch(chain.head);
  return {};
}

Status Virtqueue::FetchChain(DescriptorChain& chain) {
  if (recovered_heads_.empty() && known_available_index_ == next_available_index_) {
    known_available_index_ = LoadShared(available_->idx);
    const auto count = static_cast<uint16_t>(known_available_index_ - next_available_index_);
    if (count == 0 || count > size_) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the available index moved from {} to {} in a queue of size {}",
                       next_available_index_, known_available_index_, size_);
    }
  }
  const uint16_t head = recovered_heads_.empty()
                            ? LoadShared(available_->ring[next_available_index_ & (size_ - 1)])
                            : recovered_heads_.front();
  if (Status status = ReadDescriptorChain(memory_, {descriptors_, size_}, head, chain); !status) {
    return status;
  }
  if (fetch_numbers_[head] != 0) {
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
  WALBD_CHECK(fetch_numbers_[head] != 0);
  highest_completed_number_ = std::max(highest_completed_number_, fetch_numbers_[head]);
  reordered_count_ = highest_completed_number_ == ++completed_count_
                         ? 0
                         : std::min<uint16_t>(reordered_count_ + 1, kMaxReorderedCount);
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
  flags_ = (flags_ & VRING_USED_F_NO_NOTIFY) | (reordered_count_ << kReorderedCountShift);
  // The flags and the index change in one store.
  const uint16_t flags = flags_ | (GetLoggedFlags() != nullptr ? kUsedFlagUnsyncedLog : 0);
  StoreUsed(*reinterpret_cast<uint32_t*>(used_), flags | (uint32_t{published_index_} << 16));
  if (inflight_) inflight_->EndPublish(completed_heads_, published_index_);
  for (const uint16_t head : completed_heads_) fetch_numbers_[head] = 0;
  fetched_count_ -= completed_heads_.size();
  completed_heads_.clear();

  // The guest stores its request for an interrupt and then loads the used index.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_) return (LoadShared(available_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(LoadShared(available_->ring[size_]), published_index_, old_index) != 0;
}

void Virtqueue::SetKicksEnabled(bool is_enabled) {
  if (!has_event_index_) {
    flags_ = (flags_ & ~VRING_USED_F_NO_NOTIFY) | (is_enabled ? 0 : VRING_USED_F_NO_NOTIFY);
    // Only the low byte: another thread may set kUsedFlagUnsyncedLog.
    StoreUsed(*reinterpret_cast<uint8_t*>(&used_->flags), static_cast<uint8_t>(flags_));
  } else {
    // The guest kicks when its index passes the event index, so one that it has passed disables.
    StoreUsed(GetAvailableEvent(*used_, size_), next_available_index_ - (is_enabled ? 0 : 1));
  }
  // The guest stores the available index and then loads the request for a kick.
  if (is_enabled) std::atomic_thread_fence(std::memory_order_seq_cst);
}

}  // namespace walbd::vhost_user
