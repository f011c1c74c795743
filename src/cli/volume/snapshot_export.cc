#include "cli/volume/snapshot_export.h"

#include "cli/volume/progress_bar.h"
#include "cli/volume/snapshot_copier.h"
#include "protocol/block_ranges.h"

namespace walbd {

Result<uint64_t> CopySnapshotToImage(ClusterClient& client, const VolumeLayout& layout,
                                     const SnapshotRecord& snapshot, ImageWriter& image) {
  ProgressBar progress("Exporting");
  uint64_t data_bytes = 0;
  const auto write_batch = [&](std::span<const BlockRange> ranges,
                               const BlockData& data) -> Status {
    for (const BlockRun& run : SplitIntoRuns(ranges, data)) {
      if (run.data.empty()) continue;
      if (Status written = image.Write({run.blocks.first * kBlockSize, run.data}); !written)
        return written;
    }
    data_bytes += data.payload.size();
    progress.Update(ranges.back().GetEnd() * kBlockSize, snapshot.size_bytes);
    return {};
  };
  Status status = image.SetSize(snapshot.size_bytes);
  if (status) status = SnapshotCopier(client, layout, snapshot).CopyBlocks(0, write_batch);
  if (status) status = image.Finish();
  if (!status) return std::unexpected(status.error());
  return data_bytes;
}

}  // namespace walbd
