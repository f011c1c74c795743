#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "replica/repairer.h"
#include "replica/replica_core.h"
#include "replica/snapshot_block_map.h"
#include "replica/snapshot_comparer.h"
#include "replica/snapshot_importer.h"

namespace walbd {

// Keeps a replica's snapshots as its layout lists them: deletes the others, imports missing and
// incomplete ones, and repairs their damaged and wrong blocks from peers. It is idle until the
// volume's first snapshot.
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
  // The snapshots that are incomplete, or have blocks that are known to be damaged or disputed.
  uint64_t CountDamagedSnapshots() const;
  // Returns ReplicaStatus::missing_snapshot_ids.
  std::vector<uint64_t> ListMissingSnapshots() const;

  // SnapshotSet::ReadBlocks for a replica that can serve data. It starts the repair of any damage.
  Task<Result<BlockData>> ReadBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges);
  void AddDamagedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                        const BlockData& data);
  // Another replica differs in these blocks.
  void AddDisputedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges);
  // Answers ReplicaLog::Observer::OnSnapshotBlocksUnreadable.
  void FetchUnreadableBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges);
  using BatchPacer = std::function<Task<>(uint64_t size_bytes)>;
  // Reads every block that the snapshots have preserved, and compares it with a peer's.
  // `wait_for_batch` precedes each read.
  Task<> ScrubSnapshots(const BatchPacer& wait_for_batch);

 private:
  Task<> RunDeletions();
  Task<> RunRepairs();
  Task<> RunFetch(uint64_t snapshot_id, std::vector<BlockRange> ranges);
  // Both return whether the blocks are settled, or no longer exist.
  Task<bool> RepairBatch(SnapshotBlockMap::Batch batch);
  Task<bool> DecideBatch(SnapshotBlockMap::Batch batch);
  // Finds the blocks that a restart or a full map has left unrecorded.
  Task<> RescanSnapshots();
  void AddBlock(SnapshotBlockMap& blocks, uint64_t snapshot_id, uint64_t block);
  void SaveDamageFlag(bool has_damaged_snapshots);

  ReplicaCore& core_;
  Repairer& repairer_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
  SnapshotImporter importer_{core_, *this};
  SnapshotComparer comparer_{core_};
  SnapshotBlockMap damaged_blocks_;
  SnapshotBlockMap disputed_blocks_;
  bool needs_rescan_ = core_.metadata.has_damaged_snapshots;
  bool is_rescanning_ = false;
  Condition has_work_{core_.loop};
  TaskGroup deletion_task_;
  TaskGroup repair_task_;
  TaskGroup fetch_task_;
};

}  // namespace walbd
