#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "replica/repairer.h"
#include "replica/replica_core.h"
#include "replica/snapshot_importer.h"

namespace walbd {

// Keeps a replica's snapshots as its layout lists them: deletes the others, completes incomplete
// ones, and repairs their damaged blocks from peers. It is idle until the volume's first snapshot.
class SnapshotKeeper {
 public:
  SnapshotKeeper(ReplicaCore& core, Repairer& repairer);

  // The layout or the snapshots may have changed.
  void Start();
  // A resync starts, and imports the snapshots itself.
  void Suspend() { repair_task_.CancelAll(); }
  SnapshotImporter& GetImporter() { return importer_; }
  // Fails unless the replica can serve data, and has audited its holes.
  Status CheckCanServeSnapshots() const;
  // No snapshot is complete before the audit of the holes has ended.
  SnapshotList ListSnapshots() const;
  // The snapshots that are incomplete, or have blocks that are known to be damaged.
  uint64_t CountDamagedSnapshots() const;

  // SnapshotSet::ReadBlocks for a replica that can serve data. It starts the repair of any damage.
  Task<Result<BlockData>> ReadBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges);
  void AddDamagedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                        const BlockData& data);
  using BatchPacer = std::function<Task<>(uint64_t size_bytes)>;
  // Reads every block that the snapshots have preserved. `wait_for_batch` precedes each read.
  Task<> ScrubSnapshots(const BatchPacer& wait_for_batch);

 private:
  Task<> RunDeletions();
  Task<> RunRepairs();
  // Returns whether the blocks are repaired, or no longer exist.
  Task<bool> RepairBatch(uint64_t snapshot_id);

  ReplicaCore& core_;
  Repairer& repairer_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
  SnapshotImporter importer_{core_, *this};
  // By snapshot id. It is bounded and not durable: the scrub finds the blocks again.
  absl::btree_map<uint64_t, absl::btree_set<uint64_t>> damaged_blocks_;
  Condition has_work_{core_.loop};
  TaskGroup deletion_task_;
  TaskGroup repair_task_;
};

}  // namespace walbd
