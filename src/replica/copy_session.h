#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/task.h"
#include "replica/copy_progress.h"
#include "replica/copy_sources.h"
#include "replica/quorum_monitor.h"
#include "replica/replica_core.h"

namespace walbd {

// The access of one BlockCopy to its peers and to its own store.
class CopySession {
 public:
  CopySession(ReplicaCore& core, Member source, const QuorumMonitor& quorum);

  const Member& GetSource() const { return source_; }
  // Returns the helper for the next batch, or null for the source.
  const Member* SelectHelper() { return sources_.SelectHelper(); }
  ReplicaLog::Copier& GetCopier() { return *copier_; }
  // Every block from a peer is at least as new as this.
  LogPosition GetMinCommitPosition() const { return min_commit_position_; }
  // The highest commit position of a peer that supplied blocks to this session.
  LogPosition GetNewestPosition() const { return newest_position_; }
  BackgroundWork GetWorkKind() const;
  ReadPriority GetReadPriority() const;

  Task<Result<ListBlocksReply>> ListSourceBlocks(ListBlocksRequest request);
  // Copies the blocks of `ranges` that are intact on `peer`, and returns the others.
  Task<Result<std::vector<BlockRange>>> CopyIntactBlocks(Member peer,
                                                         std::vector<BlockRange> ranges);
  // Raises the newest position to the commit position of `peer`, which reaches `min_commit_seq`.
  // It precedes any other use of what that peer has reported of a block.
  Task<Status> IncludeCommitPosition(Member peer, uint64_t min_commit_seq);
  // Returns after a checkpoint, even if `ranges` is empty.
  Task<> WriteBlocks(std::vector<BlockRange> ranges, BlockData data);

 private:
  // Resumes when a later attempt would wait for `position` too, even after a crash.
  Task<> RecordPosition(LogPosition position);

  ReplicaCore& core_;
  const Member source_;
  const QuorumMonitor& quorum_;
  const std::unique_ptr<ReplicaLog::Copier> copier_;
  const LogPosition min_commit_position_;
  CopySources sources_;
  LogPosition newest_position_;
  LogPosition saved_position_;  // The journal has it, or is writing it.
};

}  // namespace walbd
