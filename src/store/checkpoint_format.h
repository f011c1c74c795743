#pragma once

// A checkpoint describes the store as of a journal position. Recovery applies the journal from
// there.

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/log_entry.h"
#include "store/checksum_format.h"
#include "store/snapshot_format.h"

namespace walbd {

inline constexpr uint64_t kCheckpointMagic = 0x5043'6462'6c61'77ULL;  // "walbdCP"
inline constexpr uint64_t kRootMagic = 0x5452'6462'6c61'77ULL;        // "walbdRT"
inline constexpr uint32_t kNoExtent = UINT32_MAX;

// The source of a move between shards stores a move id without this bit, and the target with it.
inline constexpr uint64_t kAdoptedMoveBit = 1;

// What control records change in a replica.
struct ReplicaSettings {
  uint64_t block_count = 0;
  bool is_suspect = false;
  std::vector<uint8_t> metadata;
  uint64_t move_id = 0;  // Random, of the last move. Only the base state keeps it current.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.block_count, self.is_suspect, self.metadata);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(55, self.move_id); }
};

// Unstable entries whose journal space was freed. Their payloads fill `extents`, in order.
struct Spill {
  std::vector<LogEntry> entries;
  std::vector<uint32_t> extents;
  std::vector<uint32_t> hashes;  // Of the payload blocks. It needs kExtensibleFormatVersion.

  static void VisitFields(auto& self, auto& visit) { visit(self.entries, self.extents); }
  static void VisitExtensions(auto& self, auto& visit) { visit(1, self.hashes); }
};

struct ExtentMapping {
  uint32_t logical_index = 0;
  uint32_t extent = kNoExtent;  // kNoExtent removes the mapping.

  static void VisitFields(auto& self, auto& visit) { visit(self.logical_index, self.extent); }
};

// An absent optional is unchanged from the previous checkpoint.
struct ReplicaCheckpoint {
  uint64_t replica_id = 0;
  std::optional<ReplicaSettings> settings;
  uint64_t flushed_seq = 0;
  EpochRecord flushed_epoch;
  std::optional<Spill> spill;
  std::vector<ExtentMapping> mappings;  // Changes, in order.
  // The change record covers the entries in (changed_after_seq, flushed_seq].
  uint64_t changed_after_seq = 0;
  bool is_change_record_cleared = false;
  std::vector<BlockRange> changed_blocks;       // Added after any clearing.
  std::optional<SnapshotCheckpoint> snapshots;  // It needs kFeatureFormatVersion.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.settings, self.flushed_seq, self.flushed_epoch, self.spill,
          self.mappings, self.changed_after_seq, self.is_change_record_cleared,
          self.changed_blocks);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(80, self.snapshots); }
};

// What the journal's own records change.
struct JournalState {
  uint64_t position = 0;
  uint32_t previous_checksum = 0;  // Of the batch that ends at `position`.
  uint64_t boot_count = 0;
  uint64_t progress_offset = 0;
  bool is_closed = true;
  // The sector at `position` had a stamp before any batch was written to it.
  bool is_next_sector_stamped = false;
  // The journal has to stamp the free sectors below this position before it writes batches to them.
  uint64_t stamping_end_position = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.position, self.previous_checksum, self.boot_count, self.progress_offset,
          self.is_closed);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(100, self.is_next_sector_stamped);
    visit(101, self.stamping_end_position);
  }
};

// ReplicaCheckpoints follow it until the record ends. A replica may have several.
struct Checkpoint {
  // A full checkpoint lists every replica in full. Its checksum updates are still only changes.
  bool is_full = false;
  JournalState journal;
  std::vector<uint64_t> deleted_replica_ids;  // Applied first.
  std::vector<ChecksumUpdate> checksum_updates;
  // Of a full checkpoint: the least version of each delta page once the root is there. It needs
  // kIntegrityFormatVersion.
  std::vector<uint64_t> delta_page_versions;
  // The progress of each shard, if there are several. It exposes a shard that has lost writes.
  std::vector<uint64_t> shard_progress;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.is_full, self.journal, self.deleted_replica_ids, self.checksum_updates);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(30, self.delta_page_versions);
    visit(55, self.shard_progress);
  }
};

}  // namespace walbd
