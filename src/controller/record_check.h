#pragma once

// Any record in etcd may be from a backup. Whatever removes a volume therefore checks its record
// against the stores first, and gives the replicas a generation above which they refuse.

#include <optional>
#include <string>

#include "controller/assessment.h"

namespace walbd {

// Whether `replica` shows that its volume has changed since `record`, unless the record has too.
bool IsAheadOfRecord(const ReplicaStatus& replica, const VolumeRecord& record);

// Replaces `record` with the later layout of the replica `source`, and returns the new record. If
// etcd has lost a rename, this repeats it, after the lost renames that freed the name.
//
// A volume never gets its former name back. If the holder of its name has no later layout, this
// fails with kAlreadyExists while the catalog is unconfirmed, unless `has_all_evidence`. Otherwise
// it drops `record` and fails with kConflict, and `catalog rebuild` then reports the two volumes.
Task<Result<VolumeRecord>> AdoptNewerLayout(ClusterAccess cluster, VolumeRecord record,
                                            Member source, bool has_all_evidence = false);

// Names the silent nodes, if they could hold a quorum of a layout that etcd has lost. Otherwise
// returns an empty string. Unless a quorum confirms `volume`'s record, `survey` asked every store.
std::string DescribeSilentQuorum(const VolumeStatus& volume, const Topology& topology,
                                 const Survey& survey);

// A record that no store that answers is ahead of.
struct CheckedRecord {
  VolumeInspection inspection;
  // A quorum of its members knows no other layout, so only a forced recovery can have superseded
  // it.
  bool is_confirmed = false;
  // If not empty, it names the silent nodes that could hold a quorum of a later layout.
  std::string uncertainty;
};

// Asks the members of `record`, and unless a quorum of them confirms it, every store by volume id.
// Returns nullopt if the record must be read again: it has changed, or this has rewritten it from a
// replica that is ahead of it. A record in state kCreating or kDeleting then becomes active.
Task<Result<std::optional<CheckedRecord>>> CheckRecord(ClusterAccess cluster, VolumeRecord record);

}  // namespace walbd
