#include "replica/snapshot_service.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kMarkerTimeout = 500ms;

}  // namespace

Task<Status> SnapshotService::FlushThrough(uint64_t seq) {
  const Status committed = co_await core_.WaitForCommit(seq);
  if (!committed) co_return committed;
  if (snapshots_.GetFlushedSeq() < seq || snapshots_.HasUnflushedMarker())
    co_await core_.FlushLog();
  co_return core_.CheckCanServeData();
}

Task<Result<ListSnapshotsReply>> SnapshotService::Answer(ListSnapshotsRequest request) {
  auto has_marker = [this, generation = request.awaited_generation] {
    return snapshots_.HasUnflushedMarker() || snapshots_.GetLastGeneration() >= generation;
  };
  co_await core_.WaitUntil(has_marker, kMarkerTimeout);
  const Status flushed = co_await FlushThrough(request.min_commit_seq);
  if (!flushed) co_return std::unexpected(flushed.error());
  const VolumeLayout& layout = core_.metadata.layout;
  co_return ListSnapshotsReply{
      keeper_.ListSnapshots(), layout.generation, layout.settings.snapshots,
      request.checks_space && snapshots_.CheckReservation(), core_.metadata.has_audited_holes};
}

Task<Result<ListBlocksReply>> SnapshotService::Answer(ListSnapshotChangesRequest request) {
  if (request.first_block >= kMaxVolumeBlocks || (request.end_snapshot_id | request.end_seq) == 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "first_block {} is out of range, or the list has no end",
                        request.first_block);
  }
  const bool has_end_snapshot = request.end_snapshot_id != 0;
  Status status = keeper_.CheckCanServeSnapshots();
  if (status) status = co_await FlushThrough(has_end_snapshot ? 0 : request.end_seq - 1);
  if (!status) co_return std::unexpected(status.error());
  // Returns the seq at which the list ends. A deletion of its snapshot would move the end.
  const auto find_end_seq = [&]() -> Result<uint64_t> {
    if (!has_end_snapshot) return request.end_seq;
    const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
    const auto first = std::ranges::find(list, request.snapshot_id, &SnapshotInfo::id);
    const auto end = std::ranges::find(list, request.end_snapshot_id, &SnapshotInfo::id);
    if (first < end && end != list.end()) return end->marker.seq;
    return MakeError(ErrorCode::kNotFound, "the replica has no snapshot {:016x} after {:016x}",
                     request.end_snapshot_id, request.snapshot_id);
  };
  Result<uint64_t> end_seq = find_end_seq();
  if (!end_seq) co_return std::unexpected(end_seq.error());
  const uint64_t end_block = std::max(core_.log.GetBlockCount(), request.first_block + 1);
  Result<BlockList> changed = co_await snapshots_.ListChangedBlocks(request.snapshot_id, *end_seq,
                                                                    request.first_block, end_block);
  if (!changed) co_return std::unexpected(changed.error());
  if (end_seq = find_end_seq(); !end_seq) co_return std::unexpected(end_seq.error());
  if (status = core_.CheckCanServeData(); !status) co_return std::unexpected(status.error());
  if (changed->end_block == end_block) changed->end_block = kMaxVolumeBlocks;
  co_return ListBlocksReply{.blocks = std::move(*changed)};
}

Task<Result<ReadBlocksReply>> SnapshotService::Answer(ReadSnapshotRequest request) {
  if (Status valid = ValidateReadRanges(request.ranges, core_.log.GetBlockCount()); !valid)
    co_return std::unexpected(valid.error());
  Status status = keeper_.CheckCanServeSnapshots();
  if (status) status = co_await FlushThrough(0);
  if (!status) co_return std::unexpected(status.error());
  Result<BlockData> data = co_await keeper_.ReadBlocks(request.snapshot_id, request.ranges);
  if (!data) co_return std::unexpected(data.error());
  co_return ReadBlocksReply{.data = std::move(*data)};
}

}  // namespace walbd
