#include "controller/topology.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "io/concurrency.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"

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

// The store merges concurrent reads into one request.
Task<Result<std::vector<KeyValue>>> ReadConcurrently(KeyValueStore& metadata,
                                                     std::vector<std::string> key_names) {
  std::vector<Result<KeyValue>> results(key_names.size());
  const IndexedTask read_key = [&](size_t index) {
    return AssignResult(metadata.Get(key_names[index]), results[index]);
  };
  co_await RunConcurrently(metadata.GetLoop(), results.size(), results.size(), read_key);
  std::vector<KeyValue> entries;
  for (Result<KeyValue>& result : results) {
    if (!result) co_return std::unexpected(result.error());
    entries.push_back(std::move(*result));
  }
  co_return entries;
}

// Returns the live nodes that have last published the progress of the members' stores, without
// their modes.
Task<Result<std::vector<Registered<NodeRecord>>>> ReadPublishers(KeyValueStore& metadata,
                                                                 VolumeLayout layout) {
  std::vector<std::string> publisher_keys;
  publisher_keys.reserve(layout.members.size());
  for (const Member& member : layout.members)
    publisher_keys.push_back(keys::GetPublisherKey(member.store.store_id));
  const auto publishers = co_await ReadConcurrently(metadata, std::move(publisher_keys));
  if (!publishers) co_return std::unexpected(publishers.error());
  std::set<std::string> names;
  for (const KeyValue& publisher : *publishers) names.insert(publisher.value);
  std::vector<std::string> node_keys;
  for (const std::string& name : names) {
    node_keys.push_back(keys::kNodePrefix + name);
    node_keys.push_back(keys::kLiveNodePrefix + name);
  }
  const auto entries = co_await ReadConcurrently(metadata, std::move(node_keys));
  if (!entries) co_return std::unexpected(entries.error());
  std::vector<Registered<NodeRecord>> nodes;
  for (size_t index = 0; index < entries->size(); index += 2) {
    if (entries->at(index + 1).revision == 0) continue;
    Result<NodeRecord> node = DecodeRecord<NodeRecord>(entries->at(index));
    if (!node) co_return std::unexpected(node.error());
    nodes.push_back({std::move(*node), /*is_live=*/true});
  }
  co_return nodes;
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

// A node claims a store before it lists it, so no other node prevails over a live publisher. A
// gateway's certificate may not read the publisher keys.
Task<Result<Topology>> ReadMemberTopology(KeyValueStore& metadata, VolumeLayout layout) {
  Result<std::vector<Registered<NodeRecord>>> nodes;
  Result<NodeModeTable> modes;
  const IndexedTask read = [&](size_t index) {
    return index == 0 ? AssignResult(ReadPublishers(metadata, layout), nodes)
                      : AssignResult(ReadNodeModes(metadata), modes);
  };
  co_await RunConcurrently(metadata.GetLoop(), 2, 2, read);
  if (!modes) co_return std::unexpected(modes.error());
  if (!nodes && IsTransient(nodes.error())) co_return std::unexpected(nodes.error());
  if (!nodes) nodes.emplace();
  for (auto& [record, is_live] : *nodes) modes->ApplyModes(record);
  Topology topology(*nodes);
  const auto is_located = [&topology](const Member& member) {
    const StoreLocation* location = topology.FindStore(member.store.store_id);
    return location != nullptr && location->record.failure.empty();
  };
  if (std::ranges::all_of(layout.members, is_located)) co_return topology;
  co_return co_await ReadTopology(metadata);
}

}  // namespace walbd
