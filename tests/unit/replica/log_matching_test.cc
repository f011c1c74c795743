#include "replica/log_matching.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

TEST(LogMatchingTest, EmptyLogMatchesAtZero) { EXPECT_EQ(FindMatchSeq({}, 0, 0, {{3, 50}}), 0); }

TEST(LogMatchingTest, ShorterLogOfTheSameEpochIsKeptWhole) {
  EXPECT_EQ(FindMatchSeq({{1, 1}}, 7, 2, {{1, 1}, {2, 10}}), 7);
}

TEST(LogMatchingTest, TailBeyondTheAdoptedLogIsCutAtTheFirstConflict) {
  EXPECT_EQ(FindMatchSeq({{1, 1}}, 15, 2, {{1, 1}, {2, 10}}), 9);
}

TEST(LogMatchingTest, EpochThatTheWriterNeverSawIsCut) {
  EXPECT_EQ(FindMatchSeq({{1, 1}, {2, 6}}, 8, 3, {{1, 1}, {3, 10}}), 5);
}

TEST(LogMatchingTest, LogOlderThanTheListedEpochsKeepsItsCommittedEntries) {
  EXPECT_EQ(FindMatchSeq({{1, 1}}, 8, 5, {{4, 20}, {5, 30}}), 5);
}

TEST(LogMatchingTest, ConflictWithACommittedEntryIsNeverTruncated) {
  EXPECT_EQ(FindMatchSeq({{1, 1}}, 15, 12, {{1, 1}, {2, 10}}), std::nullopt);
  EXPECT_EQ(FindMatchSeq({{1, 1}}, 15, 12, {{2, 1}}), std::nullopt);
  EXPECT_EQ(FindMatchSeq({{6, 1}}, 8, 5, {{4, 20}, {7, 30}}), std::nullopt);
}

TEST(LogMatchingTest, FindsTheEpochOfASeq) {
  const EpochHistory epochs = {{2, 5}, {4, 9}};
  EXPECT_EQ(FindEpoch(epochs, 4).epoch, 0);
  EXPECT_EQ(FindEpoch(epochs, 8).epoch, 2);
  EXPECT_EQ(FindEpoch(epochs, 9).epoch, 4);
}

}  // namespace
}  // namespace walbd
