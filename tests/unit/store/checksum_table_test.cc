#include "store/checksum_table.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/sim/runtime/disk.h"

namespace walbd {
namespace {

constexpr uint32_t kExtentCount = 2 * kGroupExtents + 5;

// A table on a simulated disk. The vector `log_` stands in for the checkpoint log.
class ChecksumTableTest : public testing::Test {
 protected:
  ChecksumTableTest() {
    Restart();
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) Apply({extent, 0, kExtentBlocks, 0});
  }

  void Restart() {
    if (process_ != nullptr) process_->Kill(sim::KillMode::kPowerCut);
    tasks_.CancelAll();
    table_.reset();
    device_.reset();
    process_ = &simulation_.CreateProcess("node");
    device_.emplace(*process_, disk_.Open(*process_));
    table_.emplace(*process_, *device_, superblock_, statistics_);
    EXPECT_TRUE(table_->RestoreVersions(root_versions_));
    for (const ChecksumUpdate& update : log_) table_->Apply(update);
  }

  void Apply(const ChecksumUpdate& update) {
    std::fill_n(expected_[update.extent].begin() + update.index, update.count, update.checksum);
    log_.push_back(update);
    table_->Apply(update);
  }

  void ApplyRandomWrites(uint64_t count, uint32_t extent_count = kExtentCount) {
    for (uint64_t index = 0; index < count; ++index) {
      Apply({Generate(extent_count), static_cast<uint16_t>(Generate(kExtentBlocks)), 1,
             2 + Generate(1 << 30)});
    }
  }

  void ApplyRandomChange() {
    const uint32_t extent = Generate(kExtentCount);
    const auto index = static_cast<uint16_t>(Generate(kExtentBlocks));
    const uint32_t choice = Generate(100);
    if (choice == 0) {
      table_->Remove(extent);
      Apply({extent, 0, kExtentBlocks, 0});
    } else if (choice < 4) {
      Apply({extent, index, static_cast<uint16_t>(Generate(std::min(100U, kExtentBlocks - index))),
             0});
    } else if (choice == 4) {
      ApplyRandomWrites(1100, 2);
    } else if (choice < 15) {
      tasks_.Spawn(LoadAndVerify(extent));
    } else {
      ApplyRandomWrites(5);
    }
  }

  Task<> Compact() {
    is_compacting_ = true;
    const auto update_count = std::ssize(log_);
    const std::vector<uint64_t> versions = table_->ListVersions(++compaction_count_);
    co_await table_->Compact(written_bytes_, compaction_count_, may_omit_homes_);
    co_await device_->Sync();
    root_versions_ = versions;
    log_.erase(log_.begin(), log_.begin() + update_count);
    is_compacting_ = false;
  }

  Task<> LoadAndVerify(uint32_t extent) {
    co_await table_->Load(extent);
    EXPECT_TRUE(*table_->Find(extent) == expected_[extent]) << "extent " << extent;
  }

  uint32_t Generate(uint32_t limit) { return random_() % limit; }

