#pragma once

// Administrative operations on a volume's snapshots, with the contract of controller/admin.h.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "protocol/snapshot_info.h"

namespace walbd {

struct SnapshotStatus {
  SnapshotRecord record;
  size_t copy_count = 0;         // The members that answer and can read it.
  uint64_t allocated_bytes = 0;  // The most that one of them has for it.
};

inline constexpr size_t kMaxSnapshotGroupSize = 64;

struct SnapshotSpec {
  std::vector<std::string> volume_names;
  std::string name;
  // An unfinished creation of one volume is completed, so the instant may precede this call.
  bool may_resume = false;
  // For the copy of another snapshot. See SnapshotRecord.
  uint64_t source_id = 0;
  uint32_t unix_time_s = 0;  // If 0, it is the present time.
  // The Rollback under which an import has written the one volume. The snapshot becomes its target.
  uint64_t rollback_id = 0;
  // Optional. It runs when the markers are committed, and an error deletes the snapshots.
  std::function<Task<Status>()> check_content;
};

// Turns the random id of an attempt into that of its snapshot of a volume, and back. So the ids of
// snapshots show whether they share an instant.
uint64_t CombineWithVolumeId(uint64_t id, const VolumeLayout& layout);

Status ValidateSnapshotSpec(const SnapshotSpec& spec);

// Takes a snapshot (P9) of each volume at one instant, whether clients are attached or not. It
// returns when the markers are committed. An error never deletes a confirmed snapshot. The others
// are removed, here or by a controller, unless another of their group is confirmed. It replaces a
// snapshot of that name whose creation has not finished. Fails with kAlreadyExists for a name in
// use, and with kNoSpace if a member cannot reserve the bytes that its volume has allocated once
// more.
Task<Result<std::vector<SnapshotRecord>>> CreateSnapshots(ClusterAccess cluster, SnapshotSpec spec);
// Returns the snapshots of an earlier CreateSnapshots that has confirmed at least one of them, and
// confirms the others. Fails with kNotFound if the volumes have no such snapshots of one instant.
Task<Result<std::vector<SnapshotRecord>>> CompleteSnapshots(ClusterAccess cluster,
                                                            SnapshotSpec spec);
Task<Result<SnapshotRecord>> CreateSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name);

// Removes those of `snapshot_ids` whose creation has not finished.
Task<Status> RemoveUnconfirmedSnapshots(ClusterAccess cluster, std::string volume_name,
                                        std::vector<uint64_t> snapshot_ids);

// Returns when a quorum has the layout without the snapshot. The space returns in the background.
Task<Status> DeleteSnapshot(ClusterAccess cluster, std::string volume_name,
                            std::string snapshot_name);

// Records that the snapshot has the content of `source_id` and `content_digest`, of which either
// may be 0. Fails with kNoSpace if the layout has no room for them.
Task<Status> RecordSnapshotIdentity(ClusterAccess cluster, std::string volume_name,
                                    uint64_t snapshot_id, uint64_t source_id,
                                    uint64_t content_digest);

// Oldest first.
Task<Result<std::vector<SnapshotStatus>>> ListSnapshots(ClusterAccess cluster,
                                                        std::string volume_name);

}  // namespace walbd
