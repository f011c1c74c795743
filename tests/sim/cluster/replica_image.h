#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/layout.h"
#include "protocol/log_entry.h"
#include "tests/sim/runtime/disk.h"

namespace walbd::sim {

// What a disk holds of one replica, whatever its node reports.
struct ReplicaImage {
  uint64_t replica_id = 0;
  LogPosition last_position;
  std::vector<uint8_t> content;  // After its whole log, and of the size of `layout`.
};

// Returns the replicas of `layout`'s volume that no resync has partly overwritten. It opens a copy
// of `disk` in a simulation of its own.
std::vector<ReplicaImage> ReadCompleteReplicas(Disk& disk, const VolumeLayout& layout);

// Returns the blocks of `data`, with zeros for its holes.
std::vector<uint8_t> ExpandHoles(const BlockData& data);
// The same for blocks of a clone from `first_block` on, whose holes have `inherited_contents`.
std::vector<uint8_t> ExpandHoles(const BlockData& data, uint64_t first_block,
                                 std::span<const uint64_t> inherited_contents);

}  // namespace walbd::sim
