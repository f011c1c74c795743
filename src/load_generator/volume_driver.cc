#include "load_generator/volume_driver.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "io/clock.h"

namespace walbd::bench {
namespace {

// Prefill and read-back shrink their requests so that all volumes together stay near this.
constexpr uint64_t kScanBytesInFlight = 32 * kMiB;
constexpr uint64_t kMaxSampleCount = 4096;  // In the read-back of a filled volume.

uint64_t GetScanRequestSize(size_t volume_count) {
  return std::clamp(std::bit_floor(kScanBytesInFlight / kScanDepth / volume_count), 16 * kKiB,
                    256 * kKiB);
}

}  // namespace

VolumeDriver::VolumeDriver(RunState& run, ThreadState& thread, const Target& target,
                           uint64_t volume_index)
    : run_(run),
      thread_(thread),
      target_(target),
      volume_index_(volume_index),
      client_(target.create_client(thread.poller, *this)) {}

void VolumeDriver::AllocateState() {
  const Workload& workload = run_.workload;
  checker_ = std::make_unique<VolumeChecker>(workload, run_.generator, target_, volume_index_,
                                             span_bytes_);
  offsets_ = std::make_unique<OffsetGenerator>(workload, span_bytes_ / workload.block_size);
}

void VolumeDriver::BeginPhase(TimePoint now) {
  last_progress_time_ = now;
  has_timer_ = false;
  if (rate_ > 0) next_arrival_time_ = now + DrawInterarrivalTime();
  const double passes = run_.phase == Phase::kPrefill ? run_.workload.prefill_passes : 1;
  scanned_bytes_ = 0;
  scan_total_bytes_ = static_cast<uint64_t>(static_cast<double>(span_bytes_) * passes);
}

bool VolumeDriver::IsPhaseComplete(TimePoint now) const {
  if (GetInFlightCount() > 0) return false;
  if (now >= run_.phase_end.load()) return true;
  if (run_.phase == Phase::kConnect) return span_bytes_ > 0;
  return run_.phase != Phase::kLoad && scanned_bytes_ >= scan_total_bytes_;
}

double VolumeDriver::EstimateUnsentRequestCount(TimePoint end) const {
  if (run_.workload.rate == 0 || next_arrival_time_ >= end) return 0;
  return ToSeconds(end - next_arrival_time_) * rate_;
}

void VolumeDriver::OnTick(TimePoint now) {
  if (connection_state_ == ConnectionState::kDisconnected && now >= next_connect_time_) {
    connection_state_ = ConnectionState::kConnecting;
    next_connect_time_ = now + connect_backoff_.TakeDelay();
    client_->Connect();
  }
  const bool is_connected = connection_state_ == ConnectionState::kConnected;
  const bool is_waiting = GetInFlightCount() > 0 || span_bytes_ == 0;
  if (is_waiting && now - last_progress_time_ > ToDuration(run_.workload.timeout_seconds)) {
    const std::string& cause = last_connection_error_.message;
    OnFailed({ErrorCode::kTimeout,
              fmt::format("no reply within --timeout {} s{}", run_.workload.timeout_seconds,
                          is_connected || cause.empty() ? "" : ": " + cause)});
    return;
  }
  IssueRequests(now);
  if (is_connected) client_->SendQueued();
}

void VolumeDriver::OnTimer(TimePoint now) {
  has_timer_ = false;
  IssueRequests(now);
  if (connection_state_ == ConnectionState::kConnected) client_->SendQueued();
}

void VolumeDriver::OnConnected(uint64_t size_bytes) {
  connection_state_ = ConnectionState::kConnected;
  connect_backoff_.Reset();
  const Workload& workload = run_.workload;
  if (span_bytes_ == 0) {
    const uint64_t required_bytes = std::max(workload.span_bytes, workload.block_size);
    if (size_bytes < required_bytes) {
      OnFailed({ErrorCode::kInvalidArgument,
                fmt::format("its size of {} bytes is below the {} of --span or --block-size",
                            size_bytes, required_bytes)});
      return;
    }
    const uint64_t span_bytes = workload.span_bytes == 0 ? size_bytes : required_bytes;
    span_bytes_ = span_bytes / workload.block_size * workload.block_size;
    return;
  }
  ++thread_.statistics.reconnect_count;
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].is_in_flight) QueueRequest(slot);
  }
}

void VolumeDriver::OnCompleted(uint32_t slot_index, ByteSpan data) {
  const TimePoint now = ReadClock();
  Slot& slot = slots_[slot_index];
  checker_->CompleteRequest(slot.request, data, thread_.statistics);
  ++thread_.completed_request_count;
  thread_.completed_bytes += slot.request.range.size;
  if (run_.phase == Phase::kLoad && now >= run_.measurement_start) RecordCompletion(slot, now);
  last_progress_time_ = now;
  slot.is_in_flight = false;
  free_slots_.push_back(slot_index);
  IssueRequests(now);
}

void VolumeDriver::OnDisconnected(Error error) {
  connection_state_ = ConnectionState::kDisconnected;
  // The first connection is retried only while the server's listen queue is full.
  if (span_bytes_ == 0 && error.code != ErrorCode::kUnavailable) {
    OnFailed(std::move(error));
    return;
  }
  last_connection_error_ = std::move(error);
}

