#include "replica/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/backoff.h"
#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/block_data.h"

namespace walbd {
namespace {

constexpr size_t kMaxDamagedBlocks = size_t{1} << 20;
constexpr uint64_t kSearchBatchBlocks = 64;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

Repairer::Repairer(ReplicaCore& core)
    : core_(core), record_(core.metadata.damage.value_or(DamageRecord())) {
  const bool may_have_unrecorded_deferral =
      !core_.metadata.damage && core_.metadata.deferral_position.seq != 0;
  if (may_have_unrecorded_deferral || !record_.region_indexes.empty()) StartRestore();
}

void Repairer::StartRestore() {
  is_restoring_ = true;
  has_overflowed_ = false;
  record_tasks_.Spawn(RestoreDamagedBlocks());
}

Task<> Repairer::RestoreDamagedBlocks() {
  const DamageRecord record = record_;
  // Format version 3 has no DamageRecord, but its checksums mark the deferred blocks.
  if (!core_.metadata.damage && core_.metadata.deferral_position.seq != 0) {
    co_await SearchBlocks(0, core_.GetBlockCount(), SearchScope::kDeferredBlocks);
  }
  for (const uint64_t index : record.region_indexes) {
    co_await SearchBlocks(index << record.region_shift,
                          std::min((index + 1) << record.region_shift, core_.GetBlockCount()),
                          SearchScope::kDamagedBlocks);
  }
  is_restoring_ = false;
  RebuildRecord();
}

Task<> Repairer::SearchBlocks(uint64_t first_block, uint64_t end_block, SearchScope scope) {
  while (first_block < end_block) {
    const uint64_t read_error_count = core_.context.GetStore().GetReadErrorCount();
    Future<BlockList> listed;
    core_.log.ListAllocatedBlocks(first_block, end_block, listed.MakeCallback());
    const BlockList page = co_await listed;
    first_block = page.end_block;
    // An unreadable checksum page may hide a deferred block.
    const bool reads_all_blocks = scope == SearchScope::kDamagedBlocks ||
                                  core_.context.GetStore().GetReadErrorCount() != read_error_count;
    const std::vector<uint64_t> blocks = ExpandRanges(page.ranges);
    for (size_t index = 0; index < blocks.size();) {
      std::vector<BlockRange> batch;
      for (const size_t end_index = std::min(index + kSearchBatchBlocks, blocks.size());
           index < end_index; ++index) {
        if (reads_all_blocks || core_.IsBlockDeferred(blocks[index])) {
          AppendBlock(batch, blocks[index]);
        }
      }
      const BlockData data = co_await core_.ReadBlocks(batch);
      AddDamagedBlocks(batch, data);
      co_await Sleep(core_.loop, Duration::zero());
    }
  }
}

void Repairer::RebuildRecord() {
  if (is_restoring_) return;
  if (has_overflowed_) {
    if (damaged_blocks_.empty()) StartRestore();
    return;
  }
  if (damaged_blocks_.empty()) core_.metadata.has_doubtful_marks = false;
  record_ = {};
  for (const uint64_t block : damaged_blocks_) record_.AddBlock(block);
  StoreRecord();
}

// The metadata changes at once, so that a resync saves no cursor without the damage below it.
void Repairer::StoreRecord() {
  // A first record would state that the search for deferred blocks is complete.
  if (is_restoring_ && !core_.metadata.damage) return;
  if (core_.metadata.damage == record_) return;
  if (core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion) {
    core_.metadata.damage = record_;
  }
  if (!std::exchange(is_save_pending_, true)) record_tasks_.Spawn(SaveRecord());
}

Task<> Repairer::SaveRecord() {
  co_await Sleep(core_.loop, Duration::zero());  // One journal record covers a batch of blocks.
  co_await core_.context.GetStore().WaitForFormatVersion(kFeatureFormatVersion);
  // On a full file system, the rest of the journal is reserved for deletions.
  while (!core_.context.GetStore().HasSpaceForDamageRecord())
    co_await Sleep(core_.loop, kMaxRetryDelay);
  is_save_pending_ = false;
  core_.metadata.damage = record_;
  core_.SaveMetadata();
}

void Repairer::AddBlock(uint64_t block) {
  if (damaged_blocks_.empty()) {
    spdlog::warn("volume {}: block {} of replica {:016x} fails its checksum",
                 core_.metadata.layout.name, block, core_.GetReplicaId());
  }
  if (damaged_blocks_.size() < kMaxDamagedBlocks) {
    damaged_blocks_.insert(block);
  } else if (!damaged_blocks_.contains(block)) {
    has_overflowed_ = true;
  }
  if (record_.AddBlock(block)) StoreRecord();
  UpdateDeferredState(block);
  Resume();
}

void Repairer::AddDamagedBlocks(std::span<const BlockRange> ranges, const BlockData& data) {
  if (data.damaged_indexes.empty()) return;
  if (!data.doubtful_blocks.empty()) core_.metadata.has_doubtful_marks = true;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  for (const uint32_t index : data.damaged_indexes) {
    AddBlock(blocks[index]);
    doubtful_blocks_.UpdateBlock(blocks[index], damaged_blocks_.contains(blocks[index]) &&
                                                    data.FindDoubtfulContent(index) != nullptr);
  }
}

void Repairer::Resume() {
  hole_auditor_.Resume();
  if (!core_.IsResyncing() && tasks_.GetTaskCount() == 0) tasks_.Spawn(RepairAll());
}

Task<> Repairer::RepairAll() {
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  Duration retry_delay = Duration::zero();
  uint64_t next_block = 0;
  while (!damaged_blocks_.empty() && !core_.log.IsSuspect()) {
    co_await Sleep(core_.loop, retry_delay);
    // Batches take turns, so that a block that no peer has does not block the others.
    auto position = damaged_blocks_.lower_bound(next_block);
    if (position == damaged_blocks_.end()) position = damaged_blocks_.begin();
    std::vector<BlockRange> ranges;
    uint64_t block_count = 0;
    for (; block_count < kMaxReadBlocks && position != damaged_blocks_.end(); ++block_count) {
      AppendBlock(ranges, *position);
      next_block = *position++ + 1;
    }
    for (const Member& source : core_.GetPeers()) {
      if (ranges.empty()) break;
      co_await CopyFromPeer(source, ranges);
      ranges = co_await FindDamagedBlocks(std::move(ranges));
    }
    const bool has_advanced = CountBlocks(ranges) < block_count;
    if (has_advanced) backoff.Reset();
    retry_delay = has_advanced ? Duration::zero() : backoff.TakeDelay();
  }
}

Task<Result<ReadBlocksReply>> Repairer::ReadMatchingBlocks(Member source,
                                                           std::vector<BlockRange> ranges) {
  ReadBlocksRequest request{
      .replica_id = source.replica_id, .ranges = ranges, .accepts_outdated_blocks = true};
  Result<ReadBlocksReply> reply = co_await core_.CallPeer(source, std::move(request));
  if (!reply) co_return reply;
  if (!IsValidBlockData(reply->data, CountBlocks(ranges)))
    co_return MakeError(ErrorCode::kCorruption, "malformed blocks from {}", source.store.address);
  co_await KeepMatchingBlocks(std::move(ranges), *reply);
  co_return reply;
}

Task<> Repairer::KeepMatchingBlocks(std::vector<BlockRange> ranges, ReadBlocksReply& reply) {
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::ignore = co_await core_.ReadBlocks(std::move(ranges));  // It loads the checksums.
  const BlockData data = std::exchange(reply.data, {});
  BlockData& matching = reply.data;
  const Buffer payload = Buffer::Allocate(data.payload.size());
  size_t payload_size = 0;
  for (uint32_t index = 0, offset = 0; index < blocks.size(); ++index) {
    ByteSpan content;
    if (data.checksums[index] != kHoleChecksum)
      content = data.payload.span().subspan(std::exchange(offset, offset + kBlockSize), kBlockSize);
    const bool is_equal = !content.empty() && core_.log.CompareStoredHash(blocks[index], content) ==
                                                  StoredHashMatch::kEqual;
    matching.checksums.push_back(is_equal ? data.checksums[index] : kHoleChecksum);
    if (is_equal) {
      std::ranges::copy(content, payload.data() + payload_size);
      payload_size += kBlockSize;
    } else {
      matching.damaged_indexes.push_back(index);
    }
  }
  matching.payload = payload.Slice(0, payload_size);
  reply.commit_seq = core_.log.GetCommitSeq();
  reply.commit_epoch = core_.GetCommitPosition().epoch;
}

Task<bool> Repairer::WaitUntilStable(LogPosition position) {
  auto is_stable = [this, position] {
    core_.CommitIfInLog(position);
    return core_.log.GetStableSeq() >= position.seq;
  };
  co_return co_await core_.WaitUntil(is_stable, kPeerTimeout);
}

Task<> Repairer::CopyFromPeer(Member source, std::vector<BlockRange> ranges) {
  const std::unique_ptr<ReplicaLog::Copier> copier = core_.log.CreateCopier();
  Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(source, ranges, core_.log.GetCommitSeq());
  if (reply && reply->data.damaged_indexes.size() < CountBlocks(ranges)) {
    // A version from beyond the log would mix times in a forced recovery or a snapshot. Once the
    // log has caught up, the copier drops such a version.
    const LogPosition peer_position{reply->commit_epoch, reply->commit_seq};
    const bool has_caught_up = co_await WaitUntilStable(peer_position);
    if (!has_caught_up) co_await KeepMatchingBlocks(ranges, *reply);
  } else if (!reply && reply.error().code == ErrorCode::kUnavailable) {
    reply = co_await ReadMatchingBlocks(source, ranges);
  }
  if (!reply) co_return;
  // A peer's hole may be a lost write (replica/hole_auditor.h), so it replaces no doubtful copy.
  const std::vector<uint64_t> requested_blocks = ExpandRanges(ranges);
  std::vector<uint32_t> unusable_indexes;
  for (uint32_t index = 0; index < requested_blocks.size(); ++index) {
    if (std::ranges::binary_search(reply->data.damaged_indexes, index) ||
        (reply->data.checksums[index] == kHoleChecksum &&
         doubtful_blocks_.Contains(requested_blocks[index]))) {
      unusable_indexes.push_back(index);
    }
  }
  reply->data.damaged_indexes = std::move(unusable_indexes);
  PartitionedBlocks blocks = PartitionByDamage(ranges, std::move(reply->data));
  if (blocks.intact_ranges.empty()) co_return;
  // A matching block may belong to an entry that follows a marker and is not stable yet.
  if (reply->has_had_marker || core_.log.GetSnapshots().HasHadMarker()) {
    const LogPosition position{reply->commit_epoch, reply->commit_seq};
    const bool is_in_time = co_await WaitUntilStable(position);
    if (!is_in_time) co_return;
  }
  Future<> written;
  copier->Write(std::move(blocks.intact_ranges), std::move(blocks.intact_data),
                written.MakeCallback());
  co_await written;
}

Task<std::vector<BlockRange>> Repairer::FindDamagedBlocks(std::vector<BlockRange> ranges) {
  const BlockData data = co_await core_.ReadBlocks(ranges);
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::vector<BlockRange> damaged_ranges;
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    if (std::ranges::binary_search(data.damaged_indexes, index)) {
      AppendBlock(damaged_ranges, blocks[index]);
    } else {
      core_.loop.CountEvent("replica.block_repaired");
      repaired_block_count_ += damaged_blocks_.erase(blocks[index]);
    }
    UpdateDeferredState(blocks[index]);
    doubtful_blocks_.UpdateBlock(blocks[index], data.FindDoubtfulContent(index) != nullptr);
  }
  if (damaged_blocks_.size() <= DamageRecord::kMaxRegionCount) RebuildRecord();
  co_return damaged_ranges;
}

void Repairer::UpdateDeferredState(uint64_t block) {
  if (damaged_blocks_.contains(block) && core_.IsBlockDeferred(block)) {
    deferred_blocks_.insert(block);
  } else {
    deferred_blocks_.erase(block);
  }
}

}  // namespace walbd
