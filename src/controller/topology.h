#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/catalog.h"

namespace walbd {

struct StoreLocation {
  StoreRecord record;
  std::string node_name;
  std::string rack;
  bool is_node_live = false;
  NodeMode node_mode;  // It includes a drain of the store alone.
  // Equal for the stores of one node, and of one rack. A node without a rack is a rack of its own.
  size_t node_index = 0;
  size_t rack_index = 0;

  // Whether `name` is that of its node, its address, or its id in 16 hexadecimal digits.
  bool HasName(std::string_view name) const {
    return name == node_name || name == record.store.address ||
           name == fmt::format("{:016x}", record.store.store_id);
  }
  // Whether a volume with `device_class` in its settings may have a replica here.
  bool MatchesClass(std::string_view device_class) const {
    return device_class.empty() || device_class == record.device_class;
  }
};

// Where each store is, according to the node records.
class Topology {
 public:
  Topology() = default;
  // A disk that has moved is listed by two nodes until the first restarts. A live node that serves
  // it prevails, and otherwise the one that has run it last.
  explicit Topology(const std::vector<Registered<NodeRecord>>& nodes);

  // By store id.
  const absl::btree_map<uint64_t, StoreLocation>& GetStores() const { return stores_; }
  // Maps the address of each store that is registered without an id to its node's name. The node
  // could not open that store yet, so it may hold any replica. GetStores omits it.
  const std::multimap<std::string, std::string>& GetUnopenedStores() const {
    return unopened_stores_;
  }
  // Returns null if no node lists the store.
  const StoreLocation* FindStore(uint64_t store_id) const;
  // Both substitute the registered addresses of the stores. The generation stays the same.
  Member ResolveAddress(Member member) const;
  VolumeLayout ResolveAddresses(VolumeLayout layout) const;
  size_t CountStores(const std::string& node_name) const;
  size_t CountRacks(const VolumeLayout& layout) const;

 private:
  absl::btree_map<uint64_t, StoreLocation> stores_;
  std::multimap<std::string, std::string> unopened_stores_;
};

Task<Result<Topology>> ReadTopology(KeyValueStore& metadata);
// Returns at least the nodes of the members of `layout`. It reads no other node while each member
// is on a working store of a live node.
Task<Result<Topology>> ReadMemberTopology(KeyValueStore& metadata, VolumeLayout layout);

}  // namespace walbd
