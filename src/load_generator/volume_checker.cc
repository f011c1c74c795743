#include "load_generator/volume_checker.h"

#include <fmt/core.h>

#include <limits>
#include <optional>

#include "base/zero_check.h"

namespace walbd::bench {
namespace {

constexpr uint64_t kInvalidVersion = std::numeric_limits<uint64_t>::max();

std::string DescribeContents(ByteSpan unit, std::optional<uint64_t> version) {
  if (version) return fmt::format("the superseded version {}", *version);
  return IsAllZero(unit) ? "zeros" : "data that this run did not write at that offset";
}

}  // namespace

VolumeChecker::VolumeChecker(const Workload& workload, const DataGenerator& generator,
                             const Target& target, uint64_t volume_index, uint64_t span_bytes)
    : generator_(generator),
      target_(target),
      volume_index_(volume_index),
      unit_size_(workload.GetUnitSize()),
      verifies_(workload.verifies),
      is_filled_(workload.is_filled),
      tracker_(verifies_ && !is_filled_ ? span_bytes / unit_size_ : 0) {}

void VolumeChecker::BeginRequest(Request& request) {
  request.logical_time = ++logical_clock_;
  if (!verifies_) return;
  for (uint64_t offset = 0; offset < request.range.size; offset += unit_size_) {
    const uint64_t unit_index = (request.range.offset + offset) / unit_size_;
    if (request.is_read) {
      tracker_.BeginRead(unit_index, request.logical_time);
    } else {
      tracker_.BeginWrite(unit_index, request.logical_time);
    }
  }
}

void VolumeChecker::GeneratePayload(const Request& request, std::span<uint8_t> payload) const {
  for (uint64_t offset = 0; offset < payload.size(); offset += unit_size_) {
    generator_.Generate(volume_index_, (request.range.offset + offset) / unit_size_,
                        request.logical_time, payload.subspan(offset, unit_size_));
  }
}

void VolumeChecker::CompleteRequest(const Request& request, ByteSpan data, Statistics& statistics) {
  ++logical_clock_;
  if (!verifies_) {
    statistics.unverified_unit_count += data.size() / unit_size_;
    return;
  }
  for (uint64_t offset = 0; offset < request.range.size; offset += unit_size_) {
    const uint64_t unit_index = (request.range.offset + offset) / unit_size_;
    if (request.is_read) {
      CheckUnit(request, unit_index, data.subspan(offset, unit_size_), statistics);
    } else {
      tracker_.CompleteWrite(unit_index, request.logical_time, logical_clock_);
    }
  }
}

void VolumeChecker::CheckUnit(const Request& request, uint64_t unit_index, ByteSpan unit,
                              Statistics& statistics) {
  std::optional<uint64_t> version = generator_.DecodeVersion(volume_index_, unit_index, unit);
  // Another unit's data decodes to a random version.
  if (version > logical_clock_) version.reset();
  const bool may_be_initial = !version && (is_filled_ ? generator_.IsFiller(unit_index, unit)
                                                      : !target_.is_zeroed || IsAllZero(unit));
  const uint64_t observed = version.value_or(may_be_initial ? kInitialVersion : kInvalidVersion);
  if (tracker_.CompleteRead(unit_index, request.logical_time, observed, logical_clock_)) {
    const bool is_known = version || target_.is_zeroed;
    ++(is_known ? statistics.verified_unit_count : statistics.unverified_unit_count);
  } else if (statistics.mismatch_count++ == 0) {
    statistics.first_mismatch =
        fmt::format("{}: a read of {} bytes at offset {} returned {}", target_.name, unit_size_,
                    unit_index * unit_size_, DescribeContents(unit, version));
  }
}

}  // namespace walbd::bench