void VolumeDriver::OnFailed(Error error) {
  if (thread_.status) thread_.status = MakeError(error.code, "{}: {}", target_.name, error.message);
  run_.is_aborted = true;
}

void VolumeDriver::IssueRequests(TimePoint now) {
  if (run_.phase == Phase::kConnect || now >= run_.phase_end.load()) return;
  if (run_.phase == Phase::kLoad) {
    IssueLoadRequests(now);
  } else if (run_.workload.is_filled) {
    IssueSampleReads(now);
  } else {
    IssueScanRequests(now);
  }
}

void VolumeDriver::IssueScanRequests(TimePoint now) {
  while (GetInFlightCount() < kScanDepth && scanned_bytes_ < scan_total_bytes_) {
    const uint64_t offset = scanned_bytes_ % span_bytes_;
    const uint64_t size = std::min(GetScanRequestSize(run_.volume_count), span_bytes_ - offset);
    scanned_bytes_ += size;
    StartRequest({.offset = offset, .size = size}, run_.phase == Phase::kReadBack, now, now);
  }
}

void VolumeDriver::IssueSampleReads(TimePoint now) {
  const uint64_t size = run_.workload.GetUnitSize();
  while (GetInFlightCount() < kScanDepth && scanned_bytes_ < scan_total_bytes_) {
    const std::optional<uint64_t> offset = checker_->FindWrittenOffset(scanned_bytes_);
    scanned_bytes_ = offset.value_or(span_bytes_) + std::max(size, span_bytes_ / kMaxSampleCount);
    if (offset) StartRequest({.offset = *offset, .size = size}, /*is_read=*/true, now, now);
  }
}

void VolumeDriver::IssueLoadRequests(TimePoint now) {
  while (GetInFlightCount() < run_.workload.depth) {
    const std::optional<TimePoint> intended_time = TakeDueRequest(now);
    if (!intended_time) {
      if (!std::exchange(has_timer_, true)) thread_.timers.push({next_arrival_time_, this});
      return;
    }
    const bool is_read =
        std::bernoulli_distribution(run_.workload.read_percent / 100)(thread_.random);
    StartRequest(offsets_->DrawRange(thread_.random, is_read), is_read, *intended_time, now);
  }
}

std::optional<TimePoint> VolumeDriver::TakeDueRequest(TimePoint now) {
  if (run_.workload.GetPacedRate() == 0) return now;
  if (next_arrival_time_ > now) return IsBursting(now) ? std::optional(now) : std::nullopt;
  const TimePoint arrival_time = next_arrival_time_;
  next_arrival_time_ += DrawInterarrivalTime();
  if (run_.workload.rate > 0) return arrival_time;
  // A closed loop accumulates no backlog.
  next_arrival_time_ = std::max(next_arrival_time_, now);
  return now;
}

Duration VolumeDriver::DrawInterarrivalTime() {
  constexpr double kMaxSeconds = 1e8;  // Keeps the sum with a time point in range.
  return ToDuration(std::min(std::exponential_distribution(rate_)(thread_.random), kMaxSeconds));
}

bool VolumeDriver::IsBursting(TimePoint now) const {
  const Workload& workload = run_.workload;
  if (workload.burst_volume_count == 0) return false;
  const auto period_index =
      static_cast<uint64_t>(now.time_since_epoch() / std::chrono::milliseconds(workload.burst_ms));
  return (volume_index_ + (period_index * workload.burst_volume_count)) % run_.volume_count <
         workload.burst_volume_count;
}

void VolumeDriver::StartRequest(ByteRange range, bool is_read, TimePoint intended_time,
                                TimePoint now) {
  if (GetInFlightCount() == 0) last_progress_time_ = now;
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {.request = {.range = range, .is_read = is_read},
                  .intended_time = intended_time,
                  .is_in_flight = true};
  checker_->BeginRequest(slots_[slot].request);
  if (connection_state_ == ConnectionState::kConnected) QueueRequest(slot);
}

void VolumeDriver::QueueRequest(uint32_t slot) {
  const Request& request = slots_[slot].request;
  if (request.is_read) {
    client_->QueueRead(slot, request.range);
  } else {
    checker_->GeneratePayload(request, client_->QueueWrite(slot, request.range));
  }
}

void VolumeDriver::RecordCompletion(const Slot& slot, TimePoint now) {
  Statistics& statistics = thread_.statistics;
  OperationStatistics& operation = slot.request.is_read ? statistics.reads : statistics.writes;
  Window& window = statistics.GetWindow(now - run_.measurement_start);
  const Duration latency = now - slot.intended_time;
  operation.latency.Record(latency);
  window.max_latency = std::max(window.max_latency, latency);
  window.longest_stall = std::max(window.longest_stall, now - last_progress_time_);
  if (now >= run_.phase_end.load()) return;
  ++operation.request_count;
  operation.byte_count += slot.request.range.size;
  ++(slot.request.is_read ? window.read_count : window.write_count);
}

}  // namespace walbd::bench
