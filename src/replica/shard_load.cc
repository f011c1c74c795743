#include "replica/shard_load.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

uint64_t CountRequests(const Replica& replica) {
  return replica.GetReceivedPosition().seq + replica.GetActivity().started_read_count;
}

}  // namespace

bool IsTurnToMove(const VolumeLayout& layout, uint64_t replica_id, Duration unix_time) {
  constexpr uint64_t kTurnMs = 1000;
  const uint64_t cycle_ms = kTurnMs * layout.members.size();
  // The volume id spreads the turns of one store's replicas over the cycle.
  const uint64_t phase_ms =
      (static_cast<uint64_t>(unix_time / 1ms) + layout.volume_id % cycle_ms) % cycle_ms;
  return layout.members[phase_ms / kTurnMs].replica_id == replica_id &&
         phase_ms % kTurnMs < kTurnMs / 2;
}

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
    if (count <= start_count) continue;
    const ReplicaCore& core = replica->second->GetCore();
    const bool is_movable =
        replica->second->IsMovable() && IsTurnToMove(core.metadata.layout, id, loop_.GetUnixTime());
    load.replicas.push_back({id, count - start_count, is_movable, core.log.GetAllocatedBytes()});
  }
  on_report_(std::move(load));
}

}  // namespace walbd
