#pragma once

// The operations of admin/operations.h on a volume's existence, size, settings and content.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/doubtful_copies.h"
#include "admin/replica_discard.h"
#include "admin/replica_move.h"
#include "admin/settings_change.h"
#include "controller/admin.h"
#include "controller/clone_admin.h"
#include "controller/volume_creator.h"

namespace walbd {

struct CreateVolumeOperation {
  std::string name;
  uint64_t size_bytes = 0;
  SettingsChange settings;
  bool is_importing = false;  // No gateway exports it until that setting is cleared.
  // Succeeds if the volume exists with this size and with the settings that `settings` names.
  bool allows_existing = false;
  VolumeCreator* creator = nullptr;  // Optional.
  // Makes the volume a clone. `size_bytes` is then 0 for the snapshot's size, or at least that.
  std::optional<CloneSource> source;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, CreateVolumeOperation operation);

// Creates NAME-0, NAME-1 and so on, with one audit line. The result has one element for each.
struct CreateVolumeSeriesOperation {
  static constexpr uint32_t kMaxCount = 100'000;

  CreateVolumeOperation volume;
  uint32_t count = 0;
};
Task<Result<std::vector<Result<VolumeLayout>>>> ExecuteOperation(
    ClusterAccess cluster, CreateVolumeSeriesOperation operation);

// admin/replica_move.h has the contracts of these two.
struct MoveReplicaOperation {
  std::string name;
  MoveOptions options;
};
Task<Result<Member>> ExecuteOperation(ClusterAccess cluster, MoveReplicaOperation operation);

struct ResizeVolumeOperation {
  std::string name;
  uint64_t size_bytes = 0;
  std::function<void(const std::string&)> on_move;  // Optional.
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, ResizeVolumeOperation operation);

// Fails with kConflict if it would make a volume read-only that has, or may have, a client.
struct ChangeSettingsOperation {
  std::string name;
  SettingsChange settings;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            ChangeSettingsOperation operation);

// controller/volume_rename.h has the contract.
struct RenameVolumeOperation {
  std::string name;
  std::string new_name;
  std::optional<uint64_t> volume_id;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, RenameVolumeOperation operation);

// Returns the layouts in the order of their names, without repeats. Fails if one does not exist,
// unless `allows_missing` is set and the catalog is confirmed.
Task<Result<std::vector<VolumeLayout>>> FindLayouts(ClusterAccess cluster,
                                                    std::vector<std::string> names,
                                                    bool allows_missing);

// The result has one element for each layout. A volume that has taken a name since is not deleted.
struct DeleteVolumesOperation {
  std::vector<VolumeLayout> layouts;  // From FindLayouts.
  bool ignores_unreachable = false;
  bool is_forced = false;
  bool allows_missing = false;  // Succeeds for a volume that has been deleted since.
};
Task<std::vector<Status>> ExecuteOperation(ClusterAccess cluster, DeleteVolumesOperation operation);

struct ForceRecoveryOperation {
  RecoveryPlan plan;  // From PlanForcedRecovery.
  RecoveryOptions options;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            const ForceRecoveryOperation& operation);

struct DiscardKeptReplicasOperation {
  std::string name;
  std::vector<KeptReplica> replicas;  // From ListKeptReplicas.
};
Task<Status> ExecuteOperation(ClusterAccess cluster, DiscardKeptReplicasOperation operation);

struct AcceptDoubtfulCopiesOperation {
  std::string name;
  std::vector<DoubtfulCopy> copies;  // From ReadDoubtfulCopies, and all of one node.
};
Task<Status> ExecuteOperation(ClusterAccess cluster, AcceptDoubtfulCopiesOperation operation);

}  // namespace walbd
