#include "base/duration_histogram.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"

namespace walbd {
namespace {

size_t FindBucketIndex(Duration duration) {
  DurationHistogram histogram;
  histogram.Record(duration);
  return std::ranges::find(histogram.GetBucketCounts(), 1) - histogram.GetBucketCounts().begin();
}

TEST(DurationHistogramTest, UpperBoundsAreInclusive) {
  EXPECT_EQ(FindBucketIndex(0ns), 0);
  for (size_t index = 0; index + 1 < DurationHistogram::kBucketCount; ++index) {
    EXPECT_EQ(FindBucketIndex(DurationHistogram::GetUpperBound(index)), index);
    EXPECT_EQ(FindBucketIndex(DurationHistogram::GetUpperBound(index) + 1ns), index + 1);
  }
  EXPECT_EQ(FindBucketIndex(Duration::max()), DurationHistogram::kBucketCount - 1);
}

TEST(DurationHistogramTest, EmptyHistogramHasZeroMeanAndQuantile) {
  EXPECT_EQ(DurationHistogram().GetMean(), 0ns);
  EXPECT_EQ(DurationHistogram().EstimateQuantile(0.99), 0ns);
}

TEST(DurationHistogramTest, QuantileIsInterpolatedWithinItsBucket) {
  DurationHistogram histogram;
  for (int index = 0; index < 98; ++index) histogram.Record(100us);
  histogram.Record(3ms);
  histogram.Record(3ms);
  EXPECT_EQ(histogram.GetMean(), 158us);
  EXPECT_EQ(histogram.EstimateQuantile(0.49), 96us);
  EXPECT_EQ(histogram.EstimateQuantile(0.99), 3072us);
}

TEST(DurationHistogramTest, DifferenceOfDecodedCopiesHoldsOnlyLaterDurations) {
  DurationHistogram histogram;
  histogram.Record(1s);
  DurationHistogram earlier;
  ASSERT_TRUE(Decode(Encode(histogram), earlier));
  histogram.Record(20us);
  histogram -= earlier;
  EXPECT_EQ(histogram.GetCount(), 1);
  EXPECT_EQ(histogram.GetTotal(), 20us);
}

}  // namespace
}  // namespace walbd
