#pragma once

// Rates and latencies, for `walbd top` and the metrics. The engine uses them only to pace
// background work.

#include <cstdint>
#include <string>
#include <vector>

#include "base/duration_histogram.h"
#include "protocol/status.h"

namespace walbd {

// Completed requests of one kind.
struct RequestTotals {
  uint64_t byte_count = 0;
  DurationHistogram latency;

  void Record(uint64_t size_bytes, Duration duration) {
    byte_count += size_bytes;
    latency.Record(duration);
  }
  RequestTotals& operator+=(const RequestTotals& other) {
    byte_count += other.byte_count;
    latency += other.latency;
    return *this;
  }
  static void VisitFields(auto& self, auto& visit) { visit(self.byte_count, self.latency); }
};

// What a volume's clients saw during one interval. While the volume has requests, its writer sends
// this to each member once every kInterval, with no reply.
struct VolumeActivity {
  static constexpr Duration kInterval = 1s;

  uint64_t interval_ns = 0;
  RequestTotals reads;
  RequestTotals writes;
  uint64_t outstanding_count = 0;  // At the end of the interval.
  uint64_t lag_entry_count = 0;    // See Writer::CountLaggingEntries.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.interval_ns, self.reads, self.writes, self.outstanding_count, self.lag_entry_count);
  }
};

struct ActiveVolume {
  std::string name;
  std::string owner_name;
  uint64_t age_ns = 0;  // Since `activity` arrived.
  VolumeActivity activity;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.name, self.owner_name, self.age_ns, self.activity);
  }
};

// One sample of a store. Rates are differences between samples with the same `boot_count`.
struct StoreActivity {
  uint64_t boot_count = 0;
  uint64_t time_ns = 0;  // Of the store's monotonic clock.
  uint64_t thread_busy_ns = 0;
  StoreStatistics statistics;
  DurationHistogram journal_write_latency;
  RequestTotals client_reads;
  std::vector<ActiveVolume> volumes;  // Those with a recent VolumeActivity.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.boot_count, self.time_ns, self.thread_busy_ns, self.statistics,
          self.journal_write_latency, self.client_reads, self.volumes);
  }
};

// Each is descending: by request rate, by byte rate, or by mean latency.
enum class VolumeOrder : uint8_t { kRequests, kBytes, kLatency, kLast = kLatency };

struct GetActivityRequest {
  using Reply = StoreActivity;
  VolumeOrder order = VolumeOrder::kRequests;
  uint32_t max_volume_count = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.order, self.max_volume_count); }
};

// Sorts `volumes` and keeps the first ones. The result for a cluster is a subset of its stores'.
void SelectVolumes(const GetActivityRequest& request, std::vector<ActiveVolume>& volumes);

}  // namespace walbd
