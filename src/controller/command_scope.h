#pragma once

// A command or an API request may be paused at any step, while others repeat it and reuse its
// names. Two rules keep it from acting on a state that it was not meant for
// (journal/late-commands.md):
//
//   - A name stands for one volume id for the whole command. ReadVolumeRecord enforces that.
//   - A change reads the state, then confirms that its requester still waits, and then commits only
//     if the state is unchanged. CommitVolumeRecord and RunOwnershipCommand enforce that.

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "controller/admin.h"

namespace walbd {

// Fails with kUnavailable unless the requester has waited for the result until after the call.
using RequesterCheck = std::function<Task<Status>()>;

struct CommandScope {
  // By name. An entry is added by the first read of the name, unless the requester has given one.
  std::map<std::string, uint64_t> volume_ids;
  RequesterCheck check_requester;  // Null if the process itself is the requester.
};

// Catalog::GetVolume within `cluster.scope`. If the name no longer has the volume that it stands
// for, it fails like ExplainMissingVolume.
Task<Result<VolumeRecord>> ReadVolumeRecord(ClusterAccess cluster, std::string name);

// For a volume that does not have `name`. Returns kNotFound if it has no record, and kConflict if
// it has another name.
Task<Error> ExplainMissingVolume(ClusterAccess cluster, std::string name, uint64_t volume_id);

bool HasRequesterCheck(ClusterAccess cluster);
Task<Status> ConfirmRequester(ClusterAccess cluster);

// For a step that only finishes or undoes what its own attempt has begun, and identifies that by an
// id. Such a step is also taken after the requester has left.
ClusterAccess SkipRequesterCheck(ClusterAccess cluster);

}  // namespace walbd
