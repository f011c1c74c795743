#include "tests/sim/random_run/shard_mover.h"

#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {

Task<> MoveReplicasBetweenShards(Cluster& cluster) {
  Random& random = cluster.GetSimulation().GetRandom();
  const Duration max_interval = GenerateLogUniformDuration(random, 300ms, 10s);
  while (true) {
    co_await Sleep(cluster.GetAdmin().GetProcess(),
                   GenerateLogUniformDuration(random, 1ms, max_interval));
    const ShardRouter* router = random.ChooseElement(cluster.GetNodes()).GetShardRouter();
    if (router == nullptr) continue;
    const std::vector<uint64_t> replica_ids = router->ListReplicaIds();
    if (replica_ids.empty()) continue;
    std::vector<ShardMove> moves(random.GenerateBetween(1, 4));
    for (ShardMove& move : moves) {
      move = {random.ChooseElement(replica_ids),
              static_cast<uint8_t>(random.GenerateBelow(router->GetShardCount()))};
    }
    router->GetHandle().Post([moves](ShardRouter& target) { target.StartMoves(moves); });
  }
}

}  // namespace walbd::sim
