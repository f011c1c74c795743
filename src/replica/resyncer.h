#pragma once

#include <cstdint>
#include <optional>

#include "base/backoff.h"
#include "base/task.h"
#include "replica/block_copy.h"
#include "replica/repairer.h"
#include "replica/replica_core.h"
#include "replica/snapshot_keeper.h"

namespace walbd {

// Brings back a replica whose missing entries no peer holds any more. It needs a writer only to
// deliver the log; every step survives a crash.
//
//   1. Mark the replica, with the end of its log as the base, and flush that log.
//   2. Restart the log at a committed seq of the source, and follow it from there.
//   3. Copy the blocks that changed between the base and that seq. The replica's snapshots
//      preserve what that overwrites.
//   4. When the log has reached the newest copy, import the other snapshots, and journal the end of
//   the resync.
//
// If the log falls behind again, steps 1 to 3 repeat. Blocks that are already copied are then
// copied again only if they changed after the end of that log.
class Resyncer {
 public:
  // `on_transition` runs when the log has been restarted, and when the resync has ended.
  Resyncer(ReplicaCore& core, Repairer& repairer, SnapshotKeeper& snapshot_keeper,
           std::move_only_function<void()> on_transition);

  // Starts a resync, or restarts the one in progress, at `start_seq`. The replica's log is a prefix
  // of a log that is committed up to `start_seq`, whose epochs up to there are `epochs`.
  void Start(uint64_t start_seq, EpochHistory epochs, uint64_t source_replica_id);
  // Like Start, for a log that may not be a prefix. The log restarts at the first entry of `epoch`,
  // which is committed, and every block is compared.
  void StartWithoutBase(const EpochRecord& epoch);
  // Ends the resync without a peer, for a forced recovery. The caller saves the metadata.
  void Abandon();

  const CopyProgress& GetProgress() const { return progress_; }

 private:
  Task<> RestartLog(uint64_t start_seq, EpochHistory epochs, uint64_t source_replica_id);
  void StartMonitoringQuorum();
  Task<> Complete(uint64_t source_replica_id);
  Task<> FinishAbandonedResync();
  Task<> Finish();
  Task<> WaitUntilStable(LogPosition position);
  ResyncRecord& GetRecord();

  ReplicaCore& core_;
  Repairer& repairer_;
  SnapshotKeeper& snapshot_keeper_;
  std::move_only_function<void()> on_transition_;
  CopyProgress progress_;
  std::optional<QuorumMonitor> quorum_;  // Present while blocks remain to be copied.
  // A restart loses the batches in flight, which a slow link may need many seconds for.
  TimePoint next_copy_restart_time_;
  Backoff copy_restart_interval_{kPeerTimeout, std::chrono::minutes(10)};
  TaskGroup tasks_;
};

}  // namespace walbd
