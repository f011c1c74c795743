#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

TEST(MetadataScrubTest, DamageToEachMirrorInTurnLosesNothing) {
  StoreHarness harness;
  harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({0, 1}, 10));
  harness.WaitUntilDrained();
  for (const size_t mirror : {0, 1}) {
    harness.simulation.RunTask(harness.store->ScrubMetadata());
    const uint64_t log_offset = harness.superblock.GetCheckpointLog(mirror).offset;
    for (const uint64_t offset :
         {kSuperblockOffsets[mirror], kRootOffsets[mirror], log_offset + kBlockSize})
      harness.disk.FlipBit(offset);
  }
  harness.Kill();
  ASSERT_TRUE(harness.Open());
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), testing::ElementsAre(10));
}

TEST(MetadataScrubTest, ScrubsDuringCompactionsKeepTheLogIntact) {
  StoreHarness harness;
  harness.AppendStable(harness.CreateReplica(1, 16), MakeWrite({0, 1}, 10));
  {
    WriteLoad load(harness, harness.CreateReplica(2, 4096));
    harness.SetDelay(sim::DiskOperation::kRead, {kRootOffsets[0], kBlockSize}, 200ms);
    while (harness.simulation.GetEventCount("store.compaction") < 8)
      harness.simulation.RunTask(harness.store->ScrubMetadata());
    load.StopAndVerify();
  }
  harness.Restart();
  EXPECT_EQ(harness.simulation.GetEventCount("store.checkpoint_mirror_repaired"), 0);
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), testing::ElementsAre(10));
}

}  // namespace
}  // namespace walbd
