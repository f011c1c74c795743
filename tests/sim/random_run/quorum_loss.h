#pragma once

#include <functional>
#include <vector>

#include "tests/sim/cluster/cluster.h"
#include "tests/sim/random_run/disk_damager.h"

namespace walbd::sim {

// Loses several disks of one volume at once, and acts as the operator who runs `force-recover` on
// every volume. It checks what that command promises, against the content of the disks:
// - It keeps the complete copy with the highest log, and refuses only if there is none.
// - That copy is one point of the volume's history, and the volume continues from exactly there.
// - The volume serves again, without the nodes that are still down.
//
// No block may have been damaged, and no other fault or command may be in progress. Returns the
// volumes that have lost every complete copy, which it has removed from Cluster::GetVolumes.
// `on_recovered` runs after the last recovery, before the volumes must serve a plain client.
std::vector<CheckedVolume*> LoseQuorumAndRecover(Cluster& cluster, DiskDamager& damager,
                                                 const std::function<void()>& on_recovered);

}  // namespace walbd::sim
