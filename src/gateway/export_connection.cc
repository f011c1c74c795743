#include "gateway/export_connection.h"

#include <algorithm>
#include <array>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kSlowRequestReportInterval = 10s;
// By ExportConnection::RequestKind.
constexpr std::array kKindNames = {"", "read", "write", "zeroing", "block status"};

// Callbacks, log entries and message headers.
constexpr uint64_t kRequestOverheadBytes = kKiB;

// The writer holds a whole block for a partial first or last one.
uint64_t GetMemoryCost(uint64_t offset, uint32_t payload_size) {
  const bool is_aligned = offset % kBlockSize == 0 && payload_size % kBlockSize == 0;
  return kRequestOverheadBytes + payload_size + (is_aligned ? 0 : 2 * kBlockSize);
}

}  // namespace

ExportConnection::ExportConnection(const Context& context)
    : context_(context), slow_request_timer_(context.loop, [this] { ReportSlowRequest(); }) {}

ExportConnection::~ExportConnection() {
  context_.meter.OnRequestsEnded(GetOutstandingCount());
  context_.memory.Release(reserved_bytes_ + GetChargedBytes());
}

void ExportConnection::Close() {
  if (std::exchange(is_closed_, true)) return;
  CloseTransport();
  ReleaseReservation();
  SetUnsentBytes(0);
  context_.owner.OnConnectionStateChanged();
}

bool ExportConnection::HasOutstandingWrite() const {
  return std::ranges::any_of(requests_, [](const Request& request) {
    return request.kind == RequestKind::kWrite || request.kind == RequestKind::kZeroing;
  });
}

std::optional<uint32_t> ExportConnection::ReserveMemory(uint64_t offset, uint32_t payload_size,
                                                        bool may_split) {
  ReleaseReservation();
  const auto get_part_size = [&](uint32_t max_size) -> uint32_t {
    return may_split && payload_size > max_size ? max_size - offset % kBlockSize : payload_size;
  };
  uint32_t size = payload_size;
  if (!context_.memory.TryCharge(GetMemoryCost(offset, size))) {
    GetLoop().CountEvent("gateway.memory_budget_exhausted");
    if (GetChargedBytes() > 0) return std::nullopt;
    size = get_part_size(kMaxPartSize);
    if (!context_.memory.TryCharge(GetMemoryCost(offset, size))) {
      size = get_part_size(kMinPartSize);
      context_.memory.Charge(GetMemoryCost(offset, size));
    }
  }
  reserved_bytes_ = GetMemoryCost(offset, size);
  return size;
}

void ExportConnection::SetUnsentBytes(uint64_t unsent_bytes) {
  const uint64_t previous_bytes = std::exchange(unsent_bytes_, unsent_bytes);
  unsent_bytes > previous_bytes ? context_.memory.Charge(unsent_bytes - previous_bytes)
                                : context_.memory.Release(previous_bytes - unsent_bytes);
}

size_t ExportConnection::AddRequest(const Request& request) {
  context_.meter.OnRequestStarted();
  if (free_indexes_.empty()) {
    free_indexes_.push_back(requests_.size());
    requests_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  requests_[index] = request;
  requests_[index].start_time = context_.loop.GetTime();
  requests_[index].charged_bytes = reserved_bytes_;
  outstanding_charged_bytes_ += std::exchange(reserved_bytes_, 0);
  outstanding_memory_bytes_ += request.memory_bytes;
  if (!slow_request_timer_.IsPending()) slow_request_timer_.Start(kSlowRequestThreshold);
  return index;
}

ExportConnection::Request ExportConnection::RemoveRequest(size_t index) {
  const Request request = requests_[index];
  WALBD_CHECK(request.kind != RequestKind::kUnused);
  requests_[index].kind = RequestKind::kUnused;
  free_indexes_.push_back(index);
  outstanding_memory_bytes_ -= request.memory_bytes;
  outstanding_charged_bytes_ -= request.charged_bytes;
  context_.memory.Release(request.charged_bytes);
  const Duration latency = context_.loop.GetTime() - request.start_time;
  context_.meter.OnRequestsEnded(1);
  ClientTotals& totals = context_.meter.GetIntervalTotals();
  if (request.kind == RequestKind::kWrite) totals.writes.Record(request.size, latency);
  if (request.kind == RequestKind::kRead) totals.reads.Record(request.size, latency);
  if (is_closed_ && GetOutstandingCount() == 0) context_.owner.OnConnectionStateChanged();
  return request;
}

bool ExportConnection::HasRequestOlderThan(TimePoint time) const {
  return GetOutstandingCount() > 0 && std::ranges::any_of(requests_, [&](const Request& request) {
           return request.kind != RequestKind::kUnused && request.start_time < time;
         });
}

void ExportConnection::ReportSlowRequest() {
  if (GetOutstandingCount() == 0) return;
  const Request& oldest = *std::ranges::min_element(requests_, {}, [](const Request& request) {
    return request.kind == RequestKind::kUnused ? TimePoint::max() : request.start_time;
  });
  const Duration age = context_.loop.GetTime() - oldest.start_time;
  if (age < kSlowRequestThreshold) {
    slow_request_timer_.Start(kSlowRequestThreshold - age);
    return;
  }
  context_.owner.OnSlowRequest(
      fmt::format("{} of {} bytes at offset {} has waited {} ms, the oldest of {} outstanding",
                  kKindNames.at(std::to_underlying(oldest.kind)), oldest.size, oldest.offset,
                  age / 1ms, GetOutstandingCount()));
  slow_request_timer_.Start(kSlowRequestReportInterval);
}

}  // namespace walbd
