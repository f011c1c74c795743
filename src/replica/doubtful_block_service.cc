#include "replica/doubtful_block_service.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>
#include <vector>

#include "replica/block_data.h"

namespace walbd {

void DoubtfulBlockService::UpdateBlock(uint64_t block, bool is_doubtful) {
  if (is_doubtful) {
    blocks_.insert(block);
  } else {
    blocks_.erase(block);
  }
}

void DoubtfulBlockService::Serve(ReadDoubtfulBlockRequest request, const ReplyAddress& client) {
  tasks_.Spawn(ReadBlock(request, client));
}

void DoubtfulBlockService::Serve(AcceptDoubtfulBlockRequest request, const ReplyAddress& client) {
  tasks_.Spawn(AcceptBlock(request, client));
}

Task<Buffer> DoubtfulBlockService::ReadContent(uint64_t block) {
  if (!blocks_.contains(block)) co_return Buffer();
  std::vector<BlockRange> ranges;
  AppendBlock(ranges, block);
  const BlockData data = co_await core_.ReadBlocks(std::move(ranges));
  const Buffer* content = data.FindDoubtfulContent(0);
  co_return content != nullptr ? *content : Buffer();
}

Task<> DoubtfulBlockService::ReadBlock(ReadDoubtfulBlockRequest request, ReplyAddress client) {
  ReadDoubtfulBlockReply reply;
  for (uint64_t first_block = request.first_block; !reply.block;) {
    const auto position = blocks_.lower_bound(first_block);
    if (position == blocks_.end()) break;
    const uint64_t block = *position;
    first_block = block + 1;
    const Buffer content = co_await ReadContent(block);
    if (content.empty()) continue;
    reply.block = block;
    reply.content.assign(content.data(), content.data() + content.size());
  }
  client.Send(reply);
}

// A voter with an intact copy would never adopt the accepted one, so the replicas could differ.
Task<Status> DoubtfulBlockService::ConfirmNoVoterHasBlock(uint64_t block) {
  std::vector<BlockRange> ranges;
  AppendBlock(ranges, block);
  for (const Member& peer : core_.GetPeers()) {
    if (peer.role == MemberRole::kLearner) continue;
    const Result<ReadBlocksReply> reply = co_await core_.ReadFromPeer(peer, ranges, 0);
    if (!reply) {
      co_return MakeError(ErrorCode::kUnavailable, "the replica at {} may have block {} intact: {}",
                          peer.store.address, block, reply.error().message);
    }
    if (reply->data.damaged_indexes.empty()) {
      co_return MakeError(ErrorCode::kConflict, "the replica at {} has an intact copy of block {}",
                          peer.store.address, block);
    }
  }
  co_return Status();
}

Task<> DoubtfulBlockService::AcceptBlock(AcceptDoubtfulBlockRequest request, ReplyAddress client) {
  if (!core_.CanServeData() || accepting_block_) {
    co_return client.SendError(
        {ErrorCode::kUnavailable,
         fmt::format("replica {:016x} is resyncing, is suspect, or is accepting another block",
                     request.replica_id)});
  }
  accepting_block_ = request.block;
  Status accepted = co_await WriteAcceptedBlock(request);
  accepting_block_.reset();
  accepted ? client.Send(DoneReply()) : client.SendError(std::move(accepted.error()));
}

Task<Status> DoubtfulBlockService::WriteAcceptedBlock(AcceptDoubtfulBlockRequest request) {
  // The copier drops the block if a client overwrites it from now on.
  const std::unique_ptr<ReplicaLog::Copier> copier = core_.log.CreateCopier();
  const Status confirmed = co_await ConfirmNoVoterHasBlock(request.block);
  if (!confirmed) co_return confirmed;
  BlockData data;
  data.payload = co_await ReadContent(request.block);
  if (data.payload.empty() || ComputeHash128(data.payload.span()) != request.content_hash) {
    co_return MakeError(ErrorCode::kConflict, "replica {:016x} no longer has that copy of block {}",
                        request.replica_id, request.block);
  }
  data.checksums.push_back(ComputeBlockChecksum(data.payload.data()));
  std::vector<BlockRange> ranges;
  AppendBlock(ranges, request.block);
  Future<> written;
  copier->Write(std::move(ranges), std::move(data), written.MakeCallback());
  co_await written;
  blocks_.erase(request.block);
  spdlog::warn("volume {}: an operator accepted the doubtful copy of block {} in replica {:016x}",
               core_.metadata.layout.name, request.block, request.replica_id);
  co_return Status();
}

}  // namespace walbd
