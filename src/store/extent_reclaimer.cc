#include "store/extent_reclaimer.h"

#include <utility>

namespace walbd {

void ExtentReclaimer::Add(Roaring extents, Callback<> done) {
  Enqueue(FreeAndNotify(std::move(extents), std::move(done)));
}

void ExtentReclaimer::DiscardDeletedReplicas() {
  for (const auto& replica : core_.replicas) {
    if (replica->is_deleted && replica->deletion_position <= core_.journal.GetDurablePosition() &&
        !std::exchange(replica->is_discarded, true)) {
      Enqueue(DiscardReplica(replica));
    }
  }
}

// A discard holds the file's lock, and on tmpfs the thread, so it covers only one extent.
Task<> ExtentReclaimer::Discard(uint32_t extent) {
  return core_.device.Discard(core_.superblock.GetExtentOffset(extent), kExtentSize);
}

Task<> ExtentReclaimer::Free(const Roaring& extents) {
  for (const uint32_t extent : extents) {
    co_await Discard(extent);
    core_.checksums.Remove(extent);
    core_.allocator.Free(extent);
    core_.loop.CountEvent("store.extent_freed");
  }
}

Task<> ExtentReclaimer::FreeAndNotify(Roaring extents, Callback<> done) {
  co_await Free(extents);
  done();
}

Task<> ExtentReclaimer::DiscardReplica(std::shared_ptr<ReplicaRecord> replica) {
  core_.loop.CountEvent("store.deleted_replica_discarded");
  const ExtentMap& extents = replica->extents;
  for (auto index = extents.FindNextIndex(0); index; index = extents.FindNextIndex(*index + 1))
    co_await Discard(extents.Find(*index)->extent);
  if (replica->on_deleted) std::exchange(replica->on_deleted, nullptr)();
}

void ExtentReclaimer::Enqueue(Task<> job) {
  jobs_.push_back(std::move(job));
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunJobs());
}

Task<> ExtentReclaimer::RunJobs() {
  for (; !jobs_.empty(); jobs_.pop_front()) {
    co_await Sleep(core_.loop, Duration::zero());  // A job's callback never runs inside a call.
    Task<> job = std::move(jobs_.front());
    co_await job;
  }
}

}  // namespace walbd
