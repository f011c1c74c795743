// Crashes during compactions, followed by more restarts, must not invalidate an intact page.

#include <gtest/gtest.h>

#include <numeric>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint32_t kCompactedExtentCount = 3 * kGroupExtents;
// Only the first blocks of each extent are written. They exceed the entries of a delta sector.
constexpr uint32_t kUsedBlockCount = 100;
constexpr uint64_t kDataReplicaId = 1;
constexpr uint64_t kLoadReplicaId = 2;
constexpr uint32_t kLoadBlockCount = 512;

// The data replica has the extents of the first three delta pages. The load replica, whose writes
// fill the checkpoint log, has an extent of the fourth.
class CompactionRun {
 public:
  explicit CompactionRun(const HarnessOptions& options) : harness(options) {
    harness.CreateReplica(kDataReplicaId, uint64_t{kCompactedExtentCount} * kExtentBlocks);
    for (uint32_t index = 0; index < kCompactedExtentCount; ++index) Write(index, {0, 1});
    harness.AppendStable(harness.CreateReplica(kLoadReplicaId, kLoadBlockCount),
                         MakeWrite({0, 1}, 1));
  }

  uint32_t GenerateBelow(uint32_t limit) {
    return harness.simulation.GetRandom().Generate() % limit;
  }
  uint64_t GetCompactionCount() const {
    return harness.simulation.GetEventCount("store.compaction");
  }

  // `blocks` is relative to the extent at `index`.
  void Write(uint32_t index, BlockRange blocks) {
    const auto tags = std::span(expected_tags_[index]).subspan(blocks.first, blocks.count);
    std::iota(tags.begin(), tags.end(), next_tag_);
    blocks.first += GetFirstBlock(index);
    harness.AppendStable(GetDataLog(), MakeWrite(blocks, next_tag_));
    next_tag_ += blocks.count;
  }

  void Discard(uint32_t index) {
    std::ranges::fill(expected_tags_[index], kHoleTag);
    harness.AppendStable(GetDataLog(), MakeZero({GetFirstBlock(index), kExtentBlocks}));
  }

  // On an unmapped extent, this changes its group's checksums with no update in the checkpoint log.
  void WriteAndDiscard(uint32_t index) {
    harness.Append(GetDataLog(), MakeWrite({GetFirstBlock(index), 1}, next_tag_++));
    Discard(index);
  }

  void ApplyRandomChange() {
    // Most changes are in a few extents of each group, so that those are often unmapped.
    const uint32_t index =
        GenerateBelow(3) * kGroupExtents + GenerateBelow(GenerateBelow(4) == 0 ? kGroupExtents : 2);
    const uint32_t choice = GenerateBelow(6);
    if (choice == 0) Write(index, {GenerateBelow(kUsedBlockCount), 1});
    if (choice == 1)
      Write(index, {GenerateBelow(kUsedBlockCount - kMaxEntryBlocks), kMaxEntryBlocks});
    if (choice == 2) Discard(index);
    if (choice >= 3) WriteAndDiscard(index);
  }

  void RunCompaction() {
    const uint64_t count = GetCompactionCount();
    RunLoadUntil([&] { return GetCompactionCount() > count; });
  }

  // Returns when the next compaction has started `write_count` writes of pages and of the root, or
  // has completed.
  void RunCompactionWrites(uint32_t write_count) {
    const uint64_t count = GetCompactionCount();
    const Superblock& superblock = harness.superblock;
    uint32_t started_count = 0;
    harness.disk.GetOptions().get_extra_delay = [&](sim::DiskOperation operation, uint64_t offset,
                                                    uint64_t) {
      const bool is_page =
          offset >= superblock.GetChecksumPageOffset(0) && offset < superblock.GetExtentOffset(0);
      const bool is_root = offset == kRootOffsets[0] || offset == kRootOffsets[1];
      if (operation == sim::DiskOperation::kWrite && (is_page || is_root)) ++started_count;
      return Duration::zero();
    };
    RunLoadUntil([&] { return started_count >= write_count || GetCompactionCount() > count; });
    harness.disk.GetOptions().get_extra_delay = nullptr;
  }

