#pragma once

// Pipelined copies between a raw image and a volume. Blocks of zeros become holes. Both return the
// number of bytes that were not holes at the source.

#include <cstdint>

#include "cli/cluster_client.h"
#include "cli/volume/image_file.h"

namespace walbd {

// The volume is empty and at least as large as the image.
Result<uint64_t> CopyImageToVolume(ClusterClient& client, ImageSource& image,
                                   const VolumeLayout& layout);
// Copies the whole volume and finishes `image`. `layout` becomes the one that the replicas have.
Result<uint64_t> CopyVolumeToImage(ClusterClient& client, VolumeLayout& layout, ImageWriter& image);

}  // namespace walbd
