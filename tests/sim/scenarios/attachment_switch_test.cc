// VMs that run while their cluster switches to the format version that has ownership records.

#include "metadata/registration.h"
#include "tests/sim/scenarios/vm_scenario.h"

namespace walbd::sim {
namespace {

using testing::IsEmpty;

// The cluster starts at format version 1, and switches after some seconds.
class AttachmentSwitchTest : public VmScenarioTest {
 protected:
  AttachmentSwitchTest() : VmScenarioTest({.initial_format_version = kFirstFormatVersion}) {}

  void WaitForSwitch() { scenario.RunFor(2 * kLeaseTimeToLive); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AttachmentSwitchTest, ScenarioTest::GetSeeds());

TEST_P(AttachmentSwitchTest, P7IdleVmGetsItsRecordAtTheSwitch) {
  VirtualMachine& vm = StartVm(kFirstGateway);
  EXPECT_EQ(GetStatus().ownership, OwnershipRecord());
  WaitForSwitch();
  EXPECT_EQ(DescribeOwner(GetStatus()), "gateway0 (VM process 0)");
  EXPECT_FALSE(vm.GetLastError());
}

TEST_P(AttachmentSwitchTest, P7HandoverThatSpansTheSwitchGetsARecord) {
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = StartVm(kSecondGateway);
  EXPECT_THAT(GetGrants(), IsEmpty());
  source.GetGateway().Kill(KillMode::kCrash);
  source.GetGateway().Start();
  WaitForSwitch();
  EXPECT_TRUE(GetStatus().ownership.attachment && GetStatus().ownership.destination);
  Write(source);
  Write(destination);
  CloseHandover();
  ExpectFenced(source);
}

TEST_P(AttachmentSwitchTest, P7HandoverCompletedBeforeTheSwitchStillBarsTheSource) {
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = StartVm(kSecondGateway);
  Write(destination);
  destination.GetGateway().Kill(KillMode::kCrash);
  WaitForSwitch();
  ExpectRefusal(source, ErrorCode::kConflict, "was handed over to gateway1");
  destination.GetGateway().Start();
  Write(destination);
  CloseHandover();
  EXPECT_EQ(DescribeOwner(GetStatus()), "gateway1 (VM process 1)");
}

TEST_P(AttachmentSwitchTest, P7StoreOfVersion1DoesNotCommitARecord) {
  scenario.RunFor(kLeaseTimeToLive - 3s);  // Its lease outlasts the switch.
  scenario.GetNode(kC).SetMetadataFaults({.is_partitioned = true});
  VirtualMachine& first_vm = StartVm(kFirstGateway);
  scenario.RunFor(8s);
  scenario.GetControllers().front().Kill();
  ASSERT_EQ(DescribeOwner(GetStatus()), "gateway0 (VM process 0)");
  scenario.GetNode(kA).Kill(KillMode::kCrash);
  first_vm.Exit();
  scenario.RunFor(5s);
  EXPECT_FALSE(first_vm.IsReleased());
  scenario.GetNode(kC).SetMetadataFaults({});
  WaitUntilReleased(first_vm);
}

}  // namespace
}  // namespace walbd::sim
