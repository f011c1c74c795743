#pragma once

// The messages about snapshots. They need kFeatureFormatVersion. A replica that is resyncing or
// suspect answers the requests with kUnavailable. One that lacks the snapshot answers kNotFound.

#include <cstdint>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/ancestor_ticket.h"
#include "protocol/snapshot_info.h"

namespace walbd {

// From a writer, ahead of a marker: the layout that requests it. A member may not have it yet.
struct WriterLayout {
  VolumeLayout layout;

  static void VisitFields(auto& self, auto& visit) { visit(self.layout); }
};

struct ListSnapshotsReply {
  SnapshotList list;
  uint64_t layout_generation = 0;
  SnapshotSettings settings;       // Of that layout.
  bool can_reserve = false;        // See SnapshotSet::CheckReservation. Only for `checks_space`.
  bool has_audited_holes = false;  // See replica/hole_auditor.h.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.list, self.layout_generation, self.settings, self.can_reserve,
          self.has_audited_holes);
  }
};

// The reply covers every marker that the replica has committed, even one that is not flushed.
struct ListSnapshotsRequest {
  using Reply = ListSnapshotsReply;
  uint64_t replica_id = 0;
  uint64_t min_commit_seq = 0;  // The replica flushes its log up to this seq.
  // The replica waits for a short time for a marker of at least this generation.
  uint64_t awaited_generation = 0;
  bool checks_space = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.min_commit_seq, self.awaited_generation, self.checks_space);
  }
};

// Lists the blocks that were written, or discarded while they had data, after a snapshot. The last
// page ends at kMaxVolumeBlocks.
struct ListSnapshotChangesRequest {
  using Reply = ListBlocksReply;
  uint64_t replica_id = 0;
  uint64_t snapshot_id = 0;
  // The list ends at the first later snapshot from this seq on, or else reaches at least to the
  // entry before it, which is committed.
  uint64_t end_seq = 0;
  uint64_t first_block = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.snapshot_id, self.end_seq, self.first_block);
  }
};

// Lists the blocks that have data in a snapshot. With `base_snapshot_id`, an older snapshot, it
// lists those that were written, or discarded while they had data, between the two. The last page
// ends at kMaxVolumeBlocks.
struct ListSnapshotBlocksRequest {
  using Reply = ListBlocksReply;
  uint64_t replica_id = 0;
  uint64_t snapshot_id = 0;
  uint64_t base_snapshot_id = 0;
  uint64_t first_block = 0;
  AncestorTicket ticket;  // It counts only without `base_snapshot_id`.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.snapshot_id, self.base_snapshot_id, self.first_block, self.ticket);
  }
};

// It needs no epoch and no quorum. `min_commit_seq` and `is_for_client` are ignored, and only
// `data` of the reply is set.
struct ReadSnapshotRequest : ReadBlocksRequest {
  uint64_t snapshot_id = 0;
  AncestorTicket ticket;

  static void VisitFields(auto& self, auto& visit) {
    ReadBlocksRequest::VisitFields(self, visit);
    visit(self.snapshot_id, self.ticket);
  }
};

}  // namespace walbd
