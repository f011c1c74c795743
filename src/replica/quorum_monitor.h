#pragma once

#include <cstdint>
#include <functional>

#include "base/task.h"
#include "replica/replica_core.h"

namespace walbd {

// Finds out whether the volume of a resyncing voter has a quorum without that voter. A commit seq
// that advances proves it. Otherwise the monitor asks the peers whether they have the next entry.
// The result only sets the copy's priority, so an error costs time and nothing else.
class QuorumMonitor {
 public:
  // `on_quorum_lost` receives the id of a peer that has just answered and can serve data. It must
  // not destroy the monitor.
  QuorumMonitor(ReplicaCore& core, std::move_only_function<void(uint64_t)> on_quorum_lost);

  bool IsQuorumLost() const { return is_quorum_lost_; }

 private:
  Task<> MonitorCommits();
  Task<> ProbePeers(uint64_t seq, Duration timeout);
  void SetQuorumLost(bool is_lost, uint64_t source_replica_id);

  ReplicaCore& core_;
  std::move_only_function<void(uint64_t)> on_quorum_lost_;
  bool is_quorum_lost_ = false;
  TaskGroup probe_;
  TaskGroup tasks_;
};

}  // namespace walbd
