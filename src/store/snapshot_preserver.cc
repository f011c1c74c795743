#include "store/snapshot_preserver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/checksum.h"
#include "io/concurrency.h"
#include "protocol/block_ranges.h"
#include "store/snapshot_editor.h"
#include "store/snapshot_io.h"

namespace walbd {
namespace {

// Their product bounds the reads in flight, and their buffers at 16 MiB.
constexpr size_t kMaxConcurrentReplicas = 16;
constexpr uint64_t kMaxPendingCopies = 256;
constexpr size_t kMaxUnwrittenEntries = 16384;
constexpr uint64_t kMaxResyncBlocksPerRound = 8192;
// A step before a discard ends after the maximum block count, or after the minimum once its
// deadline has passed. A checksum page counts as several blocks.
constexpr uint64_t kMinDiscardStepBlocks = kExtentBlocks;
constexpr uint64_t kMaxDiscardStepBlocks = 16 * kExtentBlocks;
constexpr uint64_t kBlocksPerPageLoad = 32;
// A round waits for the load of an index up to this size, which takes one read.
constexpr uint64_t kMaxAwaitedIndexEntries = 64 * kIndexPageEntries;

bool CoversExtent(BlockRange blocks, uint32_t logical_index) {
  const uint64_t first = uint64_t{logical_index} * kExtentBlocks;
  return blocks.first <= first && first + kExtentBlocks <= blocks.GetEnd();
}

// Passes over a replica's stable entries, and adds the content that each replaces to the delta that
// is in effect at its seq.
class EntryPreserver {
 public:
  EntryPreserver(StoreCore& core, ReplicaRecord& replica, SnapshotEditor& editor,
                 Roaring& unmapped_extents, ExtentRelocator& relocator)
      : core_(core),
        replica_(replica),
        editor_(editor),
        unmapped_extents_(unmapped_extents),
        relocator_(relocator) {}

  Task<> PreserveThrough(uint64_t last_seq);
  // Preserves what the first copy requests of a resync overwrite, and marks those requests.
  Task<> PreserveForCopies();
  Task<BlockRange> PreserveBeforeDiscard(BlockRange blocks, TimePoint deadline);

 private:
  // Sets `target_` and `overlay_` for the entries that follow the preserved seq.
  Task<> SelectTarget();
  // Whether a new delta can follow `delta`, the open one, and continue its group.
  bool CanAddBoundaryAfter(const DeltaPointer& delta) const {
    // During a resync, the block region is not the log's content.
    return delta != state_.FindResyncDelta() &&
           delta->header.key < MakeBoundaryKey(state_.preserved_seq);
  }
  // Loads the index of the open delta, or starts a new delta.
  Task<> LoadOpenIndex();
  bool IsPreserved(uint32_t block) const {
    return target_->index->GetBlocks().contains(block) ||
           (last_ != target_ && last_->index->GetBlocks().contains(block));
  }
  // Returns the content of `block`, which has not changed since the start of `last_`.
  BlockSource LocateBlock(uint32_t block);
  Task<> LoadChecksums(const Roaring& blocks);
  // Returns those of `blocks` that no peer has supplied, and whose checksum page is not loaded.
  Roaring ListUnlocatedBlocks(const Roaring& blocks) const;
  // Returns those of `blocks` in the extent that are not preserved.
  Roaring ListUnpreservedBlocks(uint32_t logical_index, BlockRange blocks) const;
  Task<> PreserveDiscard(BlockRange blocks);
  // `blocks` are the unpreserved ones of an extent that is discarded whole. Returns the entries
  // with which a delta can adopt it, or none.
  std::vector<PreservedBlock> ListAdoptedEntries(uint32_t logical_index, const Roaring& blocks);
  // Returns false if the blocks of the extent, all of which are discarded, have to be copied.
  bool TryAdoptExtent(uint32_t logical_index, const Roaring& blocks);
  // Returns what the delta needs of `blocks`. A hole changes only if it is in `written_blocks`.
  std::vector<BlockSource> ListSources(const Roaring& blocks, const Roaring& written_blocks);
  Task<> CopyPendingBlocks();

