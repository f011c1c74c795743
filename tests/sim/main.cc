// Runs random whole-cluster simulations. See docs/testing.md.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>
#include <vector>

#include "tests/sim/random_run/seed_runner.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kMaxSeedCount = 100'000'000;

struct Options {
  std::vector<uint64_t> seeds;
  RunModes modes;
  size_t job_count = GetUsableCoreCount();
  uint64_t cpu_timeout_s = 300;
  int verbosity = 0;
};

struct EventTotal {
  uint64_t count = 0;
  uint64_t seed_count = 0;
};

void AppendSeedRange(const std::string& range, std::vector<uint64_t>& seeds) {
  const std::pair<std::string, std::string> bounds =
      absl::StrSplit(range, absl::MaxSplits("..", 1));
  uint64_t first = 0;
  uint64_t last = 0;
  if (!absl::SimpleAtoi(bounds.first, &first) || !absl::SimpleAtoi(bounds.second, &last) ||
      last < first || last - first >= kMaxSeedCount) {
    throw CLI::ValidationError(
        "--seeds", fmt::format("'{}' is not FIRST..LAST with 1 to {} seeds", range, kMaxSeedCount));
  }
  for (uint64_t index = 0; index <= last - first; ++index) seeds.push_back(first + index);
}

int RunSeeds(const Options& options) {
  std::map<std::string, EventTotal> totals;
  uint64_t simulated_ms = 0;
  size_t failure_count = 0;
  const auto record_result = [&](uint64_t seed, const RunResult& result) {
    if (options.seeds.size() == 1)
      fmt::print("seed {}: trace hash {:016x}\n", seed, result.trace_hash);
    if (!result.violation.empty()) {
      ++failure_count;
      fmt::print("seed {} FAILED: {}\n", seed, result.violation);
    }
    simulated_ms += result.simulated_ms;
    for (const EventCount& event : result.events) {
      totals[event.name].count += event.count;
      ++totals[event.name].seed_count;
    }
  };
  if (options.seeds.size() == 1) {  // In this process, for a debugger.
    record_result(options.seeds[0], RunSeed(options.seeds[0], options.modes));
  } else {
    RunSeedsInChildProcesses(options.seeds, options.modes, options.job_count, options.cpu_timeout_s,
                             record_result);
  }
  fmt::print("{:<50} {:>12} {:>8}\n", "event", "count", "seeds");
  for (const auto& [name, total] : totals) {
    fmt::print("{:<50} {:>12} {:>8}\n", name, total.count, total.seed_count);
  }
  fmt::print("{} seeds, {} failed, {} simulated seconds\n", options.seeds.size(), failure_count,
             simulated_ms / 1000);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace walbd::sim

int main(int argc, char** argv) {
  walbd::sim::Options options;
  std::vector<std::string> ranges;
  CLI::App app("Runs walbd clusters in a seeded simulation with random faults", "walbd_sim");
  CLI::App* seeds = app.add_option_group("Seeds")->require_option();
  seeds->add_option("--seed", options.seeds, "Seeds to run")->check(CLI::NonNegativeNumber);
  seeds->add_option("--seeds", ranges, "Inclusive ranges of seeds to run")->type_name("A..B");
  app.add_flag("--crc-collisions", options.modes.has_crc_collisions,
               "Write blocks whose CRC32Cs are equal: that of zeros, 0 or 1");
  app.add_flag("--read-errors", options.modes.has_read_errors,
               "Also inject transient read errors on any disk");
  app.add_flag("--snapshots", options.modes.has_snapshots, "Take, read and delete snapshots");
  app.add_flag("--clones", options.modes.has_clones, "Clone, flatten and roll back volumes")
      ->excludes("--snapshots");
  app.add_flag("--shards", options.modes.has_shards, "Give each store several shards");
  app.add_option("-j,--jobs", options.job_count, "Seeds to run at once")
      ->check(CLI::Range(1, 4096));
  app.add_option("--cpu-timeout", options.cpu_timeout_s, "Processor seconds that a seed may use")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  app.add_flag("-v,--verbose", options.verbosity,
               "Log faults and sessions. Give it twice for debug messages, and three times for "
               "every request and event");
  app.callback([&] {
    for (const std::string& range : ranges) walbd::sim::AppendSeedRange(range, options.seeds);
  });
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(options.verbosity == 0 ? spdlog::level::critical
                                           : static_cast<spdlog::level::level_enum>(std::max(
                                                 0, spdlog::level::warn - options.verbosity)));
  return walbd::sim::RunSeeds(options);
}
