#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/catalog_cache.h"
#include "controller/controller.h"
#include "controller/name_reservations.h"
#include "controller/operation_finisher.h"
#include "controller/survey.h"
#include "controller/tombstone_trimmer.h"

namespace walbd {

// Deletes replicas that belong to no layout, and cleans up after interrupted creations and
// deletions. A replica is deleted on positive evidence only:
//   - its volume id has a tombstone, and no replica has a later generation than that or, if etcd
//     had lost the tombstone, a later write, or
//   - its volume's record does not list it, and that layout is committed and has three current
//     replicas, or two intact ones and a repair that lacks space. See also
//     controller/kept_replicas.h.
// The store refuses if the replica knows a newer layout than that tombstone or record.
class GarbageCollector {
 public:
  // `cache` outlives it.
  GarbageCollector(ClusterAccess cluster, CatalogCache& cache, const ControllerOptions& options)
      : cluster_(cluster),
        cache_(cache),
        abandonment_timeout_(options.abandoned_operation_timeout),
        tombstone_trimmer_(cluster.metadata, options.tombstone_retention) {}

  // Starts a pass in the background, unless one is running. `survey` covers every store.
  // `names_without_space` are the volumes whose repair has found no store with room.
  void Collect(const Survey& survey, const std::set<std::string>& names_without_space);

 private:
  struct Orphan {
    StoreAddress store;
    DeleteReplicaRequest request;
  };

  struct UnknownVolume {
    std::vector<Orphan> orphans;
    std::vector<ReplicaStatus> replicas;
  };

  struct Garbage {
    std::vector<Orphan> removed_members;
    std::map<uint64_t, UnknownVolume> unknown_volumes;  // By volume id.
    std::vector<VolumeRecord> outdated_records;  // Each lacks a learner of its next generation.
    std::map<uint64_t, VolumeRecord> abandoned_records;  // By volume id.
  };

  void FindOrphans(const Survey& survey, const std::set<std::string>& names_without_space,
                   Garbage& garbage);
  void FindAbandonedRecords(Garbage& garbage);
  Task<> RunPass(Garbage garbage);
  Task<> CopyPendingTombstone(StoredTombstone tombstone);
  Task<> DeleteOrphan(Orphan orphan);
  Task<> IncrementGeneration(VolumeRecord record);
  Task<> DeleteIfTombstoned(uint64_t volume_id, UnknownVolume volume);
  Task<> CleanUpRecord(VolumeRecord record);

  ClusterAccess cluster_;
  CatalogCache& cache_;
  const Duration abandonment_timeout_;
  // When each record of an unfinished operation was first seen, by its revision.
  std::map<Revision, TimePoint> first_seen_times_;
  // When a volume id without a record or a tombstone is next looked up.
  std::map<uint64_t, TimePoint> next_lookup_times_;
  uint64_t cache_load_count_ = 0;  // As of `next_lookup_times_`.
  StoredVolumes kept_volumes_;     // The running pass has found no record or tombstone of them.
  TombstoneTrimmer tombstone_trimmer_;
  TaskGroup pass_;
  OperationFinisher operation_finisher_{cluster_, cache_};
};

}  // namespace walbd
