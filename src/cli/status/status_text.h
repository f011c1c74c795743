#pragma once

// The text output of the listing commands. Each function returns whole lines.

#include <span>
#include <string>

#include "controller/cluster_status.h"

namespace walbd {

// A summary of bounded length: in a large cluster it lists only what is not healthy.
std::string FormatClusterStatus(const ClusterStatus& cluster);
std::string FormatNodeList(std::span<const NodeStatus> nodes);
std::string FormatVolumeList(std::span<const VolumeStatus> volumes);
std::string FormatVolumeDetails(const VolumeStatus& volume);

}  // namespace walbd
