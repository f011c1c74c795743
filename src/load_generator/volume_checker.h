#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/buffer.h"
#include "load_generator/block_client.h"
#include "load_generator/data_generator.h"
#include "load_generator/statistics.h"
#include "load_generator/version_tracker.h"

namespace walbd::bench {

struct Request {
  ByteRange range;  // Aligned to the unit size.
  bool is_read = false;
  uint64_t logical_time = 0;  // Set by VolumeChecker::BeginRequest.
};

// Produces the payloads of one volume's writes and checks every byte of its reads.
class VolumeChecker {
 public:
  // The references must outlive the checker. Requests address [0, span_bytes).
  VolumeChecker(const Workload& workload, const DataGenerator& generator, const Target& target,
                uint64_t volume_index, uint64_t span_bytes);

  void BeginRequest(Request& request);
  // Produces the same bytes each time that it is called for a write.
  void GeneratePayload(const Request& request, std::span<uint8_t> payload) const;
  // Counts the verified, unverified and mismatched units of a read in `statistics`.
  void CompleteRequest(const Request& request, ByteSpan data, Statistics& statistics);
  // Returns the first written offset from `offset` on. It needs Workload::is_filled.
  std::optional<uint64_t> FindWrittenOffset(uint64_t offset) const {
    return tracker_.FindWrittenUnit(offset / unit_size_).transform([this](uint64_t unit_index) {
      return unit_index * unit_size_;
    });
  }

 private:
  void CheckUnit(const Request& request, uint64_t unit_index, ByteSpan unit,
                 Statistics& statistics);

  const DataGenerator& generator_;
  const Target& target_;
  uint64_t volume_index_;
  uint64_t unit_size_;
  bool verifies_;
  bool is_filled_;
  uint64_t logical_clock_ = 0;
  VersionTracker tracker_;
};

}  // namespace walbd::bench
