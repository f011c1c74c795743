#include "store/flush_round.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/checksum.h"

namespace walbd {
namespace {

// The work between two yields grows with the appends of one loop iteration. A fixed amount lets the
// flusher fall behind a saturated thread, and its data then leaves the processor's cache.
constexpr uint64_t kWorkPerYield = 1024;
constexpr uint64_t kWorkPerAppendedBlock = 8;
constexpr uint64_t kMaxWorkPerYield = 8192;
constexpr uint64_t kMaxWriteSize = 512 * kKiB;
// Bounds how long a journal write can queue behind the flusher in the device.
constexpr uint64_t kMaxWritingBytes = 4 * kMiB;

}  // namespace

void FlushRound::AddBatch(const Batch& batch) {
  AdvanceJournalState(batch, core_.flushed_state);
  for (const Batch::Touch& touch : batch.touches) AddReplica(*touch.replica);
  for (const auto& [replica, record] : batch.controls) {
    if (record.kind == RecordKind::kDelete) {
      RemoveReplica(*replica);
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
  if (!std::exchange(replica.is_in_round, true)) work_.push_back({replica.shared_from_this()});
}

// A deleted replica is flushed like any other until here: a crash could still bring it back.
void FlushRound::RemoveReplica(ReplicaRecord& replica) {
  for (const auto& [logical_index, mapped] : replica.extents)
    result_.freed_extents.push_back(mapped.extent);
  for (const uint32_t extent : replica.base.spill.extents) result_.freed_extents.push_back(extent);
  result_.freed_spill_extent_count += replica.base.spill.extents.size();
  replica.base.exists = false;
  ++core_.removed_replica_count;
  ++result_.removed_replica_count;
  result_.checkpoint.deleted_replica_ids.push_back(replica.id);
  if (replica.on_deleted) AddCallback(std::move(replica.on_deleted));
  core_.replicas.remove(replica.shared_from_this());
}

bool FlushRound::CountWork(uint64_t unit_count) {
  unyielded_work_ += unit_count;
  const uint64_t appended_count = core_.statistics.appended_blocks - appended_blocks_at_yield_;
  if (unyielded_work_ <
      kWorkPerYield + std::min(kWorkPerAppendedBlock * appended_count, kMaxWorkPerYield))
    return false;
  unyielded_work_ = 0;
  appended_blocks_at_yield_ = core_.statistics.appended_blocks;
  return true;
}

Task<> FlushRound::Run() {
  for (ReplicaWork& work : work_) work.replica->is_in_round = false;
  std::erase_if(work_, [](const ReplicaWork& work) { return !work.replica->base.exists; });
  for (ReplicaWork& work : work_) SelectEntries(work);
  for (ReplicaWork& work : work_) {
    co_await PlanEntries(work);
    co_await PlanSpill(work);
    PlanCopies(work);
  }
  OperationCounter earlier_reads = std::exchange(core_.block_reads, {});
  co_await earlier_reads.WaitUntilAtMost(0);
  co_await WriteBlocks();
  for (const ChecksumUpdate& update : result_.checkpoint.checksum_updates) {
    core_.checksums.Apply(update);
    if (CountWork(1)) co_await Sleep(core_.loop, Duration::zero());
  }
  for (ReplicaWork& work : work_) {
    co_await RetireEntries(work);
    co_await FreeEmptyExtents(*work.replica);
    CollectCallbacks(work);
    result_.changed_replicas.push_back(work.replica.get());
  }
  for (const auto& replica : core_.replicas)
    replica->FreeEntries(core_.journal.GetIntactPosition());
  ReportProgress(1);
  checkpointer_.Add(std::move(result_));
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
  for (uint64_t seq = work.flush_through_seq + 1; seq <= last_seq; ++seq) {
    work.unstable_entries.push_back(replica.GetEntry(seq).entry);
  }
  // A later truncation dropped lower seqs.
  for (const auto& tail : replica.truncated_tails | std::views::reverse) {
    for (const StoredEntry& stored : tail) {
      if (is_passed(stored)) work.unstable_entries.push_back(stored.entry);
    }
  }
  // After a ResetLog, the log continues beyond the flusher's position.
  if (work.flush_through_seq <= replica.flushed_seq) work.flush_through_seq = 0;
}

Task<> FlushRound::PlanEntries(ReplicaWork& work) {
  ReplicaRecord& replica = *work.replica;
  for (uint64_t seq = replica.flushed_seq + 1; seq <= work.flush_through_seq; ++seq) {
    const LogEntry& entry = replica.GetEntry(seq).entry;
    cost_ += entry.GetCost();
    if (entry.kind == EntryKind::kZero) PlanDiscard(replica, entry.blocks);
    for (size_t index = 0; index < entry.checksums.size(); ++index) {
      // Recovery also knows a newer stable version, so this one is never needed.
      const uint64_t newest_seq = replica.dirty_map.Find(entry.blocks.first + index);
      if (newest_seq > seq && newest_seq <= replica.stable_seq) continue;
      PlanWrite(replica, entry.blocks.first + index, entry.checksums[index], entry.payload,
                index * kBlockSize);
    }
    if (CountWork(entry.GetCost())) co_await Sleep(core_.loop, Duration::zero());
  }
}

void FlushRound::PlanWrite(ReplicaRecord& replica, uint64_t block, uint32_t checksum,
                           const Buffer& source, size_t source_offset) {
  const auto logical_index = static_cast<uint32_t>(block / kExtentBlocks);
  const auto index = static_cast<uint16_t>(block % kExtentBlocks);
  MappedExtent& mapped = core_.MapExtent(replica, logical_index);
  std::vector<ChecksumUpdate>& updates = result_.checkpoint.checksum_updates;
  if (!std::exchange(mapped.is_checkpointed, true)) {
    replica.base.changes.mappings.push_back({logical_index, mapped.extent});
    updates.push_back({mapped.extent, 0, kExtentBlocks, kHoleChecksum});
  }
  updates.push_back({mapped.extent, index, 1, checksum});
  discarded_extents_.erase(mapped.extent);
  AddBlockWrite(mapped.extent, index, source, source_offset);
}

void FlushRound::AddBlockWrite(uint32_t extent, uint64_t index, const Buffer& source,
                               size_t source_offset) {
  writes_.push_back({.offset = core_.superblock.GetExtentOffset(extent) + index * kBlockSize,
                     .order = static_cast<uint32_t>(writes_.size()),
                     .source_offset = static_cast<uint32_t>(source_offset),
                     .source = &source});
}

void FlushRound::PlanDiscard(ReplicaRecord& replica, BlockRange blocks) {
  VisitExtents(blocks, [&](uint32_t logical_index, uint16_t index, uint16_t count) {
    const auto mapped = replica.extents.find(logical_index);
    if (mapped == replica.extents.end()) return;
    // Repeated discards of a whole extent add nothing until it is written again.
    if (discarded_extents_.contains(mapped->second.extent)) return;
    if (count == kExtentBlocks) discarded_extents_.insert(mapped->second.extent);
    replica.possibly_empty_indexes.push_back(logical_index);
    if (!mapped->second.is_checkpointed) return;
    result_.checkpoint.checksum_updates.push_back(
        {mapped->second.extent, index, count, kHoleChecksum});
  });
}

// A changed spill is written whole to new extents. The old ones are freed by the checkpoint.
Task<> FlushRound::PlanSpill(ReplicaWork& work) {
  ReplicaRecord::Base& base = work.replica->base;
  if (std::ranges::equal(work.unstable_entries, base.spill.entries, {}, &LogEntry::position,
                         &LogEntry::position)) {
    co_return;
  }
  if (!work.unstable_entries.empty()) {
    core_.loop.CountEvent("store.spill");
    co_await checkpointer_.WaitUntilIdle();  // It frees the spill before the last.
  }
  for (const uint32_t extent : base.spill.extents) result_.freed_extents.push_back(extent);
  result_.freed_spill_extent_count += base.spill.extents.size();
  base.spill = {.entries = work.unstable_entries};
  uint64_t slot = 0;
  for (const LogEntry& entry : work.unstable_entries) {
    for (size_t offset = 0; offset < entry.payload.size(); offset += kBlockSize, ++slot) {
      if (slot % kExtentBlocks == 0) {
        base.spill.extents.push_back(core_.allocator.Allocate());
        ++core_.spill_extent_count;
      }
      AddBlockWrite(base.spill.extents.back(), slot % kExtentBlocks, entry.payload, offset);
    }
  }
  base.changes.spill = base.spill;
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
        if (replica.extents.contains(logical_index)) return;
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
      for (uint64_t block = range.first; block < range.GetEnd(); ++block, ++checksum) {
        if (copy.copier->overwritten_blocks.contains(static_cast<uint32_t>(block))) {
          core_.loop.CountEvent("store.copy_dropped");
        } else if (*checksum == kHoleChecksum) {
          PlanDiscard(replica, {block, 1});
        } else {
          PlanWrite(replica, block, *checksum, copy.data.payload, offset);
        }
        if (*checksum != kHoleChecksum) offset += kBlockSize;
      }
    }
  }
}

Task<> FlushRound::WriteBlocks() {
  std::ranges::sort(writes_, [](const BlockWrite& left, const BlockWrite& right) {
    return std::tie(left.offset, right.order) < std::tie(right.offset, left.order);
  });
  const auto superseded = std::ranges::unique(writes_, {}, &BlockWrite::offset);
  writes_.erase(superseded.begin(), superseded.end());
  result_.needs_sync = !writes_.empty();
  core_.statistics.flushed_bytes += writes_.size() * kBlockSize;
  OperationCounter flushers;
  for (size_t first = 0, end = 0; first < writes_.size(); first = end) {
    BufferList data;
    for (size_t run = first;
         end < writes_.size() && (end - first) * kBlockSize < kMaxWriteSize &&
         writes_[end].offset == writes_[first].offset + (end - first) * kBlockSize;
         ++end) {
      const BlockWrite& start = writes_[run];
      const size_t run_size = (end - run) * kBlockSize;
      if (end > run && writes_[end].source == start.source &&
          writes_[end].source_offset == start.source_offset + run_size) {
        data.back() = start.source->Slice(start.source_offset, run_size + kBlockSize);
      } else {
        run = end;
        data.push_back(writes_[end].source->Slice(writes_[end].source_offset, kBlockSize));
      }
    }
    const size_t limit =
        std::min<size_t>(flusher_count_, kMaxWritingBytes / ((end - first) * kBlockSize));
    // Refilling a quarter at a time keeps the queue deep at a fraction of the resumptions.
    if (flushers.GetCount() >= limit) {
      co_await flushers.WaitUntilAtMost(limit * 3 / 4);
      const size_t writing_count = std::min(first, flushers.GetCount() * (end - first));
      ReportProgress(static_cast<double>(first - writing_count) /
                     static_cast<double>(writes_.size()));
    }
    core_.device.Write(writes_[first].offset, std::move(data), Device::Durability::kAfterSync,
                       flushers.Start());
  }
  co_await flushers.WaitUntilAtMost(0);
}

Task<> FlushRound::RetireEntries(ReplicaWork& work) {
  ReplicaRecord& replica = *work.replica;
  while (replica.flushed_seq < work.flush_through_seq) {
    StoredEntry& stored = replica.GetEntry(replica.flushed_seq + 1);
    LogEntry& entry = stored.entry;
    for (size_t index = 0; stored.has_damage && index < entry.checksums.size(); ++index) {
      const uint64_t block = entry.blocks.first + index;
      if (replica.dirty_map.Find(block) == entry.position.seq &&
          ComputeBlockChecksum(entry.payload.data() + index * kBlockSize) !=
              entry.checksums[index]) {
        replica.damaged_blocks.push_back(block);
      }
    }
    replica.dirty_map.Remove(entry);
    replica.ReleaseExtents(entry);
    replica.RecordChange(entry);
    if (entry.kind == EntryKind::kEpochStart) replica.base.flushed_epoch = MakeEpochRecord(entry);
    entry.payload = Buffer();
    replica.base.flushed_seq = ++replica.flushed_seq;
    if (CountWork(entry.GetCost())) co_await Sleep(core_.loop, Duration::zero());
  }
  replica.ReportDamagedBlocks();
}

Task<> FlushRound::FreeEmptyExtents(ReplicaRecord& replica) {
  for (const uint32_t logical_index : std::exchange(replica.possibly_empty_indexes, {})) {
    if (CountWork(1)) co_await Sleep(core_.loop, Duration::zero());
    if (!replica.extents.contains(logical_index)) continue;
    const uint32_t extent = replica.extents.at(logical_index).extent;
    co_await core_.checksums.Load(extent);
    const MappedExtent mapped = replica.extents.at(logical_index);
    const auto is_hole = [](uint32_t checksum) { return checksum == kHoleChecksum; };
    if (mapped.pending_write_count > 0 ||
        !std::ranges::all_of(*core_.checksums.Find(extent), is_hole))
      continue;
    if (mapped.is_checkpointed) replica.base.changes.mappings.push_back({logical_index, kNoExtent});
    replica.extents.erase(logical_index);
    result_.freed_extents.push_back(extent);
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
    AddCallback([replica = work.replica, done = std::move(request.done)]() mutable {
      if (!replica->is_deleted) done();
    });
    return true;
  });
}

}  // namespace walbd
