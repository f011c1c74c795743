#include "writer/log_window.h"

#include <gtest/gtest.h>

#include <vector>

#include "writer/partial_writer.h"

namespace walbd {
namespace {

class LogWindowTest : public testing::Test {
 protected:
  void StartEpoch(uint64_t epoch, uint64_t seq, size_t adopted_count = 0) {
    window_.StartEpoch({.position = {epoch, seq}, .kind = EntryKind::kEpochStart}, {},
                       adopted_count);
  }
  void PushZero(uint64_t block) {
    window_.Push({.kind = EntryKind::kZero, .blocks = {block, 1}},
                 [this, block](const Status&) { completed_blocks_.push_back(block); });
  }

  LogWindow window_;
  std::vector<uint64_t> completed_blocks_;
};

TEST_F(LogWindowTest, NewEpochRenumbersOnlyTheEntriesThatAwaitAQuorum) {
  StartEpoch(1, 1);
  for (const uint64_t block : {10, 11, 12}) PushZero(block);
  window_.NumberNext(1, {});
  window_.NumberNext(1, {});
  window_.CompleteThrough(2, {});

  StartEpoch(2, 4);

  EXPECT_EQ(window_.GetFirstSeq(), 4);
  EXPECT_EQ(window_.GetLastSeq(), 5);
  EXPECT_EQ(window_.CountUnnumbered(), 1);
  EXPECT_EQ(window_.GetRequest(5).entry.position, (LogPosition{2, 5}));
  window_.CompleteThrough(5, {});
  EXPECT_EQ(completed_blocks_, (std::vector<uint64_t>{10, 11}));
}

TEST_F(LogWindowTest, ReadyEntryPassesOnlyIndependentEntries) {
  StartEpoch(1, 1);
  window_.Push({.kind = EntryKind::kWrite, .blocks = {10, 4}}, [](const Status&) {});
  window_.Push({.kind = EntryKind::kZero, .blocks = {13, 2}}, nullptr);  // It overlaps the write.
  PushZero(20);  // Its callback also completes the previous entry.
  PushZero(14);  // It overlaps the first discard.
  PushZero(30);
  const auto is_zero = [](const LogEntry& entry) { return entry.kind == EntryKind::kZero; };

  ASSERT_EQ(window_.FindReadyEntry(is_zero), 4);
  EXPECT_EQ(window_.GetNextCost(4), 1);
  window_.NumberNext(1, {}, 4);
  EXPECT_FALSE(window_.FindReadyEntry(is_zero));
  EXPECT_EQ(window_.GetNextCost(0), 4);
  EXPECT_EQ(window_.GetUnnumberedCost(), 7);

  while (const auto index = window_.FindReadyEntry([](const LogEntry&) { return true; }))
    window_.NumberNext(1, {}, *index);
  window_.CompleteThrough(window_.GetLastSeq(), {});
  EXPECT_EQ(completed_blocks_, (std::vector<uint64_t>{30, 20, 14}));
}

TEST_F(LogWindowTest, LastPartOfAWriteDoesNotPassAPartThatWasReadyEarlier) {
  StartEpoch(1, 1);
  PushZero(10);
  window_.Push({.kind = EntryKind::kZero, .blocks = {20, 1}}, nullptr);
  PushZero(21);
  const auto find_entry = [this](uint64_t block) {
    return window_.FindReadyEntry(
        [block](const LogEntry& entry) { return entry.blocks.first == block; });
  };
  EXPECT_EQ(find_entry(20), 1);  // The pacer then postpones it.
  EXPECT_FALSE(find_entry(21));
}

// Epoch 1 has the entries of blocks 10 to 13 at seqs 2 to 5, of which the first has completed.
class AdoptedEntryTest : public LogWindowTest {
 protected:
  AdoptedEntryTest() {
    StartEpoch(1, 1);
    for (const uint64_t block : {10, 11, 12, 13}) PushZero(block);
    while (window_.CountUnnumbered() > 0) window_.NumberNext(1, {});
    window_.CompleteThrough(2, {});
  }
};

TEST_F(AdoptedEntryTest, CountEndsAtTheNextEpochOrTheLastSeq) {
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}}, 2), 0);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}}, 5), 3);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}, {2, 4}, {3, 5}}, 5), 1);
}

TEST_F(AdoptedEntryTest, CountIsUnknownWithoutAMatchingEpochOrWithAnImpossibleSeq) {
  EXPECT_EQ(window_.CountAdoptedEntries({{2, 4}}, 4), std::nullopt);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}}, 1), std::nullopt);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}}, 6), std::nullopt);
}

TEST_F(AdoptedEntryTest, AdoptedEntriesCompleteWithTheEpochStart) {
  StartEpoch(2, 5, 2);
  EXPECT_EQ(window_.GetLastSeq(), 6);
  EXPECT_EQ(window_.GetRequest(6).entry.blocks.first, 13);
  EXPECT_EQ(completed_blocks_, (std::vector<uint64_t>{10}));
  window_.CompleteThrough(5, {});
  EXPECT_EQ(completed_blocks_, (std::vector<uint64_t>{10, 11, 12}));
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}, {2, 5}}, 5), 0);
}

