#pragma once

// Divides a store's journal and checkpoint logs among its shards (docs/disk-format.md#shards).

#include <cstdint>
#include <optional>

#include "store/superblock.h"

namespace walbd {

// The least part of each checkpoint log mirror that a shard gets.
inline constexpr uint64_t kMinShardLogSize = 4 * kMiB;

// Returns `superblock`, which has one shard, with as many shards as `options` and its geometry
// allow, such that shard 0 can hold `replica_count` replicas. Returns nothing if that is one shard.
// It takes up to `spare_extent_count` last extents if the checkpoint logs are too small.
std::optional<Superblock> PlanShards(const Superblock& superblock, uint64_t replica_count,
                                     uint64_t spare_extent_count, const StoreOptions& options);

// Whether the regions of all shards of `superblock` have legal sizes.
bool HasValidShardLayout(const Superblock& superblock);

// Returns the geometry that the shard `shard_index` uses. It is `superblock` if that has one shard.
Superblock MakeShardView(const Superblock& superblock, uint32_t shard_index);

}  // namespace walbd
