#pragma once

// Administrative operations on a volume's settings, with the contract of controller/admin.h.

#include <functional>
#include <string>

#include "controller/admin.h"

namespace walbd {

// Changes `settings`, or refuses to. It runs again if the record changes meanwhile.
using SettingsEditor = std::function<Status(const VolumeStatus& volume, VolumeSettings& settings)>;

// Records the new settings and sends them to the replicas, which pass them to the attached gateway.
// Fails with kUnavailable if they are recorded but no quorum has confirmed them: they then take
// effect when the controller can send them.
Task<Result<VolumeLayout>> UpdateSettings(ClusterAccess cluster, std::string name,
                                          SettingsEditor edit);

// Permits the gateway `destination_name` to take the volume with its first write. Fails
// with kConflict if that gateway owns the volume, or if a handover to another gateway is open and
// `replaces_open_handover` is false.
Task<Result<VolumeLayout>> StartHandover(ClusterAccess cluster, std::string name,
                                         std::string destination_name,
                                         bool replaces_open_handover = false);

// The gateway that owns the volume keeps it. Succeeds if no handover is open.
Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name);

// Starts a handover and fences the current owner at once, on the destination's behalf. Until
// EndHandover, only the destination can attach.
Task<Result<VolumeLayout>> TakeOverVolume(ClusterAccess cluster, std::string name,
                                          std::string destination_name);

}  // namespace walbd
