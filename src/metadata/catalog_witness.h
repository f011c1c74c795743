#pragma once

#include <functional>
#include <string>

#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/catalog_epoch.h"

namespace walbd {

// Follows the catalog epoch for a store or a gateway, and reports when etcd lacks what that process
// has seen (metadata/catalog_epoch.h). It checks at its start, when the epoch changes, and when its
// watch breaks, as at every restore. It sends no request otherwise. `store` outlives it.
class CatalogWitness {
 public:
  struct Options {
    WitnessedHistory history;  // As it was last saved.
    // Empty for a store. A gateway reports under its name, because it may be confined.
    std::string gateway_name;
    std::move_only_function<void()> on_history_changed;  // Saves GetHistory.
  };

  CatalogWitness(KeyValueStore& store, Options options);

  const WitnessedHistory& GetHistory() const { return options_.history; }
  // etcd has committed the tombstone of `volume_id`. It does not call `on_history_changed`.
  void AddTombstone(uint64_t volume_id);
  // Checks now. Returns false if this process or a store has found the catalog outdated.
  Task<Result<bool>> CheckCatalog();
  // Resumes after the first check that has read etcd.
  Task<> WaitUntilChecked();

 private:
  Task<> Run();
  Task<> WatchEpoch(Revision revision);
  // Returns the keys that this process writes to report the loss of `lost_epoch` or of a tombstone.
  std::vector<Mutation> ListReports(std::optional<CatalogEpoch> lost_epoch) const;
  Task<Status> WriteReports(std::vector<Mutation> reports, Revision epoch_revision);
  void ScheduleCheck();

  KeyValueStore& store_;
  Options options_;
  bool has_checked_ = false;
  bool needs_check_ = false;
  bool is_watching_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace walbd
