#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/snapshot_settings.h"

namespace walbd::nbd {

struct MetaContext {
  std::string name;
  uint64_t base_snapshot_id = 0;  // Of a dirty bitmap. It is 0 for base:allocation.
};

// Returns base:allocation, and then a dirty bitmap for each snapshot before `snapshot_name`, which
// may be empty.
std::vector<MetaContext> ListMetaContexts(const SnapshotSettings& snapshots,
                                          std::string_view snapshot_name);

// A query of NBD_OPT_LIST_META_CONTEXT that ends with a colon matches every name that starts with
// it.
bool MatchesQuery(const MetaContext& context, std::string_view query, bool is_list);

}  // namespace walbd::nbd
