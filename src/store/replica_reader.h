#pragma once

// The read side of ReplicaLog. The contracts are in replica_log.h.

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
  void ReadEntries(uint64_t after_seq, uint32_t max_blocks,
                   Callback<Result<std::vector<LogEntry>>> done);

 private:
  struct PendingRead {
    BlockData data;
    Callback<BlockData> done;
    size_t remaining_count = 0;  // Device reads.
    Callback<> on_device_done;
    std::shared_ptr<ReplicaRecord> replica;
  };

  // Where the newest committed version of a block is.
  struct Location {
    uint32_t checksum = 0;
    const Buffer* payload = nullptr;  // Null for the block region.
    uint64_t offset = 0;              // In the payload or on the device.
  };
  using Locations = absl::InlinedVector<Location, 4>;

  // Returns an extent whose checksum page has to be loaded first, if there is one.
  std::optional<uint32_t> LocateBlocks(std::span<const BlockRange> ranges, Locations& locations);
  void StartRead(const Locations& locations, Callback<BlockData>&& done);
  static void FinishRead(StoreCore& core, PendingRead& read);
  Task<> LoadPageAndRead(uint32_t extent, std::vector<BlockRange> ranges, Callback<BlockData> done);
  Task<> RunReadEntries(uint64_t after_seq, uint32_t max_blocks,
                        Callback<Result<std::vector<LogEntry>>> done);

  StoreCore& core_;
  ReplicaRecord& replica_;
  std::vector<std::shared_ptr<PendingRead>> memory_reads_;  // Complete, and not yet delivered.
  Timer delivery_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd
