// VMs that run while their cluster switches to the format version that has holders.

#include "metadata/registration.h"
#include "protocol/format_version.h"
#include "tests/sim/scenarios/vm_scenario.h"

namespace walbd::sim {
namespace {

// The cluster starts at format version 3, and switches only while a controller runs.
class HolderSwitchTest : public VmScenarioTest {
 protected:
  HolderSwitchTest() : VmScenarioTest({.initial_format_version = kIntegrityFormatVersion}) {
    scenario.GetControllers().front().Kill();
    volume.attachments.SuspendReaderRecords();
  }

  void Switch() {
    ASSERT_FALSE(GetStatus().ownership.attachments);
    scenario.GetControllers().front().Start();
    scenario.RunFor(4 * kLeaseTimeToLive);
    volume.attachments.StartReaderRecords();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, HolderSwitchTest, ScenarioTest::GetSeeds());

TEST_P(HolderSwitchTest, P7VmKeepsItsVolumeAndMigratesOnlyAfterTheSwitch) {
  VirtualMachine& source = StartVm(kFirstGateway);
  const uint64_t write_id = Write(source);
  EXPECT_TRUE(GetStatus().ownership.legacy.attachment);
  VirtualMachine& destination = LaunchVm(kSecondGateway, {.is_incoming = true});
  ExpectRefusal(destination, ErrorCode::kConflict, "needs format version 4");
  const SavedGuest guest = Save(source);
  Switch();
  EXPECT_EQ(Read(source), write_id);
  EXPECT_FALSE(source.GetLastError());
  destination.Load(guest);
  Write(destination);
  EXPECT_EQ(GetStatus().ownership.legacy, LegacyOwnership());
  ExpectFenced(source);
}

TEST_P(HolderSwitchTest, P7ReadOnlyVmsKeepWritersOutAndJoinAtTheSwitch) {
  const uint64_t write_id = scenario.WriteAndDetach();
  VirtualMachine& first_reader = StartVm(kFirstGateway, {.is_read_only = true});
  VirtualMachine& second_reader = StartVm(kFirstGateway, {.is_read_only = true});
  EXPECT_EQ(Read(second_reader), write_id);
  ExpectRefusal(LaunchVm(kSecondGateway), ErrorCode::kConflict, "is attached by gateway0");
  Switch();
  EXPECT_EQ(CountHolders(), 2);
  for (VirtualMachine* reader : {&first_reader, &second_reader}) {
    EXPECT_EQ(Read(*reader), write_id);
    EXPECT_FALSE(reader->GetLastError());
  }
}

TEST_P(HolderSwitchTest, P7VmThatWasFencedBeforeTheSwitchStaysFenced) {
  VirtualMachine& vm = StartVm(kFirstGateway);
  Write(vm);
  RunRevocation(RevokeAttachment(GetAccess(), volume.name, std::nullopt));
  ExpectFenced(vm);
  Switch();
  ExpectFenced(vm);
}

}  // namespace
}  // namespace walbd::sim
