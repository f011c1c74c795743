#pragma once

// Administrative operations on a volume's snapshots, with the contract of controller/admin.h.

#include <cstdint>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "protocol/snapshot_info.h"

namespace walbd {

struct SnapshotStatus {
  SnapshotRecord record;
  bool is_creating = false;      // A writer has yet to append its marker, or may have.
  size_t copy_count = 0;         // The members that answer and can read it.
  uint64_t allocated_bytes = 0;  // The most that one of them has for it.
};

// Takes a snapshot (P9), whether a client is attached or not. It returns when the marker is
// committed. After an error the snapshot is deleted again, as far as the cluster allows. Fails with
// kAlreadyExists for a name in use, and with kNoSpace if a member cannot reserve the bytes that the
// volume has allocated once more.
Task<Result<SnapshotRecord>> CreateSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name);

// Returns an existing snapshot once its marker is committed, also if its creation was interrupted.
// Fails with kNotFound for an unknown name, and with kConflict if no replica that answers has it.
Task<Result<SnapshotRecord>> FinishSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name);

// Returns when a quorum has the layout without the snapshot. The space returns in the background.
Task<Status> DeleteSnapshot(ClusterAccess cluster, std::string volume_name,
                            std::string snapshot_name);

// Oldest first.
Task<Result<std::vector<SnapshotStatus>>> ListSnapshots(ClusterAccess cluster,
                                                        std::string volume_name);

// Returns the snapshots of the record's layout, oldest first. One whose SnapshotRecord was lost
// with the catalog is named by its id, and has the size of the volume.
std::vector<SnapshotRecord> ListSnapshotRecords(const VolumeRecord& record);
// Returns one of those, or kNotFound.
Result<SnapshotRecord> FindSnapshotRecord(const VolumeRecord& record, std::string_view name);

}  // namespace walbd
