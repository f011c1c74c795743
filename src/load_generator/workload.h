#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace walbd::bench {

inline constexpr uint64_t kSectorSize = 512;
// The requests per volume that prefill and read-back keep in flight.
inline constexpr uint32_t kScanDepth = 8;
inline constexpr double kMaxRate = 1e9;
inline constexpr double kMinDurationSeconds = 0.1;
inline constexpr double kMaxDurationSeconds = 1e6;

enum class Pattern : uint8_t {
  kUniform,
  kZipf,
  kSequential,
  kAppend,  // Each write appends a record to a log and rewrites the blocks that the record touches.
  kHotBlock,  // Every request addresses block 0.
};

// Maps the command-line name of each pattern to its value.
std::map<std::string, Pattern> GetPatternsByName();

// One of several measurements in a run. Its fields replace those of the Workload.
struct Step {
  double rate = 0;
  double warmup_seconds = 0;
  double duration_seconds = 0;
};

// Parses a line "RATE WARMUP DURATION".
Result<Step> ParseStep(const std::string& line);

// The parameters of one run. docs/benchmarking.md describes each of them.
struct Workload {
  Pattern pattern = Pattern::kUniform;
  double zipf_exponent = 1.1;
  uint64_t block_size = kBlockSize;
  uint64_t record_size = 600;
  uint64_t span_bytes = 0;  // 0 for the whole volume.
  double read_percent = 0;
  uint32_t depth = 32;  // Per volume.

  double rate = 0;        // Requests/s over all volumes, in an open loop. 0 for a closed loop.
  double rate_limit = 0;  // Requests/s over all volumes, in a closed loop. 0 for no limit.
  double volume_zipf_exponent = 0;
  uint32_t burst_volume_count = 0;
  uint32_t burst_ms = 500;

  // The volumes hold filler at the start, and the read-back samples the written blocks.
  bool is_filled = false;
  double prefill_passes = 0;
  double warmup_seconds = 2;
  double duration_seconds = 15;
  bool has_steps = false;
  bool reads_back = false;
  bool verifies = true;

  uint32_t thread_count = 4;
  uint32_t poll_us = 200;
  double timeout_seconds = 120;
  uint64_t seed = 0;

  // Checks the constraints between fields. The error names the command-line options.
  Status Validate() const;

  // The size of the smallest range that a request changes and that must be atomic.
  uint64_t GetUnitSize() const;

  // The total of `rate` or `rate_limit`, or 0 if requests are not paced.
  double GetPacedRate() const { return rate + rate_limit; }
};

constexpr Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace walbd::bench
