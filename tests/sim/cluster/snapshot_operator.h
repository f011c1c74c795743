#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "tests/sim/checker/snapshot_history.h"
#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Creates, reads and deletes snapshots as an operator does, and reports each violation of P9.
class SnapshotOperator {
 public:
  struct Snapshot {
    CheckedVolume* volume = nullptr;
    uint64_t id = 0;
    SnapshotHistory history;
    uint64_t recovery_count = 0;  // The forced recoveries before its creation.
    bool may_be_deleted = false;
    bool is_deleted = false;
  };

  explicit SnapshotOperator(Cluster& cluster) : cluster_(cluster) {}

  // Starts a random operation, unless several are running.
  void StartRandomOperation();
  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }
  // Those that no deletion and no forced recovery may have removed.
  std::vector<const Snapshot*> ListRequiredSnapshots() const;

  Task<Result<Snapshot*>> Create(CheckedVolume& volume);
  Task<Status> Delete(Snapshot& snapshot);
  // Checks the blocks that `member` returns. Fails if it cannot supply all of them.
  Task<Status> Read(Snapshot& snapshot, Member member);
  // Requires a cluster without faults. Every member must come to have each snapshot that was
  // created and not deleted, with the same content, and none that was deleted.
  void CheckConvergence();

 private:
  bool IsActive(const Snapshot& snapshot) const;
  Task<> RunRandomOperation();
  Task<Status> CheckChanges(const Snapshot& first, const Snapshot& second, Member member);
  Task<Status> CheckMembers(CheckedVolume& volume);

  Cluster& cluster_;
  std::deque<Snapshot> snapshots_;
  uint64_t name_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace walbd::sim
