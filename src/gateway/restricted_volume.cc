#include "gateway/restricted_volume.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// At a high rate, one wakeup admits several requests.
constexpr Duration kMinTimerDelay = 200us;
constexpr Duration kHoldPollInterval = 2ms;

bool IsCancelled(const RestrictedVolume::ClientView* client) {
  return client != nullptr && client->IsCancelled();
}

auto MakeCancellationError() {
  return MakeError(ErrorCode::kUnavailable, "the connection closed while the request was queued");
}

}  // namespace

RestrictedVolume::RestrictedVolume(EventLoop& loop, Volume& volume, const RateLimitBuckets& buckets)
    : loop_(loop),
      volume_(volume),
      request_bucket_(buckets.requests),
      byte_bucket_(buckets.bytes),
      submit_timer_(loop, [this] { SubmitAdmittedRequests(); }) {}

void RestrictedVolume::ApplySettings(const VolumeSettings& settings) {
  request_bucket_.SetLimit(settings.request_limit, loop_.GetTime());
  byte_bucket_.SetLimit(settings.byte_limit, loop_.GetTime());
  is_read_only_ = settings.is_read_only;
  is_restricted_ = is_read_only_ || request_bucket_.IsLimited() || byte_bucket_.IsLimited();
  if (!queue_.empty()) submit_timer_.Start(Duration::zero());
}

void RestrictedVolume::SetLimitsSuspended(bool is_suspended) {
  are_limits_suspended_ = is_suspended;
  if (is_suspended && !queue_.empty()) submit_timer_.Start(Duration::zero());
}

void RestrictedVolume::Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) {
  ReadForClient(nullptr, offset, size, std::move(done));
}

void RestrictedVolume::ReadForClient(const ClientView* client, uint64_t offset, uint64_t size,
                                     Callback<Result<BufferList>> done) {
  if (!MustQueue()) return volume_.Read(offset, size, std::move(done));
  Enqueue(
      size,
      [this, client, offset, size, done = std::move(done)]() mutable {
        if (IsCancelled(client)) return done(MakeCancellationError());
        volume_.Read(offset, size, std::move(done));
      },
      client);
}

void RestrictedVolume::Write(uint64_t offset, Buffer data, Callback<Status> done) {
  WriteForClient(nullptr, offset, std::move(data), std::move(done));
}

void RestrictedVolume::WriteForClient(const ClientView* client, uint64_t offset, Buffer data,
                                      Callback<Status> done) {
  if (!MustQueue()) return volume_.Write(offset, std::move(data), std::move(done));
  const uint64_t size = data.size();
  Enqueue(
      size,
      [this, client, offset, data = std::move(data), done = std::move(done)]() mutable {
        if (!RejectIfForbidden(client, done))
          volume_.Write(offset, std::move(data), std::move(done));
      },
      client, /*is_write=*/true);
}

void RestrictedVolume::WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) {
  WriteZeroesForClient(nullptr, offset, size, std::move(done));
}

void RestrictedVolume::WriteZeroesForClient(const ClientView* client, uint64_t offset,
                                            uint64_t size, Callback<Status> done) {
  if (!MustQueue()) return volume_.WriteZeroes(offset, size, std::move(done));
  Enqueue(
      0,
      [this, client, offset, size, done = std::move(done)]() mutable {
        if (!RejectIfForbidden(client, done)) volume_.WriteZeroes(offset, size, std::move(done));
      },
      client, /*is_write=*/true);
}

void RestrictedVolume::GetAllocation(uint64_t offset, uint64_t size,
                                     Callback<std::vector<AllocationExtent>> done) {
  GetAllocationForClient(nullptr, offset, size, std::move(done));
}

void RestrictedVolume::GetAllocationForClient(const ClientView* client, uint64_t offset,
                                              uint64_t size,
                                              Callback<std::vector<AllocationExtent>> done) {
  if (!MustQueue()) return volume_.GetAllocation(offset, size, std::move(done));
  Enqueue(
      0,
      [this, client, offset, size, done = std::move(done)]() mutable {
        if (IsCancelled(client)) return done({{.size = size, .is_hole = false}});
        volume_.GetAllocation(offset, size, std::move(done));
      },
      client);
}

void RestrictedVolume::Enqueue(uint64_t payload_bytes, Callback<> submit, const ClientView* client,
                               bool is_write) {
  if (queue_.empty()) submit_timer_.Defer();
  queue_.push_back({payload_bytes, std::move(submit), client, is_write});
}

void RestrictedVolume::CancelRequests(const ClientView& client) {
  std::vector<QueuedRequest> cancelled_requests;
  for (QueuedRequest& request : std::exchange(queue_, {})) {
    request.client == &client ? cancelled_requests.push_back(std::move(request))
                              : queue_.push_back(std::move(request));
  }
  for (QueuedRequest& request : cancelled_requests) request.submit();
}

void RestrictedVolume::SubmitAdmittedRequests() {
  if (IsHeld()) return submit_timer_.Start(kHoldPollInterval);
  const TimePoint now = loop_.GetTime();
  // The callback of a rejected write may queue another request, which waits for the next run.
  for (size_t remaining_count = queue_.size(); !queue_.empty(); --remaining_count) {
    const Duration delay =
        are_limits_suspended_ ? Duration::zero()
                              : std::max(request_bucket_.GetDelay(now), byte_bucket_.GetDelay(now));
    if (delay > Duration::zero() || remaining_count == 0) {
      submit_timer_.Start(std::max(delay, kMinTimerDelay));
      return;
    }
    QueuedRequest request = std::move(queue_.front());
    queue_.pop_front();
    if (!request.is_write || request.client == nullptr || !request.client->IsRevoked()) {
      request_bucket_.Take(1, now);
      byte_bucket_.Take(request.payload_bytes, now);
    }
    request.submit();
  }
}

bool RestrictedVolume::RejectIfForbidden(const ClientView* client, Callback<Status>& done) const {
  if (IsCancelled(client)) {
    done(MakeCancellationError());
    return true;
  }
  if (client != nullptr && client->IsRevoked()) {
    done(MakeError(ErrorCode::kPermissionDenied, "the client's certificate is revoked"));
    return true;
  }
  if (is_read_only_) done(MakeError(ErrorCode::kReadOnly, "the volume is read-only"));
  return is_read_only_;
}

}  // namespace walbd
