// Which layouts a replica adopts from a gateway.

#include <gmock/gmock.h>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

class LayoutSignatureTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, LayoutSignatureTest, ScenarioTest::GetSeeds());

// Returns the next generation of `layout`, once for each way to lack a valid signature.
std::vector<VolumeLayout> MakeUnauthorizedLayouts(VolumeLayout layout) {
  ++layout.generation;
  std::vector<VolumeLayout> layouts(3, layout);  // The first keeps the previous signature.
  layouts[1].signature = {};
  layouts[2].signature = ComputeSignature(layout, LayoutKey{});
  layout.signature = ComputeSignature(layout, kLayoutKey);
  layouts.emplace_back(layout).size_bytes *= 2;
  layouts.emplace_back(layout).name = "other";
  layouts.emplace_back(layout).settings.request_limit.per_second = 1;
  ++layouts.emplace_back(layout).members.back().replica_id;
  return layouts;
}

TEST_P(LayoutSignatureTest, UnauthorizedLayoutChangesNothingAndKeepsTheOwner) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  const VolumeLayout original = scenario.GetLayout(scenario.GetVolume());
  const uint64_t epoch = scenario.FetchReplicaStatus(kA).value().promised_epoch;
  for (const VolumeLayout& layout : MakeUnauthorizedLayouts(original)) {
    const auto writer = Writer::Create(scenario.GetGateway(kSecondGateway).GetStoreClient(),
                                       {.layout = layout, .mode = AttachMode::kForced});
    scenario.RunFor(3s);
    EXPECT_THAT(writer->DescribeState(), HasSubstr("invalid layout signature"));
  }
  for (const Member& member : original.members) {
    const auto reply = scenario.CallStore(member.store, GetLayoutRequest{member.replica_id});
    EXPECT_EQ(reply.value().layout, original);
  }
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()), original);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().promised_epoch, epoch);
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// After a restore of etcd, a controller can sign a generation twice.
TEST_P(LayoutSignatureTest, SameGenerationWithOtherMembersDoesNotAttach) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t epoch = scenario.FetchReplicaStatus(kA).value().promised_epoch;
  VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  ++layout.members.back().replica_id;
  layout.signature = ComputeSignature(layout, kLayoutKey);
  const auto writer = Writer::Create(scenario.GetGateway(kSecondGateway).GetStoreClient(),
                                     {.layout = layout, .mode = AttachMode::kForced});
  scenario.RunFor(3s);
  EXPECT_THAT(writer->DescribeState(), HasSubstr("stale layout"));
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().promised_epoch, epoch);
  scenario.WriteBlock(client, 0);
}

// The writer learns the layout from the other replicas, so theirs must be signed too.
TEST_P(LayoutSignatureTest, ReturningReplicaAdoptsASignedLayoutWithoutAController) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetControllers().front().Kill();
  scenario.GetNode(kC).Kill();
  scenario.ChangeLayout();
  scenario.StartNodes({kC});
  scenario.GetNode(kA).Kill();
  scenario.WriteBlock(client, 0);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value().generation, 2);
  EXPECT_EQ(scenario.GetEventCount("replica.invalid_layout_signature"), 0);
}

}  // namespace
}  // namespace walbd::sim
