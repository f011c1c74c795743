#include "gateway/export_connection.h"

#include <algorithm>
#include <array>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kSlowRequestReportInterval = 10s;
// By ExportConnection::RequestKind.
constexpr std::array kKindNames = {"", "read", "write", "zeroing", "block status"};

}  // namespace

ExportConnection::ExportConnection(const Context& context)
    : context_(context), slow_request_timer_(context.loop, [this] { ReportSlowRequest(); }) {}

void ExportConnection::Close() {
  if (std::exchange(is_closed_, true)) return;
  CloseTransport();
  context_.owner.OnConnectionStateChanged();
}

bool ExportConnection::HasOutstandingWrite() const {
  return std::ranges::any_of(requests_, [](const Request& request) {
    return request.kind == RequestKind::kWrite || request.kind == RequestKind::kZeroing;
  });
}

size_t ExportConnection::AddRequest(const Request& request) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(requests_.size());
    requests_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  requests_[index] = request;
  requests_[index].start_time = context_.loop.GetTime();
  outstanding_memory_bytes_ += request.memory_bytes;
  context_.meter.OnRequestStarted();
  if (!slow_request_timer_.IsPending()) slow_request_timer_.Start(kSlowRequestThreshold);
  return index;
}

ExportConnection::Request ExportConnection::RemoveRequest(size_t index) {
  const Request request = requests_[index];
  WALBD_CHECK(request.kind != RequestKind::kUnused);
  requests_[index].kind = RequestKind::kUnused;
  free_indexes_.push_back(index);
  outstanding_memory_bytes_ -= request.memory_bytes;
  const Duration latency = context_.loop.GetTime() - request.start_time;
  ClientTotals& totals = context_.meter.GetIntervalTotals();
  if (request.kind == RequestKind::kWrite) totals.writes.Record(request.size, latency);
  if (request.kind == RequestKind::kRead) totals.reads.Record(request.size, latency);
  if (is_closed_ && GetOutstandingCount() == 0) context_.owner.OnConnectionStateChanged();
  return request;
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