  sim::Simulation simulation_{1};
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  const Superblock superblock_{.salt = 77, .extent_count = kExtentCount};
  sim::Disk disk_{simulation_, 4 * kMiB};
  StoreStatistics statistics_;
  sim::Process* process_ = nullptr;
  std::optional<StoreDevice> device_;
  std::optional<ChecksumTable> table_;
  std::vector<ExtentChecksums> expected_ = std::vector<ExtentChecksums>(kExtentCount);
  std::vector<ChecksumUpdate> log_;
  std::vector<uint64_t> root_versions_;
  uint64_t compaction_count_ = 0;
  uint64_t written_bytes_ = 0;
  bool is_compacting_ = false;
  bool may_omit_homes_ = false;
  TaskGroup tasks_;
};

// The parameter is whether home pages may be omitted.
class ChecksumPowerCutTest : public ChecksumTableTest, public testing::WithParamInterface<bool> {};

TEST_P(ChecksumPowerCutTest, S12UpdatesAndLoadsDuringCompactionsSurvivePowerCuts) {
  may_omit_homes_ = GetParam();
  for (int boot = 0; boot < 1000 && !HasFailure(); ++boot) {
    is_compacting_ = false;
    for (uint32_t step = Generate(100); step > 0; --step) {
      ApplyRandomChange();
      if (!is_compacting_) tasks_.Spawn(Compact());
      simulation_.RunFor(Generate(200) * 1us);
    }
    Restart();
  }
  for (uint32_t extent = 0; extent < kExtentCount; ++extent)
    simulation_.RunTask(LoadAndVerify(extent));
}

INSTANTIATE_TEST_SUITE_P(OmittedHomes, ChecksumPowerCutTest, testing::Bool());

TEST_F(ChecksumTableTest, ExtentsWithFewWritesTakeNoHomePageAndNoMemory) {
  may_omit_homes_ = true;
  ApplyRandomWrites(2UL * kExtentCount);
  simulation_.RunTask(Compact());
  EXPECT_EQ(written_bytes_, superblock_.GetGroupCount() * kBlockSize);
  EXPECT_EQ(table_->Find(0), nullptr);
  Restart();
  for (uint32_t extent = 0; extent < kExtentCount; ++extent)
    simulation_.RunTask(LoadAndVerify(extent));
}

// A large store has about two updates per extent between two compactions.
TEST_F(ChecksumTableTest, SparseUpdatesCostAboutATwentiethOfAPageEach) {
  constexpr uint64_t kCompactionCount = 200;
  simulation_.RunTask(Compact());
  written_bytes_ = 0;
  for (uint64_t index = 0; index < kCompactionCount; ++index) {
    ApplyRandomWrites(2UL * kExtentCount);
    simulation_.RunTask(Compact());
  }
  const double page_count = static_cast<double>(written_bytes_) / kBlockSize;
  EXPECT_LT(page_count / (kCompactionCount * 2 * kExtentCount), 0.055);
}

TEST_F(ChecksumTableTest, S9DamagedDeltaSectorAffectsFourExtentsAndMakesNoHoles) {
  simulation_.RunTask(Compact());
  Apply({1, 7, 1, 70});
  simulation_.RunTask(Compact());
  disk_.FlipBit(superblock_.GetDeltaPageOffset(0) + 100);
  Restart();
  for (uint32_t extent = 0; extent < 4; ++extent)
    expected_[extent].fill(superblock_.GetUnknownChecksum());
  Apply({2, 8, 1, 80});
  simulation_.RunTask(Compact());
  Restart();
  for (uint32_t extent = 0; extent < 8; ++extent) simulation_.RunTask(LoadAndVerify(extent));
}

TEST_F(ChecksumTableTest, S9CompactionRepairsADamagedDeltaSectorFromMemory) {
  simulation_.RunTask(Compact());
  Apply({1, 7, 1, 70});
  simulation_.RunTask(Compact());
  disk_.FlipBit(superblock_.GetDeltaPageOffset(0) + 100);
  Apply({9, 8, 1, 80});
  simulation_.RunTask(Compact());
  Restart();
  for (uint32_t extent = 0; extent < 12; ++extent) simulation_.RunTask(LoadAndVerify(extent));
}

// The parameter is the number of writes that the home page drops while it is unreadable.
class UnreadableHomePageTest : public ChecksumTableTest,
                               public testing::WithParamInterface<uint16_t> {
 protected:
  void ExpectNoHolesAfterDroppedWrites(bool moves_extent) {
    simulation_.RunTask(Compact());
    const uint64_t offset = superblock_.GetChecksumPageOffset(0);
    const std::vector<uint8_t> old_page = disk_.ReadBytes(offset, kBlockSize);
    disk_.FailNextReads(offset, UINT32_MAX);
    for (uint16_t index = 0; index < GetParam(); ++index) {
      Apply({0, static_cast<uint16_t>(100 * index), 100, 70});
      if (moves_extent && index + 1 == GetParam()) table_->StartExport(0);
      simulation_.RunTask(Compact());
      disk_.WriteBytes(offset, old_page);
    }
    if (moves_extent) {
      table_->StartImport(table_->FinishExport(0));
      simulation_.RunTask(Compact());
    }
    disk_.CancelFailures();
    Restart();
    expected_[0].fill(superblock_.GetUnknownChecksum());
    simulation_.RunTask(LoadAndVerify(0));
  }
};

TEST_P(UnreadableHomePageTest, DroppedWritesMakeNoHoles) {
  ExpectNoHolesAfterDroppedWrites(/*moves_extent=*/false);
}

TEST_P(UnreadableHomePageTest, DroppedWritesMakeNoHolesAfterAMove) {
  ExpectNoHolesAfterDroppedWrites(/*moves_extent=*/true);
}

TEST_P(UnreadableHomePageTest, WriteThatRepairsThePageLosesNothing) {
  simulation_.RunTask(Compact());
  for (uint16_t index = 0; index < GetParam(); ++index) {
    disk_.MarkUnreadable(superblock_.GetChecksumPageOffset(0));
    Apply({0, static_cast<uint16_t>(100 * index), 100, 70});
    simulation_.RunTask(Compact());
  }
  Restart();
  simulation_.RunTask(LoadAndVerify(0));
}

TEST_P(UnreadableHomePageTest, TransientErrorsAfterTheWriteLoseNothing) {
  simulation_.RunTask(Compact());
  disk_.FailNextReads(superblock_.GetChecksumPageOffset(0), 10 * GetParam());
  Apply({0, 0, 100, 70});
  simulation_.RunTask(Compact());
  disk_.CancelFailures();
  Restart();
  simulation_.RunTask(LoadAndVerify(0));
}

INSTANTIATE_TEST_SUITE_P(WriteCounts, UnreadableHomePageTest, testing::Values(1, 3, 4));

// The parameter is the number of compactions that write the home page but not the delta page.
class InterruptedCompactionTest : public ChecksumTableTest,
                                  public testing::WithParamInterface<uint32_t> {};

TEST_P(InterruptedCompactionTest, LostHomePageWriteIsDetected) {
  const uint64_t home_offset = superblock_.GetChecksumPageOffset(0);
  const uint64_t delta_offset = superblock_.GetDeltaPageOffset(0);
  simulation_.RunTask(Compact());
  const std::vector<uint8_t> delta_page = disk_.ReadBytes(delta_offset, kBlockSize);
  for (uint32_t index = 0; index < GetParam(); ++index) {
    Apply({0, 0, 100, 70 + index});
    simulation_.RunTask(table_->Compact(written_bytes_, compaction_count_ + 1));
    Restart();
    disk_.WriteBytes(delta_offset, delta_page);
    simulation_.RunTask(LoadAndVerify(0));
  }
  const std::vector<uint8_t> home_page = disk_.ReadBytes(home_offset, kBlockSize);

  Apply({0, 300, 200, 7});
  simulation_.RunTask(Compact());
  Restart();
  disk_.WriteBytes(home_offset, home_page);

  expected_[0].fill(superblock_.GetUnknownChecksum());
  simulation_.RunTask(LoadAndVerify(0));
}

INSTANTIATE_TEST_SUITE_P(CrashCounts, InterruptedCompactionTest, testing::Values(0, 1, 2, 3, 300));

// A damaged delta sector resets the versions of its home pages to 0.
TEST_F(ChecksumTableTest, LostHomePageWriteIsDetectedAfterADamagedDeltaSector) {
  const uint64_t home_offset = superblock_.GetChecksumPageOffset(0);
  simulation_.RunTask(Compact());
  const std::vector<uint8_t> home_page = disk_.ReadBytes(home_offset, kBlockSize);
  disk_.FlipBit(superblock_.GetDeltaPageOffset(0) + 100);

  Apply({0, 300, 200, 7});
  simulation_.RunTask(Compact());
  Restart();
  disk_.WriteBytes(home_offset, home_page);

  expected_[0].fill(superblock_.GetUnknownChecksum());
  simulation_.RunTask(LoadAndVerify(0));
}

}  // namespace
}  // namespace walbd
