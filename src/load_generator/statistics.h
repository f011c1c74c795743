#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"

namespace walbd::bench {

// A log-linear histogram of durations. A percentile is at most 0.8% above the exact value.
class LatencyHistogram {
 public:
  LatencyHistogram();

  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);

  // These return 0 for an empty histogram.
  Duration GetMean() const;
  Duration GetPercentile(double percent) const;
  Duration GetMaximum() const { return maximum_; }

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t sample_count_ = 0;
  double total_ns_ = 0;
  Duration maximum_{};
};

// Reads or writes that completed during the measurement.
struct OperationStatistics {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  LatencyHistogram latency;  // Includes the requests that were in flight at the end.

  void Merge(const OperationStatistics& other);
};

inline constexpr Duration kWindowDuration = 100ms;

// The requests that completed in one kWindowDuration of the measurement.
struct Window {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  Duration max_latency{};
  // The longest time for which one volume had requests in flight and completed none.
  Duration longest_stall{};
};

struct Statistics {
  OperationStatistics reads;
  OperationStatistics writes;
  std::vector<Window> windows;      // It extends past the measurement to the last completion.
  double unsent_request_count = 0;  // Due in an open loop, and not sent by the end. An estimate.

  // Totals over all phases.
  uint64_t verified_unit_count = 0;
  uint64_t unverified_unit_count = 0;  // Their contents predate the run and are unknown.
  uint64_t mismatch_count = 0;
  uint64_t reconnect_count = 0;
  std::string first_mismatch;

  Window& GetWindow(Duration since_measurement_start);
  Duration GetLongestStall() const;
  void Merge(const Statistics& other);
};

}  // namespace walbd::bench
