#pragma once

// A node's modes are keys of their own, because the node rewrites its record at every start. The
// maintenance key is under a lease, so it ends on time without anyone comparing wall clocks.

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"

namespace walbd {

// The draining key of a forced drain is empty, like every one of releases 0.1 and 0.2.
inline constexpr std::string_view kUnforcedDrainValue = "unforced";

std::string GetDrainingKey(std::string_view node_name);
// Needs kFeatureFormatVersion. It starts with GetDrainingKey("").
std::string GetStoreDrainingKey(uint64_t store_id);
std::string GetMaintenanceKey(std::string_view node_name);

// The modes of all nodes, as derived from the keys under keys::kNodeModePrefix.
class NodeModeTable {
 public:
  // Records that `key` is present or absent. Other keys than the three above are ignored.
  void SetKey(std::string_view key, const std::optional<std::string>& value);
  // Sets the modes of `node` and of its stores.
  void ApplyModes(NodeRecord& node) const;

 private:
  std::map<std::string, NodeMode> modes_;        // By node name.
  std::map<std::string, NodeMode> store_modes_;  // By key.
};

Task<Result<NodeModeTable>> ReadNodeModes(KeyValueStore& store);

}  // namespace walbd
