#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using Bytes = std::vector<uint8_t>;
using testing::ElementsAre;

constexpr std::array kPropertyOffsets = {516 * kKiB, 772 * kKiB};
constexpr StoreProperty kKey = StoreProperty::kRevocations;

std::vector<uint32_t> ReadSuperblockVersions(const sim::Disk& disk) {
  std::vector<uint32_t> versions;
  for (const uint64_t offset : kSuperblockOffsets) {
    EXPECT_TRUE(Decode(disk.ReadBytes(offset + 4, 4), versions.emplace_back()));
  }
  return versions;
}

Bytes GetProperty(const StoreHarness& harness, StoreProperty key = kKey) {
  const ByteSpan value = harness.store->GetProperty(key);
  return {value.begin(), value.end()};
}

void SetProperty(StoreHarness& harness, const Bytes& value, StoreProperty key = kKey) {
  bool is_durable = false;
  harness.store->SetProperty(key, value, [&] { is_durable = true; });
  harness.WaitUntil([&] { return is_durable; });
}

// Runs until `count` more disk operations have started, or `is_done`.
void RunDiskOperations(StoreHarness& harness, uint64_t count, const auto& is_done) {
  const uint64_t end_count = harness.disk.GetOperationCount() + count;
  harness.WaitUntil([&] { return is_done() || harness.disk.GetOperationCount() >= end_count; });
}

TEST(StoreHeaderTest, VersionRisesOnlyOnRequestAndNeverFalls) {
  StoreHarness harness({.format_version = 1});
  harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({0, 2}, 10));
  harness.Restart();
  EXPECT_THAT(ReadSuperblockVersions(harness.disk), ElementsAre(1, 1));
  harness.store->RaiseFormatVersion(2);
  EXPECT_EQ(harness.store->GetFormatVersion(), 1);
  harness.simulation.RunTask(harness.store->WaitForFormatVersion(2));
  harness.Kill();
  EXPECT_THAT(ReadSuperblockVersions(harness.disk), ElementsAre(2, 2));
  harness.Restart();
  EXPECT_EQ(harness.store->GetFormatVersion(), 2);
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 2}), ElementsAre(10, 11));
}

TEST(StoreHeaderTest, PowerCutAtAnyStepOfARaiseLeavesOneVersion) {
  std::set<std::vector<uint32_t>> seen_versions;
  for (uint64_t seed = 0; seed < 64; ++seed) {
    StoreHarness harness({.seed = seed, .format_version = 1});
    harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({0, 1}, 10));
    harness.WaitUntilDrained();
    harness.store->RaiseFormatVersion(2);
    RunDiskOperations(harness, seed % 16, [&] { return harness.store->GetFormatVersion() == 2; });
    harness.Kill();
    const std::vector<uint32_t> versions = ReadSuperblockVersions(harness.disk);
    seen_versions.insert(versions);
    harness.Restart();
    EXPECT_EQ(harness.store->GetFormatVersion(), versions[0]);
    EXPECT_THAT(ReadSuperblockVersions(harness.disk), ElementsAre(versions[0], versions[0]));
    EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), ElementsAre(10));
  }
  EXPECT_THAT(seen_versions, ElementsAre(ElementsAre(1, 1), ElementsAre(2, 1), ElementsAre(2, 2)));
}

TEST(StoreHeaderTest, PowerCutAtAnyStepLeavesTheOldOrTheNewProperty) {
  const Bytes old_value(20 * kKiB, 1);
  const Bytes new_value(GetMaxPropertySize(kKey), 2);
  const Bytes holder(GetMaxPropertySize(StoreProperty::kHolder), 3);
  std::set<Bytes> seen_values;
  for (uint64_t seed = 0; seed < 48; ++seed) {
    StoreHarness harness({.seed = seed});
    SetProperty(harness, holder, StoreProperty::kHolder);
    SetProperty(harness, old_value);
    bool is_durable = false;
    harness.store->SetProperty(kKey, new_value, [&] { is_durable = true; });
    RunDiskOperations(harness, seed % 8, [&] { return is_durable; });
    harness.Restart();
    const Bytes value = GetProperty(harness);
    EXPECT_TRUE(value == new_value || (value == old_value && !is_durable)) << seed;
    EXPECT_EQ(GetProperty(harness, StoreProperty::kHolder), holder);
    seen_values.insert(value);
  }
  EXPECT_EQ(seen_values.size(), 2);
}

TEST(StoreHeaderTest, DamagedCopyOfThePropertiesIsRepairedAndTwoAreCorruption) {
  StoreHarness harness;
  SetProperty(harness, {7});
  for (const uint64_t offset : kPropertyOffsets) {
    harness.Kill();
    harness.disk.FlipBit(offset + 30);
    harness.Restart();
    EXPECT_THAT(GetProperty(harness), ElementsAre(7));
  }
  harness.Kill();
  for (const uint64_t offset : kPropertyOffsets) harness.disk.FlipBit(offset + 30);
  const Status opened = harness.Open();
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.error().code, ErrorCode::kCorruption);
}

TEST(StoreHeaderTest, CloseWaitsForAPropertyWhichIsReadableWithoutAWrite) {
  StoreHarness harness;
  harness.store->SetProperty(kKey, Bytes{7}, [] {});
  ASSERT_TRUE(harness.simulation.RunTask(harness.store->Close()));
  harness.Kill();
  harness.disk.GetOptions().get_extra_delay = [](sim::DiskOperation operation, uint64_t, uint64_t) {
    EXPECT_EQ(operation, sim::DiskOperation::kRead);
    return Duration::zero();
  };
  const auto device = harness.disk.Open(harness.simulation.CreateProcess("reader"));
  EXPECT_THAT(harness.simulation.RunTask(ReadStoreProperty(*device, kKey)).value(), ElementsAre(7));
}

}  // namespace
}  // namespace walbd
