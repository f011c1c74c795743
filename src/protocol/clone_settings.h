#pragma once

// The parts of a layout for clones and rollbacks (journal/clones.md). They need
// kFeatureFormatVersion.

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/membership.h"

namespace walbd {

inline constexpr size_t kMaxAncestorCount = 4;

// A snapshot of another volume, from which a clone inherits blocks.
struct Ancestor {
  uint64_t volume_id = 0;
  std::string volume_name;
  uint64_t snapshot_id = 0;
  uint64_t size_bytes = 0;  // Of the snapshot.
  // As of the clone's creation. A reader needs etcd only after one of them has failed.
  std::vector<Member> members;

  bool operator==(const Ancestor&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.volume_id, self.volume_name, self.snapshot_id, self.size_bytes, self.members);
  }
};

// Stores treat a clone like any volume. Its readers replace each hole with the block of the first
// ancestor that has data there. So a clone's writer makes a hole only where no ancestor has data,
// and otherwise writes a block of zeros.
struct CloneSettings {
  // The parent first. They apply to the clone's snapshots too, and change only by becoming empty.
  std::vector<Ancestor> ancestors;
  // The writer copies the inherited blocks. The volume has no snapshot meanwhile.
  bool is_flattening = false;
  // This volume's snapshots that have had a clone. Their deletion must search the catalog.
  std::vector<uint64_t> cloned_snapshot_ids;

  bool HasParent() const { return !ancestors.empty(); }
  bool HasBeenCloned(uint64_t snapshot_id) const {
    return std::ranges::count(cloned_snapshot_ids, snapshot_id) > 0;
  }

  bool operator==(const CloneSettings&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.ancestors, self.is_flattening, self.cloned_snapshot_ids);
  }
};

// A rollback that has begun. The volume's content is undefined until it ends, so the volume admits
// only a session that presents `id`.
struct Rollback {
  uint64_t id = 0;  // Random, and not 0.
  // It is 0 until the command has confirmed that no client came between its attach and this record.
  // Nothing is written until then, and an interrupted rollback is canceled.
  uint64_t snapshot_id = 0;
  uint64_t generation = 0;  // Of the layout that began it. A repeated command keeps only `id`.

  bool IsConfirmed() const { return snapshot_id != 0; }

  bool operator==(const Rollback&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.id, self.snapshot_id, self.generation);
  }
};

// A rollback or a flatten that has ended. A replica may get that layout before the operation's
// writes, so a forced recovery compares the survivor's log with the end.
struct EndedOperation {
  uint64_t generation = 0;          // Of the layout that ended it.
  uint64_t last_seq = 0;            // The highest of any member at that time.
  Rollback rollback;                // Its id is 0 for a flatten.
  std::vector<Ancestor> ancestors;  // Of a flatten. They have no members.

  bool IsFlatten() const { return rollback.id == 0; }

  bool operator==(const EndedOperation&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.generation, self.last_seq, self.rollback, self.ancestors);
  }
};

}  // namespace walbd
