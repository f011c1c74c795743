#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "store/snapshot_state.h"
#include "store/store_core.h"

namespace walbd {

// Changes the deltas of one replica before a flush round, and collects the changes for the
// checkpoint that follows. It keeps the invariants of snapshot_state.h.
class SnapshotEditor {
 public:
  using Purpose = SnapshotReserve::Purpose;

  // A delta takes over an extent with at least this many of its blocks, and copies fewer.
  static constexpr uint32_t kMinAdoptedBlocks = kExtentBlocks * 3 / 4;

  // `freed_extents` receives those that are free after the checkpoint.
  SnapshotEditor(StoreCore& core, ReplicaRecord& replica, Roaring& freed_extents)
      : core_(core), replica_(replica), freed_extents_(freed_extents) {}

  StoreCore& GetCore() { return core_; }
  SnapshotState& GetState() { return state_; }

  // Starts a snapshot, unless `marker` is repeated.
  void AddMarker(const LogEntry& marker);
  // Starts a delta without a snapshot at the preserved seq, if there is none.
  void AddBoundary();
  // The group that contains `key` lacks blocks.
  void MarkIncomplete(DeltaKey key);
  // Removes the deltas that start after the preserved seq, whose markers the journal has lost.
  void DropUnloggedDeltas();
  // The index of `delta` is lost.
  void DropDamagedDelta(const DeltaPointer& delta);
  // See SnapshotSet for these seven.
  void DeleteSnapshot(uint64_t snapshot_id);
  void PrepareResync();
  void AddMissingSnapshot(const SnapshotInfo& snapshot);
  void DropLostIndexes(uint64_t snapshot_id);
  void DropBlocks(uint64_t snapshot_id);
  void StartImport(uint64_t trusted_seq, const SnapshotList& source_list);
  void MarkComplete(const DeltaPointer& delta);

  // These three need the index of `delta`. They fail, and change nothing, if space is lacking.

  // Copies `sources` to the open extent of `delta`. A damaged block keeps its checksum. For
  // Purpose::kMerge it also returns false if a block is unreadable, and otherwise uses ReadRetrier.
  Task<bool> CopyBlocks(DeltaPointer delta, std::vector<BlockSource> sources, Purpose purpose);
  // Makes `extent`, which has the data of `entries`, one of `delta`. Its owner must then drop it.
  bool AdoptExtent(const DeltaPointer& delta, uint32_t extent,
                   std::span<const PreservedBlock> entries, Purpose purpose);
  // The same, and returns a spare extent in exchange.
  std::optional<uint32_t> ExchangeExtent(const DeltaPointer& delta, uint32_t extent,
                                         std::span<const PreservedBlock> entries);
  // Returns the blocks that CopyBlocks has added as damaged since the last call, because they
  // stayed unreadable.
  Roaring TakeUnreadableBlocks() { return std::exchange(unreadable_blocks_, {}); }

  // Another delta has adopted `extent`, or else `is_freed`.
  void RemoveExtent(const DeltaPointer& delta, uint32_t extent, bool is_freed);
  void RemoveDelta(DeltaKey key);
  // Writes the index entries that are only in memory, if a delta has `min_entry_count` of them.
  Task<> WriteIndexes(size_t min_entry_count = 1);
  // Returns nullopt if nothing has changed.
  Task<std::optional<SnapshotCheckpoint>> Finish();

 private:
  struct ChangedDelta {
    DeltaCheckpoint checkpoint;
    size_t unwritten_count = 0;  // Of the entries of its index.
  };

  ChangedDelta& RecordChange(const SnapshotDelta& delta) { return changes_[delta.header.key]; }
  // Replaces any delta with the key of `header` by an empty one.
  void InsertDelta(const DeltaHeader& header);
  // Inserts the snapshot of `header` as incomplete and covered.
  void InsertEmptySnapshot(DeltaHeader header);
  // Returns the extents for `entry_count` more entries and `slot_count` more blocks, data first.
  std::optional<std::vector<uint32_t>> AllocateExtents(const SnapshotDelta& delta,
                                                       uint64_t entry_count, uint64_t slot_count,
                                                       Purpose purpose);
  // Sets `payload` to the data of `sources` that have any. Returns the unreadable blocks.
  Task<Roaring> ReadSources(std::span<const BlockSource> sources, Buffer& payload);
  // Replaces the `unreadable` blocks of `sources` by their content, or else by damaged blocks.
  Task<> RecoverSources(const SnapshotDelta& delta, std::span<BlockSource> sources,
                        Roaring unreadable);
  void AddDataExtent(SnapshotDelta& delta, uint32_t extent);
  void AddEntries(SnapshotDelta& delta, std::span<const PreservedBlock> entries,
                  std::span<const uint32_t> index_extents);

  StoreCore& core_;
  ReplicaRecord& replica_;
  SnapshotState& state_ = *replica_.snapshots;
  Roaring& freed_extents_;
  std::map<DeltaKey, ChangedDelta> changes_;
  std::vector<DeltaKey> removed_keys_;
  Roaring unreadable_blocks_;
  const MarkerPosition initial_marker_ = state_.last_marker;
  const DeltaKey initial_resync_base_key_ = state_.resync_base_key;
};

}  // namespace walbd
