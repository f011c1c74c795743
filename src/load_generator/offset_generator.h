#pragma once

#include <cstdint>
#include <random>

#include "load_generator/workload.h"

namespace walbd::bench {

using RandomEngine = std::mt19937_64;

// Draws ranks in [1, rank_count] with a probability proportional to rank^-exponent, in constant
// time and memory, by Hörmann and Derflinger's rejection-inversion method.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t rank_count, double exponent);

  uint64_t DrawRank(RandomEngine& random) const;

 private:
  // The integral of x^-exponent from 1 to `limit`, and its inverse.
  double ComputeArea(double limit) const;
  double InvertArea(double area) const;

  double rank_count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  bool operator==(const ByteRange&) const = default;
};

// Chooses the ranges that one volume's requests address. Ranges are aligned to the block size.
class OffsetGenerator {
 public:
  // `workload` must outlive the generator. `block_count` is at least 1.
  OffsetGenerator(const Workload& workload, uint64_t block_count);

  ByteRange DrawRange(RandomEngine& random, bool is_read);

 private:
  uint64_t DrawBlockIndex(RandomEngine& random);
  ByteRange AppendRecord();

  const Workload& workload_;
  uint64_t block_count_;
  ZipfDistribution zipf_;
  uint64_t rank_stride_;  // Coprime to block_count_. It spreads popular blocks over the volume.
  uint64_t next_block_index_ = 0;
  uint64_t log_size_bytes_ = 0;
};

}  // namespace walbd::bench
