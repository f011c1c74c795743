#pragma once

// The read side of ReplicaLog. The contracts are in replica_log.h.

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "store/store_core.h"

namespace walbd {

class ReplicaReader {
 public:
  ReplicaReader(StoreCore& core, ReplicaRecord& replica);

  void Read(std::span<const BlockRange> ranges, Callback<BlockData>&& done);
  StoredHashMatch CompareStoredHash(uint64_t block, ByteSpan content);
  void ReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                   Callback<Result<std::vector<LogEntry>>> done);

 private:
  // Where the newest committed version of a block is.
  struct Location {
    uint32_t checksum = 0;
    const Buffer* payload = nullptr;  // Null for the block region.
    uint64_t offset = 0;              // In the payload or on the device.
    uint32_t block = 0;               // Set for the block region.
  };
  using Locations = absl::InlinedVector<Location, 4>;

  struct PendingRead {
    Locations locations;
    bool may_backfill = false;  // Every later flush round stores hashes.
    BlockData data;
    Callback<BlockData> done;
    size_t remaining_count = 0;  // Device reads.
    Callback<> on_device_done;
    absl::flat_hash_set<const uint8_t*> unreadable_blocks;  // In the payload.
    std::shared_ptr<ReplicaRecord> replica;
  };

  // Returns an extent whose checksum page has to be loaded first, if there is one. The loads of
  // `unreadable_extents` have failed.
  std::optional<uint32_t> LocateBlocks(std::span<const BlockRange> ranges,
                                       std::span<const uint32_t> unreadable_extents,
                                       Locations& locations);
  void StartRead(Locations&& block_locations, Callback<BlockData>&& done);
  static void FinishRead(StoreCore& core, PendingRead& read);
  Task<> LoadPagesAndRead(std::vector<BlockRange> ranges, Callback<BlockData> done);
  Task<> FailReadEntries(Error error, Callback<Result<std::vector<LogEntry>>> done);
  Task<> RunReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                        Callback<Result<std::vector<LogEntry>>> done);

  StoreCore& core_;
  ReplicaRecord& replica_;
  std::vector<std::shared_ptr<PendingRead>> memory_reads_;  // Complete, and not yet delivered.
  Timer delivery_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd
