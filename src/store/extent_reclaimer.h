#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <roaring/roaring.hh>

#include "store/store_core.h"

namespace walbd {

// Returns the space of extents to the file system or drive, and then to the allocator. That can
// take minutes for a large replica, so it runs beside the flusher. Jobs run one at a time and in
// order, so no extent is reused while a discard of it is in flight.
class ExtentReclaimer {
 public:
  explicit ExtentReclaimer(StoreCore& core) : core_(core) {}

  // No durable checkpoint refers to `extents`.
  void Add(Roaring extents, Callback<> done);
  // The same, ahead of the queue, for extents that were those of spills.
  Task<> Free(const Roaring& extents);
  // For a full file system, on which the flusher cannot reach a deletion. Discards the blocks of
  // each replica whose deletion is durable in the journal, and reports the deletion as done.
  void DiscardDeletedReplicas();
  // Discards, in the background, the free extents that still take space, as after a restart with
  // queued jobs. Each is allocated meanwhile, and `on_freed` runs when it is free again.
  void DiscardFreeExtents(std::function<void()> on_freed) {
    scan_task_.Spawn(ScanFreeExtents(std::move(on_freed)));
  }

 private:
  Task<> ScanFreeExtents(std::function<void()> on_freed);
  Task<> FreeExtent(uint32_t extent);
  bool ShouldYield() const;
  Task<> FreeAndNotify(Roaring extents, Callback<> done);
  Task<> DiscardReplica(std::shared_ptr<ReplicaRecord> replica);
  void Enqueue(Task<> job);
  Task<> RunJobs();

  StoreCore& core_;
  std::deque<Task<>> jobs_;
  TaskGroup tasks_;
  TaskGroup scan_task_;
};

}  // namespace walbd
