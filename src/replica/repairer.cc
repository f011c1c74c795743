#include "replica/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "protocol/validation.h"
#include "replica/block_data.h"

namespace walbd {
namespace {

constexpr size_t kMaxDamagedBlocks = size_t{1} << 20;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

void Repairer::AddBlock(uint64_t block) {
  if (damaged_blocks_.empty()) {
    spdlog::warn("volume {}: block {} of replica {:016x} fails its checksum",
                 core_.metadata.layout.name, block, core_.GetReplicaId());
  }
  if (damaged_blocks_.size() < kMaxDamagedBlocks) damaged_blocks_.insert(block);
  UpdateDeferredState(block);
  Resume();
}

void Repairer::AddDamagedBlocks(std::span<const BlockRange> ranges, const BlockData& data) {
  if (data.damaged_indexes.empty()) return;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  for (const uint32_t index : data.damaged_indexes) AddBlock(blocks[index]);
}

void Repairer::Resume() {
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

Task<> Repairer::CopyFromPeer(Member source, std::vector<BlockRange> ranges) {
  const std::unique_ptr<ReplicaLog::Copier> copier = core_.log.CreateCopier();
  Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(source, ranges, core_.log.GetCommitSeq());
  if (!reply) co_return;
  PartitionedBlocks blocks = PartitionByDamage(ranges, std::move(reply->data));
  if (blocks.intact_ranges.empty()) co_return;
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
  }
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
