#include "replica/replica_core.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/codec.h"
#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/log_matching.h"

namespace walbd {
namespace {

constexpr Duration kCommitTimeout = 1s;

}  // namespace

ReplicaCore::ReplicaCore(StoreContext& store_context, ReplicaLog& replica_log,
                         ReplicaMetadata stored_metadata)
    : context(store_context),
      loop(store_context.GetLoop()),
      log(replica_log),
      metadata(std::move(stored_metadata)),
      changed(loop) {
  if (metadata.resync) resync_base = metadata.resync->base;
}

void ReplicaCore::SaveMetadata() { log.SetMetadata(Encode(metadata)); }

LogPosition ReplicaCore::GetCommitPosition() const {
  return {FindEpoch(log.GetEpochs(), log.GetCommitSeq()).epoch, log.GetCommitSeq()};
}

bool ReplicaCore::HasLoggedBlocks() const {
  const std::optional<ResyncRecord>& record = metadata.resync;
  return !record || record->HasOnlyLoggedBlocks() ||
         (context.GetStore().GetFormatVersion() >= kFeatureFormatVersion &&
          record->cursor_block >= GetBlockCount() &&
          record->newest_position <= GetCommitPosition());
}

bool ReplicaCore::HasUncommittedEntry(LogPosition position) const {
  return log.GetCommitSeq() < position.seq && position.seq <= log.GetLastPosition().seq &&
         FindEpoch(log.GetEpochs(), position.seq).epoch == position.epoch;
}

void ReplicaCore::CommitIfInLog(LogPosition position) {
  if (HasUncommittedEntry(position)) log.Commit(position.seq);
}

bool ReplicaCore::IsBlockDeferred(uint64_t block) {
  static constexpr std::array<uint8_t, kBlockSize> kZeros{};
  return log.CompareStoredHash(block, kZeros) == StoredHashMatch::kDeferred;
}

std::vector<Member> ReplicaCore::GetPeers() const {
  std::vector<Member> peers = metadata.layout.members;
  std::erase_if(peers, [this](const Member& peer) { return peer.replica_id == GetReplicaId(); });
  std::ranges::stable_partition(peers,
                                [](const Member& peer) { return peer.role == MemberRole::kVoter; });
  return peers;
}

Task<> ReplicaCore::WaitUntilDurable() {
  Future<> durable;
  log.WhenDurable(durable.MakeCallback());
  co_await durable;
}

Status ReplicaCore::CheckCanServeData() const {
  if (CanServeData()) return {};
  return MakeError(ErrorCode::kUnavailable, "replica {:016x} is {}", GetReplicaId(),
                   log.IsSuspect() ? "suspect" : "resyncing");
}

Task<Status> ReplicaCore::WaitForCommit(uint64_t seq) {
  auto is_decided = [this, seq] { return !CanServeData() || log.GetCommitSeq() >= seq; };
  const bool is_in_time = co_await WaitUntil(is_decided, kCommitTimeout);
  if (is_in_time) co_return CheckCanServeData();
  co_return MakeError(ErrorCode::kUnavailable, "replica {:016x} has committed seq {}, not {}",
                      GetReplicaId(), log.GetCommitSeq(), seq);
}

Task<> ReplicaCore::FlushLog() {
  Future<> flushed;
  log.Flush(flushed.MakeCallback());
  co_await flushed;
}

Task<BlockData> ReplicaCore::ReadBlocks(std::vector<BlockRange> ranges) {
  if (ranges.empty()) co_return BlockData();
  Future<BlockData> data;
  log.Read(ranges, data.MakeCallback());
  co_return co_await data;
}

Task<BlockList> ReplicaCore::ListAllocatedBlocks(uint64_t first_block) {
  Future<BlockList> blocks;
  log.ListAllocatedBlocks(first_block, GetBlockCount(), blocks.MakeCallback());
  co_return co_await blocks;
}

Task<bool> ReplicaCore::WaitUntil(std::move_only_function<bool()> predicate, Duration timeout) {
  const TimePoint deadline = loop.GetTime() + timeout;
  while (!predicate()) {
    if (loop.GetTime() >= deadline) co_return false;
    co_await changed.Wait(deadline - loop.GetTime());
  }
  co_return true;
}

Task<Result<ReadBlocksReply>> ReplicaCore::ReadFromPeer(Member source,
                                                        std::vector<BlockRange> ranges,
                                                        uint64_t min_commit_seq,
                                                        ReadPriority priority) {
  const uint64_t block_count = CountBlocks(ranges);
  ReadBlocksRequest request{.replica_id = source.replica_id,
                            .min_commit_seq = min_commit_seq,
                            .ranges = std::move(ranges),
                            .priority = priority};
  Result<ReadBlocksReply> reply = co_await CallPeer(source, std::move(request));
  if (reply && !IsValidBlockData(reply->data, block_count)) {
    co_return MakeError(ErrorCode::kCorruption, "malformed blocks from {}", source.store.address);
  }
  has_peer_with_marker |= reply && reply->has_had_marker;
  co_return reply;
}

Task<bool> ReplicaCore::IsPeerEmptyOrSuspect(Member peer) {
  GetStatusRequest request;
  request.replica_ids.emplace(1, peer.replica_id);
  const Result<GetStatusReply> reply =
      co_await context.GetPeers().Call(peer.store, std::move(request), kPeerStatusTimeout);
  if (!reply) co_return false;
  co_return std::ranges::all_of(reply->replicas, [](const ReplicaStatus& replica) {
    return replica.state == ReplicaState::kSuspect ||
           (replica.state == ReplicaState::kResyncing && replica.last_position.seq == 0);
  });
}

}  // namespace walbd
