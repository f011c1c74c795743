#pragma once

// A volume with a device class has replicas only on stores of that class. One without may use any.

#include <cstddef>
#include <optional>
#include <string>

#include "controller/topology.h"

namespace walbd {

// Fails unless the format version permits classes, and three nodes have a store of `device_class`.
Task<Status> CheckDeviceClass(KeyValueStore& metadata, std::string device_class);

// Returns the index of a member whose store is listed with another class than the volume's.
std::optional<size_t> FindMemberOfOtherClass(const Topology& topology, const VolumeLayout& layout);

}  // namespace walbd
