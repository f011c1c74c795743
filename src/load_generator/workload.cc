#include "load_generator/workload.h"

#include <numeric>
#include <sstream>

namespace walbd::bench {
namespace {

constexpr uint64_t kMaxBlockSize = 16 * kMiB;
constexpr uint64_t kMaxBytesInFlightPerVolume = kGiB;

}  // namespace

std::map<std::string, Pattern> GetPatternsByName() {
  return {{"uniform", Pattern::kUniform},
          {"zipf", Pattern::kZipf},
          {"sequential", Pattern::kSequential},
          {"append", Pattern::kAppend},
          {"hot-block", Pattern::kHotBlock}};
}

Result<Step> ParseStep(const std::string& line) {
  Step step;
  std::istringstream fields(line);
  fields >> step.rate >> step.warmup_seconds >> step.duration_seconds;
  if (fields && (fields >> std::ws).eof() && step.rate >= 0 && step.rate <= kMaxRate &&
      step.warmup_seconds >= 0 && step.duration_seconds >= kMinDurationSeconds &&
      step.warmup_seconds + step.duration_seconds <= kMaxDurationSeconds) {
    return step;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "--steps: '{}' is not 'RATE WARMUP DURATION', with a rate from 0 to {}, a "
                   "duration of at least {} s and at most {} s in total",
                   line, kMaxRate, kMinDurationSeconds, kMaxDurationSeconds);
}

Status Workload::Validate() const {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  if (block_size == 0 || block_size % kSectorSize != 0 || block_size > kMaxBlockSize) {
    return MakeError(kCode, "--block-size {} is not a multiple of {} between {} and {}", block_size,
                     kSectorSize, kSectorSize, kMaxBlockSize);
  }
  if (block_size * depth > kMaxBytesInFlightPerVolume) {
    return MakeError(kCode, "--block-size {} times --depth {} exceeds {} bytes", block_size, depth,
                     kMaxBytesInFlightPerVolume);
  }
  if (pattern == Pattern::kAppend && (record_size == 0 || record_size > block_size)) {
    return MakeError(kCode, "--record-size {} is not between 1 and --block-size {}", record_size,
                     block_size);
  }
  if (rate > 0 && rate_limit > 0) {
    return MakeError(kCode, "--rate and --rate-limit exclude each other");
  }
  if ((volume_zipf_exponent > 0 || burst_volume_count > 0) && GetPacedRate() == 0 && !has_steps) {
    return MakeError(kCode, "--volume-zipf and --burst-volumes require --rate or --rate-limit");
  }
  if (reads_back && !verifies) {
    return MakeError(kCode, "--read-back and --no-verify exclude each other");
  }
  return {};
}

uint64_t Workload::GetUnitSize() const { return std::gcd(block_size, kBlockSize); }

}  // namespace walbd::bench
