#include "controller/device_class.h"

#include <fmt/format.h>

#include <set>

namespace walbd {

Task<Status> CheckDeviceClass(KeyValueStore& metadata, std::string device_class) {
  Catalog catalog(metadata);
  const Status status =
      co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "a device class");
  if (!status) co_return status;
  const Result<Topology> topology = co_await ReadTopology(metadata);
  if (!topology) co_return std::unexpected(topology.error());
  std::set<size_t> node_indexes;
  std::set<std::string> known_classes;
  for (const auto& [store_id, location] : topology->GetStores()) {
    if (location.MatchesClass(device_class)) node_indexes.insert(location.node_index);
    if (!location.record.device_class.empty()) known_classes.insert(location.record.device_class);
  }
  if (node_indexes.size() >= kReplicaCount) co_return Status();
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "{} nodes have a store of class {}, and a volume needs {}; the stores' "
                      "classes are [{}]",
                      node_indexes.size(), device_class, kReplicaCount,
                      fmt::join(known_classes, ", "));
}

std::optional<size_t> FindMemberOfOtherClass(const Topology& topology, const VolumeLayout& layout) {
  for (size_t index = 0; index < layout.members.size(); ++index) {
    const StoreLocation* location = topology.FindStore(layout.members[index].store.store_id);
    if (location != nullptr && !location->MatchesClass(layout.settings.device_class)) return index;
  }
  return std::nullopt;
}

}  // namespace walbd
