#include "store/extent_reclaimer.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// A discard holds the file's lock, or the drive, and journal writes wait for it. Discards thus
// get a fixed share of the time while clients have small requests (journal/bulk-fairness.md).
constexpr int kPauseOverDiscardTime = 4;
constexpr Duration kMaxDiscardPause = 1s;

}  // namespace

void ExtentReclaimer::Add(Roaring extents, Callback<> done) {
  Enqueue(FreeAndNotify(std::move(extents), std::move(done)));
}

void ExtentReclaimer::DiscardDeletedReplicas() {
  // Writes and preallocations that were planned before a discard may have taken the space again.
  const bool may_repeat = jobs_.empty();
  for (const auto* replicas : {&core_.uncheckpointed_removals, &core_.replicas}) {
    for (const auto& replica : *replicas) {
      if (replica->is_departing || replica->has_moved) continue;
      if (replica->is_deleted && replica->deletion_position <= core_.journal.GetDurablePosition() &&
          (!std::exchange(replica->is_discarded, true) || may_repeat)) {
        Enqueue(DiscardReplica(replica));
      }
    }
  }
}

Task<> ExtentReclaimer::ScanFreeExtents(std::function<void()> on_freed) {
  const Superblock& superblock = core_.superblock;
  const ExtentPool& pool = core_.shared->extents;
  for (uint32_t extent = 0; extent < superblock.extent_count; ++extent) {
    if (!pool.IsFree(extent)) continue;
    co_await Sleep(core_.loop, Duration::zero());
    const std::optional<uint64_t> offset =
        core_.device.GetRawDevice().FindAllocatedOffset(superblock.GetExtentOffset(extent));
    if (!offset || *offset >= superblock.GetExtentOffset(superblock.extent_count)) break;
    extent = static_cast<uint32_t>((*offset - superblock.GetExtentOffset(0)) / kExtentSize);
    if (!pool.IsFree(extent)) continue;
    if (pool.GetSpareCount() == 0) break;
    co_await core_.region.DiscardFreeExtent(extent);
    core_.loop.CountEvent("store.free_extent_discarded");
    core_.WakeBlockedReplicas();
    on_freed();
  }
}

Task<> ExtentReclaimer::Free(const Roaring& extents) {
  for (const uint32_t extent : extents) co_await FreeExtent(extent);
}

Task<> ExtentReclaimer::FreeExtent(uint32_t extent) {
  co_await core_.region.FreeExtent(extent);
  core_.loop.CountEvent("store.extent_freed");
}

// A store that is short of space delays its clients more by waiting.
bool ExtentReclaimer::ShouldYield() const {
  return core_.shared->HasSmallRequests(core_.loop.GetTime()) &&
         !core_.device.IsWaitingForSpace() && core_.shared->extents.GetSpareCount() > 0;
}

Task<> ExtentReclaimer::FreeAndNotify(Roaring extents, Callback<> done) {
  for (const uint32_t extent : extents) {
    const TimePoint start_time = core_.loop.GetTime();
    co_await FreeExtent(extent);
    if (!ShouldYield()) continue;
    core_.loop.CountEvent("store.discard_yielded");
    const Duration pause = kPauseOverDiscardTime * (core_.loop.GetTime() - start_time);
    co_await Sleep(core_.loop, std::min(pause, kMaxDiscardPause));
  }
  done();
}

Task<> ExtentReclaimer::DiscardReplica(std::shared_ptr<ReplicaRecord> replica) {
  core_.loop.CountEvent("store.deleted_replica_discarded");
  const ExtentMap& extents = replica->extents;
  for (auto index = extents.FindNextIndex(0); index; index = extents.FindNextIndex(*index + 1))
    co_await core_.region.DiscardExtent(extents.Find(*index)->extent);
  std::vector<uint32_t> snapshot_extents;
  if (replica->snapshots)
    replica->snapshots->VisitOwnedExtents(
        [&](uint32_t extent) { snapshot_extents.push_back(extent); });
  for (const uint32_t extent : snapshot_extents) co_await core_.region.DiscardExtent(extent);
  replica->ReportDeletion();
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
