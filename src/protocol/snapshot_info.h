#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

// A snapshot is the content of a volume at a marker in its log (journal/snapshots.md).
//
// `snapshot_id` is random and not 0. `generation` is that of the layout which requested the
// snapshot. A writer may repeat a marker, so one counts only if its generation is the highest yet.
inline LogEntry MakeSnapshotMarker(uint64_t snapshot_id, uint64_t generation) {
  return {.kind = EntryKind::kSnapshot, .session_id = snapshot_id, .generation = generation};
}

inline uint64_t GetSnapshotId(const LogEntry& marker) { return marker.session_id; }

// A replica with this many snapshots admits no marker until it has deleted one, which bounds its
// checkpoint record.
inline constexpr size_t kMaxStoredSnapshots = 1024;

struct MarkerPosition {
  uint64_t seq = 0;
  uint64_t generation = 0;

  bool operator==(const MarkerPosition&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.seq, self.generation); }
};

// One replica's copy of a snapshot.
struct SnapshotInfo {
  uint64_t id = 0;
  MarkerPosition marker;
  // False if the replica lacks blocks that changed before the next snapshot. This snapshot and all
  // older ones are then unreadable there.
  bool is_complete = false;
  uint64_t allocated_bytes = 0;  // For the blocks that changed before the next snapshot.
  // It is incomplete, but the older ones are readable without it. It is not encoded: a replica's
  // reply omits such a snapshot.
  bool is_covered = false;

  bool operator==(const SnapshotInfo&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.id, self.marker, self.is_complete, self.allocated_bytes);
  }
};

struct SnapshotList {
  std::vector<SnapshotInfo> snapshots;  // Oldest first.
  MarkerPosition last_marker;           // The last one that counted, even if it was deleted.

  // Whether the snapshot is listed, and it and all later ones that it depends on are complete.
  bool IsReadable(uint64_t snapshot_id) const {
    const auto position = std::ranges::find(snapshots, snapshot_id, &SnapshotInfo::id);
    return position != snapshots.end() && position->is_complete &&
           std::all_of(position, snapshots.end(), [](const SnapshotInfo& later) {
             return later.is_complete || later.is_covered;
           });
  }

  static void VisitFields(auto& self, auto& visit) { visit(self.snapshots, self.last_marker); }
};

}  // namespace walbd
