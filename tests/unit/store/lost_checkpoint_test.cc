// Damage to both copies of a checkpoint that looks like the end of the checkpoint log.

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

// The lost checkpoint covers a discard between two writes. An intact one follows it.
class LostCheckpointTest : public testing::Test {
 protected:
  LostCheckpointTest() {
    ReplicaLog& log = harness.CreateReplica(1, 1024);
    harness.AppendStable(log, MakeWrite({0, 2}, 10));
    harness.WaitUntilDrained();
    while (!IsZeroed(lost_position)) lost_position += kBlockSize;
    harness.AppendStable(log, MakeWrite({2, 1}, 20));
    discard_position = harness.store->GetProgress().durable_position;
    harness.AppendStable(log, MakeZero({0, 1}));
    harness.AppendStable(log, MakeWrite({2, 1}, 21));
    harness.WaitUntilDrained();
    harness.AppendStable(log, MakeWrite({3, 1}, 30));
    harness.WaitUntilDrained();
    harness.Kill();
    for (const size_t mirror : {0, 1}) {
      harness.disk.WriteBytes(harness.superblock.GetCheckpointLog(mirror).offset + lost_position,
                              zeros);
    }
  }

  bool IsZeroed(uint64_t checkpoint_position) const {
    const uint64_t offset = harness.superblock.GetCheckpointLog(0).offset + checkpoint_position;
    return harness.disk.ReadBytes(offset, kBlockSize) == zeros;
  }

  // Recovery then ends before the first batch that refers to the lost checkpoint.
  void DamageDiscardHeader() {
    harness.disk.FlipBit(harness.superblock.GetJournal().offset + discard_position);
  }

  const std::vector<uint8_t> zeros = std::vector<uint8_t>(kBlockSize);
  StoreHarness harness;
  uint64_t lost_position = 0;
  uint64_t discard_position = 0;
};

TEST_F(LostCheckpointTest, S9IsDetectedFromALaterBatch) {
  const Status opened = harness.Open();
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.error().code, ErrorCode::kCorruption);
}

TEST_F(LostCheckpointTest, S9ReplacementIsNotFollowedByStaleCheckpoints) {
  DamageDiscardHeader();
  ASSERT_TRUE(harness.Open());
  ASSERT_TRUE(harness.GetReplica(1).IsSuspect());
  harness.WaitUntil([this] { return !IsZeroed(lost_position); });
  const uint64_t durable_seq = harness.GetReplica(1).GetDurableSeq();
  harness.Restart();
  EXPECT_TRUE(harness.GetReplica(1).IsSuspect());
  EXPECT_EQ(harness.GetReplica(1).GetDurableSeq(), durable_seq);
}

TEST_F(LostCheckpointTest, S9StaleCheckpointIsErasedWhileItIsUnreadable) {
  const auto fail_next_reads = [this](uint32_t count) {
    for (const size_t mirror : {0, 1}) {
      harness.disk.FailNextReads(
          harness.superblock.GetCheckpointLog(mirror).offset + lost_position + kBlockSize, count);
    }
  };
  DamageDiscardHeader();
  ASSERT_TRUE(harness.Open());
  fail_next_reads(UINT32_MAX);
  harness.WaitUntil([this] { return !IsZeroed(lost_position); });
  fail_next_reads(0);
  const uint64_t durable_seq = harness.GetReplica(1).GetDurableSeq();
  harness.Restart();
  EXPECT_TRUE(harness.GetReplica(1).IsSuspect());
  EXPECT_EQ(harness.GetReplica(1).GetDurableSeq(), durable_seq);
}

TEST_F(LostCheckpointTest, S9IsNotReplacedBeforeTheSuspectMarkIsDurable) {
  DamageDiscardHeader();
  harness.SetDelay(sim::DiskOperation::kWrite, harness.superblock.GetJournal(), 1s);
  ASSERT_TRUE(harness.Open());
  EXPECT_TRUE(IsZeroed(lost_position));
}

}  // namespace
}  // namespace walbd
