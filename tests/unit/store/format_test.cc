#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "store/sealed_record.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

class FormatTest : public testing::Test {
 protected:
  Result<StoreIdentity> Format(FormatOptions options = {.journal_size = kMinJournalSize}) {
    return simulation.RunTask(FormatStore(process, *device, options));
  }
  Result<StoreIdentity> ReadIdentity() { return simulation.RunTask(ReadStoreIdentity(*device)); }

  sim::Simulation simulation;
  sim::Disk disk{simulation, 64 * kMiB};
  sim::Process& process = simulation.CreateProcess("node");
  std::unique_ptr<Device> device = disk.Open(process);
};

TEST_F(FormatTest, ExistingStoreIsReplacedOnlyIfForced) {
  EXPECT_EQ(ReadIdentity().error().code, ErrorCode::kNotFound);
  const uint64_t store_id = Format().value().store_id;
  EXPECT_EQ(Format().error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(ReadIdentity().value().store_id, store_id);
  EXPECT_NE(Format({.journal_size = kMinJournalSize, .force = true}).value().store_id, store_id);
}

TEST_F(FormatTest, ForeignDataIsRefusedAndKept) {
  disk.FlipBit(1080);
  EXPECT_EQ(Format().error().code, ErrorCode::kCorruption);
  EXPECT_THAT(disk.ReadBytes(1080, 1), testing::ElementsAre(1));
}

TEST_F(FormatTest, IllegalJournalSizeIsRefused) {
  for (const uint64_t size : {kMiB, kMinJournalSize + 1, 64 * kMiB}) {
    EXPECT_EQ(Format({.journal_size = size}).error().code, ErrorCode::kInvalidArgument) << size;
  }
}

TEST_F(FormatTest, InterruptedFormatCanBeRepeated) {
  disk.FailNextSync();
  EXPECT_EQ(Format().error().code, ErrorCode::kIo);
  EXPECT_EQ(ReadIdentity().error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(Format());
}

TEST_F(FormatTest, NewerVersionIsUnsupported) {
  ASSERT_TRUE(Format());
  for (const uint64_t offset : kSuperblockOffsets) disk.FlipBit(offset + 4, 7);
  EXPECT_EQ(ReadIdentity().error().code, ErrorCode::kUnsupported);
}

TEST_F(FormatTest, NewerVersionInTheFirstCopyIsUnsupportedOnlyWithAValidChecksum) {
  ASSERT_TRUE(Format());
  disk.WriteBytes(4, Encode(kFormatVersion + 1));
  EXPECT_TRUE(ReadIdentity());
  const size_t record_size = sizeof(Envelope) + GetEncodedSize(Superblock());
  disk.WriteBytes(0, Encode(ComputeCrc32c(disk.ReadBytes(4, record_size - 4))));
  const Result<StoreIdentity> identity = ReadIdentity();
  ASSERT_FALSE(identity);
  EXPECT_EQ(identity.error().code, ErrorCode::kUnsupported);
}

TEST_F(FormatTest, UnknownRequiredFeatureInTheFirstCopyIsRefusedByName) {
  ASSERT_TRUE(Format());
  Superblock superblock = simulation.RunTask(ReadSuperblock(*device)).value();
  superblock.required_features = {"later"};
  disk.WriteBytes(0, SealSuperblock(superblock).span());
  const Result<StoreIdentity> identity = ReadIdentity();
  ASSERT_FALSE(identity);
  EXPECT_EQ(identity.error().code, ErrorCode::kUnsupported);
  EXPECT_THAT(identity.error().message, testing::HasSubstr("the feature 'later'"));
  EXPECT_FALSE(Format());
}

TEST_F(FormatTest, S9DamageInEverySuperblockCopyIsCorruption) {
  ASSERT_TRUE(Format());
  for (const uint64_t offset : kSuperblockOffsets) disk.FlipBit(offset + 30);
  EXPECT_EQ(ReadIdentity().error().code, ErrorCode::kCorruption);
}

TEST(StoreTest, CleanCloseIsRecordedForOneBoot) {
  StoreHarness harness;
  harness.CreateReplica(1, 16).SetMetadata(std::vector<uint8_t>{4, 2});
  const uint64_t boot_count = harness.store->GetProgress().boot_count;
  ASSERT_TRUE(harness.simulation.RunTask(harness.store->Close()));
  harness.Restart();
  EXPECT_TRUE(harness.store->WasClosedCleanly());
  EXPECT_EQ(harness.store->GetProgress().boot_count, boot_count + 1);
  EXPECT_EQ(harness.GetReplica(1).GetMetadata().size(), 2U);
  harness.Restart();
  EXPECT_FALSE(harness.store->WasClosedCleanly());
}

TEST(StoreTest, ReservationsAreLimitedByTheCapacity) {
  StoreHarness harness;
  const uint64_t half_capacity = harness.store->GetStatistics().capacity_bytes / kBlockSize / 2;
  ReplicaLog& log = harness.CreateReplica(1, half_capacity);
  EXPECT_EQ(harness.store->CreateReplica(1, 1, {}).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(harness.store->CreateReplica(2, half_capacity, {}).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(log.Grow(2 * half_capacity).error().code, ErrorCode::kNoSpace);
  harness.DeleteReplica(1);
  EXPECT_TRUE(harness.store->CreateReplica(2, half_capacity, {}));
}

TEST(StoreTest, IllegalBlockCountIsRefused) {
  StoreHarness harness({.store = {.overcommit_ratio = 1e9}});
  constexpr uint64_t kTooManyBlocks = (kMaxVolumeSize / kBlockSize) + 1;
  EXPECT_FALSE(harness.store->CreateReplica(1, 0, {}));
  EXPECT_FALSE(harness.store->CreateReplica(1, kTooManyBlocks, {}));
  EXPECT_FALSE(harness.CreateReplica(2, 1).Grow(kTooManyBlocks));
  harness.Restart();
}

TEST(StoreTest, TwoHundredReplicasOfTheProductionSizeRecover) {
  constexpr uint64_t kBlockCount = 100 * kGiB / kBlockSize;
  StoreHarness harness({.device_size = 20 * kTiB});
  for (uint64_t id = 1; id <= 200; ++id) {
    harness.AppendStable(harness.CreateReplica(id, kBlockCount),
                         MakeWrite({kBlockCount - id, 1}, id));
  }
  harness.Restart();
  for (uint64_t id = 1; id <= 200; ++id) {
    EXPECT_EQ(harness.Read(harness.GetReplica(id), {kBlockCount - id, 1}), Tags{id});
  }
}

}  // namespace
}  // namespace walbd
