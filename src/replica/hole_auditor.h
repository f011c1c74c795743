#pragma once

// Before format version 3, a checksum page that missed a write stayed valid. So a replica from then
// may have a hole in place of a written block, or the data of a discarded one, and a resync may
// have copied either. Only its peers can tell (journal/bugs/lost_page_write_before_switch.md).
//
// Invariant: a block leaves the unaudited set only when another voter agrees on whether it is a
// hole, when the block is decided against this replica, or when no answering voter can read it. A
// hole is then replaced with the peers' data. Data becomes doubtful, so no intact copy is
// destroyed.
//
// A replica serves no snapshot before its audit has ended, and keeps no block that it preserved.

#include <cstdint>
#include <functional>
#include <roaring/roaring.hh>
#include <span>
#include <vector>

#include "base/task.h"
#include "replica/replica_core.h"

namespace walbd {

// Compares the holes of a replica that was created before kFeatureFormatVersion with its peers',
// once. Until that version it cannot record the result, and repeats the audit at each start.
class HoleAuditor {
 public:
  // It receives the own blocks that the audit has read, of which some may be damaged or doubtful.
  using ReadHandler = std::function<void(std::span<const BlockRange>, const BlockData&)>;

  HoleAuditor(ReplicaCore& core, ReadHandler on_read);

  // A resync needs the store's copier for itself.
  void Suspend() { tasks_.CancelAll(); }
  void Resume();

  // Returns whether [first_block, end_block) is audited. If not, it is audited next.
  bool AdmitClientRead(uint64_t first_block, uint64_t end_block) {
    return unaudited_blocks_.isEmpty() || !RequestAudit(first_block, end_block);
  }
  // The same for a resync or a repair, which must also complete while no peer can be asked.
  bool AdmitPeerRead(uint64_t first_block, uint64_t end_block) {
    return AdmitClientRead(first_block, end_block) || !has_answering_peer_;
  }
  // The blocks on which a voter disagrees, and that cannot be decided yet.
  uint64_t CountDisputedBlocks() const { return disputed_blocks_.cardinality(); }

 private:
  // Returns false if no block of the range is unaudited.
  bool RequestAudit(uint64_t first_block, uint64_t end_block);
  Task<> AuditAll();
  // Drops every preserved block. SnapshotKeeper then imports the snapshots from the peers.
  Task<> InvalidateSnapshots();
  // Audits one page of a block list. Returns the end of that page.
  Task<uint64_t> AuditPage(uint64_t first_block);
  // Returns a list that is not newer than this replica's commit seq.
  Task<Result<BlockList>> FetchBlockList(Member peer, uint64_t first_block);
  Task<Result<BlockData>> FetchBlocks(Member peer, std::vector<BlockRange> ranges);
  // Decides blocks that each of `peers` lists differently, by their content.
  Task<> ResolveBlocks(std::vector<Member> peers, std::vector<BlockRange> ranges);
  void AddDisputedBlock(uint64_t block);

  ReplicaCore& core_;
  const ReadHandler on_read_;
  Roaring unaudited_blocks_;
  Roaring disputed_blocks_;            // A subset of `unaudited_blocks_`.
  Roaring requested_blocks_;           // The first unaudited block of each refused read.
  bool has_answering_peer_ = true;     // In the last attempt.
  uint64_t preferred_replica_id_ = 0;  // The first peer that answered in that attempt.
  Condition requested_{core_.loop};
  TaskGroup tasks_;
};

}  // namespace walbd
