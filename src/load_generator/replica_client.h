#pragma once

#include <cstdint>
#include <memory>

#include "load_generator/block_client.h"
#include "protocol/layout.h"

namespace walbd::bench {

// The event loops of the threads that drive replica targets. The targets of one run share it.
class ReplicaLoops;
std::shared_ptr<ReplicaLoops> CreateReplicaLoops();

// Returns a target that acts as the volume's writer toward `member` alone, on its own connection,
// and completes a write when that replica has acknowledged it. It sends what a writer sends to one
// of its three members: the entries, the commit marks, and one confirmation request for each read,
// which stands for a read that another member serves.
//
// The volume must be new, and requests must cover whole blocks. The other replicas receive nothing,
// so the volume is useless afterwards.
Target CreateReplicaTarget(std::shared_ptr<ReplicaLoops> loops, uint64_t cluster_id,
                           VolumeLayout layout, Member member);

}  // namespace walbd::bench
