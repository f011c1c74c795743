// Runs the etcd clients of many busy nodes against a scratch cluster, whose etcd then has their
// records. Prints the publication rate and the delay from a journal's advance to its publication
// (journal/control-plane-scale.md).

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <vector>

#include "config/config.h"
#include "io/concurrency.h"
#include "io/tls/credentials.h"
#include "io/uring_loop.h"
#include "metadata/etcd_client.h"
#include "metadata/node_agent.h"

namespace walbd::bench {
namespace {

constexpr Duration kNodeStartInterval = 4ms;
constexpr Duration kWarmupDuration = 3s;

struct LoadOptions {
  std::string config_path;
  size_t node_count = 2000;
  int duration_seconds = 10;
};

struct Measurement {
  TimePoint start_time;
  TimePoint end_time;
  std::vector<Duration> delays;
};

// The journal advances as soon as a publication has ended, so each delay is the longest possible.
Task<> RunNode(EventLoop& loop, const EtcdOptions& etcd, size_t index, Measurement& measurement) {
  co_await Sleep(loop, static_cast<int64_t>(index) * kNodeStartInterval);
  const std::unique_ptr<KeyValueStore> metadata = CreateEtcdClient(loop, etcd).value();
  const uint64_t store_id = loop.GenerateRandom();
  const StoreClaim claim{.address = fmt::format("unix:/nonexistent/{}", store_id), .boot_count = 1};
  NodeRecord record{.name = fmt::format("load{}", store_id)};
  record.stores.push_back({.store = {store_id, claim.address}});
  NodeAgent agent(loop, *metadata, record);
  for (uint64_t position = kTiB; loop.GetTime() < measurement.end_time; position += kMiB) {
    const TimePoint update_time = loop.GetTime();
    agent.UpdateProgress(store_id, {1, 8 * position, std::vector<uint64_t>(8, position)}, claim);
    co_await agent.WaitUntilPublished();
    if (update_time >= measurement.start_time && update_time < measurement.end_time)
      measurement.delays.push_back(loop.GetTime() - update_time);
  }
}

Task<> AnnounceStart(EventLoop& loop, TimePoint start_time) {
  co_await Sleep(loop, start_time - loop.GetTime());
  fmt::print("measuring\n");
  WALBD_CHECK(std::fflush(stdout) == 0);
}

Status RunLoad(const LoadOptions& options) {
  const Result<Config> config = LoadConfig(options.config_path);
  if (!config) return std::unexpected(config.error());
  auto credentials = tls::Credentials::Load(config->credentials);
  if (!credentials) return std::unexpected(credentials.error());
  tls::SetProcessCredentials(std::move(*credentials));
  const Result<std::unique_ptr<UringLoop>> created_loop = UringLoop::Create();
  if (!created_loop) return std::unexpected(created_loop.error());
  UringLoop& loop = **created_loop;
  Measurement measurement;
  measurement.start_time = loop.GetTime() + kWarmupDuration +
                           static_cast<int64_t>(options.node_count) * kNodeStartInterval;
  measurement.end_time = measurement.start_time + options.duration_seconds * 1s;
  TaskGroup tasks;
  tasks.Spawn(AnnounceStart(loop, measurement.start_time));
  const IndexedTask run_node = [&](size_t index) {
    return RunNode(loop, config->etcd, index, measurement);
  };
  loop.RunTask(RunConcurrently(loop, options.node_count, options.node_count, run_node));
  std::vector<Duration>& delays = measurement.delays;
  if (delays.empty()) return MakeError(ErrorCode::kTimeout, "no progress was published");
  std::ranges::sort(delays);
  fmt::print("{} publications/s; delay: median {} ms, p99 {} ms, maximum {} ms\n",
             delays.size() / options.duration_seconds, delays[delays.size() / 2] / 1ms,
             delays[delays.size() * 99 / 100] / 1ms, delays.back() / 1ms);
  return {};
}

}  // namespace
}  // namespace walbd::bench

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  walbd::bench::LoadOptions options;
  CLI::App app("Publishes the progress of many busy nodes to the etcd of a scratch cluster.");
  app.add_option("config", options.config_path, "A node's walbd.toml")->required();
  app.add_option("--nodes", options.node_count, "The number of nodes")->check(CLI::Range(1, 10000));
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argument_count, arguments);
  const walbd::Status status = walbd::bench::RunLoad(options);
  if (!status) fmt::print(stderr, "walbd_progress_load: {}\n", status.error().message);
  return status ? 0 : 1;
}
