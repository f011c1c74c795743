#pragma once

#include <cstddef>
#include <cstdint>

namespace walbd {

// What a Journal keeps for one replica. It is stored in the replica, so an append needs no lookup.
class JournalCursor {
 public:
  // The journal already implies the commit seq `seq`, which therefore needs no commit mark.
  void SetMarkedCommitSeq(uint64_t seq) { marked_commit_seq_ = seq; }

 private:
  friend class Journal;

  uint64_t marked_commit_seq_ = 0;
  // Locates the replica's Batch::Touch in the last batch that has one.
  uint64_t touched_batch_position_ = UINT64_MAX;
  size_t touch_index_ = 0;
  bool has_pending_commit_ = false;
  bool has_pending_notification_ = false;
};

}  // namespace walbd
