#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <list>
#include <memory>
#include <roaring/roaring.hh>
#include <vector>

#include "store/block_region.h"
#include "store/block_set.h"
#include "store/checkpoint_format.h"
#include "store/dirty_map.h"
#include "store/extent_map.h"
#include "store/journal_cursor.h"
#include "store/journal_format.h"
#include "store/payload_hashes.h"
#include "store/recent_changes.h"
#include "store/replica_log.h"
#include "store/snapshot_state.h"
#include "store/throttle_account.h"

namespace walbd {

// A pass over entries prefetches the table slots of this many together.
inline constexpr uint64_t kPrefetchEntryCount = 32;

inline uint64_t CountReservedExtents(uint64_t block_count) {
  return DivideRoundingUp(block_count, kExtentBlocks) + kSpillExtentCount;
}

inline Status ValidateBlockCount(uint64_t block_count) {
  if (block_count > 0 && block_count <= kMaxVolumeSize / kBlockSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "block count {} is not between 1 and {}",
                   block_count, kMaxVolumeSize / kBlockSize);
}

inline EpochRecord MakeEpochRecord(const LogEntry& epoch_start) {
  return {epoch_start.position.epoch, epoch_start.position.seq, epoch_start.session_id,
          epoch_start.generation};
}

struct StoredEntry {
  LogEntry entry;  // Its payload is dropped when it is flushed.
  BlockHashes hashes;
  uint64_t batch_position = 0;
  uint32_t payload_offset = 0;  // From the start of the batch.
  bool is_stamped = false;      // Whether its batch is.
  bool is_in_journal = true;    // False if it is from a spill, or cannot be read back.
  bool has_damage = false;
  bool is_superseded = false;  // A later committed write covers at least one of its blocks.
  // What the stamps replace in the journal's copy of the payload. It is set at the flush.
  std::vector<uint8_t> displaced_bytes;
};

struct CopierState {
  uint64_t base_seq = 0;  // The stable seq at creation. Copies wait until it is flushed.
  Roaring overwritten_blocks;
  bool is_destroyed = false;
};

struct BlockCopyRequest {
  std::shared_ptr<CopierState> copier;
  std::vector<BlockRange> ranges;
  BlockData data;
  Callback<> done;
  bool is_doubtful = false;
  bool is_preserved = false;  // The delta of SnapshotState::FindResyncDelta has its blocks.

  // The ranges whose extents have to be mapped.
  std::span<const BlockRange> GetWrittenRanges() const {
    return data.payload.empty() ? std::span<const BlockRange>() : ranges;
  }
};

struct FlushRequest {
  uint64_t seq = 0;
  Callback<> done;
};

// One replica in memory, at two points of the journal: at its head, where mutations apply, and at
// the position that the flusher has reached, which the next checkpoint records.
struct ReplicaRecord : std::enable_shared_from_this<ReplicaRecord> {
  ReplicaRecord(uint64_t replica_id, DirtyMap::Table& table) : id(replica_id), dirty_map(table) {}

  uint64_t GetLastSeq() const { return freed_seq + entries.size(); }
  uint64_t GetReservedBlockCount() const {
    return std::max(settings.block_count, next_block_count);
  }
  LogPosition GetLastPosition() const {
    return {.epoch = epochs.empty() ? 0 : epochs.back().epoch, .seq = GetLastSeq()};
  }
  size_t GetEntryIndex(uint64_t seq) const {
    WALBD_CHECK(seq - freed_seq - 1 < entries.size());
    return seq - freed_seq - 1;
  }
  StoredEntry& GetEntry(uint64_t seq) { return entries[GetEntryIndex(seq)]; }
  const StoredEntry& GetEntry(uint64_t seq) const { return entries[GetEntryIndex(seq)]; }

  // Whether the flusher has passed the replica's creation and its last ResetLog.
  bool IsBaseCurrent() const { return base.exists && base.flushed_seq >= reset_seq; }
  // Creates `snapshots` if it is null.
  SnapshotState& GetSnapshotState() {
    if (!snapshots) snapshots = std::make_unique<SnapshotState>();
    return *snapshots;
  }

