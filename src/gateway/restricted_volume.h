#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "gateway/rate_limit_cache.h"
#include "io/event_loop.h"
#include "protocol/volume_settings.h"
#include "writer/volume.h"

namespace walbd {

// Applies a volume's rate limits and read-only setting to the requests of all its connections.
// Requests wait in one queue, in order of arrival, which the callers bound. Without a restriction
// they pass straight through. Writes to a read-only volume fail with kReadOnly.
class RestrictedVolume final : public Volume {
 public:
  // The volume as one client sees it. It outlives its outstanding requests.
  class ClientView final : public Volume {
   public:
    // `write_volume` takes the writes: `volume` itself, or a read-only one that fails them.
    ClientView(RestrictedVolume& volume, RestrictedVolume& write_volume)
        : volume_(volume), write_volume_(write_volume) {}

    // A queued write fails with kPermissionDenied if `is_revoked` is true when it leaves the queue.
    void SetRevocationCheck(std::function<bool()> is_revoked) {
      is_revoked_ = std::move(is_revoked);
    }
    bool IsRevoked() const { return is_revoked_ && is_revoked_(); }
    // Completes the client's requests in the queue of `volume` inside this call, without running
    // them or charging the rate limits. Reads and writes fail. No request may follow.
    void CancelQueuedRequests() {
      if (!std::exchange(is_cancelled_, true)) volume_.CancelRequests(*this);
    }
    bool IsCancelled() const { return is_cancelled_; }

    uint64_t GetSize() const override { return volume_.GetSize(); }
    bool PollSize(TimePoint time) override { return volume_.PollSize(time); }
    void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override {
      volume_.ReadForClient(this, offset, size, std::move(done));
    }
    void Write(uint64_t offset, Buffer data, Callback<Status> done) override {
      write_volume_.WriteForClient(this, offset, std::move(data), std::move(done));
    }
    void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override {
      write_volume_.WriteZeroesForClient(this, offset, size, std::move(done));
    }
    void GetAllocation(uint64_t offset, uint64_t size,
                       Callback<std::vector<AllocationExtent>> done) override {
      volume_.GetAllocationForClient(this, offset, size, std::move(done));
    }
    void GetChanges(uint64_t base_snapshot_id, uint64_t offset, uint64_t size,
                    Callback<Result<std::vector<AllocationExtent>>> done) override {
      volume_.volume_.GetChanges(base_snapshot_id, offset, size, std::move(done));
    }

   private:
    RestrictedVolume& volume_;
    RestrictedVolume& write_volume_;
    std::function<bool()> is_revoked_;
    bool is_cancelled_ = false;
  };

  // `volume` outlives it. `buckets` are those of the volume's previous session.
  RestrictedVolume(EventLoop& loop, Volume& volume, const RateLimitBuckets& buckets = {});

  // Also applies to the queued requests.
  void ApplySettings(const VolumeSettings& settings);
  // Requests stay in the queue while `is_held` returns true. It may be null.
  void SetHoldCondition(std::function<bool()> is_held) { is_held_ = std::move(is_held); }
  // While `is_suspended`, no request waits for a rate limit. Their cost delays later requests.
  void SetLimitsSuspended(bool is_suspended);
  size_t GetQueuedCount() const { return queue_.size(); }
  RateLimitBuckets GetBuckets() const { return {request_bucket_, byte_bucket_}; }

  uint64_t GetSize() const override { return volume_.GetSize(); }
  bool PollSize(TimePoint time) override { return volume_.PollSize(time); }
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override;
  void Write(uint64_t offset, Buffer data, Callback<Status> done) override;
  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override;
  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override;

 private:
  struct QueuedRequest {
    uint64_t payload_bytes = 0;
    Callback<> submit;
    const ClientView* client = nullptr;
    bool is_write = false;
  };

  bool IsHeld() const { return is_held_ && is_held_(); }
  bool MustQueue() const { return is_restricted_ || !queue_.empty() || IsHeld(); }
  // `client` may be null in all of these.
  void ReadForClient(const ClientView* client, uint64_t offset, uint64_t size,
                     Callback<Result<BufferList>> done);
  void GetAllocationForClient(const ClientView* client, uint64_t offset, uint64_t size,
                              Callback<std::vector<AllocationExtent>> done);
  void WriteForClient(const ClientView* client, uint64_t offset, Buffer data,
                      Callback<Status> done);
  void WriteZeroesForClient(const ClientView* client, uint64_t offset, uint64_t size,
                            Callback<Status> done);
  void Enqueue(uint64_t payload_bytes, Callback<> submit, const ClientView* client,
               bool is_write = false);
  void CancelRequests(const ClientView& client);
  void SubmitAdmittedRequests();
  // Fails the write and returns true if the volume is read-only or `client` is revoked or
  // cancelled.
  bool RejectIfForbidden(const ClientView* client, Callback<Status>& done) const;

  EventLoop& loop_;
  Volume& volume_;
  std::function<bool()> is_held_;
  bool is_read_only_ = false;
  bool is_restricted_ = false;
  bool are_limits_suspended_ = false;
  TokenBucket request_bucket_;
  TokenBucket byte_bucket_;
  std::deque<QueuedRequest> queue_;
  Timer submit_timer_;
};

}  // namespace walbd