  StoreCore& core_;
  ReplicaRecord& replica_;
  SnapshotEditor& editor_;
  Roaring& unmapped_extents_;
  ExtentRelocator& relocator_;
  SnapshotState& state_ = *replica_.snapshots;
  WorkPacer& pacer_ = core_.flush_pacer;
  DeltaPointer last_;
  DeltaPointer target_;  // It differs from `last_` while that is being merged into it.
  // The unflushed entries before the start of `last_`, whose content the block region lacks.
  DirtyMap::Table overlay_table_{kMiB};
  DirtyMap overlay_{overlay_table_};
  uint64_t overlay_seq_ = replica_.flushed_seq;
  Roaring written_blocks_;    // Not yet copied.
  Roaring discarded_blocks_;  // Likewise. A hole among them does not change.
  uint64_t pending_count_ = 0;
};

Task<> EntryPreserver::PreserveThrough(uint64_t last_seq) {
  while (state_.preserved_seq < last_seq) {
    if (state_.deltas.empty()) {
      state_.preserved_seq = std::min(last_seq, state_.GetFlushLimit());
      if (state_.preserved_seq == last_seq) break;
    }
    const uint64_t seq = state_.preserved_seq + 1;
    const EntryKind kind = replica_.GetEntry(seq).entry.kind;
    const BlockRange blocks = replica_.GetEntry(seq).entry.blocks;
    if (!target_ && blocks.count > 0) co_await SelectTarget();
    if (kind == EntryKind::kSnapshot) {
      co_await CopyPendingBlocks();
      editor_.AddMarker(replica_.GetEntry(seq).entry);
      target_ = nullptr;
    } else if (kind == EntryKind::kZero) {
      co_await PreserveDiscard(blocks);
    } else {
      for (uint64_t block = blocks.first; block < blocks.GetEnd(); ++block) {
        if (!IsPreserved(block) && written_blocks_.addChecked(block)) ++pending_count_;
      }
    }
    state_.preserved_seq = seq;
    if (pending_count_ >= kMaxPendingCopies) co_await CopyPendingBlocks();
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  co_await CopyPendingBlocks();
}

// During a wait, `copy_requests` may grow, or be emptied by the replica's deletion.
Task<> EntryPreserver::PreserveForCopies() {
  uint64_t preserved_count = 0;
  for (size_t index = 0; index < replica_.copy_requests.size(); ++index) {
    const BlockCopyRequest& request = replica_.copy_requests[index];
    if (request.is_preserved || request.copier->is_destroyed) continue;
    const std::vector<uint64_t> blocks = ExpandRanges(request.ranges);
    const BlockChecksums checksums = request.data.checksums;
    if (!target_) co_await SelectTarget();
    for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
      const auto block = static_cast<uint32_t>(blocks[block_index]);
      const bool is_discard = checksums[block_index] == kHoleChecksum;
      if (IsPreserved(block) || (is_discard && LocateBlock(block).entry.checksum == kHoleChecksum))
        continue;
      if (preserved_count++ == kMaxResyncBlocksPerRound || !state_.FindResyncDelta())
        co_return co_await CopyPendingBlocks();
      (is_discard ? discarded_blocks_ : written_blocks_).add(block);
      if (++pending_count_ >= kMaxPendingCopies) co_await CopyPendingBlocks();
    }
    if (index < replica_.copy_requests.size()) replica_.copy_requests[index].is_preserved = true;
    if (pacer_.CountWork(blocks.size())) co_await pacer_.Yield();
  }
  co_await CopyPendingBlocks();
}

// A new delta may repeat blocks of the one before it, whose entries take precedence. The merger
// joins the two later, and loads the index outside the rounds.
Task<> EntryPreserver::LoadOpenIndex() {
  const DeltaPointer last = state_.GetOpenDelta();
  if (last->index) co_return;
  const bool can_add_boundary = CanAddBoundaryAfter(last);
  // Each entry was charged as if no block were preserved. TryReserve proves a recovery's estimate.
  if (can_add_boundary && last->header.entry_count > kMaxAwaitedIndexEntries &&
      state_.reserve.TryReserve(core_.region, 1)) {
    core_.loop.CountEvent("store.snapshot_index_skipped");
    co_return editor_.AddBoundary();
  }
  Status loaded = co_await LoadSnapshotIndex(core_, last);
  const auto is_damaged = [&loaded] {
    return !loaded && loaded.error().code == ErrorCode::kCorruption;
  };
  for (ReadRetrier retrier(core_, replica_, *last);
       !can_add_boundary && !loaded && !is_damaged();) {
    const Roaring no_blocks;
    const bool may_retry = co_await retrier.WaitForRetry(no_blocks);
    if (!may_retry) {
      editor_.MarkIncomplete(last->header.key);
      break;
    }
    loaded = co_await LoadSnapshotIndex(core_, last);
  }
  if (loaded) co_return;
  if (is_damaged() || last->header.key == MakeBoundaryKey(state_.preserved_seq))
    editor_.DropDamagedDelta(last);
  editor_.AddBoundary();
}

Task<> EntryPreserver::SelectTarget() {
  state_.supplied_blocks.clear();
  state_.awaited_snapshot_id = 0;
  co_await LoadOpenIndex();
  last_ = state_.GetOpenDelta();
  WALBD_CHECK(last_->index != nullptr);
  target_ = state_.IsMergeValid() && state_.merge->source == last_ ? state_.merge->target : last_;
  while (overlay_seq_ < last_->GetSeq()) {
    overlay_.Add(replica_.GetEntry(++overlay_seq_).entry, [](uint64_t) {});
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
}

BlockSource EntryPreserver::LocateBlock(uint32_t block) {
  const uint64_t seq = overlay_.Find(block);
  if (seq == 0) {
    const auto supplied = state_.supplied_blocks.find(block);
    if (supplied != state_.supplied_blocks.end()) return supplied->second;
    return {LocateRegionBlock(core_, replica_, block)};
  }
  const StoredEntry& stored = replica_.GetEntry(seq);
  if (stored.entry.kind == EntryKind::kZero) return {{.block = block}};
  // A damaged payload fails its hash in the delta too.
  const size_t index = block - stored.entry.blocks.first;
  const uint32_t hash = stored.hashes[index];
  return {{block, hash == kUnknownBlockHash ? core_.superblock.GetUnknownChecksum() : hash},
          stored.entry.payload.Slice(index * kBlockSize, kBlockSize)};
}

Roaring EntryPreserver::ListUnlocatedBlocks(const Roaring& blocks) const {
  Roaring unlocated;
  for (const uint32_t block : blocks) {
    const MappedExtent* mapped = replica_.extents.Find(block / kExtentBlocks);
    if (mapped != nullptr && core_.region.GetChecksums().Find(mapped->extent) == nullptr &&
        !state_.supplied_blocks.contains(block)) {
      unlocated.add(block);
    }
  }
  return unlocated;
}

Task<> EntryPreserver::LoadChecksums(const Roaring& blocks) {
  const bool are_loaded = co_await LoadRegionChecksums(core_, replica_, blocks);
  if (are_loaded) co_return;
  ReadRetrier retrier(core_, replica_, *target_);
  for (Roaring unlocated = ListUnlocatedBlocks(blocks); !unlocated.isEmpty();
       unlocated = ListUnlocatedBlocks(blocks)) {
    const bool may_retry = co_await retrier.WaitForRetry(unlocated);
    if (!may_retry) co_return;
    co_await LoadRegionChecksums(core_, replica_, unlocated);
  }
}

Roaring EntryPreserver::ListUnpreservedBlocks(uint32_t logical_index, BlockRange blocks) const {
  const uint64_t first = uint64_t{logical_index} * kExtentBlocks;
  Roaring unpreserved;
  for (uint64_t block = std::max(blocks.first, first);
       block < std::min(blocks.GetEnd(), first + kExtentBlocks); ++block) {
    if (!IsPreserved(block)) unpreserved.add(block);
  }
  return unpreserved;
}

Task<> EntryPreserver::PreserveDiscard(BlockRange blocks) {
  const ExtentMap& extents = replica_.extents;
  for (auto index = extents.FindNextIndex(GetFirstExtentIndex(blocks));
       index && *index < GetEndExtentIndex(blocks); index = extents.FindNextIndex(*index + 1)) {
    const Roaring unpreserved = ListUnpreservedBlocks(*index, blocks);
    if (pacer_.CountWork(std::min(blocks.count, kExtentBlocks))) co_await pacer_.Yield();
    if (CoversExtent(blocks, *index)) {
      co_await LoadChecksums(unpreserved);
      if (TryAdoptExtent(*index, unpreserved)) {
        co_await editor_.WriteIndexes(kMaxUnwrittenEntries);
        continue;
      }
    }
    discarded_blocks_ |= unpreserved;
    pending_count_ += unpreserved.cardinality();
    if (pending_count_ >= kMaxPendingCopies) co_await CopyPendingBlocks();
  }
}

Task<BlockRange> EntryPreserver::PreserveBeforeDiscard(BlockRange blocks, TimePoint deadline) {
  co_await SelectTarget();
  const ExtentMap& extents = replica_.extents;
  uint64_t step_block_count = 0;
  for (auto index = extents.FindNextIndex(GetFirstExtentIndex(blocks));
       index && *index < GetEndExtentIndex(blocks); index = extents.FindNextIndex(*index + 1)) {
    if (step_block_count >=
        (core_.loop.GetTime() < deadline ? kMaxDiscardStepBlocks : kMinDiscardStepBlocks)) {
      const uint64_t first = uint64_t{*index} * kExtentBlocks;
      co_return BlockRange{first, static_cast<uint32_t>(blocks.GetEnd() - first)};
    }
    if (core_.region.GetChecksums().Find(extents.Find(*index)->extent) == nullptr)
      step_block_count += kBlocksPerPageLoad;
    const Roaring unpreserved = ListUnpreservedBlocks(*index, blocks);
    if (pacer_.CountWork(kExtentBlocks)) co_await pacer_.Yield();
    const bool are_loaded = co_await LoadRegionChecksums(core_, replica_, unpreserved);
    if (!are_loaded ||
        (CoversExtent(blocks, *index) && !ListAdoptedEntries(*index, unpreserved).empty()))
      continue;
    std::vector<BlockSource> sources = ListSources(unpreserved, {});
    step_block_count += sources.size();
    // Like a merge, it takes no extent of the admitted entries, and fails after a read error. The
    // discard's round then preserves the blocks.
    std::ignore =
        co_await editor_.CopyBlocks(target_, std::move(sources), SnapshotEditor::Purpose::kMerge);
  }
  co_return BlockRange();
}

std::vector<PreservedBlock> EntryPreserver::ListAdoptedEntries(uint32_t logical_index,
                                                               const Roaring& blocks) {
  const MappedExtent& mapped = *replica_.extents.Find(logical_index);
  // A block that a peer has supplied is not located in the extent.
  if (mapped.pending_write_count > 0 || !mapped.is_checkpointed || !state_.supplied_blocks.empty())
    return {};
  std::vector<PreservedBlock> entries;
  for (const uint32_t block : blocks) {
    const PreservedBlock entry = LocateBlock(block).entry;
    if (entry.HasData()) entries.push_back(entry);
  }
  if (entries.size() < SnapshotEditor::kMinAdoptedBlocks) return {};
  return entries;
}

// The dirty map hides the extent from reads until the discard is flushed, also after a crash.
bool EntryPreserver::TryAdoptExtent(uint32_t logical_index, const Roaring& blocks) {
  const MappedExtent& mapped = *replica_.extents.Find(logical_index);
  const std::vector<PreservedBlock> entries = ListAdoptedEntries(logical_index, blocks);
  if (entries.empty() || !editor_.AdoptExtent(target_, mapped.extent, entries,
                                              SnapshotEditor::Purpose::kPreservation)) {
    return false;
  }
  core_.loop.CountEvent("store.snapshot_extent_adopted");
  unmapped_extents_.add(mapped.extent);
  replica_.extents.Erase(logical_index);
  replica_.base.changes.mappings.push_back({logical_index, kNoExtent});
  return true;
}

std::vector<BlockSource> EntryPreserver::ListSources(const Roaring& blocks,
                                                     const Roaring& written_blocks) {
  std::vector<BlockSource> sources;
  for (const uint32_t block : blocks) {
    if (IsPreserved(block)) continue;  // Its extent was adopted.
    BlockSource source = LocateBlock(block);
    if (source.entry.checksum != kHoleChecksum || written_blocks.contains(block))
      sources.push_back(std::move(source));
  }
  return sources;
}

Task<> EntryPreserver::CopyPendingBlocks() {
  if (std::exchange(pending_count_, 0) == 0) co_return;
  const Roaring written_blocks = std::exchange(written_blocks_, Roaring());
  const Roaring blocks = written_blocks | std::exchange(discarded_blocks_, Roaring());
  co_await LoadChecksums(blocks);
  std::vector<BlockSource> sources = ListSources(blocks, written_blocks);
  const uint64_t block_count = sources.size();
  const bool has_space = co_await editor_.CopyBlocks(target_, std::move(sources),
                                                     SnapshotEditor::Purpose::kPreservation);
  if (Roaring unreadable = editor_.TakeUnreadableBlocks(); has_space && !unreadable.isEmpty())
    co_await relocator_.Relocate(editor_, replica_, target_, std::move(unreadable), blocks);
  if (!has_space) {
    // Admission has reserved the space, unless a delta was lost or replaced since.
    core_.loop.CountEvent("store.snapshot_out_of_space");
    spdlog::error(
        "replica {:016x} has no space to preserve {} blocks; its snapshots are incomplete",
        replica_.id, block_count);
    editor_.MarkIncomplete(target_->header.key);
    last_ = target_ = state_.GetOpenDelta();
  }
  co_await editor_.WriteIndexes(kMaxUnwrittenEntries);
  if (pacer_.CountWork(2 * block_count)) co_await pacer_.Yield();
}

}  // namespace

Task<BlockRange> PreserveBeforeDiscard(SnapshotEditor& editor, ReplicaRecord& replica,
                                       BlockRange blocks, TimePoint deadline) {
  SnapshotState& state = editor.GetState();
  if (state.deltas.empty() || replica.is_deleted) co_return BlockRange();
  // Both stay empty, because the step changes no extent of the replica.
  Roaring unmapped_extents;
  std::vector<ChecksumUpdate> checksum_updates;
  ExtentRelocator relocator(editor.GetCore(), checksum_updates, unmapped_extents);
  EntryPreserver preserver(editor.GetCore(), replica, editor, unmapped_extents, relocator);
  co_return co_await preserver.PreserveBeforeDiscard(blocks, deadline);
}

void SnapshotPreserver::AddReplica(ReplicaRecord& replica, uint64_t last_seq) {
  const auto [position, is_new] = replica_indexes_.try_emplace(&replica, replicas_.size());
  if (is_new) replicas_.push_back({&replica});
  if (last_seq != 0) replicas_[position->second].last_seq = last_seq;
}

Task<> SnapshotPreserver::RunStep(ReplicaStep step) {
  ReplicaRecord& replica = *step.replica;
  SnapshotState& state = *replica.snapshots;
  const std::vector<LogEntry>& spill = replica.base.spill.entries;
  const uint64_t passed_seq = std::max(
      {step.last_seq, replica.base.flushed_seq, spill.empty() ? 0 : spill.back().position.seq});
  const uint64_t last_seq = std::min(passed_seq, replica.stable_seq);
  const MarkerPosition initial_marker = state.last_marker;
  SnapshotEditor editor(core_, replica, freed_extents_);
  state.preserved_seq = std::max(state.preserved_seq, replica.base.flushed_seq);
  editor.DropUnloggedDeltas();
  if (replica.is_discarded) state.preserved_seq = std::max(state.preserved_seq, last_seq);
  if (state.preserved_seq < replica.reset_seq && replica.reset_seq <= passed_seq) {
    state.preserved_seq = replica.reset_seq;
    // The log has a gap, and an unprepared resync overwrites blocks without preserving them.
    if (!state.FindResyncDelta()) {
      editor.AddBoundary();
      editor.MarkIncomplete(MakeBoundaryKey(replica.reset_seq));
    }
  }
  // Every entry before a reset has been flushed. Until the flusher reaches the reset, `passed_seq`
  // can still count spilled entries that were truncated.
  if (state.preserved_seq >= replica.reset_seq && state.preserved_seq < last_seq) {
    EntryPreserver preserver(core_, replica, editor, unmapped_extents_, relocator_);
    co_await preserver.PreserveThrough(last_seq);
  }
  if (state.FindResyncDelta() && replica.IsBaseCurrent() && !replica.copy_requests.empty()) {
    EntryPreserver preserver(core_, replica, editor, unmapped_extents_, relocator_);
    co_await preserver.PreserveForCopies();
  }
  state.supplied_blocks.clear();
  state.awaited_snapshot_id = 0;
  while (!state.marker_seqs.empty() && state.marker_seqs.front() <= replica.flushed_seq)
    state.marker_seqs.pop_front();
  state.reserve.Settle(core_.region, state.preserved_seq, !state.deltas.empty());
  for (size_t count = replica.IsBaseCurrent() ? state.edits.size() : 0;
       count > 0 && !state.edits.empty(); --count) {
    SnapshotEdit edit = std::move(state.edits.front());
    state.edits.pop_front();
    Status status = co_await edit.apply(editor);
    result_.callbacks.emplace_back(
        [done = std::move(edit.done), status = std::move(status)]() mutable { done(status); });
    state.reserve.Settle(core_.region, state.preserved_seq, !state.deltas.empty());
  }
  std::optional<SnapshotCheckpoint> changes = co_await editor.Finish();
  if (!changes) co_return;
  has_changes_ = true;
  has_new_reservation_ |= !changes->removed_keys.empty() || changes->last_marker != initial_marker;
  replica.base.changes.snapshots = std::move(changes);
  // A replica that the round creates has no blocks yet. The round's checkpoint lists it.
  if (replica.base.exists) result_.changed_replicas.push_back(&replica);
  if (state.on_deltas_changed) state.on_deltas_changed();
}

Task<Roaring> SnapshotPreserver::Run() {
  const IndexedTask run_step = [this](size_t index) { return RunStep(replicas_[index]); };
  co_await RunConcurrently(core_.loop, replicas_.size(), kMaxConcurrentReplicas, run_step);
  if (has_changes_ || !result_.callbacks.empty()) {
    result_.needs_sync = has_changes_;
    co_await checkpointer_.Add(std::move(result_));
    co_await checkpointer_.WaitUntilIdle();
  }
  for (const uint32_t extent : unmapped_extents_) core_.region.GetChecksums().Remove(extent);
  if (has_new_reservation_) core_.PublishReservation();
  co_return std::move(freed_extents_);
}

}  // namespace walbd
