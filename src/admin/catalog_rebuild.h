#pragma once

// Restores volume records from the layouts that the replicas have journaled, after etcd has lost
// its data or was restored from a backup. Unless it is a dry run, ConfirmCatalog runs first. The
// comments at the top of controller/admin.h apply.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "controller/admin.h"
#include "controller/catalog_confirmation.h"

namespace walbd {

enum class RebuildOutcome : uint8_t {
  kRestored,
  // A member's store is not registered or does not answer, and may hold a newer layout.
  kStoreAbsent,
  // Too few intact members are left to attach it. A deleted volume leaves this behind.
  kNoQuorum,
  // Another volume has the name, in etcd or on the stores. One of them was probably deleted.
  kNameConflict,
  kFailed,
};

std::string_view GetRebuildOutcomeName(RebuildOutcome outcome);

// A volume that has replicas, but neither a record nor a tombstone that covers them.
struct UnrecordedVolume {
  VolumeLayout layout;  // The newest. Only the id is set if it could not be read.
  size_t replica_count = 0;
  std::string owner_name;  // Of the client that has it attached, if any.
  RebuildOutcome outcome = RebuildOutcome::kRestored;
  std::string error;  // For kFailed.
};

struct RebuildOptions {
  bool is_dry_run = false;
  // Restores a volume that has a quorum although another member's store is absent. The controller
  // replaces that member, at once if its store is not registered. Without `volume_ids`, it also
  // confirms the catalog although stores are absent.
  bool ignores_absent_stores = false;
  // If not empty, restores these volumes only, whatever is left of them. One whose name is taken
  // gets its id as a suffix, unless it is in use. One that has a record and a voided tombstone is
  // no longer reported.
  std::vector<uint64_t> volume_ids;
};

struct RebuildReport {
  std::vector<UnrecordedVolume> volumes;  // In ascending order of name.
  // Nodes with a registered store that did not answer. It may hold volumes that were not seen.
  std::vector<std::string> silent_node_names;
  ConfirmationReport confirmation;
};

Task<Result<RebuildReport>> RebuildCatalog(ClusterAccess cluster, RebuildOptions options);

}  // namespace walbd
