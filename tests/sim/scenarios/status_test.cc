// What an operator sees while nothing is wrong.

#include <algorithm>

#include "io/concurrency.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class StatusTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, StatusTest, ScenarioTest::GetSeeds());

TEST_P(StatusTest, VolumeStaysHealthyWhileItAttaches) {
  Scenario scenario(GetParam(), {.volume_block_counts = {8}});
  // One status request starts every 50 us, from before each attach until after it.
  std::vector<Result<VolumeStatus>> samples(200);
  TaskGroup tasks;
  for (int round = 0; round < 3; ++round) {
    Client* client = nullptr;
    for (size_t index = 0; index < samples.size(); ++index) {
      if (index == samples.size() / 2) client = &scenario.BeginAttach(kFirstGateway);
      tasks.Spawn(AssignResult(
          GetVolumeStatus(scenario.GetAdminAccess(), scenario.GetVolume().name), samples[index]));
      scenario.RunFor(50us);
    }
    scenario.WaitUntil("the requests end", [&tasks] { return tasks.GetTaskCount() == 0; });
    for (const Result<VolumeStatus>& sample : samples) EXPECT_EQ(sample.value().problem, "");
    // The first request may reach the stores after later ones.
    EXPECT_TRUE(std::ranges::any_of(samples, [](auto& sample) { return !sample->owner_name; }));
    EXPECT_TRUE(samples.back()->owner_name);
    client->session.Close();
    scenario.RunFor(1s);
  }
}

}  // namespace
}  // namespace walbd::sim
