#pragma once

#include <cstdint>
#include <map>

#include "store/snapshot_access.h"

namespace walbd {

// Returns the space of deleted snapshots that have an older snapshot. It moves the blocks that the
// older one needs to its delta, one extent at a time, and then removes the source.
//
// The target's entries take precedence, so no step changes what a read returns, and a merge may be
// abandoned at any point. The source's index then names freed extents only for blocks that the
// target has.
class SnapshotMerger {
 public:
  explicit SnapshotMerger(SnapshotAccess& access) : access_(access) {}
  SnapshotMerger(const SnapshotMerger&) = delete;
  SnapshotMerger& operator=(const SnapshotMerger&) = delete;
  ~SnapshotMerger();

  // Merges whatever can be merged, now and after each change. Requires the replica's SnapshotState.
  void Start();

 private:
  struct PageRange {
    uint64_t first = 0;
    uint64_t end = 0;
  };
  // The pages of the source's index that name blocks which the target lacks, by their extent.
  using Plan = std::map<uint32_t, PageRange>;

  Task<> RunMerges();
  Task<Status> RunMerge(DeltaMerge merge);
  Task<Result<Plan>> BuildPlan(const DeltaMerge& merge);
  // Moves the blocks of `extent`, or those without data if it is kNoDataExtent.
  Task<Status> MoveBlocks(const DeltaMerge& merge, uint32_t extent, PageRange pages);

  SnapshotAccess& access_;
  EventLoop& loop_ = access_.GetCore().loop;
  SnapshotState* state_ = nullptr;
  Condition changed_{loop_};
  TaskGroup tasks_;
};

}  // namespace walbd