  void VerifyData() {
    for (uint32_t index = 0; index < kCompactedExtentCount; ++index) {
      ASSERT_EQ(harness.Read(GetDataLog(), {GetFirstBlock(index), kUsedBlockCount}),
                expected_tags_[index])
          << "extent index " << index;
    }
    EXPECT_EQ(harness.simulation.GetEventCount("store.checksum_sector_damaged"), 0U);
  }

  void VerifyPages() {
    bool is_done = false;
    GetDataLog().VerifyChecksumPages(0, GetFirstBlock(kCompactedExtentCount),
                                     [&] { is_done = true; });
    harness.WaitUntil([&] { return is_done; });
    EXPECT_EQ(harness.simulation.GetEventCount("store.checksum_page_rewritten"), 0U);
  }

  StoreHarness harness;

 private:
  static uint64_t GetFirstBlock(uint32_t index) { return uint64_t{index} * kExtentBlocks; }
  ReplicaLog& GetDataLog() const { return harness.GetReplica(kDataReplicaId); }

  // Each Flush adds a checkpoint.
  void RunLoadUntil(const std::function<bool()>& predicate) {
    ReplicaLog& log = harness.GetReplica(kLoadReplicaId);
    while (!predicate()) {
      log.Commit(harness.Append(log, MakeWrite({GenerateBelow(kLoadBlockCount), 1}, 1)));
      const auto is_flushed = std::make_shared<bool>(false);
      log.Flush([is_flushed] { *is_flushed = true; });
      harness.WaitUntil([&] { return *is_flushed || predicate(); });
    }
  }

  std::vector<Tags> expected_tags_{kCompactedExtentCount, Tags(kUsedBlockCount, kHoleTag)};
  Tag next_tag_ = 10;
};

TEST(ResumedCompactionTest, WritesADeltaPageThatHasNoUpdateInTheLog) {
  CompactionRun run({.device_size = kGiB});
  run.Discard(0);
  run.RunCompaction();
  run.RunCompaction();
  run.WriteAndDiscard(0);
  run.RunCompactionWrites(1);
  const uint64_t count = run.GetCompactionCount();
  run.harness.Restart();
  ASSERT_EQ(run.harness.simulation.GetEventCount("store.compaction_resumed"), 1U);
  run.harness.WaitUntil([&] { return run.GetCompactionCount() > count; });
  run.harness.Restart();
  run.VerifyData();
}

// The parameter is the seed. Odd seeds start with the format version that has no page versions.
class CompactionCrashTest : public testing::TestWithParam<int> {};

TEST_P(CompactionCrashTest, IntactPagesStayValid) {
  constexpr int kCrashCount = 12;
  const uint64_t seed = GetParam();
  CompactionRun run({.seed = seed,
                     .device_size = kGiB,
                     .format_version = seed % 2 == 0 ? kFormatVersion : kExtensibleFormatVersion});
  StoreHarness& harness = run.harness;
  for (int crash = 0; crash < kCrashCount && !HasFailure(); ++crash) {
    if (run.GenerateBelow(2) == 0) run.RunCompaction();
    for (uint32_t count = run.GenerateBelow(6); count > 0; --count) run.ApplyRandomChange();
    if (run.GenerateBelow(4) == 0) harness.store->RaiseFormatVersion(kFormatVersion);
    run.RunCompactionWrites(1 + run.GenerateBelow(run.GenerateBelow(2) == 0 ? 3 : 12));
    for (uint32_t restart_count = 1 + run.GenerateBelow(3); restart_count > 0; --restart_count) {
      harness.Kill(run.GenerateBelow(2) == 0 ? sim::KillMode::kCrash : sim::KillMode::kPowerCut);
      if (run.GenerateBelow(20) == 0) harness.store_options.min_format_version = kFormatVersion;
      harness.Restart();
      if (run.GenerateBelow(3) == 0) run.ApplyRandomChange();
      harness.simulation.RunFor(run.GenerateBelow(run.GenerateBelow(2) == 0 ? 1000 : 50'000) * 1us);
    }
    if (run.GenerateBelow(2) == 0) continue;
    run.VerifyData();
    run.VerifyPages();
  }
  harness.Restart();
  run.VerifyData();
  EXPECT_GT(harness.simulation.GetEventCount("store.compaction_resumed"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompactionCrashTest, testing::Range(0, 16));

}  // namespace
}  // namespace walbd
