#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/task.h"
#include "replica/doubtful_block_service.h"
#include "replica/hole_auditor.h"
#include "replica/replica_core.h"

namespace walbd {

// Rewrites a replica's damaged blocks with copies from its peers. It needs no writer. The
// replica's metadata has a DamageRecord, from which the set of damaged blocks is restored at start.
class Repairer {
 public:
  explicit Repairer(ReplicaCore& core);

  void AddBlock(uint64_t block);
  // Adds the damaged blocks of `data`, which was read from `ranges`.
  void AddDamagedBlocks(std::span<const BlockRange> ranges, const BlockData& data);

  // A resync needs the store's copier for itself, so repair is suspended until it ends.
  void Suspend() {
    tasks_.CancelAll();
    doubtful_blocks_.CancelRequests();
    hole_auditor_.Suspend();
  }
  void Resume();

  // At least 1 until the set is restored, so that the replica does not count as intact meanwhile.
  uint64_t CountDamagedBlocks() const {
    return std::max<uint64_t>(damaged_blocks_.size(), is_restoring_ ? 1 : 0) +
           hole_auditor_.CountDisputedBlocks();
  }
  uint64_t CountDeferredBlocks() const { return deferred_blocks_.size(); }
  uint64_t CountDoubtfulBlocks() const { return doubtful_blocks_.CountBlocks(); }
  DoubtfulBlockService& GetDoubtfulBlockService() { return doubtful_blocks_; }
  HoleAuditor& GetHoleAuditor() { return hole_auditor_; }
  uint64_t GetRepairedBlockCount() const { return repaired_block_count_; }

 private:
  enum class SearchScope : uint8_t { kDamagedBlocks, kDeferredBlocks };

  void StartRestore();
  Task<> RestoreDamagedBlocks();
  // Adds the blocks of `scope` in [first_block, end_block). kDeferredBlocks reads only checksums.
  Task<> SearchBlocks(uint64_t first_block, uint64_t end_block, SearchScope scope);
  // Shrinks `record_` to `damaged_blocks_`, unless that set is incomplete.
  void RebuildRecord();
  void StoreRecord();
  Task<> SaveRecord();
  Task<> RepairAll();
  // Returns the blocks of a peer that is behind or suspect. Those that differ from this replica's
  // stored hashes are reported as damaged.
  Task<Result<ReadBlocksReply>> ReadMatchingBlocks(Member source, std::vector<BlockRange> ranges);
  // Reports the blocks of `reply` that differ from this replica's stored hashes as damaged, and
  // sets its commit position to this replica's.
  Task<> KeepMatchingBlocks(std::vector<BlockRange> ranges, ReadBlocksReply& reply);
  // Returns false if the log is not stable up to `position` within kPeerTimeout.
  Task<bool> WaitUntilStable(LogPosition position);
  Task<> CopyFromPeer(Member source, std::vector<BlockRange> ranges);
  // Forgets the blocks of `ranges` that are intact, and returns the others.
  Task<std::vector<BlockRange>> FindDamagedBlocks(std::vector<BlockRange> ranges);
  void UpdateDeferredState(uint64_t block);

  ReplicaCore& core_;
  absl::btree_set<uint64_t> damaged_blocks_;
  absl::btree_set<uint64_t> deferred_blocks_;    // A subset of `damaged_blocks_`.
  DoubtfulBlockService doubtful_blocks_{core_};  // Likewise.
  HoleAuditor hole_auditor_{core_, std::bind_front(&Repairer::AddDamagedBlocks, this)};
  uint64_t repaired_block_count_ = 0;
  DamageRecord record_;
  bool is_restoring_ = false;
  bool has_overflowed_ = false;  // `record_` covers blocks that did not fit in `damaged_blocks_`.
  bool is_save_pending_ = false;
  TaskGroup record_tasks_;  // They continue during a resync.
  TaskGroup tasks_;
};

}  // namespace walbd
