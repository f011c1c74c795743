// A change of settings reaches the writer without a new epoch.

#include <gtest/gtest.h>

#include "controller/settings_update.h"
#include "tests/sim/scenarios/scenario.h"
#include "writer/writer.h"

namespace walbd::sim {
namespace {

class SettingsChangeTest : public ScenarioTest {
 protected:
  void SetGrants(std::vector<std::string> gateway_names) {
    const SettingsEditor edit = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
      settings.granted_gateways = gateway_names;
      return Status();
    };
    ASSERT_TRUE(scenario_.GetSimulation().RunTask(
        UpdateSettings(scenario_.GetAdminAccess(), scenario_.GetVolume().name, edit)));
    scenario_.RunFor(1s);
  }

  // Returns once it has attached. The checker does not see it, so it must not write.
  std::unique_ptr<Writer> AttachWriter(VolumeLayout layout) {
    bool is_attached = false;
    GatewayHost& gateway = scenario_.GetGateway(kFirstGateway);
    WriterOptions options{.layout = std::move(layout), .owner_name = gateway.GetName()};
    options.on_attached = [&] { is_attached = true; };
    std::unique_ptr<Writer> writer = Writer::Create(gateway.GetStoreClient(), std::move(options));
    scenario_.WaitUntil("the writer attaches", [&] { return is_attached; });
    return writer;
  }

  VolumeLayout GetRecordedLayout() { return scenario_.GetLayout(scenario_.GetVolume()); }
  uint64_t FetchEpoch() { return scenario_.FetchReplicaStatus(kA).value().promised_epoch; }

  Scenario scenario_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, SettingsChangeTest, ScenarioTest::GetSeeds());

TEST_P(SettingsChangeTest, AttachedWriterGetsTheSettingsAndKeepsItsEpoch) {
  const std::unique_ptr<Writer> writer = AttachWriter(GetRecordedLayout());
  scenario_.RunFor(1s);
  const uint64_t epoch = FetchEpoch();
  scenario_.ChangeLayout();
  scenario_.RunFor(10s);
  EXPECT_EQ(writer->GetLayout(), GetRecordedLayout());
  EXPECT_NE(writer->GetLayout().settings.request_limit, RateLimit());
  EXPECT_EQ(FetchEpoch(), epoch);
}

TEST_P(SettingsChangeTest, DetachedVolumeNeedsNoMaintenanceWriter) {
  scenario_.ChangeLayout();
  scenario_.RunFor(10s);
  EXPECT_EQ(scenario_.GetEventCount("controller.maintenance_writer_started"), 0);
  EXPECT_EQ(scenario_.FetchClusterStatus().value().health, Health::kOk);
}

TEST_P(SettingsChangeTest, WriterWithOlderSettingsGetsTheNewerOnesBeforeItAttaches) {
  const VolumeLayout older_layout = GetRecordedLayout();
  scenario_.ChangeLayout();
  EXPECT_EQ(AttachWriter(older_layout)->GetLayout(), GetRecordedLayout());
}

TEST_P(SettingsChangeTest, MemberThatMissedTheChangeRejoinsTheSameEpoch) {
  Client& client = scenario_.Attach(kFirstGateway);
  scenario_.WriteBlock(client, 0);
  scenario_.GetControllers().front().Kill();
  scenario_.GetNode(kC).Kill();
  scenario_.ChangeLayout();
  const uint64_t epoch = FetchEpoch();
  scenario_.StartNodes({kC});
  scenario_.GetNode(kB).Kill();
  scenario_.WriteBlock(client, 0);
  EXPECT_EQ(scenario_.FetchReplicaStatus(kC).value().generation, GetRecordedLayout().generation);
  EXPECT_EQ(FetchEpoch(), epoch);
}

TEST_P(SettingsChangeTest, OnlyTheRemovalOfAGrantMakesTheWriterAttachAgain) {
  scenario_.WriteBlock(scenario_.Attach(kFirstGateway), 0);
  SetGrants({"gateway0", "other"});
  EXPECT_EQ(scenario_.GetEventCount("writer.reattach"), 0);
  SetGrants({"gateway0"});
  EXPECT_GT(scenario_.GetEventCount("writer.reattach"), 0);
}

}  // namespace
}  // namespace walbd::sim
