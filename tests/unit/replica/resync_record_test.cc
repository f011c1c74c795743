#include <gtest/gtest.h>

#include "replica/replica_metadata.h"

namespace walbd {
namespace {

void RestartLogAt(ResyncRecord& record, uint64_t cursor_block, uint64_t last_seq) {
  record.cursor_block = cursor_block;
  record.RecordCopiedRange(last_seq);
}

TEST(ResyncRecord, BlockHasTheSeqOfTheLastPassThatCopiedIt) {
  ResyncRecord record{.base = {.epoch = 1, .seq = 10}};
  RestartLogAt(record, 300, 20);
  RestartLogAt(record, 100, 30);
  RestartLogAt(record, 0, 40);
  EXPECT_EQ(record.FindCopiedRange(99), (CopiedRange{100, 30}));
  EXPECT_EQ(record.FindCopiedRange(100), (CopiedRange{300, 20}));
  EXPECT_EQ(record.FindCopiedRange(300).seq, 10);
  RestartLogAt(record, 300, 50);
  EXPECT_EQ(record.copied_ranges, std::vector<CopiedRange>({{300, 50}}));
}

TEST(ResyncRecord, RangesAreBoundedAndNeverClaimALaterSeq) {
  ResyncRecord record;
  for (uint64_t seq = 1; seq <= 1000; ++seq) RestartLogAt(record, 1001 - seq, seq);
  EXPECT_LE(record.copied_ranges.size(), 32);
  for (uint64_t block = 0; block < 1000; ++block) {
    EXPECT_LE(record.FindCopiedRange(block).seq, 1000 - block);
  }
}

}  // namespace
}  // namespace walbd
