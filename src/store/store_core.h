#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "store/block_region.h"
#include "store/checkpoint_log.h"
#include "store/checksum_rewriter.h"
#include "store/device_io.h"
#include "store/journal.h"
#include "store/replica_record.h"
#include "store/retention_window.h"
#include "store/shared_store.h"
#include "store/store_header.h"
#include "store/throttle.h"
#include "store/work_pacer.h"

namespace walbd {

// The state that the parts of an open shard share.
struct StoreCore {
  StoreCore(EventLoop& event_loop, std::unique_ptr<Device> raw_device,
            std::shared_ptr<SharedStore> shared_store, uint32_t index,
            std::move_only_function<void()> on_durable);

  ReplicaRecord& AddReplica(uint64_t replica_id);

  Status CheckReplicaLimit() const;
  // Tells the other shards what this one has promised to replicas. Returns the store's total, in
  // extents. It follows each change of a replica's reservation.
  uint64_t PublishReservation() const;
  // Promises `extent_count` more extents until the next PublishReservation, if the store has them.
  Status TryReserve(uint64_t extent_count) const;
  // The flushed entries before this journal position are freed.
  uint64_t GetRetainedPosition() const {
    return std::max(journal.GetIntactPosition(), retention.GetStartPosition());
  }
  // Maps the entry's extents and appends it to the replica in memory.
  void AddEntry(ReplicaRecord& replica, StoredEntry&& stored);

  // `replica` was refused for its spill reserve or for lack of extents.
  void BlockReplica(ReplicaRecord& replica);
  void WakeBlockedReplicas();

  EventLoop& loop;
  const std::shared_ptr<SharedStore> shared;
  const uint32_t shard_index;
  const Superblock superblock;  // This shard's view.
  // The store is open only for its split, which records the state at one instant. No background
  // work may change that state.
  bool is_open_for_split = false;
  // The store has opened before another shard had space to finish its moves. Until that shard has,
  // this one writes no checkpoint.
  bool waits_for_move_source = false;
  StoreStatistics statistics;
  DirtyMap::Table dirty_table;
  // In order of creation. A deleted replica stays until the flusher has passed its deletion.
  std::list<std::shared_ptr<ReplicaRecord>> replicas;
  // Those that have left `replicas`, until the checkpoint of their removal is durable.
  std::list<std::shared_ptr<ReplicaRecord>> uncheckpointed_removals;
  StoreDevice device;
  StoreHeader header{loop, device, shared->superblock};
  BlockRegion region;
  ChecksumRewriter checksum_rewriter;
  CheckpointLog checkpoints;
  Journal journal;
  Throttle throttle;
  RetentionWindow retention{journal.GetMaxEntryCount()};
  JournalState flushed_state;  // At the flusher's position.
  std::vector<std::shared_ptr<ReplicaRecord>> blocked_replicas;
  WorkPacer flush_pacer{loop, statistics};
};

// Applies a batch's records of the whole store.
void AdvanceJournalState(const Batch& batch, JournalState& state);

}  // namespace walbd
