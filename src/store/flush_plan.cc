#include "store/flush_plan.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace walbd {
namespace {

// The blocks of a discard that are planned in one step.
constexpr uint32_t kMaxDiscardBlocks = 1024 * kExtentBlocks;

// Adds the changes of one replica to a plan.
class ReplicaPlanner {
 public:
  ReplicaPlanner(ReplicaFlush& flush, FlushPlan& plan) : flush_(flush), plan_(plan) {}

  void PlanEntryBlocks(const StoredEntry& stored);
  void PlanCopy(const BlockCopyRequest& copy);
  void PlanDiscard(BlockRange blocks);

 private:
  // A snapshot reads the block region once its marker is flushed, and needs the version before it.
  bool MaySupersede(uint64_t seq) const {
    return seq <= replica_.stable_seq &&
           (!replica_.snapshots || seq < replica_.snapshots->FindMarkerAfter(replica_.flushed_seq));
  }
  void PlanEntryBlock(const StoredEntry& stored, size_t index);
  void PlanCopiedBlock(uint64_t block, uint32_t checksum, const Buffer& source,
                       size_t source_offset);
  // If `source` is null, only the block's checksum changes.
  void PlanWrite(uint64_t block, uint32_t checksum, const Buffer* source, size_t source_offset);

  ReplicaFlush& flush_;
  FlushPlan& plan_;
  const ReplicaRecord& replica_ = *flush_.replica;
  const Superblock& superblock_ = *plan_.superblock;
};

void AddBlockWrite(uint32_t extent, uint64_t index, const Buffer& source, size_t source_offset,
                   FlushPlan& plan) {
  plan.writes.push_back({.offset = plan.superblock->GetExtentOffset(extent) + index * kBlockSize,
                         .order = static_cast<uint32_t>(plan.writes.size()),
                         .source_offset = static_cast<uint32_t>(source_offset),
                         .source = &source});
}

void ReplicaPlanner::PlanEntryBlocks(const StoredEntry& stored) {
  const LogEntry& entry = stored.entry;
  const uint64_t seq = entry.position.seq;
  const bool may_be_superseded = stored.is_superseded || replica_.dirty_map.HasZeros();
  for (size_t index = 0; index < entry.checksums.size(); ++index) {
    const uint64_t block = entry.blocks.first + index;
    // Recovery also knows a newer stable version, so this one is never needed.
    const uint64_t newest_seq = may_be_superseded ? replica_.dirty_map.Find(block) : seq;
    if (newest_seq > seq && MaySupersede(newest_seq)) continue;
    PlanEntryBlock(stored, index);
  }
}

// A damaged block is not written: before a crash, the flusher may have put the intact one there.
void ReplicaPlanner::PlanEntryBlock(const StoredEntry& stored, size_t index) {
  const LogEntry& entry = stored.entry;
  const uint64_t block = entry.blocks.first + index;
  const size_t offset = index * kBlockSize;
  const uint32_t hash = stored.hashes[index];
  if (stored.has_damage &&
      ComputeBlockChecksum(entry.payload.data() + offset) != entry.checksums[index]) {
    PlanWrite(block, hash == kUnknownBlockHash ? superblock_.GetUnknownChecksum() : hash, nullptr,
              0);
  } else {
    PlanWrite(block, plan_.stores_hashes ? hash : entry.checksums[index], &entry.payload, offset);
  }
}

void ReplicaPlanner::PlanCopy(const BlockCopyRequest& copy) {
  const uint32_t* checksum = copy.data.checksums.data();
  size_t offset = 0;
  for (const BlockRange& range : copy.ranges) {
    BlockRange holes{.first = range.first};
    for (uint64_t block = range.first; block < range.GetEnd(); ++block, ++checksum) {
      if (copy.copier->overwritten_blocks.contains(static_cast<uint32_t>(block))) {
        ++plan_.dropped_copy_count;
      } else if (*checksum == kHoleChecksum) {
        if (holes.GetEnd() != block) PlanDiscard(std::exchange(holes, {.first = block}));
        ++holes.count;
      } else if (copy.is_doubtful) {
        const Buffer& payload = copy.data.payload;
        PlanWrite(block, ComputeBlockHash(payload.data() + offset, superblock_.GetDoubtfulSalt()),
                  &payload, offset);
      } else {
        PlanCopiedBlock(block, *checksum, copy.data.payload, offset);
      }
      if (*checksum != kHoleChecksum) offset += kBlockSize;
    }
    PlanDiscard(holes);
  }
}

void ReplicaPlanner::PlanCopiedBlock(uint64_t block, uint32_t checksum, const Buffer& source,
                                     size_t source_offset) {
  const uint8_t* bytes = source.data() + source_offset;
  if (ComputeBlockChecksum(bytes) != checksum) {
    return PlanWrite(block,
                     checksum == kDeferredBlockChecksum ? superblock_.GetDeferredChecksum()
                                                        : superblock_.GetUnknownChecksum(),
                     nullptr, 0);
  }
  PlanWrite(block, plan_.stores_hashes ? ComputeBlockHash(bytes, superblock_.salt) : checksum,
            &source, source_offset);
}

void ReplicaPlanner::PlanWrite(uint64_t block, uint32_t checksum, const Buffer* source,
                               size_t source_offset) {
  const auto logical_index = static_cast<uint32_t>(block / kExtentBlocks);
  const auto index = static_cast<uint16_t>(block % kExtentBlocks);
  const MappedExtent* mapped = replica_.extents.Find(logical_index);
  WALBD_CHECK(mapped != nullptr);
  if (!mapped->is_checkpointed || mapped->write_count < kPreallocationWriteCount) {
    const auto [entry, is_first] =
        plan_.new_extent_indexes.try_emplace(mapped->extent, plan_.new_extents.size());
    if (is_first) plan_.new_extents.push_back({flush_.replica, logical_index});
    if (is_first && !mapped->is_checkpointed)
      plan_.checksum_updates.push_back({mapped->extent, 0, kExtentBlocks, kHoleChecksum});
    ++plan_.new_extents[entry->second].write_count;
  }
  plan_.checksum_updates.push_back({mapped->extent, index, 1, checksum});
  if (!plan_.discarded_extents.isEmpty()) plan_.discarded_extents.remove(mapped->extent);
  if (source != nullptr && !replica_.is_discarded)
    AddBlockWrite(mapped->extent, index, *source, source_offset, plan_);
}

void ReplicaPlanner::PlanDiscard(BlockRange blocks) {
  VisitExtents(blocks, [this](uint32_t logical_index, uint16_t index, uint16_t count) {
    const MappedExtent* mapped = replica_.extents.Find(logical_index);
    if (mapped == nullptr) return;
    // Repeated discards of a whole extent add nothing until it is written again.
    if (plan_.discarded_extents.contains(mapped->extent)) return;
    if (count == kExtentBlocks) plan_.discarded_extents.add(mapped->extent);
    flush_.possibly_empty_indexes.push_back(logical_index);
    if (!mapped->is_checkpointed && !plan_.new_extent_indexes.contains(mapped->extent)) return;
    plan_.checksum_updates.push_back({mapped->extent, index, count, kHoleChecksum});
  });
}

}  // namespace

