// The part of ShardRouter that moves replicas between shards.

#include <spdlog/spdlog.h>

#include <utility>

#include "replica/shard_router.h"

namespace walbd {

void ShardRouter::OnLoadReport(uint8_t shard_index, ShardLoad load) {
  StartMoves(balancer_.OnLoadReport(shard_index, std::move(load), loop_.GetTime()));
}

// Concurrent moves share their checkpoints, each of which takes many iterations of a busy loop.
void ShardRouter::StartMoves(const std::vector<ShardMove>& moves) {
  if (!moves_.empty()) return;
  for (const auto [replica_id, target_index] : moves) {
    const auto location = locations_.find(replica_id);
    if (location != locations_.end() && location->second.pending_change_count == 0 &&
        location->second.shard_index != target_index && !shards_[target_index].IsFull() &&
        !moves_.contains(replica_id)) {
      tasks_.Spawn(RunMove(replica_id, location->second.shard_index, target_index));
    }
  }
}

Task<> ShardRouter::RunMove(uint64_t replica_id, uint8_t source_index, uint8_t target_index) {
  const auto move = std::make_shared<Move>();
  move->replica_id = replica_id;
  moves_.emplace(replica_id, move);
  ++shards_[target_index].replica_count;
  const uint8_t final_index = co_await MoveReplica(*move, source_index, target_index);
  const bool has_moved = final_index == target_index;
  --shards_[has_moved ? source_index : target_index].replica_count;
  moved_count_ += has_moved ? 1 : 0;
  locations_.at(replica_id).shard_index = final_index;
  moves_.erase(replica_id);
  for (Callback<>& waiter : std::exchange(move->waiters, {})) waiter();
  if (!moves_.empty() || moved_count_ == 0) co_return;
  balancer_.OnMovesFinished();
  spdlog::info("moved {} replicas from a busy shard to others", std::exchange(moved_count_, 0));
}

Task<uint8_t> ShardRouter::MoveReplica(Move& move, uint8_t source_index, uint8_t target_index) {
  const LoopHandle<ShardServer>& source = GetShard(source_index);
  const LoopHandle<ShardServer>& target = GetShard(target_index);
  const TimePoint start_time = loop_.GetTime();

  auto released = source.Call(loop_, [id = move.replica_id](ShardServer& server) {
    return server.GetReplicas().ReleaseReplica(id);
  });
  move.replica = co_await released;
  if (!move.replica) co_return source_index;
  const uint64_t log_id = move.replica->log_id;

  auto detached = source.Call(
      loop_, [log_id](ShardServer& server) { return server.GetStore().DetachReplica(log_id); });
  const std::shared_ptr<const ReplicaTransfer> transfer = co_await detached;
  auto adopted = target.Call(
      loop_, [transfer](ShardServer& server) { return server.GetStore().AdoptReplica(transfer); });
  const Result<ReplicaLog*> log = co_await adopted;
  if (!log) {
    loop_.CountEvent("replica.shard_move_cancelled");
    spdlog::debug("replica {:016x} stays on shard {}: {}", move.replica_id, source_index,
                  log.error().message);
    source.Post([replica = *move.replica, is_suspect = move.is_suspect](ShardServer& server) {
      server.GetReplicas().ResumeReplica(*server.GetStore().CancelMove(replica.log_id), replica,
                                         is_suspect);
    });
    co_return source_index;
  }

  auto finished = source.Call(
      loop_, [log_id](ShardServer& server) { return server.GetStore().FinishMove(log_id); });
  co_await finished;
  target.Post([adopted_log = *log, replica = *move.replica,
               is_suspect = move.is_suspect](ShardServer& server) {
    server.GetReplicas().ResumeReplica(*adopted_log, replica, is_suspect);
  });
  loop_.CountEvent("replica.shard_moved");
  spdlog::debug("replica {:016x} moved from shard {} to {} in {} us", move.replica_id, source_index,
                target_index, (loop_.GetTime() - start_time) / 1us);
  co_return target_index;
}

}  // namespace walbd
