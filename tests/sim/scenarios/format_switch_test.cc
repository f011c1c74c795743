// The switch from kMinRunningFormatVersion to the newest.

#include <gmock/gmock.h>

#include "metadata/registration.h"
#include "protocol/authorization.h"
#include "tests/sim/scenarios/scenario.h"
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

  // Sends the hello of a client that supports up to `format_version`, and a request.
  std::unique_ptr<RecordingChannel> ConnectClient(size_t node_index, uint32_t format_version) {
    const StoreAddress store = GetMember(node_index).store;
    Process& process = scenario_.GetAdmin().GetProcess();
    std::unique_ptr<Stream> stream = process.Connect(store.address);
    stream->Authenticate(kStoreClientAuthentication);
    auto client = std::make_unique<RecordingChannel>(process, std::move(stream));
    client->channel->Send(format_version,
                          Hello{.cluster_id = kClusterId, .store_id = store.store_id});
    client->channel->Send(100, GetStatusRequest());
    scenario_.WaitUntil("the store answers", [&] { return !client->messages.empty(); });
    return client;
  }

  Scenario scenario_{GetParam(), {.initial_format_version = kMinRunningFormatVersion}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, FormatSwitchTest, ScenarioTest::GetSeeds());

TEST_P(FormatSwitchTest, SessionContinuesAcrossTheSwitch) {
  Client& client = scenario_.Attach(kFirstGateway);
  const uint64_t write_id = scenario_.WriteBlock(client, 0);
  EXPECT_EQ(GetStoreVersion(kA), kMinRunningFormatVersion);
  for (const size_t node_index : {kA, kB, kC}) WaitForSwitch(node_index);
  EXPECT_EQ(scenario_.ReadBlock(client, 0), write_id);
  scenario_.WriteBlock(client, 1);
}

TEST_P(FormatSwitchTest, StoreClosesAndRefusesClientsOfThePreviousVersion) {
  const auto connected_client = ConnectClient(kA, kMinRunningFormatVersion);
  EXPECT_TRUE(std::holds_alternative<GetStatusReply>(connected_client->messages.front().second));
  WaitForSwitch(kA);
  const auto late_client = ConnectClient(kA, kMinRunningFormatVersion);
  scenario_.RunFor(1s);
  EXPECT_EQ(late_client->messages.size(), 1);
  for (const RecordingChannel* client : {connected_client.get(), late_client.get()}) {
    EXPECT_TRUE(client->error);
    EXPECT_THAT(std::get<ErrorReply>(client->messages.back().second).error.message,
                HasSubstr(fmt::format("the cluster has format version {}", kFormatVersion)));
  }
}

TEST_P(FormatSwitchTest, StoreRefusesClientsOfVersions1And2BeforeTheSwitch) {
  for (const uint32_t hello_tag : {0U, kExtensibleFormatVersion}) {
    const auto client = ConnectClient(kA, hello_tag);
    EXPECT_THAT(std::get<ErrorReply>(client->messages.front().second).error.message,
                HasSubstr("the cluster has format version 3"));
  }
}

TEST_P(FormatSwitchTest, StoreThatIsCutOffFromEtcdServesAndSwitchesWhenItReconnects) {
  scenario_.RunFor(kLeaseTimeToLive - 3s);  // Its lease outlasts the switch.
  scenario_.GetNode(kC).SetMetadataFaults({.is_partitioned = true});
  WaitForSwitch(kA);
  Client& client = scenario_.Attach(kFirstGateway);
  scenario_.WriteBlock(client, 0);
  scenario_.GetNode(kA).Kill();
  const uint64_t write_id = scenario_.WriteBlock(client, 1);
  EXPECT_EQ(GetStoreVersion(kC), kMinRunningFormatVersion);

  scenario_.GetNode(kC).SetMetadataFaults({});
  WaitForSwitch(kC);
  EXPECT_EQ(scenario_.ReadBlock(client, 1), write_id);
}

}  // namespace
}  // namespace walbd::sim
