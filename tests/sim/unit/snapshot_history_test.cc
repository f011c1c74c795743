#include "tests/sim/checker/snapshot_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace walbd::sim {
namespace {

// Writes 1 and 2 precede the snapshot's creation, 3 and 4 overlap it, and 5 follows it. The odd
// ones write block 0, and the even ones block 1.
class SnapshotHistoryTest : public ::testing::Test {
 protected:
  SnapshotHistoryTest() {
    const size_t session = volume_.BeginSession();
    volume_.RecordAttach(session);
    for (uint64_t write_id = 1; write_id <= 5; ++write_id) {
      if (write_id == 3) begin_time_ = volume_.AdvanceTime();
      if (write_id == 5) end_time_ = volume_.AdvanceTime();
      volume_.BeginWrite(session, write_id, CellRange::FromBlocks(1 - write_id % 2), false);
      EXPECT_TRUE(volume_.AcknowledgeWrite(write_id));
    }
  }

  SnapshotHistory MakeSnapshot() const { return {2, begin_time_, end_time_}; }
  std::string Record(SnapshotHistory& snapshot, std::array<uint64_t, 2> write_ids) const {
    for (uint64_t block = 0; block < write_ids.size(); ++block) {
      const Buffer data = write_ids[block] == kZeroContent
                              ? Buffer::AllocateZeroed(kBlockSize)
                              : GenerateContent(write_ids[block], CellRange::FromBlocks(block));
      const Status status = snapshot.RecordBlock(volume_, block, data.span());
      if (!status) return status.error().message;
    }
    return "ok";
  }
  std::string Check(std::array<uint64_t, 2> write_ids) const {
    SnapshotHistory snapshot = MakeSnapshot();
    return Record(snapshot, write_ids);
  }

  VolumeHistory volume_;
  LogicalTime begin_time_ = 0;
  LogicalTime end_time_ = 0;
};

TEST_F(SnapshotHistoryTest, AcceptsEachPointDuringTheCreation) {
  EXPECT_EQ(Check({1, 2}), "ok");
  EXPECT_EQ(Check({3, 2}), "ok");
  EXPECT_EQ(Check({3, 4}), "ok");
}

TEST_F(SnapshotHistoryTest, RejectsAMissingALaterAndAReorderedWrite) {
  EXPECT_THAT(Check({1, kZeroContent}), ::testing::HasSubstr("lacks write 2"));
  EXPECT_THAT(Check({5, 4}), ::testing::HasSubstr("began after the snapshot"));
  EXPECT_THAT(Check({1, 4}), ::testing::HasSubstr("lacks write 3"));
}

TEST_F(SnapshotHistoryTest, RejectsAChangeAndAnIncompleteListOfChanges) {
  SnapshotHistory older = MakeSnapshot();
  SnapshotHistory newer = MakeSnapshot();
  ASSERT_EQ(Record(older, {1, 2}), "ok");
  ASSERT_EQ(Record(newer, {3, 2}), "ok");
  EXPECT_THAT(Record(older, {3, 2}), ::testing::HasSubstr("has changed"));
  EXPECT_TRUE(older.CheckChanges(newer, std::array{BlockRange{0, 1}}));
  EXPECT_FALSE(older.CheckChanges(newer, std::array{BlockRange{1, 1}}));
}

}  // namespace
}  // namespace walbd::sim
