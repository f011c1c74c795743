#include "replica/peer_service.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"
#include "replica/block_data.h"
#include "replica/log_matching.h"

namespace walbd {
namespace {

// Covers a request that overtakes the writer's FollowRequest or the journal write of an entry.
constexpr Duration kEntryTimeout = 50ms;

Buffer ConcatenatePayloads(const std::vector<LogEntry>& entries) {
  size_t size = 0;
  for (const LogEntry& entry : entries) size += entry.payload.size();
  Buffer payload = Buffer::Allocate(size);
  uint8_t* output = payload.data();
  for (const LogEntry& entry : entries)
    output = std::copy_n(entry.payload.data(), entry.payload.size(), output);
  return payload;
}

std::unexpected<Error> MakeUnauditedError(uint64_t replica_id) {
  return MakeError(ErrorCode::kUnavailable,
                   "replica {:016x} has yet to compare its holes with its peers'", replica_id);
}

}  // namespace

std::optional<LogPosition> PeerService::FindDamagedEntry() const {
  if (!core_.HasUncommittedEntry(damaged_entry_position_)) return std::nullopt;
  return damaged_entry_position_;
}

Status PeerService::CheckBlocksAreDecided(const ReadBlocksRequest& request) {
  HoleAuditor& auditor = repairer_.GetHoleAuditor();
  for (const BlockRange& range : request.ranges) {
    if (repairer_.GetDoubtfulBlockService().IsAccepting(range)) {
      return MakeError(ErrorCode::kUnavailable, "replica {:016x} is accepting a doubtful block",
                       core_.GetReplicaId());
    }
    const bool is_admitted =
        request.is_for_client
            ? auditor.AdmitClientRead(range.first, range.GetEnd())
            : request.accepts_unaudited_holes || auditor.AdmitPeerRead(range.first, range.GetEnd());
    if (!is_admitted) return MakeUnauditedError(core_.GetReplicaId());
  }
  return {};
}

Task<Status> PeerService::CheckDeviceIsReadable() {
  const bool is_readable = co_await core_.context.GetStore().IsDeviceReadable();
  if (is_readable) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "the device of replica {:016x} fails every read",
                      core_.GetReplicaId());
}

Task<Result<ListBlocksReply>> PeerService::Answer(ListBlocksRequest request) {
  if (request.first_block >= core_.GetBlockCount()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "first_block {} is out of range",
                        request.first_block);
  }
  Status status = co_await core_.WaitForCommit(request.min_commit_seq);
  if (!status) co_return std::unexpected(std::move(status.error()));
  ListBlocksReply reply;
  if (request.changed_after_seq && *request.changed_after_seq <= request.min_commit_seq) {
    Future<std::optional<BlockList>> listed;
    core_.log.ListChangedBlocks(*request.changed_after_seq, request.min_commit_seq,
                                request.first_block, core_.GetBlockCount(), listed.MakeCallback());
    std::optional<BlockList> changed = co_await listed;
    reply.is_incremental = changed.has_value();
    if (changed) reply.blocks = std::move(*changed);
  }
  if (!reply.is_incremental) {
    if (!request.accepts_unaudited_holes &&
        !repairer_.GetHoleAuditor().AdmitPeerRead(request.first_block, core_.GetBlockCount())) {
      co_return MakeUnauditedError(core_.GetReplicaId());
    }
    reply.blocks = co_await core_.ListAllocatedBlocks(request.first_block);
  }
  status = core_.CheckCanServeData();  // A resync may have started to discard blocks.
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return reply;
}

Task<Result<ReadBlocksReply>> PeerService::Answer(ReadBlocksRequest request) {
  if (Status valid = ValidateReadRanges(request.ranges, core_.GetBlockCount()); !valid)
    co_return std::unexpected(std::move(valid.error()));
  if (request.accepts_outdated_blocks && !core_.IsResyncing()) {
    ReadBlocksReply reply;
    reply.data = co_await core_.ReadBlocks(request.ranges);
    co_return reply;
  }
  Status status = co_await core_.WaitForCommit(request.min_commit_seq);
  if (status) status = CheckBlocksAreDecided(request);
  if (!status) co_return std::unexpected(status.error());
  if (request.is_for_client) co_return co_await ReadBlocksForClient(request);
  co_return co_await ReadBlocks(request);
}

Task<Result<ReadBlocksReply>> PeerService::ReadBlocks(const ReadBlocksRequest& request) {
  ReadBlocksReply reply;
  reply.data = co_await core_.ReadBlocks(request.ranges);
  const Status status =
      core_.CheckCanServeData();  // A resync may have started to overwrite the blocks.
  if (!status) co_return std::unexpected(status.error());
  repairer_.AddDamagedBlocks(request.ranges, reply.data);
  reply.has_had_marker = core_.log.GetSnapshots().HasHadMarker();
  reply.commit_seq = core_.log.GetCommitSeq();
  reply.commit_epoch = FindEpoch(core_.log.GetEpochs(), reply.commit_seq).epoch;
  co_return reply;
}

Task<Result<ReadBlocksReply>> PeerService::ReadBlocksForClient(const ReadBlocksRequest& request) {
  const Status status = co_await core_.WaitForCommit(core_.last_resent_seq.value_or(0));
  if (!status) co_return std::unexpected(status.error());
  const uint64_t epoch = core_.metadata.promised_epoch;
  const bool is_resend_committed =
      core_.log.GetCommitSeq() >= core_.last_resent_seq.value_or(UINT64_MAX);
  Result<ReadBlocksReply> reply = co_await ReadBlocks(request);
  if (reply && (!is_resend_committed || core_.metadata.promised_epoch != epoch)) {
    co_return MakeError(ErrorCode::kUnavailable, "the writer of replica {:016x} is changing",
                        core_.GetReplicaId());
  }
  if (reply && !reply->data.damaged_indexes.empty()) {
    const Status readable = co_await CheckDeviceIsReadable();
    if (!readable) co_return std::unexpected(readable.error());
  }
  co_return reply;
}

