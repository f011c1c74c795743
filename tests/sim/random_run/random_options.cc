#include "tests/sim/random_run/random_options.h"

#include <initializer_list>

namespace walbd::sim {
namespace {

template <typename T>
T ChooseValue(Random& random, std::initializer_list<T> values) {
  return random.ChooseElement(values);
}

NodeHostOptions GenerateNodeOptions(Random& random) {
  NodeHostOptions node;
  node.journal_size = kMinJournalSize * ChooseValue(random, {1, 1, 1, 2});
  node.store.flusher_count = ChooseValue(random, {1, 2, 8, 128});
  node.disk.max_latency = ChooseValue<Duration>(random, {50us, 200us, 2ms});
  node.disk.long_delay_probability = ChooseValue(random, {0.0, 0.002, 0.02});
  node.disk.max_long_delay = ChooseValue<Duration>(random, {5ms, 50ms});
  node.disk.bytes_per_second = ChooseValue(random, {100 * kMiB, 2 * kGiB});
  node.disk.physical_sector_size = ChooseValue(random, {kSectorSize, kBlockSize});
  node.replica.resync_bytes_per_second =
      ChooseValue<std::optional<uint64_t>>(random, {4 * kMiB, std::nullopt});
  node.replica.scrub_interval = ChooseValue<Duration>(random, {30s, 24h, 24h});
  return node;
}

NetworkOptions GenerateNetworkOptions(Random& random) {
  NetworkOptions network;
  network.max_latency = ChooseValue<Duration>(random, {30us, 200us, 2ms});
  network.long_delay_probability = ChooseValue(random, {0.0, 0.0, 0.002, 0.02});
  network.max_long_delay = ChooseValue<Duration>(random, {5ms, 200ms});
  network.bytes_per_second = ChooseValue(random, {100 * kMiB, 2 * kGiB});
  network.socket_buffer_bytes = ChooseValue(random, {64 * kKiB, 256 * kKiB, 4 * kMiB});
  network.split_probability = ChooseValue(random, {0.0, 0.05, 0.5});
  return network;
}

}  // namespace

ClusterOptions GenerateClusterOptions(Random& random) {
  ClusterOptions options;
  options.node_count = ChooseValue(random, {3, 3, 4, 5});
  options.controller_count = ChooseValue(random, {1, 1, 2});
  options.volume_block_counts.resize(ChooseValue(random, {1, 1, 2, 3, 4}));
  for (uint64_t& block_count : options.volume_block_counts) {
    block_count = GenerateVolumeBlockCount(random);
  }
  options.node = GenerateNodeOptions(random);
  // A simulated store that is overcommitted is always low on space.
  if (options.volume_block_counts.front() % 4 == 0) options.node.store.overcommit_ratio = 2;
  options.network = GenerateNetworkOptions(random);
  options.controller.node_down_timeout = ChooseValue<Duration>(random, {2s, 8s, 10min});
  options.controller.abandoned_operation_timeout = 20s;
  options.controller.survey_interval = ChooseValue<Duration>(random, {300ms, 1s});
  options.controller.rebalance_delay = ChooseValue<Duration>(random, {100ms, 2s, 60s});
  options.rack_count = ChooseValue(random, {0, 0, 2, 3});
  if (random.GenerateBool(0.15)) {
    options.initial_format_version = kMinRunningFormatVersion;
    options.switch_delay = GenerateLogUniformDuration(random, 5ms, 30s);
  }
  if (random.GenerateBool(0.75)) {
    const bool is_confined = !options.switch_delay && random.GenerateBool(0.65);
    options.gateway_access = is_confined ? GatewayAccess::kConfined : GatewayAccess::kAllVolumes;
  }
  return options;
}

WorkloadOptions GenerateWorkloadOptions(Random& random) {
  WorkloadOptions options;
  options.queue_depth = random.GenerateLogUniform(1, 64);
  options.read_probability = ChooseValue(random, {0.05, 0.3, 0.6});
  options.allocation_query_probability = ChooseValue(random, {0.0, 0.1});
  options.zero_probability = ChooseValue(random, {0.0, 0.02, 0.2});
  options.hot_block_count = ChooseValue(random, {1, 4, 32});
  options.hot_probability = ChooseValue(random, {0.0, 0.3, 0.9});
  options.unaligned_probability = ChooseValue(random, {0.0, 0.05, 0.5});
  options.multi_block_probability = ChooseValue(random, {0.0, 0.2, 0.9});
  options.max_request_blocks = ChooseValue(random, {4, 16, 150});
  if (random.GenerateBool()) {
    options.background_interval = GenerateLogUniformDuration(random, 50ms, 2s);
  }
  return options;
}

uint64_t GenerateVolumeBlockCount(Random& random) { return random.GenerateLogUniform(8, 2047); }

Duration GenerateLogUniformDuration(Random& random, Duration minimum, Duration maximum) {
  return Duration(random.GenerateLogUniform(minimum.count(), maximum.count()));
}

}  // namespace walbd::sim
