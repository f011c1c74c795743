#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "base/task.h"
#include "replica/replica_core.h"

namespace walbd {

// Spreads the reads of one BlockCopy over its source and the *helpers*: the other voters, while
// they answer. Each batch goes to the peer that is expected to return it first, so a peer whose
// budget is low, or that is slow, gets few.
class CopySources {
 public:
  // Every read returns blocks at least as new as `min_commit_seq`.
  CopySources(ReplicaCore& core, const Member& source, uint64_t min_commit_seq);

  // Returns the helper for the next batch, or null for the source.
  const Member* SelectHelper();
  // A helper that fails is not selected until it has answered a probe again.
  Task<Result<ReadBlocksReply>> ReadBlocks(Member member, std::vector<BlockRange> ranges,
                                           ReadPriority priority);

 private:
  struct Peer {
    Member member;
    bool is_available = false;
    int64_t pending_count = 0;
    Duration latency{};  // A moving average.
  };

  Task<> ProbeRepeatedly(Peer& helper);

  ReplicaCore& core_;
  const uint64_t min_commit_seq_;
  std::list<Peer> peers_;  // The source is first.
  TaskGroup tasks_;
};

}  // namespace walbd
