// The switch from format version 1 to the newest.

#include <gmock/gmock.h>

#include "metadata/catalog.h"
#include "metadata/registration.h"
#include "protocol/authorization.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"
#include "tests/support/crc_collision.h"
#include "tests/unit/protocol/recording_channel.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

class FormatSwitchTest : public ScenarioTest {
 protected:
  uint32_t GetStoreVersion(size_t node_index) {
    uint32_t version = 0;
    EXPECT_TRUE(Decode(scenario_.GetNode(node_index).GetDisk().ReadBytes(4, 4), version));
    return version;
  }

  void WaitForSwitch(size_t node_index) {
    scenario_.WaitUntil("the store has the newest version",
                        [&] { return GetStoreVersion(node_index) == kFormatVersion; });
    scenario_.RunFor(1s);
  }

  Member GetMember(size_t node_index) {
    const VolumeLayout layout = scenario_.GetLayout(scenario_.GetVolume());
    return *std::ranges::find(layout.members, scenario_.GetNode(node_index).GetAddress(),
                              [](const Member& member) { return member.store.address; });
  }

  // Sends the hello of release 0.1, and a request.
  std::unique_ptr<RecordingChannel> ConnectOldClient(size_t node_index) {
    const StoreAddress store = GetMember(node_index).store;
    Process& process = scenario_.GetAdmin().GetProcess();
    std::unique_ptr<Stream> stream = process.Connect(store.address);
    stream->Authenticate(kStoreClientAuthentication);
    auto client = std::make_unique<RecordingChannel>(process, std::move(stream));
    client->channel->Send(0, Hello{.cluster_id = kClusterId, .store_id = store.store_id});
    client->channel->Send(1, GetStatusRequest());
    scenario_.WaitUntil("the store answers", [&] { return !client->messages.empty(); });
    return client;
  }

  Scenario scenario_{GetParam(), {.initial_format_version = kFirstFormatVersion}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, FormatSwitchTest, ScenarioTest::GetSeeds());

TEST_P(FormatSwitchTest, SessionContinuesAcrossTheSwitch) {
  Client& client = scenario_.Attach(kFirstGateway);
  const uint64_t write_id = scenario_.WriteBlock(client, 0);
  EXPECT_EQ(GetStoreVersion(kA), 1);
  for (const size_t node_index : {kA, kB, kC}) WaitForSwitch(node_index);
  EXPECT_EQ(scenario_.ReadBlock(client, 0), write_id);
  scenario_.WriteBlock(client, 1);
}

TEST_P(FormatSwitchTest, ScrubAfterTheSwitchGivesOlderBlocksTheirHashes) {
  ClusterOptions options{.initial_format_version = kExtensibleFormatVersion,
                         .switch_delay = 2min,
                         .controller_count = 0};
  options.node.replica.scrub_interval = 24h;
  Scenario scenario(GetParam(), options);
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.RunFor(4min);
  scenario.GetNode(kC).Kill();
  Disk& disk = scenario.GetNode(kC).GetDisk();
  const uint64_t offset = ListBlockOffsets(disk, BlockClass::kGuestData).back();
  std::vector<uint8_t> block = disk.ReadBytes(offset, kBlockSize);
  const uint32_t crc = ComputeCrc32c(block);
  ++block[100];
  ForceCrc32c(block, crc);
  disk.WriteBytes(offset, block);
  scenario.StartNodes({kC});
  scenario.RunFor(70s);
  EXPECT_EQ(scenario.GetEventCount("replica.scrub_found_damage"), 1);
}

TEST_P(FormatSwitchTest, StoreClosesAndRefusesClientsOfVersion1) {
  const auto connected_client = ConnectOldClient(kA);
  EXPECT_TRUE(std::holds_alternative<GetStatusReply>(connected_client->messages.front().second));
  WaitForSwitch(kA);
  const auto late_client = ConnectOldClient(kA);
  scenario_.RunFor(1s);
  EXPECT_EQ(late_client->messages.size(), 1);
  for (const RecordingChannel* client : {connected_client.get(), late_client.get()}) {
    EXPECT_TRUE(client->error);
    EXPECT_THAT(std::get<ErrorReply>(client->messages.back().second).error.message,
                HasSubstr(fmt::format("the cluster has format version {}", kFormatVersion)));
  }
}

TEST_P(FormatSwitchTest, StoreThatIsCutOffFromEtcdIsRaisedByAnAdministratorAndNotByAGateway) {
  scenario_.RunFor(kLeaseTimeToLive - 3s);  // Its lease outlasts the switch.
  scenario_.GetNode(kC).SetMetadataFaults({.is_partitioned = true});
  WaitForSwitch(kA);
  Catalog catalog(scenario_.GetAdmin().GetMetadata());
  VolumeRecord record =
      scenario_.GetSimulation().RunTask(catalog.GetVolume(scenario_.GetVolume().name)).value();
  record.layout.settings.granted_gateways = {"gateway0"};
  record.layout.AdvanceMembership();
  record.layout.signature = ComputeSignature(record.layout, kLayoutKey);
  scenario_.GetControllers().front().Kill();
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(catalog.UpdateVolume(record)));

  Client& client = scenario_.Attach(kFirstGateway);
  scenario_.WriteBlock(client, 0);
  scenario_.RunFor(2s);
  EXPECT_EQ(GetStoreVersion(kC), 1);
  EXPECT_EQ(scenario_.FetchReplicaStatus(kC).value().generation, 1);

  const Member member = GetMember(kC);
  EXPECT_TRUE(
      scenario_.CallStore(member.store, SetLayoutRequest{member.replica_id, record.layout}));
  EXPECT_EQ(GetStoreVersion(kC), 2);
  scenario_.GetNode(kA).Kill();
  scenario_.WriteBlock(client, 1);
}

}  // namespace
}  // namespace walbd::sim
