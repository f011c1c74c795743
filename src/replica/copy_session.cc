#include "replica/copy_session.h"

#include <algorithm>
#include <utility>

#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/block_data.h"
#include "replica/log_matching.h"

namespace walbd {

CopySession::CopySession(ReplicaCore& core, Member source, const QuorumMonitor& quorum)
    : core_(core),
      source_(std::move(source)),
      quorum_(quorum),
      copier_(core.log.CreateCopier()),
      min_commit_position_(core.GetCommitPosition()),
      sources_(core, source_, min_commit_position_.seq) {}

BackgroundWork CopySession::GetWorkKind() const {
  return quorum_.IsQuorumLost() ? BackgroundWork::kUrgentCopy : BackgroundWork::kCopy;
}

ReadPriority CopySession::GetReadPriority() const {
  if (core_.context.GetStore().GetFormatVersion() < kFeatureFormatVersion) {
    return ReadPriority::kForeground;
  }
  return quorum_.IsQuorumLost() ? ReadPriority::kUrgent : ReadPriority::kBackground;
}

Task<Result<ListBlocksReply>> CopySession::ListSourceBlocks(ListBlocksRequest request) {
  request.replica_id = source_.replica_id;
  Result<ListBlocksReply> reply = co_await core_.CallPeer(source_, request);
  if (reply && !IsValidBlockList(reply->blocks, request.first_block, core_.GetBlockCount())) {
    co_return MakeError(ErrorCode::kCorruption, "block list from {} is out of range",
                        source_.store.address);
  }
  co_return reply;
}

Task<Result<std::vector<BlockRange>>> CopySession::CopyIntactBlocks(
    Member peer, std::vector<BlockRange> ranges) {
  Result<ReadBlocksReply> reply = co_await sources_.ReadBlocks(peer, ranges, GetReadPriority());
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  co_await RecordPosition({reply->commit_epoch, reply->commit_seq});
  PartitionedBlocks blocks = PartitionByDamage(ranges, std::move(reply->data));
  if (!blocks.intact_ranges.empty()) {
    co_await WriteBlocks(std::move(blocks.intact_ranges), std::move(blocks.intact_data));
  }
  co_return std::move(blocks.damaged_ranges);
}

Task<> CopySession::RecordPosition(LogPosition position) {
  newest_position_ = std::max(newest_position_, position);
  const auto is_stable = [&] { return position.seq <= core_.log.GetStableSeq(); };
  if (is_stable() || core_.context.GetStore().GetFormatVersion() < kFeatureFormatVersion) co_return;
  // The batches that arrive during one journal write share the next.
  if (saved_position_ < position) co_await core_.WaitUntilDurable();
  if (is_stable()) co_return;
  if (saved_position_ < position) {
    LogPosition& recorded = core_.metadata.resync->newest_position;
    saved_position_ = recorded = std::max(recorded, newest_position_);
    core_.SaveMetadata();
  }
  co_await core_.WaitUntilDurable();
}

Task<> CopySession::WriteBlocks(std::vector<BlockRange> ranges, BlockData data) {
  Future<> written;
  copier_->Write(std::move(ranges), std::move(data), written.MakeCallback());
  co_await written;
}

Task<Status> CopySession::IncludeCommitPosition(Member peer, uint64_t min_commit_seq) {
  std::vector<BlockRange> no_blocks;
  const Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(std::move(peer), std::move(no_blocks), min_commit_seq);
  if (!reply) co_return std::unexpected(reply.error());
  co_await RecordPosition({reply->commit_epoch, reply->commit_seq});
  co_return Status();
}

}  // namespace walbd
