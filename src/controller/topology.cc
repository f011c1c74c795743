#include "controller/topology.h"

namespace walbd {

Topology::Topology(const std::vector<Registered<NodeRecord>>& nodes) {
  for (const auto& [node, is_live] : nodes) {
    for (const StoreRecord& store : node.stores) {
      if (store.store.store_id == 0) continue;
      const StoreLocation* known = FindStore(store.store.store_id);
      if (known != nullptr && (known->is_node_live || !is_live)) continue;
      stores_[store.store.store_id] = {store, node.name, node.rack, is_live};
    }
  }
}

const StoreLocation* Topology::FindStore(uint64_t store_id) const {
  const auto store = stores_.find(store_id);
  return store == stores_.end() ? nullptr : &store->second;
}

VolumeLayout Topology::ResolveAddresses(VolumeLayout layout) const {
  for (Member& member : layout.members) {
    const StoreLocation* location = FindStore(member.store.store_id);
    if (location != nullptr) member.store = location->record.store;
  }
  return layout;
}

Task<Result<Topology>> ReadTopology(KeyValueStore& metadata) {
  Catalog catalog(metadata);
  const auto nodes = co_await catalog.ListNodes();
  if (!nodes) co_return std::unexpected(nodes.error());
  co_return Topology(*nodes);
}

}  // namespace walbd
