#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace walbd {

inline constexpr size_t kMaxSnapshotCount = 256;

// The snapshots that a volume is to have, as a part of its layout (journal/snapshots.md). It needs
// kFeatureFormatVersion.
struct SnapshotSettings {
  std::vector<uint64_t> ids;  // Oldest first.
  // Of the layout that requested the last marker. It never decreases.
  uint64_t request_generation = 0;
  // A writer appends the marker of this snapshot. It is 0 before the creation is confirmed, so that
  // a marker which a forced recovery has lost is not appended again, over later content.
  uint64_t requested_id = 0;

  bool HasId(uint64_t snapshot_id) const { return std::ranges::count(ids, snapshot_id) > 0; }
  // These settings say nothing of a snapshot that a later layout has requested.
  bool IsDeleted(uint64_t snapshot_id, uint64_t marker_generation) const {
    return marker_generation <= request_generation && !HasId(snapshot_id);
  }

  bool operator==(const SnapshotSettings&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.ids, self.request_generation, self.requested_id);
  }
};

}  // namespace walbd