TEST_F(AdoptedEntryTest, AdoptedEntryIsResentIfTheNextLogLacksIt) {
  StartEpoch(2, 5, 2);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}, {2, 5}}, 6), 3);
  ASSERT_EQ(window_.CountAdoptedEntries({{1, 1}}, 3), 1);
  StartEpoch(3, 4, 1);
  EXPECT_EQ(window_.GetRequest(5).entry.blocks.first, 12);
  EXPECT_EQ(window_.GetCost(3, 6), 2);
  window_.CompleteThrough(6, {});
  EXPECT_EQ(completed_blocks_, (std::vector<uint64_t>{10, 11, 12, 13}));
}

TEST_F(AdoptedEntryTest, PartialResendHidesTheEntriesOfTheEarlierEpoch) {
  StartEpoch(3, 7);
  EXPECT_EQ(window_.CountAdoptedEntries({{1, 1}, {2, 6}, {3, 7}}, 8), 1);
}

TEST_F(LogWindowTest, UncommittedEpochStartIsNotSentAgain) {
  StartEpoch(1, 1);
  StartEpoch(2, 1);
  EXPECT_EQ(window_.GetLastSeq(), 1);
  EXPECT_EQ(window_.GetRequest(1).entry.position.epoch, 2);
}

TEST_F(LogWindowTest, TrimKeepsEntriesThatAwaitAQuorum) {
  StartEpoch(1, 1);
  PushZero(10);
  window_.NumberNext(1, {});
  window_.CompleteThrough(1, {});
  window_.TrimThrough(2);
  EXPECT_EQ(window_.GetFirstSeq(), 2);
  EXPECT_EQ(window_.GetCost(1, 2), 1);
  EXPECT_TRUE(window_.FindBlock(10).has_value());
  EXPECT_FALSE(window_.FindBlock(11).has_value());
}

Buffer MakeFilledBlocks(size_t block_count, uint8_t value) {
  return Buffer::CopyFrom(std::vector<uint8_t>(block_count * kBlockSize, value));
}

TEST(PendingPatchTest, EarlierPatchesGetTheContentOfTheLastPatch) {
  LogWindow window;
  window.Push(MakeWriteEntry(0, MakeFilledBlocks(1, 'a')), nullptr);
  window.Push(MakeWriteEntry(1, MakeFilledBlocks(1, 'b')), nullptr, /*is_patch=*/true);
  window.Push(MakeWriteEntry(1, MakeFilledBlocks(1, 'c')), nullptr, /*is_patch=*/true);
  while (window.CountUnnumbered() > 0) window.NumberNext(1, {});
  ASSERT_TRUE(window.MergePendingPatches());
  EXPECT_EQ(GetBlockContent(window.GetRequest(1).entry, 0).data()[0], 'a');
  for (uint64_t seq = 2; seq <= 3; ++seq) {
    const LogEntry& entry = window.GetRequest(seq).entry;
    EXPECT_EQ(GetBlockContent(entry, 1).data()[0], 'c');
    EXPECT_EQ(entry.checksums, MakeWriteEntry(0, entry.payload).checksums);
  }
}

TEST(PendingPatchTest, PatchThatLeavesZerosIsMergedWithItsKind) {
  const LogEntry write = MakeWriteEntry(1, MakeFilledBlocks(1, 'a'));
  const LogEntry zero = {.kind = EntryKind::kZero, .blocks = write.blocks};
  for (const auto& [first, last] : {std::pair(write, zero), std::pair(zero, write)}) {
    LogWindow window;
    window.Push(LogEntry(first), nullptr, /*is_patch=*/true);
    window.Push(LogEntry(last), nullptr, /*is_patch=*/true);
    while (window.CountUnnumbered() > 0) window.NumberNext(1, {});
    ASSERT_TRUE(window.MergePendingPatches());
    const LogEntry& entry = window.GetRequest(1).entry;
    EXPECT_EQ(entry.kind, last.kind);
    EXPECT_EQ(entry.checksums, last.checksums);
    EXPECT_EQ(entry.payload.size(), last.payload.size());
  }
}

TEST(PendingPatchTest, PatchOfAPendingWholeBlockIsNotMerged) {
  LogWindow window;
  window.Push(MakeWriteEntry(0, MakeFilledBlocks(2, 'a')), nullptr);
  window.Push(MakeWriteEntry(1, MakeFilledBlocks(1, 'b')), nullptr, /*is_patch=*/true);
  while (window.CountUnnumbered() > 0) window.NumberNext(1, {});
  EXPECT_FALSE(window.MergePendingPatches());
}

}  // namespace
}  // namespace walbd
