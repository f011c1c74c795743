#include "store/flush_round.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "base/checksum.h"

namespace walbd {
namespace {

// The blocks of a discard that are planned in one step.
constexpr uint32_t kMaxDiscardBlocks = 1024 * kExtentBlocks;
constexpr size_t kUpdatesPerStep = 256;
// Replicas that are in no round free their entries this many times in a lap of the journal.
constexpr uint64_t kSweepsPerJournal = 32;

}  // namespace

class FlushRound::Prefetcher {
 public:
  explicit Prefetcher(std::span<const ReplicaWork> work) : work_(work) {}

  // The pass calls it before each entry.
  void Advance() {
    if (entry_count_++ % kPrefetchEntryCount != 0) return;
    for (size_t count = 0; count < kPrefetchEntryCount && !work_.empty();) {
      ReplicaRecord& replica = *work_.front().replica;
      seq_ = std::max(seq_, replica.flushed_seq) + 1;
      if (seq_ <= work_.front().flush_through_seq) {
        replica.PrefetchSlots(replica.GetEntry(seq_).entry);
        ++count;
      } else {
        work_ = work_.subspan(1);
        seq_ = 0;
      }
    }
  }

 private:
  std::span<const ReplicaWork> work_;
  uint64_t seq_ = 0;  // The last prefetched entry of work_.front().
  size_t entry_count_ = 0;
};

void FlushRound::AddBatch(const Batch& batch) {
  AdvanceJournalState(batch, core_.flushed_state);
  entry_count_ += batch.entry_count;
  for (const Batch::Touch& touch : batch.touches) AddReplica(*touch.replica);
  for (const auto& [replica, record] : batch.controls) {
    if (record.kind == RecordKind::kDelete) {
      deleted_replicas_.push_back(replica->shared_from_this());
    } else if (replica != nullptr) {
      replica->ApplyToBase(record);
    } else if (record.kind == RecordKind::kSuspectBoot) {
      for (const auto& other : core_.replicas) {
        if (!other->base.exists) continue;
        other->ApplyToBase(record);
        AddReplica(*other);
      }
    }
  }
}

void FlushRound::AddReplica(ReplicaRecord& replica) {
  if (!std::exchange(replica.is_in_round, true)) work_.push_back({&replica});
}

// A deleted replica is flushed like any other until here, because a crash could still bring it
// back. Only the blocks of one that ExtentReclaimer has discarded are not written.
Task<> FlushRound::RemoveReplica(ReplicaRecord& replica) {
  const ExtentMap& extents = replica.extents;
  for (auto index = extents.FindNextIndex(0); index; index = extents.FindNextIndex(*index + 1)) {
    result_.freed_extents.add(extents.Find(*index)->extent);
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  while (replica.TryFreeEntry(UINT64_MAX) || replica.flushed_seq < replica.commit_seq) {
    if (replica.flushed_seq < replica.commit_seq)
      replica.dirty_map.Remove(replica.GetEntry(++replica.flushed_seq).entry);
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  for (const uint32_t extent : replica.base.spill.extents) result_.freed_spill_extents.add(extent);
  replica.base.exists = false;
  ++core_.removed_replica_count;
  ++result_.removed_replica_count;
  result_.checkpoint.deleted_replica_ids.push_back(replica.id);
  AddCallback([replica = replica.shared_from_this()] { replica->ReportDeletion(); });
  core_.uncheckpointed_removals.push_back(replica.shared_from_this());
  core_.replicas.remove(replica.shared_from_this());
}

Task<> FlushRound::Run() {
  result_.checkpoint.checksum_updates = core_.checksum_rewriter.TakeUpdates(core_.checksums);
  for (const auto& replica : deleted_replicas_) co_await RemoveReplica(*replica);
  for (ReplicaWork& work : work_) work.replica->is_in_round = false;
  std::erase_if(work_, [](const ReplicaWork& work) { return !work.replica->base.exists; });
  for (ReplicaWork& work : work_) SelectEntries(work);
  co_await PlanEntries();
  for (ReplicaWork& work : work_) {
    if (!std::ranges::equal(work.unstable_entries, work.replica->base.spill.entries, {},
                            &LogEntry::position, &LogEntry::position)) {
      co_await PlanSpill(work);
    }
    const size_t block_count = writer_.GetBlockCount();
    PlanCopies(work);
    if (pacer_.CountWork(writer_.GetBlockCount() - block_count)) co_await pacer_.Yield();
  }
  co_await WriteBlocks();
  co_await ApplyChecksums();
  core_.retention.AddRound(core_.flushed_state.position, entry_count_);
  co_await RetireEntries();
  result_.changed_replicas.reserve(work_.size());
  for (ReplicaWork& work : work_) {
    if (!work.replica->possibly_empty_indexes.empty()) co_await FreeEmptyExtents(*work.replica);
    CollectCallbacks(work);
    result_.changed_replicas.push_back(work.replica);
  }
  const uint64_t sweep_size = core_.superblock.journal_size / kSweepsPerJournal;
  if (start_position_ / sweep_size != core_.flushed_state.position / sweep_size ||
      GetRetainedPosition() > core_.journal.GetIntactPosition()) {
    co_await FreeIdleEntries();
  }
  ReportProgress(1);
  co_await checkpointer_.Add(std::move(result_));
}

void FlushRound::ReportProgress(double fraction) {
  if (fraction <= reported_fraction_) return;
  const auto size = static_cast<double>(core_.flushed_state.position - start_position_);
  const TimePoint now = core_.loop.GetTime();
  core_.throttle.RecordFlush(start_position_ + static_cast<uint64_t>(fraction * size),
                             (fraction - reported_fraction_) * static_cast<double>(cost_),
                             now - report_time_);
  reported_fraction_ = fraction;
  report_time_ = now;
}

void FlushRound::SelectEntries(ReplicaWork& work) const {
  ReplicaRecord& replica = *work.replica;
  const auto is_passed = [this](const StoredEntry& stored) {
    return stored.batch_position < core_.flushed_state.position || !stored.is_in_journal;
  };
  const auto end = std::ranges::partition_point(replica.entries, is_passed);
  const uint64_t last_seq = replica.freed_seq + (end - replica.entries.begin());
  work.flush_through_seq = std::min(last_seq, replica.stable_seq);
  const auto add_unstable_entry = [&work](const StoredEntry& stored) {
    work.unstable_entries.push_back(stored.entry);
    std::ranges::copy(stored.hashes, std::back_inserter(work.unstable_hashes));
  };
  for (uint64_t seq = work.flush_through_seq + 1; seq <= last_seq; ++seq) {
    StoredEntry& stored = replica.GetEntry(seq);
    stored.entry.payload.Compact();  // It stays in memory for as long as the volume has no quorum.
    add_unstable_entry(stored);
  }
  // A later truncation dropped lower seqs.
  for (const auto& tail : replica.truncated_tails | std::views::reverse) {
    for (const StoredEntry& stored : tail) {
      if (is_passed(stored)) add_unstable_entry(stored);
    }
  }
  // After a ResetLog, the log continues beyond the flusher's position.
  if (work.flush_through_seq <= replica.flushed_seq) work.flush_through_seq = 0;
}

Task<> FlushRound::PlanEntries() {
  Prefetcher prefetcher(work_);
  for (const ReplicaWork& work : work_) {
    ReplicaRecord& replica = *work.replica;
    for (uint64_t seq = replica.flushed_seq + 1; seq <= work.flush_through_seq; ++seq) {
      const StoredEntry& stored = replica.GetEntry(seq);
      const LogEntry& entry = stored.entry;
      prefetcher.Advance();
      cost_ += entry.GetCost();
      if (entry.kind == EntryKind::kZero) co_await PlanZeroEntry(replica, entry.blocks);
      const bool may_be_superseded = stored.is_superseded || replica.dirty_map.HasZeros();
      for (size_t index = 0; index < entry.checksums.size(); ++index) {
        const uint64_t block = entry.blocks.first + index;
        // Recovery also knows a newer stable version, so this one is never needed.
        const uint64_t newest_seq = may_be_superseded ? replica.dirty_map.Find(block) : seq;
        if (newest_seq > seq && newest_seq <= replica.stable_seq) continue;
        PlanEntryBlock(replica, stored, index);
      }
      if (pacer_.CountWork(entry.GetCost())) co_await pacer_.Yield();
    }
  }
}

Task<> FlushRound::PlanZeroEntry(ReplicaRecord& replica, BlockRange blocks) {
  for (uint64_t first = blocks.first, end = 0; first < blocks.GetEnd(); first = end) {
    end = std::min(RoundUp(first + 1, kMaxDiscardBlocks), blocks.GetEnd());
    PlanDiscard(replica, {first, static_cast<uint32_t>(end - first)});
    if (pacer_.CountWork((end - first) / kExtentBlocks)) co_await pacer_.Yield();
  }
}

// A damaged block is not written: before a crash, the flusher may have put the intact one there.
void FlushRound::PlanEntryBlock(ReplicaRecord& replica, const StoredEntry& stored, size_t index) {
  const LogEntry& entry = stored.entry;
  const uint64_t block = entry.blocks.first + index;
  const size_t offset = index * kBlockSize;
  const uint32_t hash = stored.hashes[index];
  if (stored.has_damage &&
      ComputeBlockChecksum(entry.payload.data() + offset) != entry.checksums[index]) {
    PlanWrite(replica, block,
              hash == kUnknownBlockHash ? core_.superblock.GetUnknownChecksum() : hash, nullptr, 0);
  } else {
    PlanWrite(replica, block, stores_hashes_ ? hash : entry.checksums[index], &entry.payload,
              offset);
  }
}

void FlushRound::PlanCopiedBlock(ReplicaRecord& replica, uint64_t block, uint32_t checksum,
                                 const Buffer& source, size_t source_offset) {
  const uint8_t* bytes = source.data() + source_offset;
  if (ComputeBlockChecksum(bytes) != checksum) {
    return PlanWrite(replica, block,
                     checksum == kDeferredBlockChecksum ? core_.superblock.GetDeferredChecksum()
                                                        : core_.superblock.GetUnknownChecksum(),
                     nullptr, 0);
  }
  PlanWrite(replica, block,
            stores_hashes_ ? ComputeBlockHash(bytes, core_.superblock.salt) : checksum, &source,
            source_offset);
}

void FlushRound::PlanWrite(ReplicaRecord& replica, uint64_t block, uint32_t checksum,
                           const Buffer* source, size_t source_offset) {
  const auto logical_index = static_cast<uint32_t>(block / kExtentBlocks);
  const auto index = static_cast<uint16_t>(block % kExtentBlocks);
  MappedExtent& mapped = core_.MapExtent(replica, logical_index);
  std::vector<ChecksumUpdate>& updates = result_.checkpoint.checksum_updates;
  if (!mapped.is_checkpointed) {
    mapped.is_checkpointed = true;
    replica.base.changes.mappings.push_back({logical_index, mapped.extent});
    updates.push_back({mapped.extent, 0, kExtentBlocks, kHoleChecksum});
  }
  if (mapped.write_count == kPreallocationWriteCount - 1 && !replica.is_discarded)
    core_.device.Preallocate(core_.superblock.GetExtentOffset(mapped.extent), kExtentSize);
  if (mapped.write_count < kPreallocationWriteCount) ++mapped.write_count;
  updates.push_back({mapped.extent, index, 1, checksum});
  if (!discarded_extents_.isEmpty()) discarded_extents_.remove(mapped.extent);
  if (source != nullptr && !replica.is_discarded)
    AddBlockWrite(mapped.extent, index, *source, source_offset);
}

void FlushRound::AddBlockWrite(uint32_t extent, uint64_t index, const Buffer& source,
                               size_t source_offset) {
  writer_.AddBlock(core_.superblock.GetExtentOffset(extent) + index * kBlockSize, source,
                   source_offset);
}

void FlushRound::PlanDiscard(ReplicaRecord& replica, BlockRange blocks) {
  VisitExtents(blocks, [&](uint32_t logical_index, uint16_t index, uint16_t count) {
    const MappedExtent* mapped = replica.extents.Find(logical_index);
    if (mapped == nullptr) return;
    // Repeated discards of a whole extent add nothing until it is written again.
    if (discarded_extents_.contains(mapped->extent)) return;
    if (count == kExtentBlocks) discarded_extents_.add(mapped->extent);
    replica.possibly_empty_indexes.push_back(logical_index);
    if (!mapped->is_checkpointed) return;
    result_.checkpoint.checksum_updates.push_back({mapped->extent, index, count, kHoleChecksum});
  });
}

// A changed spill is written whole to new extents. The old ones are freed by the checkpoint.
Task<> FlushRound::PlanSpill(ReplicaWork& work) {
  ReplicaRecord::Base& base = work.replica->base;
  if (!work.unstable_entries.empty()) {
    core_.loop.CountEvent("store.spill");
    co_await checkpointer_.WaitUntilIdle();  // It frees the spill before the last.
  }
  for (const uint32_t extent : base.spill.extents) result_.freed_spill_extents.add(extent);
  base.spill = {.entries = work.unstable_entries};
  if (core_.header.GetFormatVersion() >= kExtensibleFormatVersion)
    base.spill.hashes = work.unstable_hashes;
  uint64_t slot = 0;
  for (const LogEntry& entry : work.unstable_entries) {
    for (size_t offset = 0; offset < entry.payload.size(); offset += kBlockSize, ++slot) {
      if (slot % kExtentBlocks == 0) {
        base.spill.extents.push_back(core_.allocator.Allocate());
        ++core_.spill_extent_count;
      }
      if (work.replica->is_discarded) continue;
      AddBlockWrite(base.spill.extents.back(), slot % kExtentBlocks, entry.payload, offset);
    }
  }
  base.changes.spill = base.spill;
  if (pacer_.CountWork(slot)) co_await pacer_.Yield();
}

void FlushRound::PlanCopies(ReplicaWork& work) {
  ReplicaRecord& replica = *work.replica;
  for (auto& requests = replica.copy_requests; !requests.empty(); requests.pop_front()) {
    BlockCopyRequest& request = requests.front();
    if (request.copier->is_destroyed) continue;
    if (std::max(replica.base.flushed_seq, work.flush_through_seq) < request.copier->base_seq ||
        !core_.CanMapExtents(replica, request.GetWrittenRanges())) {
      break;
    }
    for (const BlockRange& range : request.GetWrittenRanges()) {
      VisitExtents(range, [&](uint32_t logical_index, uint16_t, uint16_t) {
        if (replica.extents.Find(logical_index) != nullptr) return;
        core_.MapExtent(replica, logical_index);
        replica.possibly_empty_indexes.push_back(logical_index);  // Its copies may all be dropped.
      });
    }
    work.copies.push_back(std::move(request));
  }
  for (const BlockCopyRequest& copy : work.copies) {
    const uint32_t* checksum = copy.data.checksums.data();
    size_t offset = 0;
    for (const BlockRange& range : copy.ranges) {
      BlockRange holes{.first = range.first};
      for (uint64_t block = range.first; block < range.GetEnd(); ++block, ++checksum) {
        if (copy.copier->overwritten_blocks.contains(static_cast<uint32_t>(block))) {
          core_.loop.CountEvent("store.copy_dropped");
        } else if (*checksum == kHoleChecksum) {
          if (holes.GetEnd() != block) PlanDiscard(replica, std::exchange(holes, {.first = block}));
          ++holes.count;
        } else {
          PlanCopiedBlock(replica, block, *checksum, copy.data.payload, offset);
        }
        if (*checksum != kHoleChecksum) offset += kBlockSize;
      }
      PlanDiscard(replica, holes);
    }
  }
}

Task<> FlushRound::WriteBlocks() {
  OperationCounter earlier_reads = std::exchange(core_.block_reads, {});
  co_await writer_.SortBlocks();
  co_await earlier_reads.WaitUntilAtMost(0);
  result_.needs_sync = writer_.GetBlockCount() > 0;
  core_.statistics.flushed_bytes += writer_.GetBlockCount() * kBlockSize;
  const std::function on_progress = [this](double fraction) { ReportProgress(fraction); };
  co_await writer_.WriteBlocks(on_progress);
}

Task<> FlushRound::ApplyChecksums() {
  for (std::span updates = result_.checkpoint.checksum_updates; !updates.empty();) {
    const std::span step = updates.first(std::min(kUpdatesPerStep, updates.size()));
    updates = updates.subspan(step.size());
    core_.checksums.ApplyAll(step);
    uint64_t unit_count = 0;
    for (const ChecksumUpdate& update : step) unit_count += update.count > 1 ? 8 : 1;
    if (pacer_.CountWork(unit_count)) co_await pacer_.Yield();
  }
}

Task<> FlushRound::RetireEntries() {
  Prefetcher prefetcher(work_);
  for (const ReplicaWork& work : work_) {
    ReplicaRecord& replica = *work.replica;
    while (replica.flushed_seq < work.flush_through_seq) {
      prefetcher.Advance();
      if (pacer_.CountWork(replica.RetireEntry())) co_await pacer_.Yield();
    }
    replica.ReportDamagedBlocks();
    while (replica.TryFreeEntry(GetRetainedPosition())) {
      if (pacer_.CountWork(1)) co_await pacer_.Yield();
    }
  }
}

uint64_t FlushRound::GetRetainedPosition() const {
  return std::max(core_.journal.GetIntactPosition(), core_.retention.GetStartPosition());
}

Task<> FlushRound::FreeIdleEntries() {
  for (const auto& replica : core_.replicas) {
    while (replica->TryFreeEntry(GetRetainedPosition())) {
      if (pacer_.CountWork(1)) co_await pacer_.Yield();
    }
  }
}

Task<> FlushRound::FreeEmptyExtents(ReplicaRecord& replica) {
  for (const uint32_t logical_index : std::exchange(replica.possibly_empty_indexes, {})) {
    if (pacer_.CountWork(8)) co_await pacer_.Yield();
    const MappedExtent* mapped = replica.extents.Find(logical_index);
    if (mapped == nullptr) continue;
    const bool is_loaded = co_await core_.checksums.Load(mapped->extent);
    const auto is_hole = [](uint32_t checksum) { return checksum == kHoleChecksum; };
    if (!is_loaded || mapped->pending_write_count > 0 ||
        !std::ranges::all_of(*core_.checksums.Find(mapped->extent), is_hole))
      continue;
    if (mapped->is_checkpointed)
      replica.base.changes.mappings.push_back({logical_index, kNoExtent});
    result_.freed_extents.add(mapped->extent);
    replica.extents.Erase(logical_index);
  }
}

void FlushRound::CollectCallbacks(ReplicaWork& work) {
  for (BlockCopyRequest& copy : work.copies) {
    AddCallback([copier = copy.copier, done = std::move(copy.done)]() mutable {
      if (!copier->is_destroyed) done();
    });
  }
  std::erase_if(work.replica->flush_requests, [&](FlushRequest& request) {
    if (request.seq > work.replica->flushed_seq) return false;
    AddCallback(
        [replica = work.replica->shared_from_this(), done = std::move(request.done)]() mutable {
          if (!replica->is_deleted) done();
        });
    return true;
  });
}

}  // namespace walbd
