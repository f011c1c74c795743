#include "gateway/nbd/meta_contexts.h"

#include "gateway/nbd/protocol.h"

namespace walbd::nbd {

std::vector<MetaContext> ListMetaContexts(const SnapshotSettings& snapshots,
                                          std::string_view snapshot_name) {
  std::vector<MetaContext> contexts{{std::string(kAllocationContextName)}};
  if (snapshots.FindByName(snapshot_name) == nullptr) return contexts;
  for (const SnapshotRecord& base : snapshots.records) {
    if (base.name == snapshot_name) break;
    if (!base.IsCreating())
      contexts.push_back({std::string(kDirtyBitmapContextPrefix) + base.name, base.id});
  }
  return contexts;
}

bool MatchesQuery(const MetaContext& context, std::string_view query, bool is_list) {
  return context.name == query ||
         (is_list && query.ends_with(':') && context.name.starts_with(query));
}

}  // namespace walbd::nbd
