#pragma once

// What a replica stores about its snapshots (docs/disk-format.md#snapshots).
//
// A *delta* starts at a seq of the log. It has the content, as of that seq, of the blocks that
// changed before the next delta started. It consists of an append-only index and of data extents.

#include <cstdint>
#include <vector>

#include "protocol/snapshot_info.h"

namespace walbd {

inline constexpr uint32_t kNoDataExtent = UINT32_MAX;

// An entry of a delta's index. Of two entries for one block, the later counts.
struct PreservedBlock {
  uint32_t block = 0;
  uint32_t checksum = 0;            // As in the checksum table. kHoleChecksum for a hole.
  uint32_t extent = kNoDataExtent;  // kNoDataExtent for a hole, and for a block without a copy.
  uint32_t slot = 0;                // The block's index in `extent`.

  bool HasData() const { return extent != kNoDataExtent; }
};
static_assert(sizeof(PreservedBlock) == 16);

inline constexpr uint32_t kIndexPageEntries = kBlockSize / sizeof(PreservedBlock);

// Orders the deltas of a replica. One that starts without a marker follows one with the same seq.
using DeltaKey = uint64_t;
inline DeltaKey MakeMarkerKey(uint64_t seq) { return 2 * seq; }
inline DeltaKey MakeBoundaryKey(uint64_t seq) { return 2 * seq + 1; }
inline uint64_t GetDeltaSeq(DeltaKey key) { return key / 2; }

struct DeltaHeader {
  DeltaKey key = 0;
  uint64_t snapshot_id = 0;  // 0 if the delta has no marker, or its snapshot is deleted.
  uint64_t generation = 0;
  bool is_complete = true;
  uint32_t live_extent_count = 0;  // The replica's at the start, which bounds the delta's growth.
  uint64_t entry_count = 0;
  uint32_t index_checksum = 0;           // The CRC32C of all entries.
  uint32_t open_extent = kNoDataExtent;  // The data extent that takes the next blocks.
  uint32_t next_slot = 0;
  // The snapshot is incomplete, but no older one depends on it: the group of the previous complete
  // snapshot has every block that this delta lacks.
  bool is_covered = false;

  bool operator==(const DeltaHeader&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.key, self.snapshot_id, self.generation, self.is_complete, self.live_extent_count,
          self.entry_count, self.index_checksum, self.open_extent, self.next_slot);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(82, self.is_covered); }
};

struct DeltaCheckpoint {
  DeltaHeader header;
  std::vector<uint32_t> added_index_extents;  // In order.
  std::vector<uint32_t> added_data_extents;
  std::vector<uint32_t> removed_data_extents;  // Applied last.

  bool operator==(const DeltaCheckpoint&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.header, self.added_index_extents, self.added_data_extents,
          self.removed_data_extents);
  }
};

// The changes since the previous checkpoint, or everything in a full checkpoint.
struct SnapshotCheckpoint {
  uint64_t preserved_seq = 0;
  MarkerPosition last_marker;
  std::vector<DeltaKey> removed_keys;  // Applied first.
  std::vector<DeltaCheckpoint> deltas;
  DeltaKey resync_base_key = 0;  // See SnapshotState. It needs kIdentityFormatVersion.

  bool operator==(const SnapshotCheckpoint&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.preserved_seq, self.last_marker, self.removed_keys, self.deltas);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(82, self.resync_base_key); }
};

}  // namespace walbd
