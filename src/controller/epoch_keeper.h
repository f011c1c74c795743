#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/catalog_cache.h"
#include "controller/survey.h"

namespace walbd {

// The leader's part of metadata/catalog_epoch.h. It opens an epoch when the set of nodes changes,
// and confirms an unconfirmed catalog. It sends no request while its inputs stay the same.
class EpochKeeper {
 public:
  // `cache` outlives it.
  EpochKeeper(ClusterAccess cluster, CatalogCache& cache) : cluster_(cluster), cache_(cache) {}

  // For the cache's `on_nodes_changed`.
  void OnNodesChanged();
  // Runs ConfirmCatalog if the catalog is unconfirmed, unless nothing has changed since its last
  // successful run. `survey` has asked every store.
  Task<> TryConfirmCatalog(const Survey& survey);

 private:
  struct ConfirmationInputs {
    uint64_t load_count = 0;
    std::vector<std::string> node_names;
    std::map<std::string, Revision> loss_reports;
    std::set<uint64_t> answering_store_ids;

    bool operator==(const ConfirmationInputs&) const = default;
  };

  Task<> RecordNodes();
  // Whether a store has kFeatureFormatVersion, and the catalog is loaded and confirmed.
  bool CanOpenEpoch();

  ClusterAccess cluster_;
  CatalogCache& cache_;
  // The cache's load count and the nodes that the current epoch is known to have.
  std::pair<uint64_t, std::vector<std::string>> recorded_nodes_;
  std::optional<ConfirmationInputs> handled_inputs_;
  TaskGroup record_task_;
};

}  // namespace walbd
