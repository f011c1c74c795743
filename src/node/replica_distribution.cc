#include "node/replica_distribution.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "protocol/volume_affinity.h"

namespace walbd {

std::vector<ShardMove> PlanDistribution(const ReplicaIdsByVolume& first_shard_ids,
                                        std::span<const uint64_t> further_counts) {
  std::vector<uint64_t> counts = {0};
  counts.insert(counts.end(), further_counts.begin(), further_counts.end());
  const auto volume_ids = std::views::keys(first_shard_ids);
  const auto displaced_count = std::ranges::count_if(volume_ids, [&counts](uint64_t volume_id) {
    return GetPreferredIndex(volume_id, counts.size()) != 0;
  });
  const uint64_t max_count = std::ranges::max(counts);
  if (first_shard_ids.size() <= max_count + 1 || std::cmp_less_equal(displaced_count, max_count))
    return {};

  const uint64_t mean_count =
      std::accumulate(counts.begin(), counts.end(), uint64_t{first_shard_ids.size()}) /
      counts.size();
  std::vector<ShardMove> moves;
  const auto assign_volume = [&](uint64_t volume_id, size_t index) {
    ++counts[index];
    if (index == 0) return;
    // The replicas of one volume stay together. See ReplicaSeeder.
    for (const uint64_t replica_id : first_shard_ids.at(volume_id))
      moves.push_back({replica_id, index});
  };
  std::vector<uint64_t> excess_volume_ids;
  for (const uint64_t volume_id : volume_ids) {
    const size_t index = GetPreferredIndex(volume_id, counts.size());
    counts[index] <= mean_count ? assign_volume(volume_id, index)
                                : excess_volume_ids.push_back(volume_id);
  }
  for (const uint64_t volume_id : excess_volume_ids)
    assign_volume(volume_id, std::ranges::min_element(counts) - counts.begin());
  return moves;
}

}  // namespace walbd
