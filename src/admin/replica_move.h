#pragma once

// Moves that an operator asks for. The comments at the top of controller/admin.h apply. A command
// takes the first step, which adds the learner, and the controller takes the others.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "controller/admin.h"

namespace walbd {

struct MoveOptions {
  // Each is a node's name, a store's address or a store's id. Without a target, placement chooses.
  std::string source;
  std::string target;
  bool may_share_rack = false;
  bool waits = false;               // Until the new replica has replaced the old one.
  std::optional<Duration> timeout;  // Of that wait. The move continues after it.
};

// Returns the new member. Fails with kUnavailable unless the volume has three intact replicas, none
// in maintenance, and a controller runs. It needs kFeatureFormatVersion.
Task<Result<Member>> MoveReplica(ClusterAccess cluster, std::string name, MoveOptions options);

// Like ResizeVolume, but first moves the replicas whose stores lack the space, if other stores can
// take all of them. `on_move`, if set, receives a description of each move as it starts.
Task<Result<VolumeLayout>> ResizeVolumeWithMoves(ClusterAccess cluster, std::string name,
                                                 uint64_t size_bytes,
                                                 std::function<void(const std::string&)> on_move);

}  // namespace walbd
