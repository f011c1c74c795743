#pragma once

// A gateway's loop needs one connection for each shard in which it has a session. So stores and
// gateways both prefer the index that a volume's id names, and the creation of a volume chooses an
// id that keeps its stores' shards even (journal/shards.md). Nothing relies on the preference.

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// A volume's affinity is its id modulo this.
inline constexpr uint64_t kAffinityCount = 8;

// Returns the volume's preferred one of `index_count` shards or loops.
constexpr size_t GetPreferredIndex(uint64_t volume_id, size_t index_count) {
  // The id's higher bits choose among the further indexes that have its affinity.
  return index_count > kAffinityCount ? volume_id % index_count
                                      : volume_id % kAffinityCount % index_count;
}

// Whether a shard or loop that has `volume_count` volumes takes one more that prefers it, although
// another has only `min_volume_count`.
constexpr bool HasRoomForPreference(uint64_t volume_count, uint64_t min_volume_count) {
  return volume_count <= min_volume_count + DivideRoundingUp(min_volume_count, 3);
}

}  // namespace walbd
