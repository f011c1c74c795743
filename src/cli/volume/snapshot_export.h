#pragma once

// The functions return the bytes of data.

#include <cstdint>
#include <optional>
#include <span>

#include "cli/cluster_client.h"
#include "cli/volume/image_file.h"
#include "protocol/block_ranges.h"

namespace walbd {

// Computes SnapshotRecord::content_digest. A block of zeros counts as a hole.
class ContentDigest {
 public:
  void AddRuns(std::span<const BlockRun> runs);
  uint64_t GetValue() const { return sum_ | 1; }

 private:
  uint64_t sum_ = 0;
};

// Writes a raw image, and passes its blocks to `digest`.
Result<uint64_t> CopySnapshotToImage(ClusterClient& client, const VolumeLayout& layout,
                                     const SnapshotRecord& snapshot, ImageWriter& image,
                                     ContentDigest& digest);

// Writes a difference file. `base` is older than `snapshot`. The size of `file` is 0.
Result<uint64_t> CopySnapshotToDifference(ClusterClient& client, const VolumeLayout& layout,
                                          const SnapshotRecord& snapshot,
                                          const std::optional<SnapshotRecord>& base,
                                          ImageWriter& file);

}  // namespace walbd
