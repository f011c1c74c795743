#pragma once

#include <cstdint>

#include "cli/cluster_client.h"
#include "cli/volume/image_file.h"

namespace walbd {

// Copies `snapshot` of the volume of `layout`, and finishes `image`. It does not attach the volume.
// Returns the number of bytes that were not holes.
Result<uint64_t> CopySnapshotToImage(ClusterClient& client, const VolumeLayout& layout,
                                     const SnapshotRecord& snapshot, ImageWriter& image);

}  // namespace walbd
