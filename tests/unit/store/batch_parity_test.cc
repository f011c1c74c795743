// Damage to the last batch of a journal of format version 3, which no later header proves durable.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::ElementsAre;

class BatchParityTest : public testing::Test {
 protected:
  BatchParityTest() { harness.CreateReplica(1, 1024); }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }
  uint64_t GetEndPosition() const { return harness.store->GetProgress().durable_position; }

  void FillBlock(uint64_t position, uint8_t value) {
    const RingRegion journal = harness.superblock.GetJournal();
    harness.disk.WriteBytes(journal.offset + (position % journal.size),
                            std::vector<uint8_t>(kBlockSize, value));
  }

  // Cuts the power after `entry` is durable. Returns the position of its batch.
  uint64_t AppendAndCutPower(LogEntry entry) {
    const uint64_t position = GetEndPosition();
    harness.Append(GetLog(), std::move(entry));
    harness.WaitUntilDurable(GetLog());
    harness.Kill();
    return position;
  }

  StoreHarness harness{{.format_version = kIntegrityFormatVersion}};
};

// The journal wraps several times, so some batches cross the end of the ring.
TEST_F(BatchParityTest, AnyOneBlockOfTheLastBatchIsRestored) {
  constexpr uint32_t kBlockCount = 61;
  for (uint64_t index = 0; index < kBlockCount + 2; ++index) {
    const Tag tag = 1000 * (index + 1);
    const uint64_t position = AppendAndCutPower(MakeWrite({0, kBlockCount}, tag));
    FillBlock(position + (index * kBlockSize), index % 2 == 0 ? 0 : 0x5a);
    harness.Restart();
    harness.Restart();  // The restored block is durable.
    ASSERT_FALSE(GetLog().IsSuspect());
    GetLog().Commit(GetLog().GetLastPosition().seq);
    harness.WaitUntilDurable(GetLog());
    ASSERT_EQ(harness.Read(GetLog(), {0, kBlockCount}), GetTags(MakeBlockData(tag, kBlockCount)))
        << "block " << index << " of the batch";
  }
}

TEST_F(BatchParityTest, AnyOneBlockOfAMetadataRecordIsRestored) {
  for (uint8_t index = 0; index < 2; ++index) {
    const std::vector<uint8_t> metadata(kBlockSize, index + 1);
    const uint64_t position = GetEndPosition();
    GetLog().SetMetadata(metadata);
    harness.WaitUntilDurable(GetLog());
    harness.Kill();
    FillBlock(position + (index * kBlockSize), 0);
    harness.Restart();
    EXPECT_TRUE(std::ranges::equal(GetLog().GetMetadata(), metadata)) << "block " << int{index};
  }
}

TEST_F(BatchParityTest, CommitBatchInFlightBeforeTheLastBatchIsRestored) {
  const uint64_t seq = harness.Append(GetLog(), MakeWrite({0, 1}, 10));
  harness.WaitUntilDurable(GetLog());
  const uint64_t position = GetEndPosition();
  harness.SetDelay(sim::DiskOperation::kWrite, harness.superblock.GetJournal(), 20ms);
  GetLog().Commit(seq);
  GetLog().WhenDurable([] {});
  harness.simulation.RunFor(1ms);
  AppendAndCutPower(MakeWrite({1, 1}, 11));

  FillBlock(position, 0);
  harness.Restart();

  EXPECT_EQ(GetLog().GetLastPosition().seq, seq + 1);
  EXPECT_FALSE(GetLog().IsSuspect());
}

TEST_F(BatchParityTest, BatchThatLacksTwoBlocksIsTorn) {
  for (uint64_t index = 0; index < 3; ++index) {
    const uint64_t position = AppendAndCutPower(MakeWrite({0, 2}, 10));
    FillBlock(position + (index * kBlockSize), 0);
    FillBlock(position + ((index + 1) * kBlockSize), 0);
    harness.Restart();
    EXPECT_EQ(GetLog().GetLastPosition().seq, 1U);
    EXPECT_FALSE(GetLog().IsSuspect());
    EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(kHoleTag, kHoleTag));
  }
}

}  // namespace
}  // namespace walbd
