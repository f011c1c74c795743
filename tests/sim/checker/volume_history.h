#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "tests/sim/checker/block_history.h"
#include "tests/sim/checker/write_log.h"
#include "writer/volume.h"

namespace walbd::sim {

// `data` starts with the content of `cells`. Stores each cell's write id or kZeroContent.
Status IdentifyCells(CellRange cells, ByteSpan data, std::span<uint64_t> contents);

// Checks what the clients of one volume send and receive, as it happens. It knows nothing of logs,
// epochs or replicas. A returned error describes a broken promise.
//
// A session that attaches fences every session that had attached before it began. The writes of a
// fenced session have taken effect by then or never do, so a delayed write that lands later is an
// error.
class VolumeHistory {
 public:
  struct Read {
    CellRange cells;
    LogicalTime start_time = 0;
  };

  LogicalTime AdvanceTime() { return ++now_; }
  const WriteLog& GetWriteLog() const { return write_log_; }

  // Returns the session's index.
  size_t BeginSession();
  void RecordAttach(size_t session_index);
  // Instead of RecordAttach. The session counts as beginning with its first write, and as attaching
  // when a write is acknowledged.
  void RecordStandby(size_t session_index) { sessions_[session_index].is_standby = true; }

  // `write_id` is above every earlier one, and is never used for another volume.
  void BeginWrite(size_t session_index, uint64_t write_id, CellRange cells, bool is_zero);
  Status AcknowledgeWrite(uint64_t write_id);

  // Each read is passed to one of the three functions that follow.
  Read BeginRead(CellRange cells);
  Status CompleteRead(const Read& read, ByteSpan data);
  // A hole counts as a read of zeros.
  Status CompleteAllocationQuery(const Read& read, std::span<const AllocationExtent> extents);
  void AbandonRead(const Read& read);

  // A forced recovery continues from `content`, which is the whole volume and must be one point of
  // its history. Unacknowledged writes may still follow. Reads in progress may return either state.
  // A session that was fenced after that point may continue, since its successor is lost.
  Status RollBackTo(ByteSpan content);
  // A clone starts with `contents`, or a rollback has restored them: a write id or kZeroContent for
  // each cell, and zeros beyond. Every session has ended, and none of its writes may still follow.
  void ReplaceContent(std::span<const uint64_t> contents);

 private:
  struct Session {
    LogicalTime begin_time = 0;
    std::optional<LogicalTime> attach_time;
    LogicalTime fence_time = kNever;
    bool is_standby = false;  // Until its first write.
  };

  struct PendingWrite {
    size_t session_index = 0;
    CellRange cells;
    bool is_zero = false;
    LogicalTime start_time = 0;
  };

  BlockHistory& GetBlock(uint64_t block) { return blocks_.try_emplace(block, block).first->second; }
  void AddToBlocks(uint64_t write_id, const PendingWrite& write);
  // `data` is the content of `cells`, which are part of `read`.
  Status CheckData(const Read& read, CellRange cells, ByteSpan data);

  LogicalTime now_ = 0;
  LogicalTime rollback_time_ = 0;
  WriteLog write_log_;
  std::vector<Session> sessions_;
  absl::btree_map<uint64_t, PendingWrite> pending_writes_;
  absl::btree_map<uint64_t, BlockHistory> blocks_;
};

}  // namespace walbd::sim
