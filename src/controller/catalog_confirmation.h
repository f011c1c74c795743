#pragma once

// Brings a catalog that has gone back up to date with the stores (metadata/catalog_epoch.h).

#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/survey.h"
#include "metadata/catalog_epoch.h"

namespace walbd {

// Says which stores a confirmation still needs. Returns an empty string if `survey` covers the
// stores of all `node_names`, and those are the nodes of the latest epoch that `state` has lost.
std::string DescribeAbsentStores(const CatalogState& state,
                                 const std::vector<std::string>& node_names,
                                 const Topology& topology, const Survey& survey);

struct ConfirmationReport {
  bool was_unconfirmed = false;
  std::string absent_stores;  // From DescribeAbsentStores, unless the catalog is confirmed now.
  std::vector<std::string> silent_node_names;
  std::vector<uint64_t> deleted_volume_ids;  // Whose deletion was repeated.
};

// Repeats the deletions that the stores' tombstones show, and rewrites every record that a replica
// is ahead of. If the catalog is unconfirmed, and no store is absent or `ignores_absent_stores`, it
// then reserves the names of the volumes without a record, and confirms the catalog. It creates no
// volume record.
// It fails with kConflict after a concurrent change, and may be run again.
Task<Result<ConfirmationReport>> ConfirmCatalog(ClusterAccess cluster, bool ignores_absent_stores);

}  // namespace walbd
