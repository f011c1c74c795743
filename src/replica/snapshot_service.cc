#include "replica/snapshot_service.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kMarkerTimeout = 500ms;
// Any number of clones may read one replica. These blocks bound the work that they add to one
// iteration of its loop, in which the store's other volumes wait (journal/clones.md).
constexpr uint64_t kMaxActiveReadCost = 64;
constexpr uint64_t kMinReadCost = 8;

}  // namespace

Task<Status> SnapshotService::FlushThrough(uint64_t seq) {
  const Status committed = co_await core_.WaitForCommit(seq);
  if (!committed) co_return committed;
  if (snapshots_.GetFlushedSeq() < seq) co_await core_.FlushLog();
  co_return core_.CheckCanServeData();
}

Task<Status> SnapshotService::PrepareRead(uint64_t snapshot_id, uint64_t seq) {
  if (Status status = keeper_.CheckCanServeSnapshots(); !status) co_return status;
  if (snapshots_.HasUnflushedMarker()) {
    for (const SnapshotInfo& snapshot : snapshots_.ListCommittedSnapshots().snapshots) {
      if (snapshot.id == snapshot_id) seq = std::max(seq, snapshot.marker.seq);
    }
  }
  co_return co_await FlushThrough(seq);
}

Task<Result<ListSnapshotsReply>> SnapshotService::Answer(ListSnapshotsRequest request) {
  auto has_marker = [this, generation = request.awaited_generation] {
    return snapshots_.GetLastGeneration() >= generation;
  };
  co_await core_.WaitUntil(has_marker, kMarkerTimeout);
  const Status flushed = co_await FlushThrough(request.min_commit_seq);
  if (!flushed) co_return std::unexpected(flushed.error());
  // The reservation of a snapshot starts with the flush of its marker.
  if (snapshots_.HasUnflushedMarker()) core_.log.Flush([] {});
  const VolumeLayout& layout = core_.metadata.layout;
  SnapshotList list = keeper_.ListSnapshots();
  std::erase_if(list.snapshots, [](const SnapshotInfo& snapshot) { return snapshot.is_covered; });
  co_return ListSnapshotsReply{std::move(list), layout.generation, layout.settings.snapshots,
                               request.checks_space && snapshots_.CheckReservation(),
                               core_.metadata.has_audited_holes};
}

Task<Result<ListBlocksReply>> SnapshotService::ListBlocks(uint64_t snapshot_id,
                                                          std::optional<uint64_t> end_seq,
                                                          uint64_t first_block) {
  if (first_block >= kMaxVolumeBlocks)
    co_return MakeError(ErrorCode::kInvalidArgument, "first_block {} is out of range", first_block);
  const uint64_t end_block = std::max(core_.log.GetBlockCount(), first_block + 1);
  Task<Result<BlockList>> list =
      end_seq ? snapshots_.ListChangedBlocks(snapshot_id, *end_seq, first_block, end_block)
              : snapshots_.ListAllocatedBlocks(snapshot_id, first_block, end_block);
  Result<BlockList> blocks = co_await list;
  if (!blocks) co_return std::unexpected(blocks.error());
  if (Status status = core_.CheckCanServeData(); !status) co_return std::unexpected(status.error());
  if (blocks->end_block == end_block) blocks->end_block = kMaxVolumeBlocks;
  co_return ListBlocksReply{.blocks = std::move(*blocks)};
}

Task<Result<ListBlocksReply>> SnapshotService::Answer(ListSnapshotChangesRequest request) {
  if (request.end_seq == 0) co_return MakeError(ErrorCode::kInvalidArgument, "end_seq is 0");
  const Status prepared = co_await PrepareRead(request.snapshot_id, request.end_seq - 1);
  if (!prepared) co_return std::unexpected(prepared.error());
  co_return co_await ListBlocks(request.snapshot_id, request.end_seq, request.first_block);
}

Result<uint64_t> SnapshotService::FindEndSeq(const ListSnapshotBlocksRequest& request) const {
  const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
  const auto base = std::ranges::find(list, request.base_snapshot_id, &SnapshotInfo::id);
  const auto end = std::ranges::find(list, request.snapshot_id, &SnapshotInfo::id);
  if (base < end && end != list.end()) return end->marker.seq;
  return MakeError(ErrorCode::kNotFound, "the replica has no snapshot {:016x} after {:016x}",
                   request.snapshot_id, request.base_snapshot_id);
}

Task<Result<ListBlocksReply>> SnapshotService::Answer(ListSnapshotBlocksRequest request) {
  const Status prepared = co_await PrepareRead(request.snapshot_id);
  if (!prepared) co_return std::unexpected(prepared.error());
  if (request.base_snapshot_id == 0)
    co_return co_await ListBlocks(request.snapshot_id, std::nullopt, request.first_block);
  Result<uint64_t> end_seq = FindEndSeq(request);
  if (!end_seq) co_return std::unexpected(end_seq.error());
  Result<ListBlocksReply> reply =
      co_await ListBlocks(request.base_snapshot_id, *end_seq, request.first_block);
  // A deletion of the later snapshot would have moved the end.
  if (end_seq = FindEndSeq(request); !end_seq) co_return std::unexpected(end_seq.error());
  co_return reply;
}

Task<> SnapshotService::AcquireReadTurn(uint64_t cost) {
  if (waiting_reads_.empty() && active_read_cost_ < kMaxActiveReadCost) {
    active_read_cost_ += cost;
    co_return;
  }
  Future<> admitted;
  waiting_reads_.emplace_back(cost, admitted.MakeCallback());
  co_await admitted;
  co_await Sleep(core_.loop, Duration::zero());
}

void SnapshotService::ReleaseReadTurn(uint64_t cost) {
  active_read_cost_ -= cost;
  while (!waiting_reads_.empty() && active_read_cost_ < kMaxActiveReadCost) {
    auto [next_cost, admit] = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    active_read_cost_ += next_cost;
    admit();
  }
}

// A task is destroyed only with the service, so a turn needs no release then.
Task<Result<ReadBlocksReply>> SnapshotService::Answer(ReadSnapshotRequest request) {
  if (Status valid = ValidateReadRanges(request.ranges, core_.log.GetBlockCount()); !valid)
    co_return std::unexpected(valid.error());
  const Status prepared = co_await PrepareRead(request.snapshot_id);
  if (!prepared) co_return std::unexpected(prepared.error());
  const uint64_t cost = std::max(CountBlocks(request.ranges), kMinReadCost);
  const bool takes_turn = request.priority == ReadPriority::kForeground;
  if (takes_turn) co_await AcquireReadTurn(cost);
  const uint64_t read_error_count = core_.context.GetStore().GetReadErrorCount();
  Result<BlockData> data = co_await keeper_.ReadBlocks(request.snapshot_id, request.ranges);
  if (takes_turn) ReleaseReadTurn(cost);
  if (!data) co_return std::unexpected(data.error());
  const bool has_read_error = !data->damaged_indexes.empty() &&
                              core_.context.GetStore().GetReadErrorCount() != read_error_count;
  co_return ReadBlocksReply{.data = std::move(*data), .has_read_error = has_read_error};
}

}  // namespace walbd
