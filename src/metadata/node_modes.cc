#include "metadata/node_modes.h"

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr std::string_view kStoreKeyInfix = "stores/";

}  // namespace

std::string GetDrainingKey(std::string_view node_name) {
  return fmt::format("{}draining/{}", keys::kNodeModePrefix, node_name);
}

std::string GetStoreDrainingKey(uint64_t store_id) {
  return GetDrainingKey(fmt::format("{}{:016x}", kStoreKeyInfix, store_id));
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
  if (key.starts_with(GetDrainingKey(kStoreKeyInfix))) {
    store_modes_[std::string(key)] = {.is_draining = value.has_value(),
                                      .keeps_racks_distinct = value == kUnforcedDrainValue};
  }
  if (key == GetMaintenanceKey(node_name)) modes_[node_name].is_in_maintenance = value.has_value();
}

void NodeModeTable::ApplyModes(NodeRecord& node) const {
  const auto find_mode = [](const auto& modes, const std::string& key) {
    const auto mode = modes.find(key);
    return mode == modes.end() ? NodeMode() : mode->second;
  };
  node.mode = find_mode(modes_, node.name);
  for (StoreRecord& store : node.stores) {
    store.mode = find_mode(store_modes_, GetStoreDrainingKey(store.store.store_id));
  }
}

Task<Result<NodeModeTable>> ReadNodeModes(KeyValueStore& store) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kNodeModePrefix);
  if (!page) co_return std::unexpected(page.error());
  NodeModeTable modes;
  for (const KeyValue& entry : page->entries) modes.SetKey(entry.key, entry.value);
  co_return modes;
}

}  // namespace walbd
