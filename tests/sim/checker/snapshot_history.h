#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/log_entry.h"
#include "tests/sim/checker/volume_history.h"

namespace walbd::sim {

// Checks what the reads of one snapshot return (P9). It knows nothing of markers or replicas.
class SnapshotHistory {
 public:
  // The times are those of VolumeHistory::AdvanceTime before and after the snapshot's creation.
  SnapshotHistory(uint64_t block_count, LogicalTime begin_time, LogicalTime end_time)
      : begin_time_(begin_time),
        end_time_(end_time),
        contents_(block_count * kCellsPerBlock),
        is_known_(block_count) {}

  uint64_t GetBlockCount() const { return is_known_.size(); }
  bool IsFullyRead() const { return known_count_ == is_known_.size(); }
  // Requires IsFullyRead.
  const std::vector<uint64_t>& GetContents() const { return contents_; }

  // Fails if an earlier read has returned other content for `block`. The read of the last unknown
  // block compares the whole snapshot with the writes of `volume`.
  Status RecordBlock(const VolumeHistory& volume, uint64_t block, ByteSpan data);
  // Fails unless `changed` has each block in which two fully read snapshots differ.
  Status CheckChanges(const SnapshotHistory& newer, std::span<const BlockRange> changed) const;

 private:
  LogicalTime begin_time_;
  LogicalTime end_time_;
  std::vector<uint64_t> contents_;  // A write id or kZeroContent for each cell.
  std::vector<bool> is_known_;      // By block.
  uint64_t known_count_ = 0;
};

}  // namespace walbd::sim