  // Starts to load what the extent map and the dirty map hold for the first block of `entry`.
  void PrefetchSlots(const LogEntry& entry) const {
    __builtin_prefetch(extents.FindSlot(entry.blocks.first / kExtentBlocks));
    dirty_map.PrefetchSlot(entry.blocks.first);
  }

  // The entry's extents are mapped.
  void AddEntry(StoredEntry&& stored);
  // Applies a record at the head. The caller has validated it.
  void Apply(const ControlRecord& record);
  void Commit(uint64_t seq);
  void MarkStable(uint64_t seq);
  // Applies a record at the flusher's position.
  void ApplyToBase(const ControlRecord& record);
  void Release(uint64_t seq);
  // The entry after the flushed seq is now in the block region. Returns its cost.
  uint32_t RetireEntry();
  // Records the blocks of `entry`, the next one flushed, for a peer that has not released it.
  void RecordChange(const LogEntry& entry);
  // Empties the change record, which then starts after `seq`.
  void ClearChangeRecord(uint64_t seq);
  // Called when `entry` is in the block region or leaves the log.
  void ReleaseExtents(const LogEntry& entry);
  // False if the entry is flushed and has been forgotten or starts below `min_journal_position`.
  bool IsReadable(uint64_t seq, uint64_t min_journal_position);
  // Forgets the oldest entry, and returns true, if it is flushed and either no peer needs it or it
  // starts below `min_journal_position`.
  bool TryFreeEntry(uint64_t min_journal_position);
  // Passes `damaged_blocks` to the observer, if there is one.
  void ReportDamagedBlocks();
  void ReportDeletion() {
    if (on_deleted) std::exchange(on_deleted, nullptr)();
  }

  const uint64_t id;
  ReplicaLog::Observer* observer = nullptr;
  bool is_deleted = false;
  bool is_discarded = false;       // Its blocks were discarded ahead of the flusher.
  uint64_t deletion_position = 0;  // The deletion is durable when the journal is, up to here.
  Callback<> on_deleted;           // Runs when the space of its extents has been returned.
  // It is on its way to another shard. is_deleted is set too, but no deletion is journaled.
  bool is_departing = false;
  bool has_moved = false;  // Another shard has it, and its checkpointed extents.
  std::vector<std::vector<uint8_t>> departure_records;  // Of the last full checkpoint.
  bool is_in_round = false;
  bool is_blocked = false;                   // It waits in StoreCore::blocked_replicas.
  std::unique_ptr<SnapshotState> snapshots;  // Null until the first marker or import.
  JournalCursor journal_cursor;
  ThrottleAccount throttle_account{id, observer};

  // At the head.
  ReplicaSettings settings;
  uint64_t next_block_count = 0;  // Of ReplicaLog::ReserveBlocks. It is not durable.
  EpochHistory epochs;
  std::deque<StoredEntry> entries;  // After freed_seq.
  // What each truncation dropped, until the flusher passes its record. Recovery from an earlier
  // checkpoint needs these entries and their extents.
  std::list<std::deque<StoredEntry>> truncated_tails;
  uint64_t freed_seq = 0;
  uint64_t flushed_seq = 0;
  uint64_t stable_seq = 0;
  uint64_t commit_seq = 0;
  uint64_t durable_seq = 0;
  uint64_t released_seq = 0;
  uint64_t reset_seq = 0;  // The base of the last ResetLog.
  uint64_t unstable_cost = 0;
  DirtyMap dirty_map;
  ExtentMap extents;
  std::vector<uint32_t> possibly_empty_indexes;
  std::vector<std::shared_ptr<CopierState>> copiers;
  std::deque<BlockCopyRequest> copy_requests;
  std::vector<FlushRequest> flush_requests;
  std::vector<uint64_t> damaged_blocks;  // Found outside Read, and not yet reported.

  RecentChanges recent_changes;  // The end of `base.changed_blocks`.

  // At the flusher's position.
  struct Base {
    bool exists = false;
    ReplicaSettings settings;
    uint64_t flushed_seq = 0;
    EpochRecord flushed_epoch;
    Spill spill;
    uint64_t changed_after_seq = 0;
    Roaring changed_blocks;
    ReplicaCheckpoint changes;  // The optional parts of the next checkpoint.
  } base;
};

}  // namespace walbd
