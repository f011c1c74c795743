#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "metrics/service_metrics.h"

namespace walbd {
namespace {

MetricLabels AddLabel(MetricLabels labels, const std::string& key, std::string_view value) {
  labels.emplace(key, value);
  return labels;
}

void SampleSpace(const StoreStatistics& statistics, const MetricLabels& store, MetricSet& metrics) {
  metrics.AddGauge(GetMetric("walbd_store_capacity_bytes"), store, statistics.capacity_bytes);
  metrics.AddGauge(GetMetric("walbd_store_reserved_bytes"), store, statistics.reserved_bytes);
  metrics.AddGauge(GetMetric("walbd_store_allocated_bytes"), store, statistics.allocated_bytes);
}

void SampleJournal(const StoreStatistics& statistics, const MetricLabels& store,
                   MetricSet& metrics) {
  metrics.AddGauge(GetMetric("walbd_store_journal_size_bytes"), store,
                   statistics.journal_size_bytes);
  constexpr MetricDefinition kOccupancy = GetMetric("walbd_store_journal_used_bytes");
  metrics.AddGauge(kOccupancy, AddLabel(store, "cause", "unflushed"),
                   statistics.journal_unflushed_bytes);
  metrics.AddGauge(kOccupancy, AddLabel(store, "cause", "retained"),
                   statistics.journal_retained_bytes);
  metrics.AddGauge(GetMetric("walbd_store_spilled_bytes"), store, statistics.spilled_bytes);
}

void SampleTraffic(const StoreActivity& activity, const MetricLabels& store, MetricSet& metrics) {
  const StoreStatistics& statistics = activity.statistics;
  metrics.AddCounter(GetMetric("walbd_store_appended_bytes_total"), store,
                     statistics.appended_blocks * kBlockSize);
  metrics.AddCounter(GetMetric("walbd_store_read_bytes_total"), store,
                     statistics.read_blocks * kBlockSize);
  constexpr MetricDefinition kWritten = GetMetric("walbd_store_written_bytes_total");
  metrics.AddCounter(kWritten, AddLabel(store, "region", "journal"),
                     statistics.journal_written_bytes);
  metrics.AddCounter(kWritten, AddLabel(store, "region", "blocks"), statistics.flushed_bytes);
  metrics.AddCounter(kWritten, AddLabel(store, "region", "metadata"),
                     statistics.metadata_written_bytes);
  metrics.AddCounter(GetMetric("walbd_store_flusher_busy_seconds_total"), store,
                     Duration(statistics.flusher_busy_ns));
  metrics.AddCounter(GetMetric("walbd_store_throttle_delay_seconds_total"), store,
                     Duration(statistics.throttle_delay_ns));
  metrics.AddCounter(GetMetric("walbd_store_checksum_errors_total"), store,
                     statistics.checksum_error_count);
  metrics.AddHistogram(GetMetric("walbd_store_journal_write_duration_seconds"), store,
                       activity.journal_write_latency);
  metrics.AddHistogram(GetMetric("walbd_store_read_duration_seconds"), store,
                       activity.client_reads.latency);
}

void SampleReplicas(std::vector<ReplicaStatus> replicas, const MetricLabels& store,
                    MetricSet& metrics) {
  for (uint8_t index = 0; index <= std::to_underlying(ReplicaState::kLast); ++index) {
    const auto state = static_cast<ReplicaState>(index);
    metrics.AddGauge(GetMetric("walbd_store_replicas"),
                     AddLabel(store, "state", GetReplicaStateName(state)),
                     std::ranges::count(replicas, state, &ReplicaStatus::state));
  }
  replicas.emplace_back();  // Makes the sums exist in an empty store.
  for (const ReplicaStatus& replica : replicas) {
    metrics.AddGauge(GetMetric("walbd_store_resync_size_bytes"), store,
                     replica.resync_total_blocks * kBlockSize);
    metrics.AddGauge(GetMetric("walbd_store_resync_remaining_bytes"), store,
                     replica.resync_remaining_blocks * kBlockSize);
    metrics.AddGauge(GetMetric("walbd_store_damaged_blocks"), store, replica.damaged_block_count);
  }
}

// The series of a store are the sums of those of its shards.
void SampleShard(const ShardServer& shard, const MetricLabels& store, MetricSet& metrics) {
  const StoreActivity activity = shard.GetReplicas().GetActivity();
  SampleJournal(activity.statistics, store, metrics);
  SampleTraffic(activity, store, metrics);
  SampleReplicas(shard.GetReplicas().GetReplicaStatuses(), store, metrics);
}

void SampleStore(const StoreHost& host, const MetricLabels& store, MetricSet& metrics) {
  const StoreServer* server = host.GetServer();
  metrics.AddGauge(GetMetric("walbd_store_up"), store, server != nullptr);
  if (server == nullptr) return;
  metrics.AddGauge(GetMetric("walbd_store_reservable_bytes"), store,
                   host.GetRecord().reservable_bytes);
  SampleSpace(server->GetFirstShard().GetReplicas().GetActivity().statistics, store, metrics);
  SampleShard(server->GetFirstShard(), store, metrics);
}

}  // namespace

void AddNodeMetrics(LoopSampler& sampler, const Node& node) {
  for (size_t index = 0; const Node::HostedStore& store : node.GetStores()) {
    const std::string name = fmt::format("store{}", index++);
    const MetricLabels labels = {{"store", store.address}};
    sampler.AddLoop(*store.loops.front(), name, [&host = *store.host, labels](MetricSet& metrics) {
      SampleStore(host, labels, metrics);
    });
    for (size_t shard_index = 1; const ShardHost& shard : store.host->GetShardHosts()) {
      const size_t loop_index = shard_index++ % store.loops.size();
      sampler.AddLoop(*store.loops[loop_index], fmt::format("{}-shard{}", name, loop_index),
                      [&shard, labels](MetricSet& metrics) {
                        if (const ShardServer* server = shard.GetServer())
                          SampleShard(*server, labels, metrics);
                      });
    }
  }
}

}  // namespace walbd
