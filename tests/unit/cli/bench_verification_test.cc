#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "load_generator/volume_checker.h"

namespace walbd::bench {
namespace {

TEST(BenchDataGeneratorTest, AnyFlippedByteIsDetected) {
  const DataGenerator generator(1);
  std::vector<uint8_t> unit(kBlockSize);
  generator.Generate(2, 3, 4, unit);
  ASSERT_EQ(generator.DecodeVersion(2, 3, unit), 4U);
  for (uint8_t& byte : unit) {
    byte ^= 1;
    EXPECT_EQ(generator.DecodeVersion(2, 3, unit), std::nullopt);
    byte ^= 1;
  }
}

TEST(BenchDataGeneratorTest, NoWordRepeatsAcrossVersionsUnitsAndVolumes) {
  const DataGenerator generator(1);
  std::vector<uint64_t> words(kBlockSize / sizeof(uint64_t));
  const std::span unit(reinterpret_cast<uint8_t*>(words.data()), kBlockSize);
  std::set<uint64_t> distinct_words;
  for (uint64_t index = 0; index < 64; ++index) {
    generator.Generate(index % 4, index / 4 % 4, index / 16, unit);
    distinct_words.insert(words.begin(), words.end());
  }
  EXPECT_EQ(distinct_words.size(), 64 * words.size());
}

class BenchVolumeCheckerTest : public testing::Test {
 protected:
  using Bytes = std::vector<uint8_t>;

  Request Begin(bool is_read, uint64_t offset = 0) {
    Request request{.range = {.offset = offset, .size = kBlockSize}, .is_read = is_read};
    checker_.BeginRequest(request);
    return request;
  }
  Request BeginRead() { return Begin(/*is_read=*/true); }
  Request BeginWrite(uint64_t offset = 0) { return Begin(/*is_read=*/false, offset); }

  Request CompleteWrite(const Request& write) {
    checker_.CompleteRequest(write, {}, statistics_);
    return write;
  }

  Bytes GetPayload(const Request& write) const {
    Bytes payload(kBlockSize);
    checker_.GeneratePayload(write, payload);
    return payload;
  }

  bool IsAccepted(const Request& read, const Bytes& data) {
    const uint64_t previous_count = statistics_.mismatch_count;
    checker_.CompleteRequest(read, data, statistics_);
    return statistics_.mismatch_count == previous_count;
  }

  const Bytes zeros_ = Bytes(kBlockSize);
  Workload workload_;
  DataGenerator generator_{1};
  Target target_{.name = "volume", .is_zeroed = true};
  VolumeChecker checker_{workload_, generator_, target_, 0, kMiB};
  Statistics statistics_;
};

TEST_F(BenchVolumeCheckerTest, NewVolumeMustReadAsZeros) {
  EXPECT_TRUE(IsAccepted(BeginRead(), zeros_));
  EXPECT_FALSE(IsAccepted(BeginRead(), Bytes(kBlockSize, 1)));
  EXPECT_EQ(statistics_.verified_unit_count, 1U);
}

TEST_F(BenchVolumeCheckerTest, UnknownContentsAreUnverifiedUntilOverwritten) {
  target_.is_zeroed = false;
  EXPECT_TRUE(IsAccepted(BeginRead(), Bytes(kBlockSize, 1)));
  EXPECT_EQ(statistics_.unverified_unit_count, 1U);
  CompleteWrite(BeginWrite());
  EXPECT_FALSE(IsAccepted(BeginRead(), Bytes(kBlockSize, 1)));
}

TEST_F(BenchVolumeCheckerTest, LostWriteIsAMismatch) {
  const Request first = CompleteWrite(BeginWrite());
  CompleteWrite(BeginWrite());
  EXPECT_FALSE(IsAccepted(BeginRead(), GetPayload(first)));
  EXPECT_FALSE(IsAccepted(BeginRead(), zeros_));
  EXPECT_THAT(statistics_.first_mismatch, testing::HasSubstr("superseded version 1"));
}

TEST_F(BenchVolumeCheckerTest, MisdirectedWriteIsAMismatch) {
  const Request other_block = CompleteWrite(BeginWrite(kBlockSize));
  EXPECT_FALSE(IsAccepted(BeginRead(), GetPayload(other_block)));
}

TEST_F(BenchVolumeCheckerTest, TornBlockIsAMismatch) {
  Bytes torn = GetPayload(BeginWrite());
  std::copy_n(GetPayload(BeginWrite()).begin(), kSectorSize, torn.begin());
  EXPECT_FALSE(IsAccepted(BeginRead(), torn));
}

TEST_F(BenchVolumeCheckerTest, OverlappingReadMayReturnAnyVersionOfItsLifetime) {
  const std::vector<Request> reads = {BeginRead(), BeginRead(), BeginRead()};
  const Request first = CompleteWrite(BeginWrite());
  const Request second = CompleteWrite(BeginWrite());
  EXPECT_FALSE(IsAccepted(BeginRead(), GetPayload(first)));
  EXPECT_TRUE(IsAccepted(reads[0], GetPayload(second)));
  EXPECT_TRUE(IsAccepted(reads[1], GetPayload(first)));
  EXPECT_TRUE(IsAccepted(reads[2], zeros_));
}

TEST_F(BenchVolumeCheckerTest, FirstReadFixesTheOrderOfConcurrentWrites) {
  const Request first = BeginWrite();
  const Request second = BeginWrite();
  CompleteWrite(first);
  CompleteWrite(second);
  EXPECT_TRUE(IsAccepted(BeginRead(), GetPayload(first)));
  EXPECT_FALSE(IsAccepted(BeginRead(), GetPayload(second)));
}

TEST_F(BenchVolumeCheckerTest, ReadOfAWriteInFlightSupersedesTheOldVersion) {
  const Request write = BeginWrite();
  EXPECT_TRUE(IsAccepted(BeginRead(), zeros_));
  EXPECT_TRUE(IsAccepted(BeginRead(), GetPayload(write)));
  EXPECT_FALSE(IsAccepted(BeginRead(), zeros_));
}

TEST(BenchVersionTrackerTest, SettledUnitNeedsNoActiveState) {
  VersionTracker tracker(1);
  tracker.BeginWrite(0, 1);
  tracker.BeginRead(0, 2);
  tracker.CompleteWrite(0, 1, 3);
  EXPECT_EQ(tracker.GetActiveUnitCount(), 1U);
  EXPECT_TRUE(tracker.CompleteRead(0, 2, kInitialVersion, 4));
  EXPECT_EQ(tracker.GetActiveUnitCount(), 0U);
}

}  // namespace
}  // namespace walbd::bench
