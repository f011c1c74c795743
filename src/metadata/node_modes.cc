#include "metadata/node_modes.h"

#include "metadata/keys.h"

namespace walbd {

std::string GetDrainingKey(std::string_view node_name) {
  return fmt::format("{}draining/{}", keys::kNodeModePrefix, node_name);
}

std::string GetMaintenanceKey(std::string_view node_name) {
  return fmt::format("{}maintenance/{}", keys::kNodeModePrefix, node_name);
}

void NodeModeTable::SetKey(std::string_view key, const std::optional<std::string>& value) {
  const std::string node_name(key.substr(key.rfind('/') + 1));
  if (key == GetDrainingKey(node_name)) {
    modes_[node_name].is_draining = value.has_value();
    modes_[node_name].keeps_racks_distinct = value == kUnforcedDrainValue;
  }
  if (key == GetMaintenanceKey(node_name)) modes_[node_name].is_in_maintenance = value.has_value();
}

NodeMode NodeModeTable::GetMode(const std::string& node_name) const {
  const auto mode = modes_.find(node_name);
  return mode == modes_.end() ? NodeMode() : mode->second;
}

Task<Result<NodeModeTable>> ReadNodeModes(KeyValueStore& store) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kNodeModePrefix);
  if (!page) co_return std::unexpected(page.error());
  NodeModeTable modes;
  for (const KeyValue& entry : page->entries) modes.SetKey(entry.key, entry.value);
  co_return modes;
}

}  // namespace walbd
