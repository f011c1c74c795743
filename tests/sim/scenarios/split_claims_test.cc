// Two sessions each claim some replicas of a volume.

#include <gmock/gmock.h>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class SplitClaimsTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SplitClaimsTest, ScenarioTest::GetSeeds());

// A lags and cannot replay, so no epoch commits without C, which the first session has claimed.
TEST_P(SplitClaimsTest, NewSessionThatCannotCommitReleasesItsClaims) {
  Scenario scenario(GetParam());
  Network& network = scenario.GetNetwork();
  const auto get_name = [&](size_t index) { return scenario.GetNode(index).GetName(); };
  scenario.GetControllers().front().Kill();
  Client& first = scenario.Attach(kFirstGateway);
  for (const size_t peer : {kB, kC}) network.Partition(get_name(kA), get_name(peer));
  scenario.Partition(kFirstGateway, {kA});
  scenario.WriteBlocks(first, 0, 8);
  scenario.Partition(kFirstGateway, {kB});
  scenario.RunFor(10s);

  Client& second = scenario.BeginAttach(kSecondGateway);
  scenario.WaitUntil("an epoch start times out",
                     [&] { return scenario.GetEventCount("writer.start_timeout") > 0; });
  scenario.RunFor(500ms);
  EXPECT_FALSE(second.session.IsAttached());
  for (const size_t index : {kA, kB}) {
    EXPECT_EQ(scenario.FetchReplicaStatus(index).value().owner_session_id, 0);
  }
}

}  // namespace
}  // namespace walbd::sim