Task<FlushPlan> BuildFlushPlan(FlushPlan plan, WorkPacer& pacer) {
  EntryPrefetcher prefetcher(plan);
  for (ReplicaFlush& flush : plan.replicas) {
    const ReplicaRecord& replica = *flush.replica;
    ReplicaPlanner planner(flush, plan);
    for (uint64_t seq = replica.flushed_seq + 1; seq <= flush.flush_through_seq; ++seq) {
      const StoredEntry& stored = replica.GetEntry(seq);
      const LogEntry& entry = stored.entry;
      prefetcher.Advance();
      plan.cost += entry.GetCost();
      for (uint64_t first = entry.blocks.first, end = 0;
           entry.kind == EntryKind::kZero && first < entry.blocks.GetEnd(); first = end) {
        end = std::min(RoundUp(first + 1, kMaxDiscardBlocks), entry.blocks.GetEnd());
        planner.PlanDiscard({first, static_cast<uint32_t>(end - first)});
        if (pacer.CountWork((end - first) / kExtentBlocks)) co_await pacer.Yield();
      }
      planner.PlanEntryBlocks(stored);
      if (pacer.CountWork(entry.GetCost())) co_await pacer.Yield();
    }
  }
  co_return plan;
}

void AddSpillToPlan(const ReplicaFlush& flush, std::span<const uint32_t> extents, FlushPlan& plan) {
  if (flush.replica->is_discarded) return;
  uint64_t slot = 0;
  for (const LogEntry& entry : flush.unstable_entries) {
    for (size_t offset = 0; offset < entry.payload.size(); offset += kBlockSize, ++slot)
      AddBlockWrite(extents[slot / kExtentBlocks], slot % kExtentBlocks, entry.payload, offset,
                    plan);
  }
}

void AddCopiesToPlan(ReplicaFlush& flush, FlushPlan& plan) {
  ReplicaPlanner planner(flush, plan);
  for (const BlockCopyRequest& copy : flush.copies) planner.PlanCopy(copy);
}

void EntryPrefetcher::PrefetchEntries() {
  for (size_t count = 0; count < kPrefetchEntryCount && !replicas_.empty();) {
    const ReplicaRecord& replica = *replicas_.front().replica;
    seq_ = std::max(seq_, replica.flushed_seq) + 1;
    if (seq_ <= replicas_.front().flush_through_seq) {
      replica.PrefetchSlots(replica.GetEntry(seq_).entry);
      ++count;
    } else {
      replicas_ = replicas_.subspan(1);
      seq_ = 0;
    }
  }
}

}  // namespace walbd
