#include "cli/volume/snapshot_export.h"

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "cli/volume/interruption.h"
#include "cli/volume/progress_bar.h"
#include "controller/assessment.h"
#include "io/concurrency.h"
#include "protocol/snapshot_client.h"

namespace walbd {
namespace {

constexpr uint64_t kSnapshotReadsPerWindow = 16;
constexpr Duration kSnapshotRetryDelay = 200ms;
constexpr Duration kSnapshotReadTimeout = 60s;

class SnapshotExporter {
 public:
  SnapshotExporter(ClusterClient& client, const VolumeLayout& layout,
                   const SnapshotRecord& snapshot)
      : cluster_(client.GetAccess()),
        layout_(layout),
        snapshot_(snapshot),
        members_(layout.members) {}

  // Returns the content of up to kSnapshotReadsPerWindow ranges from `first_block` on.
  Task<Result<std::vector<BlockData>>> ReadWindow(uint64_t first_block);

 private:
  // Fails if the snapshot is deleted. It keeps the members if etcd does not answer.
  Task<Status> RefreshMembers();

  ClusterAccess cluster_;
  const VolumeLayout& layout_;
  const SnapshotRecord& snapshot_;
  std::vector<Member> members_;
};

Task<Status> SnapshotExporter::RefreshMembers() {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster_, layout_.name);
  if (!inspection && inspection.error().code != ErrorCode::kNotFound) co_return Status();
  if (!inspection || !inspection->status.record.layout.settings.snapshots.HasId(snapshot_.id)) {
    co_return MakeError(ErrorCode::kNotFound, "snapshot {} of volume {} was deleted",
                        snapshot_.name, layout_.name);
  }
  members_ = inspection->topology.ResolveAddresses(inspection->status.record.layout).members;
  co_return Status();
}

Task<Result<std::vector<BlockData>>> SnapshotExporter::ReadWindow(uint64_t first_block) {
  EventLoop& loop = cluster_.stores.GetLoop();
  const uint64_t end_block = snapshot_.size_bytes / kBlockSize;
  const size_t read_count =
      std::min(kSnapshotReadsPerWindow, DivideRoundingUp(end_block - first_block, kMaxReadBlocks));
  std::vector<Result<BlockData>> results(read_count);
  const IndexedTask read = [&](size_t index) {
    const uint64_t first = first_block + index * kMaxReadBlocks;
    const auto count = static_cast<uint32_t>(std::min<uint64_t>(kMaxReadBlocks, end_block - first));
    return AssignResult(ReadSnapshotFromMembers(cluster_.stores, members_, snapshot_.id,
                                                {{first, count}}, ReadPriority::kBackground),
                        results[index]);
  };
  for (const TimePoint deadline = loop.GetTime() + kSnapshotReadTimeout;;) {
    co_await RunConcurrently(loop, read_count, read_count, read);
    const auto failed = std::ranges::find_if(results, [](const Result<BlockData>& result) {
      return !result || !result->damaged_indexes.empty();
    });
    if (failed == results.end()) break;
    if (loop.GetTime() >= deadline) {
      const uint64_t block = first_block + (failed - results.begin()) * kMaxReadBlocks +
                             (*failed ? (*failed)->damaged_indexes.front() : 0);
      co_return MakeError(
          ErrorCode::kUnavailable, "cannot read offset {} of snapshot {}: {}", block * kBlockSize,
          snapshot_.name,
          *failed ? "every replica that answers has it damaged" : failed->error().message);
    }
    Status status = co_await RefreshMembers();
    if (status) status = CheckInterruption();
    if (!status) co_return std::unexpected(status.error());
    co_await Sleep(loop, kSnapshotRetryDelay);
  }
  std::vector<BlockData> window;
  window.reserve(results.size());
  for (Result<BlockData>& result : results) window.push_back(std::move(*result));
  co_return window;
}

Status WriteDataRuns(const BlockData& data, uint64_t first_block, ImageWriter& image) {
  size_t offset = 0;
  for (size_t first = 0, end = 0; first < data.checksums.size(); first = ++end) {
    while (end < data.checksums.size() && data.checksums[end] != kHoleChecksum) ++end;
    if (end == first) continue;
    const Buffer run = data.payload.Slice(offset, (end - first) * kBlockSize);
    if (Status written = image.Write({(first_block + first) * kBlockSize, run}); !written)
      return written;
    offset += run.size();
  }
  return {};
}

}  // namespace

Result<uint64_t> CopySnapshotToImage(ClusterClient& client, const VolumeLayout& layout,
                                     const SnapshotRecord& snapshot, ImageWriter& image) {
  SnapshotExporter exporter(client, layout, snapshot);
  ProgressBar progress("Exporting");
  uint64_t data_bytes = 0;
  Status status = image.SetSize(snapshot.size_bytes);
  for (uint64_t block = 0; status && block * kBlockSize < snapshot.size_bytes;) {
    const Result<std::vector<BlockData>> window =
        client.GetLoop().RunTask(exporter.ReadWindow(block));
    if (!window) return std::unexpected(window.error());
    status = CheckInterruption();
    for (const BlockData& data : *window) {
      if (status) status = WriteDataRuns(data, block, image);
      block += data.checksums.size();
      data_bytes += data.payload.size();
    }
    progress.Update(block * kBlockSize, snapshot.size_bytes);
  }
  if (status) status = image.Finish();
  if (!status) return std::unexpected(status.error());
  return data_bytes;
}

}  // namespace walbd
