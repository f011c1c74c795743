#include "cli/volume/snapshot_export.h"

#include <functional>

#include "base/codec.h"
#include "base/zero_check.h"
#include "cli/volume/difference_format.h"
#include "cli/volume/progress_bar.h"
#include "cli/volume/snapshot_copier.h"

namespace walbd {
namespace {

Result<uint64_t> ExportRuns(ClusterClient& client, const VolumeLayout& layout,
                            const SnapshotRecord& snapshot, uint64_t base_snapshot_id,
                            const SnapshotCopier::BatchHandler& write_runs) {
  ProgressBar progress("Exporting");
  uint64_t data_bytes = 0;
  const Status copied =
      SnapshotCopier(client, layout, snapshot)
          .CopyBlocks(base_snapshot_id, [&](std::span<const BlockRun> runs) {
            for (const BlockRun& run : runs) data_bytes += run.data.size();
            progress.Update(runs.back().blocks.GetEnd() * kBlockSize, snapshot.size_bytes);
            return write_runs(runs);
          });
  if (!copied) return std::unexpected(copied.error());
  return data_bytes;
}

}  // namespace

void ContentDigest::AddRuns(std::span<const BlockRun> runs) {
  for (const BlockRun& run : runs) {
    for (size_t offset = 0; offset < run.data.size(); offset += kBlockSize) {
      const ByteSpan content = run.data.span().subspan(offset, kBlockSize);
      if (IsAllZero(content)) continue;
      const uint64_t block = run.blocks.first + offset / kBlockSize;
      sum_ += ComputeHash128(Encode(block, ComputeHash128(content))).low;
    }
  }
}

Result<uint64_t> CopySnapshotToImage(ClusterClient& client, const VolumeLayout& layout,
                                     const SnapshotRecord& snapshot, ImageWriter& image,
                                     ContentDigest& digest) {
  const auto write_runs = [&](std::span<const BlockRun> runs) {
    digest.AddRuns(runs);
    Status status;
    for (const BlockRun& run : runs) {
      if (status) status = image.Write({run.blocks.first * kBlockSize, run.data});
    }
    return status;
  };
  Result<uint64_t> data_bytes = ExportRuns(client, layout, snapshot, 0, write_runs);
  if (!data_bytes) return data_bytes;
  if (Status finished = image.Finish(); !finished) return std::unexpected(finished.error());
  return data_bytes;
}

Result<uint64_t> CopySnapshotToDifference(ClusterClient& client, const VolumeLayout& layout,
                                          const SnapshotRecord& snapshot,
                                          const std::optional<SnapshotRecord>& base,
                                          ImageWriter& file) {
  DifferenceWriter writer(std::bind_front(&ImageWriter::Append, &file));
  Status status = writer.WriteHeader({.snapshot = PortableSnapshot::FromRecord(snapshot),
                                      .base = base.transform(PortableSnapshot::FromRecord)});
  if (!status) return std::unexpected(status.error());
  Result<uint64_t> data_bytes = ExportRuns(client, layout, snapshot, base ? base->id : 0,
                                           std::bind_front(&DifferenceWriter::WriteRuns, &writer));
  if (!data_bytes) return data_bytes;
  status = writer.WriteEnd();
  if (status) status = file.Finish();
  if (!status) return std::unexpected(status.error());
  return data_bytes;
}

}  // namespace walbd
