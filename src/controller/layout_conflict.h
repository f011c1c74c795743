#pragma once

// Chooses the next layout when a restore of etcd has given one generation several
// (journal/layout-forks.md).

#include <optional>
#include <vector>

#include "controller/assessment.h"

namespace walbd {

// Returns the successor of the record's layout and of `layouts`, which are the members' layouts
// that conflict with it. Returns nullopt if that depends on a member that has none yet, or does not
// answer.
std::optional<VolumeLayout> ResolveLayoutConflict(const VolumeStatus& volume,
                                                  std::vector<VolumeLayout> layouts);

// Reads the conflicting layouts from the members, and resolves them. Fails with kUnavailable if
// ResolveLayoutConflict has no result, and with kConflict if `volume` is out of date.
// `resolved_layout` is the record's layout, with the stores' registered addresses.
Task<Result<VolumeLayout>> FetchConflictResolution(StoreClient& client, const VolumeStatus& volume,
                                                   VolumeLayout resolved_layout);

}  // namespace walbd
