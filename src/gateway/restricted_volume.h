#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "gateway/token_bucket.h"
#include "io/event_loop.h"
#include "protocol/volume_settings.h"
#include "writer/volume.h"

namespace walbd {

// Applies a volume's rate limits and read-only setting to the requests of all its connections.
// Requests wait in one queue, in order of arrival, which the callers bound. Without a restriction
// they pass straight through. Writes to a read-only volume fail with kReadOnly.
class RestrictedVolume final : public Volume {
 public:
  // `volume` outlives it.
  RestrictedVolume(EventLoop& loop, Volume& volume);

  // Also applies to the queued requests.
  void ApplySettings(const VolumeSettings& settings);
  size_t GetQueuedCount() const { return queue_.size(); }

  uint64_t GetSize() const override { return volume_.GetSize(); }
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override;
  void Write(uint64_t offset, Buffer data, Callback<Status> done) override;
  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override;
  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override;
  void ReportMigrationStep(MigrationStep step) override { volume_.ReportMigrationStep(step); }

 private:
  struct QueuedRequest {
    uint64_t payload_bytes = 0;
    Callback<> submit;
  };

  bool MustQueue() const { return is_restricted_ || !queue_.empty(); }
  void Enqueue(uint64_t payload_bytes, Callback<> submit);
  void SubmitAdmittedRequests();
  // Fails the write and returns true if the volume is read-only.
  bool RejectIfReadOnly(Callback<Status>& done) const;

  EventLoop& loop_;
  Volume& volume_;
  bool is_read_only_ = false;
  bool is_restricted_ = false;
  TokenBucket request_bucket_;
  TokenBucket byte_bucket_;
  std::deque<QueuedRequest> queue_;
  Timer submit_timer_;
};

}  // namespace walbd
