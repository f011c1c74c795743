// Many small discards, which take little space in the journal.

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxEntryCount = 65536;

// Each discard spans two extents, and no peer releases it. Returns whether all were admitted.
bool AppendDiscards(StoreHarness& harness, ReplicaLog& log, uint64_t count, Duration timeout) {
  const TimePoint deadline = harness.simulation.GetTime() + timeout;
  while (count > 0 && harness.simulation.GetTime() < deadline) {
    LogEntry entry = MakeZero({kExtentBlocks - 1, 2});
    AssignPosition(entry, log.GetLastPosition());
    if (log.TryAdmit(entry)) {
      log.Append(entry);
      log.Commit(entry.position.seq);
      --count;
    } else {
      harness.simulation.RunFor(1ms);
    }
  }
  return count == 0;
}

TEST(DiscardLoadTest, BacklogDoesNotOverflowTheCheckpointLog) {
  StoreHarness harness({.journal_size = 32 * kMiB});
  ReplicaLog& log = harness.CreateReplica(1, 2 * kExtentBlocks);
  harness.AppendStable(log, MakeWrite({kExtentBlocks - 8, 16}, 10));
  std::optional<Error> failure;
  harness.store->SetFailureHandler([&failure](Error error) { failure = std::move(error); });
  for (uint64_t count = 1000; count < 50'000 && !failure; count += 7000) {
    harness.SetDelay(sim::DiskOperation::kWrite, harness.superblock.GetCheckpointLog(0), 10s);
    AppendDiscards(harness, log, count, 1s);
    harness.simulation.RunFor(1s);
    AppendDiscards(harness, log, 150'000, 5s);
    harness.SetDelay(sim::DiskOperation::kWrite,
                     {harness.superblock.GetDeltaPageOffset(0), kBlockSize}, 1s);
    harness.simulation.RunFor(1min);
  }
  EXPECT_EQ(failure.value_or(Error()).message, "");
}

TEST(DiscardLoadTest, RetainedEntriesAreLimited) {
  StoreHarness harness({.journal_size = 32 * kMiB});
  ReplicaLog& log = harness.CreateReplica(1, 2 * kExtentBlocks);
  ASSERT_TRUE(AppendDiscards(harness, log, 2 * kMaxEntryCount, 1min));
  harness.WaitUntilDrained();
  const uint64_t last_seq = log.GetLastPosition().seq;
  EXPECT_TRUE(harness.ReadEntries(log, last_seq - (kMaxEntryCount / 2)));
  EXPECT_FALSE(harness.ReadEntries(log, last_seq - kMaxEntryCount - 1));
  EXPECT_TRUE(harness.ListChangedBlocks(log, 1));
}

TEST(DiscardLoadTest, UnflushedEntriesAreLimited) {
  StoreHarness harness({.journal_size = 32 * kMiB});
  ReplicaLog& log = harness.CreateReplica(1, 2 * kExtentBlocks);
  harness.SetDelay(sim::DiskOperation::kWrite, harness.superblock.GetCheckpointLog(0), 20s);
  EXPECT_FALSE(AppendDiscards(harness, log, 2 * kMaxEntryCount, 10s));
  harness.disk.GetOptions().get_extra_delay = nullptr;
  EXPECT_TRUE(AppendDiscards(harness, log, 2 * kMaxEntryCount, 1min));
}

}  // namespace
}  // namespace walbd
