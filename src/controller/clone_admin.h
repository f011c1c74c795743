#pragma once

// Administrative operations on clones, with the contract of controller/admin.h.
//
// Only a clone's layout records its ancestors, so a removal of a snapshot or of a volume searches
// the catalog, between its read of the parent's record and its compare-and-swap. A creation writes
// the clone's record, and then makes sure that the parent's record has a later revision. So either
// the search finds the clone, or the compare-and-swap fails, or the creation finds no snapshot.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "writer/ancestor_access.h"

namespace walbd {

struct CloneSource {
  std::string volume_name;
  std::string snapshot_name;
};

// Returns the size and the settings with which CreateVolume makes a clone of `source`. The parent's
// replicas have recorded by then that the snapshot may have clones.
Task<Result<VolumeSpec>> PrepareClone(ClusterAccess cluster, CloneSource source);

// Fails with kUnavailable unless its creation has ended, and a member can read it.
Task<Status> CheckSnapshotIsReadable(ClusterAccess cluster, std::string volume_name,
                                     SnapshotRecord snapshot);

// The last step above, for the concurrent creations of one process. They share their writes.
class ParentConfirmer {
 public:
  explicit ParentConfirmer(ClusterAccess cluster)
      : cluster_(cluster), finished_(cluster.stores.GetLoop()) {}

  // `layout` is in etcd at `clone_revision`, and outlives the task. Fails with kConflict if it has
  // a parent that is deleted, or being deleted.
  Task<Status> ConfirmParent(const VolumeLayout& layout, Revision clone_revision);

 private:
  // Returns a revision above `clone_revision` at which the record of `parent` has its snapshot.
  Task<Result<Revision>> AdvanceRevision(Ancestor parent, Revision clone_revision);

  ClusterAccess cluster_;
  bool is_busy_ = false;
  std::map<uint64_t, Revision> confirmed_revisions_;  // By snapshot id.
  Condition finished_;
};

// Returns the ids of the snapshots that may have clones. Only a quorum has `cloned_snapshot_ids`
// for certain, so that is every snapshot unless `has_quorum` confirms `layout`, and after a forced
// recovery.
std::vector<uint64_t> ListPossiblyClonedSnapshots(const VolumeLayout& layout, bool has_quorum);

// Fails with kConflict, and names them, if any volume inherits from one of `snapshot_ids`.
// `action` is what they prevent, such as "delete volume base". The caller has read the parent's
// record before, and makes its change by compare-and-swap.
Task<Status> CheckHasNoClones(ClusterAccess cluster, std::vector<uint64_t> snapshot_ids,
                              std::string action);

// Fails with kConflict if `record` has lost a snapshot that a clone or a rollback needs.
// `previous` is the record as it was read. The removed snapshots leave `cloned_snapshot_ids`.
Task<Status> CheckSnapshotRemoval(ClusterAccess cluster, const VolumeRecord& previous,
                                  VolumeRecord& record);

// Returns a lookup for the readers of clones. `metadata` outlives it.
LayoutLookup MakeLayoutLookup(KeyValueStore& metadata);

}  // namespace walbd
