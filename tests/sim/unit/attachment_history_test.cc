#include "tests/sim/checker/attachment_history.h"

#include <gtest/gtest.h>

namespace walbd::sim {
namespace {

// The first VM has attached and written.
class AttachmentHistoryTest : public ::testing::Test {
 protected:
  AttachmentHistoryTest() { EXPECT_TRUE(Attach(first_vm_) && Write(first_vm_)); }

  Status Attach(size_t vm, bool may_be_standby = false) {
    return history_.RecordAttach(vm, history_.AdvanceTime(), may_be_standby);
  }
  Status Write(std::optional<size_t> vm) {
    return history_.AcknowledgeWrite(vm, history_.BeginWrite(vm));
  }
  void Revoke() {
    history_.BeginRevocation();
    history_.EndRevocation();
  }

  AttachmentHistory history_;
  const size_t first_vm_ = history_.StartVm("gateway0");
  const size_t second_vm_ = history_.StartVm("gateway1");
};

TEST_F(AttachmentHistoryTest, RejectsTheLossOfAVolumeWithoutACommand) {
  EXPECT_FALSE(history_.RecordFinalRefusal(first_vm_));
  EXPECT_FALSE(Write(second_vm_));
  EXPECT_FALSE(Write(std::nullopt));
}

TEST_F(AttachmentHistoryTest, AcceptsASuccessorOfAVmThatHasExited) {
  history_.StopVm(first_vm_);
  EXPECT_TRUE(Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, RejectsTheReturnOfADisplacedVm) {
  Revoke();
  EXPECT_TRUE(Write(second_vm_));
  history_.StopVm(second_vm_);
  EXPECT_TRUE(history_.RecordFinalRefusal(first_vm_));
  EXPECT_FALSE(history_.RecordRead(first_vm_, history_.AdvanceTime()));
  EXPECT_FALSE(Write(first_vm_));
  EXPECT_FALSE(Attach(first_vm_));
}

TEST_F(AttachmentHistoryTest, ForcedRecoveryUndoesOnlyTheDisplacementsThatItLoses) {
  history_.BeginWrite(first_vm_, /*write_id=*/1);
  Revoke();
  EXPECT_TRUE(Write(second_vm_));
  history_.BeginWrite(second_vm_, /*write_id=*/2);
  history_.RollBackTo(2);
  EXPECT_FALSE(Attach(first_vm_));
  history_.RollBackTo(1);
  EXPECT_TRUE(Attach(first_vm_));
}

TEST_F(AttachmentHistoryTest, AcceptsALateAcknowledgementOfAnEarlierWrite) {
  const LogicalTime begin_time = history_.BeginWrite(first_vm_);
  Revoke();
  EXPECT_TRUE(Write(second_vm_));
  EXPECT_TRUE(history_.AcknowledgeWrite(first_vm_, begin_time));
  EXPECT_TRUE(Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, CommandThatTheVmHasOutlastedPermitsNothing) {
  Revoke();
  EXPECT_TRUE(Write(first_vm_));
  EXPECT_FALSE(Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, HandoverPermitsOnlyItsDestination) {
  history_.BeginHandover("gateway1");
  EXPECT_FALSE(Write(history_.StartVm("gateway0")));
  EXPECT_TRUE(Write(second_vm_));
}

TEST_F(AttachmentHistoryTest, RejectsTheDestinationOfACancelledHandover) {
  history_.BeginHandover("gateway1");
  EXPECT_TRUE(Attach(second_vm_, /*may_be_standby=*/true));
  history_.EndHandover(history_.AdvanceTime());
  EXPECT_TRUE(Write(first_vm_));
  history_.StopVm(first_vm_);
  EXPECT_FALSE(Write(second_vm_));
}

}  // namespace
}  // namespace walbd::sim
