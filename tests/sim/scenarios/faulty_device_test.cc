// Stores that answer requests while their device hangs, fails every read or has no space.

#include <gmock/gmock.h>

#include "controller/member_requests.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FaultyDeviceTest : public ScenarioTest {
 protected:
  FaultyDeviceTest() {
    scenario.WriteBlocks(client, 0, 64);
    scenario.RunFor(5s);
  }
  void TearDown() override { node.Kill(); }

  static ClusterOptions MakeOptions() {
    ClusterOptions options{.node_count = 4, .controller = {.node_down_timeout = 30s}};
    options.node.replica.scrub_interval = 1s;
    return options;
  }

  void DelayWrites(Duration delay) {
    node.GetDisk().GetOptions().get_extra_delay = [delay](DiskOperation type, uint64_t, uint64_t) {
      return type == DiskOperation::kWrite ? delay : Duration::zero();
    };
  }
  bool HasReplicaOnNode() {
    const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
    return std::ranges::any_of(layout.members, [this](const Member& member) {
      return member.store.address == node.GetAddress();
    });
  }
  ClusterStatus FetchStatus() {
    return scenario.GetSimulation().RunTask(GetClusterStatus(scenario.GetAdminAccess())).value();
  }

  Scenario scenario{GetParam(), MakeOptions()};
  NodeHost& node = scenario.GetMemberNode(scenario.GetLayout(scenario.GetVolume()).members[0]);
  Client& client = scenario.Attach(kFirstGateway);
};
INSTANTIATE_TEST_SUITE_P(Seeds, FaultyDeviceTest, ScenarioTest::GetSeeds());

TEST_P(FaultyDeviceTest, HungDeviceIsReportedAndReplaced) {
  DelayWrites(1h);
  scenario.WriteBlock(client, 0);
  scenario.RunFor(20s);
  EXPECT_THAT(FetchStatus().warnings, ElementsAre(HasSubstr("has not completed a request")));
  scenario.RunFor(1min);
  EXPECT_FALSE(HasReplicaOnNode());
}

TEST_P(FaultyDeviceTest, UnreadableDeviceIsReportedAndReplaced) {
  node.GetDisk().GetOptions().read_error_probability = 1;
  scenario.RunFor(20s);
  const ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(status.warnings, ElementsAre(HasSubstr("fails every read")));
  scenario.RunFor(1min);
  EXPECT_FALSE(HasReplicaOnNode());
}

TEST_P(FaultyDeviceTest, DeviceThatRecoversKeepsItsReplicaWithoutARestart) {
  DelayWrites(25s);
  node.GetDisk().GetOptions().read_error_probability = 1;
  scenario.WriteBlock(client, 0);
  scenario.RunFor(20s);
  node.ClearDiskFaults();
  node.GetDisk().GetOptions().read_error_probability = 0;
  scenario.RunFor(1min);
  EXPECT_TRUE(HasReplicaOnNode());
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_P(FaultyDeviceTest, BadSectorsDoNotMakeTheDeviceUnreadable) {
  for (const uint64_t offset : ListBlockOffsets(node.GetDisk(), BlockClass::kGuestData))
    node.GetDisk().MarkUnreadable(offset);
  scenario.RunFor(20s);
  EXPECT_GT(scenario.GetEventCount("store.read_error"), 0);
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_P(FaultyDeviceTest, FullFileSystemIsReportedUntilItHasSpace) {
  node.GetDisk().SetFileSystemFull(true);
  scenario.WriteBlock(client, 100);
  scenario.RunFor(20s);
  EXPECT_THAT(FetchStatus().warnings, ElementsAre(HasSubstr("its file system is full")));
  node.GetDisk().SetFileSystemFull(false);
  scenario.RunFor(5s);
  EXPECT_THAT(FetchStatus().warnings, IsEmpty());
}

// The first member's device fails every read, and two nodes are spare.
class WriteOnlyVoterTest : public ScenarioTest {
 protected:
  WriteOnlyVoterTest() {
    scenario.WriteBlocks(client, 0, 64);
    scenario.RunFor(5s);
    FailReads(0);
  }
  void TearDown() override {
    for (NodeHost& node : scenario.GetNodes())
      node.GetDisk().GetOptions().read_error_probability = 0;
  }

  static ClusterOptions MakeOptions() {
    ClusterOptions options{.node_count = 5, .controller = {.node_down_timeout = 30s}};
    options.node.replica.scrub_interval = 1s;
    return options;
  }

  NodeHost& GetMemberNode(size_t index) { return scenario.GetMemberNode(members[index]); }
  void FailReads(size_t index) {
    GetMemberNode(index).GetDisk().GetOptions().read_error_probability = 1;
  }
  void ReplaceDisk(size_t index) {
    GetMemberNode(index).Kill();
    GetMemberNode(index).GetDisk().Wipe();
    GetMemberNode(index).Start();
  }
  VolumeStatus FetchStatus() {
    return scenario.GetSimulation()
        .RunTask(GetVolumeStatus(scenario.GetAdminAccess(), scenario.GetVolume().name))
        .value();
  }
  void ExpectFirstTwoMembersReplaced() {
    scenario.RunFor(2min);
    const VolumeStatus status = FetchStatus();
    EXPECT_EQ(status.health, Health::kOk) << status.problem;
    EXPECT_EQ(status.record.layout.FindMember(members[0].replica_id), nullptr);
    EXPECT_EQ(status.record.layout.FindMember(members[1].replica_id), nullptr);
  }

  Scenario scenario{GetParam(), MakeOptions()};
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  Client& client = scenario.Attach(kFirstGateway);
};
INSTANTIATE_TEST_SUITE_P(Seeds, WriteOnlyVoterTest, ScenarioTest::GetSeeds());

TEST_P(WriteOnlyVoterTest, StatusCountsOneCopyBesideALostDisk) {
  scenario.GetControllers().front().Kill();
  ReplaceDisk(1);
  scenario.RunFor(20s);
  const uint64_t write_id = scenario.BeginWrite(client, 0);
  const VolumeStatus status = FetchStatus();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_EQ(status.current_replica_count, 1);
  EXPECT_THAT(status.problem, HasSubstr("fails every read"));
  scenario.GetControllers().front().Start();
  ExpectFirstTwoMembersReplaced();
  scenario.WaitUntilIdle(client);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(WriteOnlyVoterTest, WriteWaitsForASecondReadableCopy) {
  scenario.GetControllers().front().Kill();
  scenario.RunFor(20s);
  GetMemberNode(1).Kill();
  const uint64_t write_id = scenario.BeginWrite(client, 0);
  scenario.RunFor(30s);
  EXPECT_FALSE(client.workload.IsIdle());
  GetMemberNode(0).GetDisk().GetOptions().read_error_probability = 0;
  scenario.WaitUntilIdle(client);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(WriteOnlyVoterTest, WriteInFlightAtTheSecondFailureWaitsAcrossAnEpoch) {
  scenario.GetControllers().front().Kill();
  scenario.RunFor(20s);
  GetMemberNode(1).Pause();
  const uint64_t write_id = scenario.BeginWrite(client, 0);
  scenario.RunFor(100ms);
  GetMemberNode(1).Kill();
  VolumeRecord record = FetchStatus().record;
  record.layout.AdvanceMembership();
  const Result<VolumeRecord> committed =
      scenario.GetSimulation().RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record));
  ASSERT_TRUE(committed);
  const uint64_t attach_count = scenario.GetEventCount("writer.reattach");
  ASSERT_TRUE(scenario.CallStore(members[2].store,
                                 SetLayoutRequest{members[2].replica_id, committed->layout}));
  scenario.RunFor(30s);
  ASSERT_GT(scenario.GetEventCount("writer.reattach"), attach_count);
  EXPECT_FALSE(client.workload.IsIdle());
  scenario.GetControllers().front().Start();
  scenario.WaitUntilIdle(client);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

TEST_P(WriteOnlyVoterTest, DetachedVolumeIsRepairedBesideALostDisk) {
  client.session.Close();
  scenario.RunFor(20s);
  ReplaceDisk(1);
  ExpectFirstTwoMembersReplaced();
}

TEST_P(WriteOnlyVoterTest, VolumeIsRepairedBesideANodeThatIsDown) {
  scenario.RunFor(20s);
  GetMemberNode(1).Kill();
  ExpectFirstTwoMembersReplaced();
}

TEST_P(WriteOnlyVoterTest, TwoWriteOnlyVotersAreReplaced) {
  FailReads(1);
  ExpectFirstTwoMembersReplaced();
}

}  // namespace
}  // namespace walbd::sim
