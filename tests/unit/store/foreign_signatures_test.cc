#include "store/foreign_signatures.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/zero_check.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint64_t kDeviceSize = 64 * kMiB;
constexpr std::array<uint8_t, 4> kSignature = {0xfc, 0x4e, 0x2b, 0xa9};
// md 1.2, btrfs, ZFS, Promise, md 0.90 and md 1.0.
constexpr std::array<uint64_t, 6> kSignatureOffsets = {4 * kKiB,
                                                       64 * kKiB,
                                                       384 * kKiB,
                                                       kDeviceSize - 3087 * 512,
                                                       kDeviceSize - 64 * kKiB,
                                                       kDeviceSize - 8 * kKiB};

void WriteSignatures(sim::Disk& disk) {
  for (const uint64_t offset : kSignatureOffsets) disk.WriteBytes(offset, kSignature);
}

bool HasSignature(const sim::Disk& disk) {
  return std::ranges::any_of(kSignatureOffsets, [&](uint64_t offset) {
    return !IsAllZero(disk.ReadBytes(offset, kSignature.size()));
  });
}

Task<> ForceFormat(EventLoop& loop, Device& device, bool& is_done) {
  const FormatOptions options = {.journal_size = kMinJournalSize, .force = true};
  const Result<StoreIdentity> identity = co_await FormatStore(loop, device, options);
  EXPECT_TRUE(identity);
  is_done = true;
}

TEST(ForeignSignaturesTest, PowerCutInAFormatNeverLeavesASignatureBesideASuperblock) {
  bool is_done = false;
  for (uint64_t operation_count = 1; !is_done; ++operation_count) {
    sim::Simulation simulation(operation_count);
    sim::Disk disk(simulation, kDeviceSize);
    WriteSignatures(disk);
    sim::Process& process = simulation.CreateProcess("node");
    const std::unique_ptr<Device> device = disk.Open(process);
    TaskGroup tasks;
    tasks.Spawn(ForceFormat(process, *device, is_done));
    ASSERT_TRUE(simulation.RunUntil(
        [&] { return is_done || disk.GetOperationCount() >= operation_count; }));
    disk.CutPower();
    const bool has_superblock = !IsAllZero(disk.ReadBytes(kSuperblockOffsets[0], kBlockSize));
    EXPECT_FALSE(has_superblock && HasSignature(disk)) << operation_count;
    EXPECT_TRUE(has_superblock || !is_done);
  }
}

TEST(ForeignSignaturesTest, NoExtentIsInTheTrailer) {
  for (uint64_t size = kDeviceSize; size < kDeviceSize + kExtentSize; size += kMiB) {
    const StoreHarness harness({.device_size = size});
    EXPECT_LE(harness.superblock.GetExtentOffset(harness.superblock.extent_count),
              size - kTrailerSize);
  }
}

TEST(ForeignSignaturesTest, OpeningErasesSignaturesAndKeepsTheData) {
  StoreHarness harness({.device_size = kDeviceSize, .format_version = kFirstFormatVersion});
  harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({3, 1}, 7));
  harness.Flush(harness.GetReplica(1));
  harness.Kill();
  WriteSignatures(harness.disk);
  ASSERT_TRUE(harness.Open());
  harness.Kill();
  EXPECT_FALSE(HasSignature(harness.disk));
  ASSERT_TRUE(harness.Open());
  EXPECT_EQ(harness.Read(harness.GetReplica(1), {3, 1}), Tags{7});
}

TEST(ForeignSignaturesTest, UnreadableUnusedSpaceDoesNotFailAStoreOnAFullFileSystem) {
  StoreHarness harness({.device_size = kDeviceSize});
  harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({3, 1}, 7));
  harness.Kill();
  harness.disk.SetFileSystemFull(true);
  harness.disk.MarkUnreadable(384 * kKiB);
  ASSERT_TRUE(harness.Open());
  EXPECT_EQ(harness.Read(harness.GetReplica(1), {3, 1}), Tags{7});
}

TEST(ForeignSignaturesTest, ExtentInTheTrailerIsErasedOnlyIfItIsFree) {
  const Superblock superblock = {.extent_count = 2};
  const uint64_t extents_end = superblock.GetExtentOffset(superblock.extent_count);
  for (const bool is_used : {false, true}) {
    sim::Simulation simulation;
    sim::Disk disk(simulation, extents_end + kBlockSize);
    disk.WriteBytes(extents_end - kBlockSize, kSignature);
    disk.WriteBytes(extents_end, kSignature);
    const std::unique_ptr<Device> device = disk.Open(simulation.CreateProcess("node"));
    ExtentPool pool(superblock.extent_count);
    ASSERT_TRUE(pool.Claim(Roaring::bitmapOf(2, 0, is_used ? 1 : 0)));
    ASSERT_TRUE(simulation.RunTask(EraseSignaturesInUnusedSpace(*device, superblock, pool)));
    EXPECT_EQ(IsAllZero(disk.ReadBytes(extents_end - kBlockSize, kBlockSize)), !is_used);
    EXPECT_TRUE(IsAllZero(disk.ReadBytes(extents_end, kBlockSize)));
  }
}

}  // namespace
}  // namespace walbd
