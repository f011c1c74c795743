#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/task.h"
#include "replica/copy_session.h"
#include "replica/repairer.h"

namespace walbd {

// Handles the blocks of one BlockCopy that are damaged on its source.
class DamagedBlockCopy {
 public:
  DamagedBlockCopy(ReplicaCore& core, CopySession& session, Repairer& repairer,
                   const ResyncRecord& record, CopyProgress& progress)
      : core_(core), session_(session), repairer_(repairer), record_(record), progress_(progress) {}

  // Reads each block of `ranges` from another voter. It is copied as damaged only if every voter
  // has just reported that block as damaged or has no copy, and the own copy matches none of their
  // stored hashes. An own copy that they cannot compare is kept as doubtful. The call fails if that
  // would give up an unreadable copy. If a voter does not answer, the block is deferred if the own
  // copy is provably outdated, and otherwise the call fails.
  Task<Status> CopyDamagedBlocks(std::vector<BlockRange> ranges);

 private:
  // What is known about the own copies of one batch's blocks that no peer supplies.
  struct CopyComparison {
    // Holes are compared only if one of these two is set.
    bool is_voter = false;
    bool can_defer = false;
    // A block is already deferred, or a peer has a read error for it or can read it again.
    bool may_have_intact_peer_copy = false;
    std::set<uint64_t> outdated_blocks;
    std::set<uint64_t> unreadable_blocks;  // They may be intact once they are readable.
    std::set<uint64_t> intact_blocks;
    std::set<uint64_t> doubtful_blocks;  // An earlier resync or attempt has kept them.
  };

  // Keeps the own copies of `ranges` that `peer`, whose copies are damaged, proves to be current,
  // and returns the other blocks, which it classifies in `comparison`.
  Task<Result<std::vector<BlockRange>>> KeepMatchingBlocks(Member peer,
                                                           std::vector<BlockRange> ranges,
                                                           CopyComparison& comparison);
  Task<bool> CanDeferBlocks();
  // Marks the intact own copies in `ranges` that no peer has proven outdated as doubtful. Returns
  // the blocks that have no such copy.
  Task<Result<std::vector<BlockRange>>> KeepDoubtfulBlocks(std::vector<BlockRange> ranges,
                                                           const CopyComparison& comparison);
  // A deferred block is a damaged one that is known to be unchanged since the deferral position.
  Task<> WriteDamagedBlocks(std::vector<BlockRange> ranges, bool is_deferred);
  // Returns the blocks of `ranges` that the source may have changed since the base.
  Task<Result<std::vector<BlockRange>>> FindChangedBlocks(std::vector<BlockRange> ranges);
  Task<bool> HasNoCopy(Member peer, ErrorCode code);

  ReplicaCore& core_;
  CopySession& session_;
  Repairer& repairer_;
  const ResyncRecord& record_;
  CopyProgress& progress_;
};

}  // namespace walbd
