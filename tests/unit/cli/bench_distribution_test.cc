#include <gtest/gtest.h>

#include <cmath>
#include <set>
#include <vector>

#include "load_generator/offset_generator.h"
#include "load_generator/statistics.h"

namespace walbd::bench {
namespace {

TEST(BenchZipfTest, FrequenciesMatchTheDistribution) {
  constexpr int kRankCount = 20;
  constexpr int kSampleCount = 200'000;
  for (const double exponent : {0.0, 0.8, 1.0, 1.1, 3.0}) {
    RandomEngine random(1);
    const ZipfDistribution zipf(kRankCount, exponent);
    std::vector<int> counts(kRankCount + 1);
    for (int sample = 0; sample < kSampleCount; ++sample) ++counts.at(zipf.DrawRank(random));
    double total_weight = 0;
    for (int rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (int rank = 1; rank <= kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(BenchOffsetGeneratorTest, PatternsReachEveryBlockAndNoOther) {
  for (const Pattern pattern : {Pattern::kUniform, Pattern::kZipf, Pattern::kSequential}) {
    for (const uint64_t block_count : {1, 2, 12}) {
      const Workload workload{.pattern = pattern};
      OffsetGenerator generator(workload, block_count);
      RandomEngine random(1);
      std::set<uint64_t> offsets;
      for (int sample = 0; sample < 2000; ++sample) {
        offsets.insert(generator.DrawRange(random, /*is_read=*/false).offset);
      }
      EXPECT_EQ(offsets.size(), block_count);
      EXPECT_EQ(*offsets.rbegin(), (block_count - 1) * kBlockSize);
    }
  }
}

TEST(BenchOffsetGeneratorTest, AppendRewritesTheTailBlockAndWraps) {
  const Workload workload{.pattern = Pattern::kAppend, .record_size = 1800};
  OffsetGenerator generator(workload, 2);
  RandomEngine random(1);
  for (const ByteRange expected :
       {ByteRange{0, 4096}, {0, 4096}, {0, 8192}, {4096, 4096}, {0, 4096}}) {
    EXPECT_EQ(generator.DrawRange(random, /*is_read=*/false), expected);
  }
}

TEST(BenchHistogramTest, MergedPercentilesAreWithinOnePercentAboveExact) {
  LatencyHistogram even;
  LatencyHistogram odd;
  for (int index = 1; index <= 10'000; ++index) (index % 2 == 0 ? even : odd).Record(index * 1us);
  even.Merge(odd);
  EXPECT_EQ(even.GetMean(), 5'000'500ns);
  EXPECT_EQ(even.GetPercentile(100), 10ms);
  for (const int percent : {1, 50, 99}) {
    EXPECT_GE(even.GetPercentile(percent), percent * 100us);
    EXPECT_LE(even.GetPercentile(percent), percent * 101us);
  }
}

TEST(BenchHistogramTest, HoldsTheExtremeValues) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.GetPercentile(99), 0ns);
  histogram.Record(0ns);
  histogram.Record(Duration::max());
  EXPECT_EQ(histogram.GetPercentile(50), 0ns);
  EXPECT_EQ(histogram.GetPercentile(99), Duration::max());
}

}  // namespace
}  // namespace walbd::bench
