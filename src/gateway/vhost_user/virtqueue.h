#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/vhost_user/descriptor_chain.h"
#include "gateway/vhost_user/guest_memory.h"
#include "gateway/vhost_user/inflight_table.h"

namespace walbd::vhost_user {

// The device's side of a started split virtqueue. A request is fetched, completed and published.
// Completions may be in any order.
//
// The indexes that govern memory accesses are private copies, so nothing that the guest stores in
// the rings moves an access outside them. A guest that violates the specification makes the queue
// fail: it then fetches nothing, and still publishes the requests that it has fetched.
class Virtqueue {
 public:
  struct Options {
    uint16_t size = 0;  // A power of two, at most kMaxQueueSize.
    vhost_vring_addr addresses{};
    bool has_event_index = false;
    uint16_t base = 0;  // The next available index. With `inflight`, the used ring determines it.
    std::optional<InflightTable> inflight;
  };

  enum class FetchMode : uint8_t {
    kNone,
    kRecovered,  // Only the requests that a previous back end left unfinished.
    kBacklog,    // Also the other requests of the backlog.
    kAll,
  };

  // `memory` and `next_fetch_counter` outlive the queue. The queues of a device share the counter.
  static Result<std::unique_ptr<Virtqueue>> Start(GuestMemory& memory, uint64_t& next_fetch_counter,
                                                  const Options& options);
  // Requires IsDrained. Returns the next available index. The queue can only be destroyed
  // afterwards.
  uint16_t Stop();

  // Must follow every change of the memory's regions. After a failure the queue can only be
  // destroyed.
  Status MapRings(const vhost_vring_addr& addresses);

  void SetFetchMode(FetchMode mode) { fetch_mode_ = mode; }
  bool CanFetch() const {
    if (has_failed_ || is_awaiting_pages_ || fetch_mode_ == FetchMode::kNone) return false;
    if (fetch_mode_ == FetchMode::kBacklog) return HasBacklog();
    return fetch_mode_ == FetchMode::kAll ? HasUnfetchedRequests() : !recovered_requests_.empty();
  }
  // The backlog is the unfetched requests as of the last MarkBacklog.
  void MarkBacklog();
  bool HasBacklog() const { return backlog_count_ > 0 && !has_failed_ && HasUnfetchedRequests(); }
  // True while Fetch has yet to return a request that a previous back end left unfinished.
  bool HasRecoveredRequests() const { return !recovered_requests_.empty() && !has_failed_; }
  // Requires HasRecoveredRequests. Returns the counter of the one that Fetch returns next.
  uint64_t GetRecoveredCounter() const { return recovered_requests_.front().counter; }
  // Requires CanFetch. The chain has a writable byte. With kUnavailable, a page is missing and the
  // request stays in the queue. Another error makes the queue fail.
  Status Fetch(DescriptorChain& chain);
  // A queue that has met a missing page fetches nothing until this call.
  void RetryMissingPages();
  void Complete(uint16_t head, uint32_t written_size);
  bool HasCompletions() const { return !completed_heads_.empty(); }
  uint16_t GetUsedIndex() const { return published_index_; }
  // Makes the completions visible. Returns whether the guest asked for an interrupt.
  bool Publish();
  // Whether a request has been fetched and not published.
  bool HasFetchedRequests() const { return fetched_count_ > 0; }
  uint16_t GetNextAvailableIndex() const { return next_available_index_; }
  // True if every request that this or a previous back end fetched has been published.
  bool IsDrained() const { return fetched_count_ == 0 && !HasRecoveredRequests(); }

  // After enabling, check CanFetch: the guest may have added a request without a kick.
  void SetKicksEnabled(bool is_enabled);

 private:
  Virtqueue(GuestMemory& memory, uint64_t& next_fetch_counter, const Options& options);

  bool HasUnfetchedRequests() const {
    return !recovered_requests_.empty() ||
           (has_ring_pages_ && LoadShared(available_->idx) != next_available_index_);
  }
  size_t GetAvailableRingSize() const;
  size_t GetUsedRingSize() const;
  Status RecoverRequests();
  Status FetchChain(DescriptorChain& chain);
  // Stores to a field of the used ring, and logs that.
  template <typename T>
  void StoreUsed(T& field, std::type_identity_t<T> value);

  GuestMemory& memory_;
  uint64_t& next_fetch_counter_;
  const uint16_t size_;
  const bool has_event_index_;
  std::optional<InflightTable> inflight_;

  vring_desc* descriptors_ = nullptr;
  vring_avail* available_ = nullptr;
  vring_used* used_ = nullptr;
  std::optional<uint64_t> used_log_address_;

  uint16_t next_available_index_;
  uint16_t known_available_index_;  // The ring's index when it was last validated.
  uint16_t published_index_ = 0;
  FetchMode fetch_mode_ = FetchMode::kNone;
  bool has_failed_ = false;
  // Without it, only the used ring's flags and index are accessed. QEMU has read their page.
  bool has_ring_pages_ = false;
  bool is_awaiting_pages_ = false;  // Of the rings, or of the next request.
  std::deque<InflightTable::Request> recovered_requests_;
  size_t backlog_count_ = 0;  // Includes recovered_requests_.
  std::vector<uint16_t> completed_heads_;
  std::vector<bool> is_in_flight_;  // By head: it is fetched and not published.
  size_t fetched_count_ = 0;        // Includes completed_heads_.
};

}  // namespace walbd::vhost_user
