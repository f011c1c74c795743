#include "replica/shard_load.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

uint64_t CountRequests(const Replica& replica) {
  return replica.GetReceivedPosition().seq + replica.GetActivity().started_read_count;
}

}  // namespace

ShardLoadMeter::ShardLoadMeter(EventLoop& loop, const ReplicaMap& replicas,
                               Callback<ShardLoad> on_report)
    : loop_(loop),
      replicas_(replicas),
      on_report_(std::move(on_report)),
      report_timer_(loop, [this] { Report(); }) {}

void ShardLoadMeter::StartInterval() {
  start_time_ = loop_.GetTime();
  start_busy_time_ = loop_.GetBusyTime();
  start_request_counts_.clear();
  for (const auto& [id, replica] : replicas_) start_request_counts_[id] = CountRequests(*replica);
  report_timer_.Start(ShardLoad::kInterval);
}

void ShardLoadMeter::Report() {
  ShardLoad load{.utilization = std::min(1.0, ToSeconds(loop_.GetBusyTime() - start_busy_time_) /
                                                  ToSeconds(loop_.GetTime() - start_time_))};
  for (const auto& [id, start_count] : start_request_counts_) {
    const auto replica = replicas_.find(id);
    if (replica == replicas_.end()) continue;
    const uint64_t count = CountRequests(*replica->second);
    if (count > start_count)
      load.replicas.push_back({id, count - start_count, replica->second->IsMovable(),
                               replica->second->GetCore().log.GetAllocatedBytes()});
  }
  on_report_(std::move(load));
}

}  // namespace walbd
