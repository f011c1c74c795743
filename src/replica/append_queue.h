#pragma once

#include <cstdint>
#include <deque>

#include "replica/replica_core.h"

namespace walbd {

// Validates the entries that a replica receives under one epoch, and appends them in order as the
// throttle admits them. Queued entries are not part of the log, and are dropped with the queue.
// It exists only while the log is a prefix of the writer's, so it may apply the writer's commit
// mark.
class AppendQueue {
 public:
  AppendQueue(ReplicaCore& core, uint64_t writer_epoch)
      : core_(core), writer_epoch_(writer_epoch) {}

  // The last entry that is queued or in the log.
  LogPosition GetLastPosition() const;
  uint64_t GetQueuedCost() const { return queued_cost_; }
  bool IsEmpty() const { return entries_.empty(); }

  // Ignores an entry that it already has. An error means that the sender broke the protocol.
  Status Push(LogEntry&& entry);
  // Commits the entries up to `seq`, now or when they are appended.
  void Commit(uint64_t seq);
  void AppendAdmittedEntries();

 private:
  bool TryAppend(const LogEntry& entry);
  void ApplyCommit();

  ReplicaCore& core_;
  const uint64_t writer_epoch_;
  std::deque<LogEntry> entries_;
  uint64_t queued_cost_ = 0;
};

}  // namespace walbd
