#include "tests/sim/checker/attachment_history.h"

#include <gtest/gtest.h>

namespace walbd::sim {
namespace {

// The first VM has attached and written.
class AttachmentHistoryTest : public ::testing::Test {
 protected:
  AttachmentHistoryTest() { EXPECT_TRUE(Attach(first_vm_) && Write(first_vm_)); }

  Status Attach(size_t vm) { return history_.RecordAttach(vm, history_.AdvanceTime()); }
  Status Read(size_t vm, uint64_t write_id = 0) {
    return history_.RecordRead(vm, history_.AdvanceTime(), write_id);
  }
  Status Write(std::optional<size_t> vm, uint64_t write_id = 0) {
    return history_.AcknowledgeWrite(vm, history_.BeginWrite(vm, write_id));
  }
  void Revoke() {
    history_.BeginRevocation();
    history_.EndRevocation();
  }
  size_t Restore(size_t state) {
    const size_t vm = history_.StartVm(/*is_read_only=*/false, /*is_incoming=*/true);
    history_.LoadState(vm, state);
    return vm;
  }

  AttachmentHistory history_;
  const size_t first_vm_ = history_.StartVm();
  const size_t second_vm_ = history_.StartVm();
};

TEST_F(AttachmentHistoryTest, RejectsAWriteBesideARunningVm) {
  EXPECT_FALSE(Write(second_vm_));
  EXPECT_FALSE(Write(std::nullopt));
}

TEST_F(AttachmentHistoryTest, AcceptsANewVmAfterAnExit) {
  history_.StopVm(first_vm_);
  EXPECT_TRUE(Attach(second_vm_) && Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, RejectsTheReturnOfADisplacedVm) {
  Revoke();
  const LogicalTime early_time = history_.AdvanceTime();
  ASSERT_TRUE(Write(second_vm_));
  EXPECT_TRUE(history_.RecordRead(first_vm_, early_time));
  EXPECT_FALSE(Read(first_vm_));
  EXPECT_FALSE(Attach(first_vm_));
  EXPECT_FALSE(Write(first_vm_));
}

TEST_F(AttachmentHistoryTest, AcceptsALateAcknowledgementOfAnEarlierWrite) {
  const LogicalTime begin_time = history_.BeginWrite(first_vm_);
  Revoke();
  EXPECT_TRUE(Write(second_vm_));
  EXPECT_TRUE(history_.AcknowledgeWrite(first_vm_, begin_time));
  EXPECT_TRUE(Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, RejectsAReadOfAnotherClientsUnacknowledgedWrite) {
  Revoke();
  history_.BeginWrite(second_vm_, 7);
  EXPECT_TRUE(Read(first_vm_));
  EXPECT_FALSE(Read(first_vm_, 7));
}

TEST_F(AttachmentHistoryTest, RejectsAFinalRefusalWithoutACommand) {
  EXPECT_FALSE(history_.RecordFinalRefusal(first_vm_));
  Revoke();
  EXPECT_TRUE(history_.RecordFinalRefusal(first_vm_));
  ASSERT_TRUE(Write(first_vm_));
  EXPECT_FALSE(history_.RecordFinalRefusal(first_vm_));
}

TEST_F(AttachmentHistoryTest, FirstWriterOfSourceAndDestinationDisplacesTheOther) {
  const size_t destination = Restore(history_.SaveState(first_vm_));
  ASSERT_TRUE(Attach(destination) && Read(first_vm_));
  EXPECT_TRUE(history_.IsEntitled(first_vm_) && history_.IsEntitled(destination));
  ASSERT_TRUE(Write(destination));
  EXPECT_TRUE(history_.IsEntitled(destination));
  EXPECT_TRUE(history_.RecordFinalRefusal(first_vm_, /*is_called_outdated=*/true));
  EXPECT_FALSE(Write(first_vm_));
}

TEST_F(AttachmentHistoryTest, WriteOfAResumedSourceOutdatesItsSavedState) {
  const size_t state = history_.SaveState(first_vm_);
  ASSERT_TRUE(Write(first_vm_));
  EXPECT_FALSE(Attach(Restore(state)));
}

TEST_F(AttachmentHistoryTest, RejectsTheRefusalOfACurrentSavedState) {
  const size_t restored_vm = Restore(history_.SaveState(first_vm_));
  history_.StopVm(first_vm_);
  EXPECT_FALSE(history_.RecordFinalRefusal(restored_vm, /*is_called_outdated=*/true));
  history_.BeginWrite(std::nullopt);
  EXPECT_TRUE(history_.RecordFinalRefusal(restored_vm, /*is_called_outdated=*/true));
}

TEST_F(AttachmentHistoryTest, WaitingWriteOfAResumedSourceMayTakeTheVolume) {
  const size_t state = history_.SaveState(second_vm_);
  ASSERT_TRUE(Attach(second_vm_));
  history_.BeginWrite(second_vm_);
  const size_t destination = Restore(state);
  ASSERT_TRUE(Attach(destination));
  EXPECT_TRUE(history_.RecordFinalRefusal(destination, /*is_called_outdated=*/true));
}

TEST_F(AttachmentHistoryTest, AttachAfterAFailedCommandEntitlesALoneVm) {
  history_.BeginRevocation();
  history_.EndRevocation(/*has_succeeded=*/false);
  ASSERT_TRUE(Attach(first_vm_));
  EXPECT_FALSE(history_.RecordFinalRefusal(first_vm_));
}

TEST_F(AttachmentHistoryTest, PredecessorNeverWritesAfterItsSuccessor) {
  const size_t successor = history_.StartSuccessor(first_vm_);
  ASSERT_TRUE(Attach(successor) && Write(first_vm_, 7) && Read(successor, 7) && Write(successor));
  EXPECT_FALSE(Write(first_vm_));
}

TEST_F(AttachmentHistoryTest, RejectsAWriteAfterTheDeletionOfANamedAttachment) {
  history_.RecordDeletion(first_vm_);
  EXPECT_FALSE(Write(first_vm_));
}

TEST_F(AttachmentHistoryTest, UnacknowledgedWriteBeforeADeletionMayOutdateASavedGuest) {
  const size_t state = history_.SaveState(first_vm_);
  history_.StopVm(first_vm_);
  history_.BeginWrite(second_vm_);
  history_.RecordDeletion(second_vm_);
  const size_t restored_vm = Restore(state);
  EXPECT_TRUE(history_.RecordFinalRefusal(restored_vm, /*is_called_outdated=*/true));
  // The attach proves that the write had no effect.
  ASSERT_TRUE(Attach(restored_vm));
  const size_t later_state = history_.SaveState(restored_vm);
  EXPECT_FALSE(history_.RecordFinalRefusal(Restore(later_state), /*is_called_outdated=*/true));
}

TEST_F(AttachmentHistoryTest, WriteAfterADeletionOutdatesNoSavedGuest) {
  const size_t state = history_.SaveState(first_vm_);
  history_.StopVm(first_vm_);
  history_.RecordDeletion(second_vm_);
  history_.BeginWrite(second_vm_);
  EXPECT_FALSE(history_.RecordFinalRefusal(Restore(state), /*is_called_outdated=*/true));
}

TEST_F(AttachmentHistoryTest, ForcedRecoveryForgetsOnlyTheLostDisplacements) {
  Revoke();
  ASSERT_TRUE(Write(second_vm_, 7) && Write(second_vm_, 8));
  history_.RollBackTo(8);
  EXPECT_FALSE(Read(first_vm_));
  history_.RollBackTo(7);
  EXPECT_TRUE(Read(first_vm_));
}

}  // namespace
}  // namespace walbd::sim
