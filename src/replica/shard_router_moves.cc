// The part of ShardRouter that moves replicas between shards.

#include <spdlog/spdlog.h>

#include <utility>

#include "replica/shard_router.h"

namespace walbd {
namespace {

// The stores of a volume see the same load, and plan the same moves at the same time. Its client
// waits only if two of them overlap, and a store that comes second then skips its move.
constexpr Duration kMaxMoveDelay = 50ms;

}  // namespace

void ShardRouter::OnLoadReport(uint8_t shard_index, ShardLoad load) {
  StartMoves(balancer_.OnLoadReport(shard_index, std::move(load), loop_.GetTime()), kMaxMoveDelay);
}

void ShardRouter::StartMoves(std::vector<ShardMove> moves, Duration max_delay) {
  if (!moves.empty() && move_task_.GetTaskCount() == 0)
    move_task_.Spawn(RunMoves(std::move(moves), max_delay));
}

Task<> ShardRouter::RunMoves(std::vector<ShardMove> moves, Duration max_delay) {
  size_t moved_count = 0;
  for (const auto [replica_id, target_index] : moves) {
    if (max_delay > Duration::zero())
      co_await Sleep(loop_, Duration(loop_.GenerateRandom() % max_delay.count()));
    const auto location = locations_.find(replica_id);
    if (location == locations_.end() || location->second.pending_change_count > 0 ||
        location->second.shard_index == target_index || shards_[target_index].IsFull()) {
      continue;
    }
    const uint8_t source_index = location->second.shard_index;
    move_ = std::make_shared<Move>();
    move_->replica_id = replica_id;
    const uint8_t final_index = co_await MoveReplica(*move_, source_index, target_index);
    locations_.at(replica_id).shard_index = final_index;
    --shards_[source_index].replica_count;
    ++shards_[final_index].replica_count;
    moved_count += final_index == source_index ? 0 : 1;
    std::vector<Callback<>> waiters = std::move(std::exchange(move_, nullptr)->waiters);
    for (Callback<>& waiter : waiters) waiter();
  }
  balancer_.OnMovesFinished();
  if (moved_count > 0) spdlog::info("moved {} replicas from a busy shard to others", moved_count);
}

Task<uint8_t> ShardRouter::MoveReplica(Move& move, uint8_t source_index, uint8_t target_index) {
  const LoopHandle<ShardServer>& source = GetShard(source_index);
  const LoopHandle<ShardServer>& target = GetShard(target_index);
  const TimePoint start_time = loop_.GetTime();

  auto released = source.Call(
      loop_, [id = move.replica_id](ShardServer& server) -> Task<std::optional<ReleasedReplica>> {
        co_return server.GetReplicas().ReleaseReplica(id);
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
