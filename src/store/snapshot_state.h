#pragma once

// The snapshots of one replica, in memory (journal/snapshots.md).
//
// - A block of a snapshot is in the first delta, from the snapshot's own on, that has an entry for
//   it. If none has, it is in the block region and has not changed since.
// - A snapshot's *group* is its delta and the following ones that have no snapshot. In a complete
//   group, each block that changed before the next snapshot has an entry.
// - The delta of an incomplete snapshot has only correct entries, and is never the *open* delta,
//   which takes the preserved blocks. That is the last one, except during a resync.
// - The entries of the log up to `preserved_seq` have been preserved for. Only those are flushed.
// - Only the flusher changes the deltas, through a SnapshotEditor, and it overwrites no block until
//   a checkpoint has the change.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "store/snapshot_index.h"
#include "store/snapshot_reserve.h"

namespace walbd {

class SnapshotEditor;

// A block to add to a delta. Its data is `content`, or else at the location in `entry`.
struct BlockSource {
  PreservedBlock entry;
  Buffer content;
};

// Pages of an index whose last read has failed, on a device that reads other blocks.
struct IndexFault {
  uint64_t first_page = 0;
  uint64_t end_page = 0;
  TimePoint start_time;
  bool is_damaged = false;  // A page has failed its checksum. Otherwise one is unreadable.
};

struct SnapshotDelta {
  bool HasSnapshot() const { return header.snapshot_id != 0; }
  uint64_t GetSeq() const { return GetDeltaSeq(header.key); }
  uint64_t CountExtents() const { return index_extents.size() + data_extents.cardinality(); }

  DeltaHeader header;
  std::vector<uint32_t> index_extents;
  Roaring data_extents;
  std::unique_ptr<SnapshotIndex> index;  // Null until LoadSnapshotIndex.
  std::optional<IndexFault> index_fault;
};

using DeltaPointer = std::shared_ptr<SnapshotDelta>;
using DeltaList = std::vector<DeltaPointer>;

using SnapshotEditFunction = std::function<Task<Status>(SnapshotEditor&)>;

// A change for the flusher to make. `done` runs when it is durable.
struct SnapshotEdit {
  SnapshotEditFunction apply;
  Callback<Status> done;
};

// Moves the blocks of a delta without a snapshot to the delta before it. Both have their indexes.
struct DeltaMerge {
  DeltaPointer target;
  DeltaPointer source;
  uint64_t source_entry_count = 0;
};

struct SnapshotState {
  // Returns null for an unknown id.
  DeltaPointer FindSnapshot(uint64_t snapshot_id) const;
  // False if `delta` has been removed or replaced.
  bool Contains(const DeltaPointer& delta) const;
  // Returns the last delta with a snapshot whose key is at most `key`, or null.
  DeltaPointer FindGroupHead(DeltaKey key) const;
  // Returns the delta that preserves what a resync overwrites, or null.
  DeltaPointer FindResyncDelta() const;
  // Returns the delta that takes the preserved blocks. `deltas` is not empty.
  DeltaPointer GetOpenDelta() const;
  // Returns the deltas that a read of the snapshot searches, in order.
  Result<DeltaList> ListReadDeltas(uint64_t snapshot_id, uint64_t flushed_seq) const;
  SnapshotList ListSnapshots(uint64_t flushed_seq) const;
  size_t CountSnapshots() const;

  // Returns the first pair that may be merged. Their indexes may not be loaded.
  std::optional<DeltaMerge> FindMerge() const;
  // Whether `merge` is set, and nothing has changed its deltas that would invalidate its plan.
  bool IsMergeValid() const;

  // The most blocks that `entry`, the next one of the log, may make the flusher preserve.
  uint64_t ComputeCharge(const LogEntry& entry, const ExtentMap& extents,
                         const ChecksumTable& checksums) const;
  // Reserves the space that `entry` may need, or returns false. A marker is refused while it might
  // exceed kMaxStoredSnapshots.
  bool TryAdmit(const LogEntry& entry, const ExtentMap& extents, BlockRegion& region);
  // `entry` is the next one of the log, which may have been truncated since the last call.
  void AddEntry(const LogEntry& entry, const ExtentMap& extents, BlockRegion& region);
  // Returns the seq of the first marker after `seq`, or UINT64_MAX.
  uint64_t FindMarkerAfter(uint64_t seq) const;
  // The highest seq that may be flushed.
  uint64_t GetFlushLimit() const {
    return deltas.empty() ? FindMarkerAfter(preserved_seq) - 1 : preserved_seq;
  }

  // The extents of the deltas from `first_key` on.
  uint64_t CountExtents(DeltaKey first_key = 0) const;
  // The further extents that the last snapshot needs if every block of the volume changes.
  uint64_t CountGrowthExtents() const;
  void VisitOwnedExtents(absl::FunctionRef<void(uint32_t)> visit) const;

  SnapshotCheckpoint MakeFullCheckpoint() const;
  // Returns false if `checkpoint` is inconsistent.
  [[nodiscard]] bool ApplyCheckpoint(const SnapshotCheckpoint& checkpoint);

  std::map<DeltaKey, DeltaPointer> deltas;
  uint64_t preserved_seq = 0;
  MarkerPosition last_marker;
  // If it is not 0, a resync is changing the block region. The last delta up to this key is open,
  // and also preserves the blocks that copies overwrite. The later deltas are empty.
  DeltaKey resync_base_key = 0;

  // The rest is not durable.
  std::deque<uint64_t> marker_seqs;  // Ascending. It has every unflushed marker.
  SnapshotReserve reserve;
  std::deque<SnapshotEdit> edits;
  std::optional<DeltaMerge> merge;
  // The snapshot with blocks that the flusher cannot read, or 0, and the copies from peers.
  uint64_t awaited_snapshot_id = 0;
  absl::flat_hash_map<uint32_t, BlockSource> supplied_blocks;
  uint64_t loss_count = 0;     // How often a group has lost, or failed to get, a block.
  uint64_t release_count = 0;  // How often a delta has given up extents.
  std::move_only_function<void()> on_deltas_changed;  // Optional. It runs in the flusher.
};

}  // namespace walbd
