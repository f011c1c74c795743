#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "controller/admin.h"
#include "controller/catalog_cache.h"

namespace walbd {

// Finishes or cancels the rollbacks, imports of differences, flattens and snapshot creations that
// have been in a volume's record for some time. Each step is safe beside a command that still runs.
class OperationFinisher {
 public:
  // `cache` outlives it.
  OperationFinisher(ClusterAccess cluster, const CatalogCache& cache)
      : cluster_(cluster), cache_(cache) {}

  // Starts the steps that are due, in the background.
  void FinishInterruptedOperations();

 private:
  enum class Kind : uint8_t { kRollback, kFlatten, kSnapshot };

  struct Operation {
    Kind kind = Kind::kRollback;
    uint64_t volume_id = 0;
    uint64_t id = 0;  // The generation of a Rollback, or the id of a snapshot.

    auto operator<=>(const Operation&) const = default;
  };

  Task<> Finish(Operation operation, VolumeLayout layout);
  Task<Status> FinishSnapshot(ClusterAccess cluster, VolumeLayout layout, uint64_t snapshot_id);

  ClusterAccess cluster_;
  const CatalogCache& cache_;
  std::map<Operation, TimePoint> due_times_;
  std::set<Operation> running_operations_;
  TaskGroup tasks_;
};

}  // namespace walbd
