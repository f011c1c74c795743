#pragma once

// Decides what a flush round writes. These functions read the replicas and change only the plan:
// they do no I/O and allocate no extent. They yield to the event loop through the pacer.

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "store/block_writer.h"
#include "store/replica_record.h"
#include "store/work_pacer.h"

namespace walbd {

// One replica's part of a round.
struct ReplicaFlush {
  ReplicaRecord* replica = nullptr;
  uint64_t flush_through_seq = 0;  // The round flushes the entries up to this seq.
  std::vector<LogEntry> unstable_entries;
  std::vector<uint32_t> unstable_hashes;  // Of their payload blocks.
  std::vector<BlockCopyRequest> copies;
  std::vector<uint32_t> possibly_empty_indexes;
};

// The writes to an extent that has no checkpointed mapping, or is not yet preallocated.
struct NewExtentWrites {
  ReplicaRecord* replica = nullptr;
  uint32_t logical_index = 0;
  uint32_t write_count = 0;
};

struct FlushPlan {
  const Superblock* superblock = nullptr;
  bool stores_hashes = true;  // Whether the checksum table gets block hashes in place of CRC32Cs.
  std::vector<ReplicaFlush> replicas;
  std::vector<BlockWrite> writes;  // Of two with one offset, the later counts.
  // In order. They name every block whose content the round changes.
  std::vector<ChecksumUpdate> checksum_updates;
  std::vector<NewExtentWrites> new_extents;                  // In the order of their first writes.
  absl::flat_hash_map<uint32_t, size_t> new_extent_indexes;  // By extent.
  Roaring discarded_extents;        // Discarded whole, and not written since.
  uint64_t cost = 0;                // Of the entries that are flushed or skipped.
  uint64_t dropped_copy_count = 0;  // Copied blocks that an entry has overwritten.
};

// Returns `plan` with the effect of the entries that its `replicas` select.
Task<FlushPlan> BuildFlushPlan(FlushPlan plan, WorkPacer& pacer);
// Adds the writes of flush.unstable_entries to `extents`. `flush` is one of plan.replicas.
void AddSpillToPlan(const ReplicaFlush& flush, std::span<const uint32_t> extents, FlushPlan& plan);
// Adds the effect of flush.copies, whose extents are mapped. `flush` is one of plan.replicas.
void AddCopiesToPlan(ReplicaFlush& flush, FlushPlan& plan);

// Prefetches the table slots of a plan's entries, ahead of a pass over them.
class EntryPrefetcher {
 public:
  explicit EntryPrefetcher(const FlushPlan& plan) : replicas_(plan.replicas) {}

  // The pass calls it before each entry.
  void Advance() {
    if (entry_count_++ % kPrefetchEntryCount == 0) PrefetchEntries();
  }

 private:
  void PrefetchEntries();

  std::span<const ReplicaFlush> replicas_;
  uint64_t seq_ = 0;  // The last prefetched entry of replicas_.front().
  size_t entry_count_ = 0;
};

}  // namespace walbd
