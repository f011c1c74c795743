#pragma once

// Decides which replicas leave shard 0 while a store opens (journal/shard-moves.md).

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace walbd {

struct ShardMove {
  uint64_t replica_id = 0;
  size_t target_index = 0;

  bool operator==(const ShardMove&) const = default;
};

using ReplicaIdsByVolume = absl::btree_map<uint64_t, std::vector<uint64_t>>;

// Gives each volume of shard 0 its preferred shard, or the one with the fewest replicas if that is
// above the mean. `further_counts` has the replica count of each further shard that has a thread.
//
// The plan is empty unless shard 0 is the fullest by 2 volumes, and has more volumes that prefer
// another shard than any further shard has replicas. That follows a split, or a run on one thread.
std::vector<ShardMove> PlanDistribution(const ReplicaIdsByVolume& first_shard_ids,
                                        std::span<const uint64_t> further_counts);

}  // namespace walbd
