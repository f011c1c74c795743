#include "controller/topology.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace walbd {
namespace {

auto GetPrecedence(const StoreRecord& store, bool is_node_live) {
  return std::tuple(is_node_live && store.failure.empty(), store.boot_count, is_node_live);
}

NodeMode CombineModes(NodeMode node_mode, NodeMode store_mode) {
  if (!store_mode.is_draining) return node_mode;
  // Either drain may have been forced.
  node_mode.keeps_racks_distinct =
      store_mode.keeps_racks_distinct && (!node_mode.is_draining || node_mode.keeps_racks_distinct);
  node_mode.is_draining = true;
  return node_mode;
}

}  // namespace

Topology::Topology(const std::vector<Registered<NodeRecord>>& nodes) {
  std::map<std::string, size_t> node_indexes;
  std::map<std::string, size_t> rack_indexes;
  for (const auto& [node, is_live] : nodes) {
    const std::string rack_key = node.rack.empty() ? "node/" + node.name : "rack/" + node.rack;
    const size_t node_index =
        node_indexes.try_emplace(node.name, node_indexes.size()).first->second;
    const size_t rack_index = rack_indexes.try_emplace(rack_key, rack_indexes.size()).first->second;
    for (const StoreRecord& store : node.stores) {
      if (store.store.store_id == 0) {
        if (!store.is_refused) unopened_stores_.emplace(store.store.address, node.name);
        continue;
      }
      const StoreLocation* known = FindStore(store.store.store_id);
      if (known != nullptr &&
          GetPrecedence(known->record, known->is_node_live) >= GetPrecedence(store, is_live)) {
        continue;
      }
      stores_[store.store.store_id] = {
          store,      node.name, node.rack, is_live, CombineModes(node.mode, store.mode),
          node_index, rack_index};
    }
  }
}

const StoreLocation* Topology::FindStore(uint64_t store_id) const {
  const auto store = stores_.find(store_id);
  return store == stores_.end() ? nullptr : &store->second;
}

Member Topology::ResolveAddress(Member member) const {
  const StoreLocation* location = FindStore(member.store.store_id);
  if (location != nullptr) member.store = location->record.store;
  return member;
}

VolumeLayout Topology::ResolveAddresses(VolumeLayout layout) const {
  for (Member& member : layout.members) member = ResolveAddress(member);
  return layout;
}

size_t Topology::CountStores(const std::string& node_name) const {
  return std::ranges::count_if(
      stores_, [&](const auto& entry) { return entry.second.node_name == node_name; });
}

size_t Topology::CountRacks(const VolumeLayout& layout) const {
  std::set<size_t> rack_indexes;
  for (const Member& member : layout.members) {
    const StoreLocation* location = FindStore(member.store.store_id);
    if (location != nullptr) rack_indexes.insert(location->rack_index);
  }
  return rack_indexes.size();
}

Task<Result<Topology>> ReadTopology(KeyValueStore& metadata) {
  Catalog catalog(metadata);
  const auto nodes = co_await catalog.ListNodes();
  if (!nodes) co_return std::unexpected(nodes.error());
  co_return Topology(*nodes);
}

}  // namespace walbd
