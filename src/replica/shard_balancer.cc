#include "replica/shard_balancer.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kMaxLoadReportAge = 3 * ShardLoad::kInterval;

}  // namespace

double ShardBalancer::GetUtilization(uint8_t shard_index, TimePoint now) const {
  const ThreadState& thread = threads_[shard_index % threads_.size()];
  return thread.report_time >= now - kMaxLoadReportAge ? thread.utilization : 0;
}

std::vector<ShardMove> ShardBalancer::OnLoadReport(uint8_t shard_index, ShardLoad load,
                                                   TimePoint now) {
  const size_t source = shard_index % threads_.size();
  ThreadState& thread = threads_[source];
  if (GetUtilization(shard_index, now) < kMinSourceUtilization) thread.busy_report_count = 0;
  thread.utilization = load.utilization;
  thread.report_time = now;
  if (load.utilization < kMinSourceUtilization) return {};
  uint64_t allocated_bytes = 0;
  for (const ReplicaLoad& replica : load.replicas) allocated_bytes += replica.allocated_bytes;
  if (++thread.busy_report_count < kMinBusyReportCount + allocated_bytes / kBytesPerBusyReport)
    return {};
  return PlanMoves(source, std::move(load), now);
}

void ShardBalancer::OnMovesFinished() {
  for (ThreadState& thread : threads_) thread.busy_report_count = 0;
}

std::vector<ShardMove> ShardBalancer::PlanMoves(size_t source, ShardLoad load,
                                                TimePoint now) const {
  std::vector<double> utilizations(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index)
    utilizations[index] = GetUtilization(static_cast<uint8_t>(index), now);
  uint64_t total_count = 0;
  for (const ReplicaLoad& replica : load.replicas) total_count += replica.request_count;
  // The busiest replica stays, because a move interrupts it and cannot give it more than a thread.
  if (!load.replicas.empty())
    load.replicas.erase(std::ranges::max_element(load.replicas, {}, &ReplicaLoad::request_count));
  // The duration of a move grows with the replica's allocated space.
  std::ranges::stable_sort(load.replicas, std::greater(), [](const ReplicaLoad& replica) {
    return static_cast<double>(replica.request_count) /
           static_cast<double>(replica.allocated_bytes + kGiB);
  });

  std::vector<ShardMove> moves;
  for (const ReplicaLoad& replica : load.replicas) {
    const double cost = load.utilization * static_cast<double>(replica.request_count) /
                        static_cast<double>(total_count);
    const auto target = std::ranges::min_element(utilizations);
    if (!replica.is_movable || *target + cost + kMinGain > utilizations[source]) continue;
    *target += cost;
    utilizations[source] -= cost;
    moves.push_back({replica.replica_id, static_cast<uint8_t>(target - utilizations.begin())});
    if (moves.size() == kMaxMoveCount) break;
  }
  return moves;
}

}  // namespace walbd
