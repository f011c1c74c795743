#include "load_generator/offset_generator.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace walbd::bench {
namespace {

uint64_t ChooseCoprimeStride(uint64_t block_count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(block_count) / std::numbers::phi);
  while (std::gcd(stride, block_count) != 1) ++stride;
  return stride;
}

}  // namespace

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent)
    : rank_count_(static_cast<double>(rank_count)),
      exponent_(exponent),
      min_area_(ComputeArea(1.5) - 1),
      max_area_(ComputeArea(rank_count_ + 0.5)) {}

uint64_t ZipfDistribution::DrawRank(RandomEngine& random) const {
  while (true) {
    const double area = std::uniform_real_distribution(min_area_, max_area_)(random);
    const double rank = std::clamp(std::round(InvertArea(area)), 1.0, rank_count_);
    if (area >= ComputeArea(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

double ZipfDistribution::ComputeArea(double limit) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(limit) : std::expm1(power * std::log(limit)) / power;
}

double ZipfDistribution::InvertArea(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

OffsetGenerator::OffsetGenerator(const Workload& workload, uint64_t block_count)
    : workload_(workload),
      block_count_(block_count),
      zipf_(block_count, workload.zipf_exponent),
      rank_stride_(ChooseCoprimeStride(block_count)) {}

ByteRange OffsetGenerator::DrawRange(RandomEngine& random, bool is_read) {
  if (workload_.pattern == Pattern::kAppend && !is_read) return AppendRecord();
  return {.offset = DrawBlockIndex(random) * workload_.block_size, .size = workload_.block_size};
}

uint64_t OffsetGenerator::DrawBlockIndex(RandomEngine& random) {
  switch (workload_.pattern) {
    case Pattern::kZipf:
      return static_cast<uint64_t>(static_cast<__uint128_t>(zipf_.DrawRank(random)) * rank_stride_ %
                                   block_count_);
    case Pattern::kSequential:
      return next_block_index_++ % block_count_;
    case Pattern::kHotBlock:
      return 0;
    case Pattern::kUniform:
    case Pattern::kAppend:
      break;
  }
  return std::uniform_int_distribution<uint64_t>(0, block_count_ - 1)(random);
}

ByteRange OffsetGenerator::AppendRecord() {
  const uint64_t block_size = workload_.block_size;
  if (log_size_bytes_ + workload_.record_size > block_count_ * block_size) log_size_bytes_ = 0;
  const uint64_t offset = log_size_bytes_ / block_size * block_size;
  log_size_bytes_ += workload_.record_size;
  return {.offset = offset, .size = RoundUp(log_size_bytes_, block_size) - offset};
}

}  // namespace walbd::bench
