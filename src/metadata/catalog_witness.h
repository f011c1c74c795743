#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/catalog_epoch.h"

namespace walbd {

// Follows the catalog epoch for a store, a gateway or a controller, and reports when etcd lacks
// what that process has seen (metadata/catalog_epoch.h). It checks at its start, when the epoch
// changes, and when its watch breaks, as at every restore. It sends no request otherwise. `store`
// outlives it.
class CatalogWitness {
 public:
  struct Options {
    WitnessedHistory history;  // As it was last saved.
    // Empty for a store. A gateway reports under its name, because it may be confined.
    std::string gateway_name;
    // For a controller: it learns the latest tombstone from etcd, and keeps it until a
    // confirmation.
    bool watches_tombstones = false;
    std::move_only_function<void()> on_history_changed;  // Saves GetHistory.
  };

  CatalogWitness(KeyValueStore& store, Options options);

  const WitnessedHistory& GetHistory() const { return options_.history; }
  // etcd has committed the tombstone of `volume_id`. It does not call `on_history_changed`.
  void AddTombstone(uint64_t volume_id);
  // etcd has committed the record of a new volume, of which this store has the replica
  // `replica_id`. The latest ones are kept in memory, and are checked when the watch has broken.
  void AddCreation(uint64_t replica_id, uint64_t volume_id, std::string volume_name);
  void RemoveCreation(uint64_t replica_id);
  // Checks now. Returns false if this process or a store has found the catalog outdated.
  Task<Result<bool>> CheckCatalog();
  // Resumes after the first check that has read etcd.
  Task<> WaitUntilChecked();

 private:
  struct Creation {
    uint64_t replica_id = 0;
    uint64_t volume_id = 0;
    std::string volume_name;
    uint64_t epoch_id = 0;  // A restore that undoes the creation also undoes any later epoch.
  };

  Task<> Run();
  // Reports if etcd has neither a record, a tombstone nor a reserved name of one of `creations_`.
  Task<Status> CheckCreations();
  Task<> WatchKeys(std::string prefix, Revision revision);
  void OnWatchEvent(const WatchEvent& event);
  // Returns the keys that this process writes to report the loss of `lost_epoch` or of a tombstone.
  std::vector<Mutation> ListReports(std::optional<CatalogEpoch> lost_epoch) const;
  Task<Status> WriteReports(std::vector<Mutation> reports, Revision epoch_revision);
  void ScheduleCheck();

  KeyValueStore& store_;
  Options options_;
  std::vector<Creation> creations_;  // The oldest is first.
  bool has_checked_ = false;
  bool needs_check_ = false;
  bool is_watching_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace walbd
