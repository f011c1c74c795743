#include "replica/log_matching.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

using enum LogMatch::Kind;

TEST(LogMatchingTest, EmptyLogMatchesAtZero) {
  EXPECT_EQ(MatchLogs({}, 0, 0, {{3, 50}}), (LogMatch{kProven, 0}));
}

TEST(LogMatchingTest, ShorterLogOfTheSameEpochIsKeptWhole) {
  EXPECT_EQ(MatchLogs({{1, 1}}, 7, 2, {{1, 1}, {2, 10}}), (LogMatch{kProven, 7}));
}

TEST(LogMatchingTest, TailBeyondTheAdoptedLogIsCutAtTheFirstConflict) {
  EXPECT_EQ(MatchLogs({{1, 1}}, 15, 2, {{1, 1}, {2, 10}}), (LogMatch{kProven, 9}));
}

TEST(LogMatchingTest, EpochThatTheWriterNeverSawIsCut) {
  EXPECT_EQ(MatchLogs({{1, 1}, {2, 6}}, 8, 3, {{1, 1}, {3, 10}}), (LogMatch{kProven, 5}));
}

TEST(LogMatchingTest, LogOlderThanTheListedEpochsIsUnproven) {
  EXPECT_EQ(MatchLogs({{1, 1}}, 8, 5, {{4, 20}, {5, 30}}), (LogMatch{kUnproven, 5}));
}

TEST(LogMatchingTest, ConflictWithACommittedEntryIsNeverTruncated) {
  EXPECT_EQ(MatchLogs({{1, 1}}, 15, 12, {{1, 1}, {2, 10}}), LogMatch{kConflict});
  EXPECT_EQ(MatchLogs({{1, 1}}, 15, 12, {{2, 1}}), LogMatch{kConflict});
  EXPECT_EQ(MatchLogs({{6, 1}}, 8, 5, {{4, 20}, {7, 30}}), LogMatch{kConflict});
}

TEST(LogMatchingTest, FindsTheEpochOfASeq) {
  const EpochHistory epochs = {{2, 5}, {4, 9}};
  EXPECT_EQ(FindEpoch(epochs, 4).epoch, 0);
  EXPECT_EQ(FindEpoch(epochs, 8).epoch, 2);
  EXPECT_EQ(FindEpoch(epochs, 9).epoch, 4);
}

}  // namespace
}  // namespace walbd
