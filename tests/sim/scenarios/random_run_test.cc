// The fixed seeds of the random simulation.

#include "tests/sim/random_run/random_run.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>
#include <numeric>
#include <set>

#include "base/codec.h"
#include "tests/sim/random_run/seed_runner.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kCpuTimeoutSeconds = 600;

std::map<uint64_t, RunResult> RunSeeds(const std::vector<uint64_t>& seeds) {
  spdlog::set_level(spdlog::level::critical);
  std::map<uint64_t, RunResult> results;
  RunSeedsInChildProcesses(seeds, GetUsableCoreCount(), kCpuTimeoutSeconds,
                           [&results](uint64_t seed, const RunResult& result) {
                             EXPECT_EQ(result.violation, "") << "walbd_sim --seed " << seed;
                             results[seed] = result;
                           });
  return results;
}

std::vector<uint64_t> ListSeeds(size_t count) {
  std::vector<uint64_t> seeds(count);
  std::iota(seeds.begin(), seeds.end(), 1);
  return seeds;
}

TEST(RandomRunTest, FixedSeedsPassAndReachTheRarePaths) {
  constexpr auto kRequiredEvents = std::to_array<std::string_view>({
      "client.session_lost",
  });
  std::set<std::string, std::less<>> event_names;
  for (const auto& [seed, result] : RunSeeds(ListSeeds(kIsSanitized ? 64 : 1000))) {
    for (const EventCount& event : result.events) event_names.insert(event.name);
  }
  if (kIsSanitized) return;
  EXPECT_THAT(event_names, ::testing::IsSupersetOf(kRequiredEvents));
}

}  // namespace
}  // namespace walbd::sim
