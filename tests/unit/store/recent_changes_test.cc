#include "store/recent_changes.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

// The entry of each seq changes the block of that number.
RecentChanges RecordChanges(uint64_t first_seq, uint64_t last_seq) {
  RecentChanges changes;
  for (uint64_t seq = first_seq; seq <= last_seq; ++seq) changes.Add(seq, {seq, 1});
  return changes;
}

void ExpectTightSuperset(const RecentChanges& changes, uint64_t after_seq, uint64_t last_seq) {
  const std::optional<RecentChanges::BlockSets> sets = changes.FindBlockSets(after_seq);
  ASSERT_TRUE(sets);
  Roaring blocks;
  for (const auto& set : *sets) blocks |= *set;
  EXPECT_TRUE(blocks.containsRange(after_seq + 1, last_seq + 1)) << after_seq;
  EXPECT_LE(blocks.cardinality(), ((last_seq - after_seq) * 3 / 2) + 64) << after_seq;
  EXPECT_LE(sets->size(), 48);
}

TEST(RecentChanges, AnswerCoversTheLaterEntriesAndFewOthers) {
  const RecentChanges changes = RecordChanges(101, 20'000);
  EXPECT_FALSE(changes.FindBlockSets(99));
  for (uint64_t after_seq = 100; after_seq < 20'000; after_seq += 7) {
    ExpectTightSuperset(changes, after_seq, 20'000);
  }
}

TEST(RecentChanges, OldestEntriesAreForgotten) {
  constexpr uint64_t kLastSeq = 4'000'000;
  RecentChanges changes = RecordChanges(1, kLastSeq);
  EXPECT_FALSE(changes.FindBlockSets(0));
  ExpectTightSuperset(changes, kLastSeq - 2'000'000, kLastSeq);
  changes.Clear();
  EXPECT_FALSE(changes.FindBlockSets(kLastSeq - 1));
}

}  // namespace
}  // namespace walbd
