#include "store/flush_execution.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "io/concurrency.h"

namespace walbd {
namespace {

constexpr size_t kUpdatesPerStep = 256;
constexpr size_t kMaxConcurrentPageLoads = 32;

void RecordNewExtents(StoreCore& core, const FlushPlan& plan) {
  for (const auto& [replica, logical_index, write_count] : plan.new_extents) {
    MappedExtent& mapped = *replica->extents.Find(logical_index);
    if (!mapped.is_checkpointed)
      replica->base.changes.mappings.push_back({logical_index, mapped.extent});
    mapped.is_checkpointed = true;
    if (mapped.write_count == kPreallocationWriteCount) continue;
    mapped.write_count = std::min(mapped.write_count + write_count, kPreallocationWriteCount);
    if (mapped.write_count == kPreallocationWriteCount && !replica->is_discarded)
      core.device.Preallocate(core.superblock.GetExtentOffset(mapped.extent), kExtentSize);
  }
}

Task<> WritePlannedBlocks(StoreCore& core, FlushPlan& plan, const FlushOptions& options) {
  BlockWriter writer(core.device, core.flush_pacer, options.get_window,
                     core.shared->HasSmallRequests(core.loop.GetTime()), std::move(plan.writes));
  OperationCounter earlier_reads = core.region.TakeReads();
  co_await writer.SortBlocks();
  co_await earlier_reads.WaitUntilAtMost(0);
  core.statistics.flushed_bytes += writer.GetBlockCount() * kBlockSize;
  co_await writer.WriteBlocks(options.on_progress);
}

Task<> ApplyChecksums(StoreCore& core, std::span<const ChecksumUpdate> updates) {
  while (!updates.empty()) {
    const std::span step = updates.first(std::min(kUpdatesPerStep, updates.size()));
    updates = updates.subspan(step.size());
    core.region.GetChecksums().ApplyAll(step);
    uint64_t unit_count = 0;
    for (const ChecksumUpdate& update : step) unit_count += update.count > 1 ? 8 : 1;
    if (core.flush_pacer.CountWork(unit_count)) co_await core.flush_pacer.Yield();
  }
}

Task<> RetireEntries(StoreCore& core, const FlushPlan& plan) {
  WorkPacer& pacer = core.flush_pacer;
  EntryPrefetcher prefetcher(plan);
  for (const ReplicaFlush& flush : plan.replicas) {
    ReplicaRecord& replica = *flush.replica;
    while (replica.flushed_seq < flush.flush_through_seq) {
      prefetcher.Advance();
      if (pacer.CountWork(replica.RetireEntry())) co_await pacer.Yield();
    }
    replica.ReportDamagedBlocks();
    while (replica.TryFreeEntry(core.GetRetainedPosition())) {
      if (pacer.CountWork(1)) co_await pacer.Yield();
    }
  }
}

Task<> FreeExtentIfEmpty(StoreCore& core, ReplicaRecord& replica, uint32_t logical_index,
                         RoundResult& result) {
  ChecksumTable& checksums = core.region.GetChecksums();
  if (core.flush_pacer.CountWork(8)) co_await core.flush_pacer.Yield();
  const MappedExtent* mapped = replica.extents.Find(logical_index);
  if (mapped == nullptr) co_return;
  const bool is_loaded = co_await checksums.Load(mapped->extent);
  const auto is_hole = [](uint32_t checksum) { return checksum == kHoleChecksum; };
  if (!is_loaded || mapped->pending_write_count > 0 ||
      !std::ranges::all_of(*checksums.Find(mapped->extent), is_hole))
    co_return;
  if (mapped->is_checkpointed) replica.base.changes.mappings.push_back({logical_index, kNoExtent});
  result.freed_extents.add(mapped->extent);
  replica.extents.Erase(logical_index);
}

// A small discard may need a checksum page. With concurrent loads it costs as much as a write.
Task<> FreeEmptyExtents(StoreCore& core, const ReplicaFlush& flush, RoundResult& result) {
  std::vector<uint32_t> indexes = flush.possibly_empty_indexes;
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  const IndexedTask free_extent = [&](size_t index) {
    return FreeExtentIfEmpty(core, *flush.replica, indexes[index], result);
  };
  co_await RunConcurrently(core.loop, indexes.size(), kMaxConcurrentPageLoads, free_extent);
}

void CollectCallbacks(ReplicaFlush& flush, std::vector<Callback<>>& callbacks) {
  for (BlockCopyRequest& copy : flush.copies) {
    callbacks.emplace_back([copier = copy.copier, done = std::move(copy.done)]() mutable {
      if (!copier->is_destroyed) done();
    });
  }
  std::erase_if(flush.replica->flush_requests, [&](FlushRequest& request) {
    if (request.seq > flush.replica->flushed_seq) return false;
    callbacks.emplace_back(
        [replica = flush.replica->shared_from_this(), done = std::move(request.done)]() mutable {
          if (!replica->is_deleted) done();
        });
    return true;
  });
}

}  // namespace

Task<> ExecuteFlushPlan(StoreCore& core, FlushPlan plan, FlushOptions options,
                        RoundResult& result) {
  RecordNewExtents(core, plan);
  result.needs_sync = !plan.writes.empty();
  co_await WritePlannedBlocks(core, plan, options);
  co_await ApplyChecksums(core, plan.checksum_updates);
  result.checkpoint.checksum_updates = std::move(plan.checksum_updates);
  core.retention.AddRound(core.flushed_state.position, options.entry_count);
  co_await RetireEntries(core, plan);
  result.changed_replicas.reserve(plan.replicas.size());
  for (ReplicaFlush& flush : plan.replicas) {
    if (!flush.possibly_empty_indexes.empty()) co_await FreeEmptyExtents(core, flush, result);
    CollectCallbacks(flush, result.callbacks);
    result.changed_replicas.push_back(flush.replica);
  }
}

}  // namespace walbd
