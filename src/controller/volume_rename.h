#pragma once

// A volume's name is the key of its record, and part of its layout. A rename moves the record in
// one transaction, and sends the replicas a layout with the new name.

#include <cstdint>
#include <optional>
#include <string>

#include "controller/admin.h"

namespace walbd {

// Fails with kAlreadyExists if `new_name` is taken, and with kConflict while the volume has a
// client or a handover, because gateways find a client's volume by name. With `volume_id`, it fails
// with kConflict for any other volume, and succeeds if that one already has `new_name`.
Task<Result<VolumeLayout>> RenameVolume(ClusterAccess cluster, std::string name,
                                        std::string new_name, std::optional<uint64_t> volume_id);

}  // namespace walbd
