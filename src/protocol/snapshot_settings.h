#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace walbd {

inline constexpr size_t kMaxSnapshotCount = 256;
// Of the encoded SnapshotSettings::records: kMaxSnapshotCount records with names of 32 bytes.
inline constexpr size_t kMaxSnapshotRecordsSize = 14 * kKiB + sizeof(uint32_t);

struct SnapshotRecord {
  uint64_t id = 0;
  std::string name;
  uint64_t size_bytes = 0;   // Of the volume at the time. It is 0 until the creation has finished.
  uint32_t unix_time_s = 0;  // Of the creation, or 0 if unknown.
  // The content id of the snapshot that an incremental import has copied to this one, or 0.
  uint64_t source_id = 0;
  // A hash of the content, or 0 before a raw export. It identifies a volume imported from that.
  uint64_t content_digest = 0;

  bool IsCreating() const { return size_bytes == 0; }
  // Snapshots with the same content id have the same content, in any volume of any cluster.
  uint64_t GetContentId() const { return source_id != 0 ? source_id : id; }

  bool operator==(const SnapshotRecord&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.id, self.name, self.size_bytes, self.unix_time_s);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.source_id);
    visit(2, self.content_digest);
  }
};

// The snapshots that a volume is to have, as a part of its layout (journal/snapshots.md). It needs
// kFeatureFormatVersion.
struct SnapshotSettings {
  std::vector<SnapshotRecord> records;  // Oldest first. Ids and names are distinct.
  // Of the layout that requested the last marker. It never decreases.
  uint64_t request_generation = 0;
  // A writer appends the marker of this snapshot. It is 0 before the creation is confirmed, so that
  // a marker which a forced recovery has lost is not appended again, over later content.
  uint64_t requested_id = 0;
  // The writer numbers no write after that marker for this long, or until the request ends.
  uint32_t hold_duration_ms = 0;

  // Both return null if there is no such snapshot.
  const SnapshotRecord* FindById(uint64_t snapshot_id) const {
    const auto position = std::ranges::find(records, snapshot_id, &SnapshotRecord::id);
    return position == records.end() ? nullptr : &*position;
  }
  const SnapshotRecord* FindByName(std::string_view name) const {
    const auto position = std::ranges::find(records, name, &SnapshotRecord::name);
    return position == records.end() ? nullptr : &*position;
  }
  bool HasId(uint64_t snapshot_id) const { return FindById(snapshot_id) != nullptr; }
  // These settings say nothing of a snapshot that a later layout has requested.
  bool IsDeleted(uint64_t snapshot_id, uint64_t marker_generation) const {
    return marker_generation <= request_generation && !HasId(snapshot_id);
  }

  // Whether `records` is within kMaxSnapshotRecordsSize.
  bool FitsInLayout() const;
  // Adds a snapshot that another layout lists. It is named by its id if its name is empty or in
  // use, or does not fit.
  void Adopt(SnapshotRecord snapshot);
  // Both ignore an unknown `snapshot_id`.
  void EndRequest(uint64_t snapshot_id);
  void Remove(uint64_t snapshot_id);

  bool operator==(const SnapshotSettings&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.records, self.request_generation, self.requested_id, self.hold_duration_ms);
  }
};

}  // namespace walbd
