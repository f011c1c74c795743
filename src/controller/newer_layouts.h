#pragma once

// Finds layouts that etcd has lost on replicas that its record does not list.

#include <vector>

#include "controller/assessment.h"

namespace walbd {

// Whether `replica` has a later layout than the record of `volume`. A replica that a forced
// recovery has discarded does not, even if its generation is higher.
bool HasNewerLayout(const ReplicaStatus& replica, const VolumeStatus& volume);

struct NewerLayout {
  const VolumeRecord* record = nullptr;
  Member source;
};

// Returns, for each of the active `records` that must be rewritten, the replica with the newest
// layout. A layout under which no epoch has begun counts only for `unavailable_records`.
std::vector<NewerLayout> FindNewerLayouts(
    const std::vector<const VolumeRecord*>& records,
    const std::vector<const VolumeRecord*>& unavailable_records, const Topology& topology,
    const Survey& survey);

}  // namespace walbd
