// A compaction's pages are spread over time, unless it is behind its schedule.

#include <gtest/gtest.h>

#include <algorithm>

#include "store/checksum_table.h"
#include "tests/sim/runtime/disk.h"

namespace walbd {
namespace {

constexpr uint32_t kPacedGroupCount = 64;
constexpr uint32_t kPacedExtentCount = kPacedGroupCount * kGroupExtents;

// Each group needs its delta page and one home page.
class CompactionPacingTest : public testing::Test {
 protected:
  CompactionPacingTest() {
    for (uint32_t extent = 0; extent < kPacedExtentCount; extent += kGroupExtents)
      table_.Apply({extent, 0, kExtentBlocks, 7});
    disk_.GetOptions().get_extra_delay = [this](sim::DiskOperation operation, uint64_t, uint64_t) {
      if (operation == sim::DiskOperation::kWrite) write_times_.push_back(simulation_.GetTime());
      return Duration::zero();
    };
  }

  // Returns the compaction's duration.
  Duration Compact(CompactionPacer::Schedule schedule) {
    const TimePoint start_time = simulation_.GetTime();
    uint64_t written_bytes = 0;
    simulation_.RunTask(table_.Compact(written_bytes, 1, false, std::move(schedule)));
    EXPECT_EQ(written_bytes, 2 * kPacedGroupCount * kBlockSize);
    return simulation_.GetTime() - start_time;
  }

  // Returns the most writes that have started within `interval`.
  ptrdiff_t CountMaxWrites(Duration interval) const {
    ptrdiff_t max_count = 0;
    for (auto first = write_times_.begin(); first != write_times_.end(); ++first) {
      max_count =
          std::max(max_count, std::ranges::lower_bound(write_times_, *first + interval) - first);
    }
    return max_count;
  }

  sim::Simulation simulation_{1};
  sim::Process& process_ = simulation_.CreateProcess("node");
  const Superblock superblock_{.salt = 77, .extent_count = kPacedExtentCount};
  sim::Disk disk_{simulation_,
                  64 * kMiB,
                  {.min_latency = 10us, .max_latency = 10us, .long_delay_probability = 0}};
  StoreStatistics statistics_;
  StoreDevice device_{process_, disk_.Open(process_)};
  ChecksumTable table_{process_, device_, superblock_, statistics_};
  std::vector<TimePoint> write_times_;
};

TEST_F(CompactionPacingTest, CompactionAheadOfItsScheduleWritesOnePageAtATime) {
  Compact([] { return 0.0; });
  EXPECT_EQ(CountMaxWrites(200us), 1);
}

TEST_F(CompactionPacingTest, CompactionBehindItsScheduleIsNotDelayed) {
  EXPECT_LT(Compact([] { return 1.0; }), 5ms);
  EXPECT_GE(CountMaxWrites(200us), 8);
}

}  // namespace
}  // namespace walbd