Task<Result<HashBlocksReply>> PeerService::Answer(HashBlocksRequest request) {
  if (request.snapshot_id != 0) {
    ReadSnapshotRequest snapshot_request{{.ranges = request.ranges}, request.snapshot_id};
    const Result<ReadBlocksReply> read = co_await snapshots_.Answer(std::move(snapshot_request));
    if (!read) co_return std::unexpected(read.error());
    if (request.is_disputed) snapshots_.AddDisputedBlocks(request.snapshot_id, request.ranges);
    // A snapshot has the same content at every seq.
    co_return HashBlocksReply{.commit_seq = request.min_commit_seq,
                              .hashes = HashBlocks(read->data)};
  }
  const std::vector<uint8_t> candidate = std::move(request.candidate_block);
  if (!candidate.empty() && (candidate.size() != kBlockSize || CountBlocks(request.ranges) != 1)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "candidate_block has {} bytes for {} blocks, not {} bytes for 1 block",
                        candidate.size(), CountBlocks(request.ranges), kBlockSize);
  }
  if (request.ranges.empty()) {
    const Status readable = co_await CheckDeviceIsReadable();
    if (!readable) co_return std::unexpected(readable.error());
  }
  const uint64_t first_block = request.ranges.empty() ? 0 : request.ranges.front().first;
  const uint64_t read_error_count = core_.context.GetStore().GetReadErrorCount();
  ReadBlocksRequest read_request = std::move(request);
  const Result<ReadBlocksReply> read = co_await Answer(std::move(read_request));
  if (!read) co_return std::unexpected(read.error());
  HashBlocksReply reply{.commit_seq = read->commit_seq, .hashes = HashBlocks(read->data)};
  if (candidate.empty() || reply.hashes.front()) co_return reply;
  reply.is_doubtful = !read->data.doubtful_blocks.empty();
  if (reply.is_doubtful) co_return reply;
  reply.has_read_error = core_.context.GetStore().GetReadErrorCount() != read_error_count;
  const StoredHashMatch match = core_.log.CompareStoredHash(first_block, candidate);
  if (match == StoredHashMatch::kEqual) reply.hashes.front() = ComputeHash128(candidate);
  // The mark of a doubtful copy that is itself damaged looks like the hash of other content.
  reply.is_candidate_different =
      match == StoredHashMatch::kDifferent && !core_.metadata.has_doubtful_marks;
  if (match == StoredHashMatch::kDeferred) {
    reply.unchanged_after_seq = core_.metadata.deferral_position.seq;
  }
  co_return reply;
}

Task<Result<FetchEntriesReply>> PeerService::Answer(FetchEntriesRequest request) {
  const auto is_matched = [this, &request] {
    return core_.metadata.matched_epoch == request.writer_epoch && !core_.log.IsSuspect();
  };
  auto has_entry = [&] { return is_matched() && core_.log.GetDurableSeq() > request.after_seq; };
  const bool is_durable = co_await core_.WaitUntil(has_entry, kEntryTimeout);
  Result<std::vector<LogEntry>> entries;
  if (is_durable) {
    BackgroundScheduler& background = core_.context.GetBackground();
    const BackgroundScheduler::Permit permit = co_await background.Acquire(
        BackgroundWork::kJournalRead,
        background.GetBatchBlocks(BackgroundWork::kJournalRead) * kBlockSize, this);
    const uint64_t through_seq =
        request.max_entry_count != 0 ? request.after_seq + request.max_entry_count : UINT64_MAX;
    Future<Result<std::vector<LogEntry>>> read;
    core_.log.ReadEntries(request.after_seq, through_seq, kMaxReadBlocks, read.MakeCallback());
    entries = co_await read;
  }
  if (!is_matched()) {
    co_return MakeError(ErrorCode::kUnavailable, "replica {:016x} does not follow epoch {}",
                        core_.GetReplicaId(), request.writer_epoch);
  }
  FetchEntriesReply reply{.commit_seq = core_.log.GetCommitSeq()};
  if (entries) {
    reply.payload = ConcatenatePayloads(*entries);
    reply.entries = std::move(*entries);
  } else if (entries.error().code == ErrorCode::kUnavailable) {
    // A resync could copy no block, and would invalidate what may be the last readable copy.
    co_return std::unexpected(std::move(entries.error()));
  } else if (reply.commit_seq > request.after_seq) {
    reply.is_freed = true;
    reply.can_resync = core_.CanServeData();
    reply.epochs = core_.log.GetEpochs();
    std::erase_if(reply.epochs,
                  [&](const auto& epoch) { return epoch.first_seq > reply.commit_seq; });
  } else {
    // The entry may exist nowhere else. The writer then times out and adopts another member's log.
    core_.loop.CountEvent("replica.uncommitted_entry_damaged");
    if (entries.error().code == ErrorCode::kCorruption) {
      const uint64_t seq = request.after_seq + 1;
      damaged_entry_position_ = {FindEpoch(core_.log.GetEpochs(), seq).epoch, seq};
    }
    co_return std::unexpected(std::move(entries.error()));
  }
  co_return reply;
}

}  // namespace walbd
