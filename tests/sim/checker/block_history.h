#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "tests/sim/checker/block_content.h"

namespace walbd::sim {

// Orders the events of a history. Every event has a different value.
using LogicalTime = uint64_t;
inline constexpr LogicalTime kNever = std::numeric_limits<LogicalTime>::max();

// Checks that the reads of one block are linearizable (P2 and P3).
//
// Each write takes effect at one instant between its start and its deadline: the earliest of its
// acknowledgement, the end of a read that saw it, and the fencing of its session. A read may return
// write A in a cell unless another write B of that cell certainly lies between them: B's deadline
// precedes the start of the read, and A's deadline precedes the start of B or of a read that saw B.
// Zeros do not identify their write, so they are accepted if any write of zeros explains them.
class BlockHistory {
 public:
  explicit BlockHistory(uint64_t block);

  // Forgets every write. Each cell now has the write id or kZeroContent in `contents`, which took
  // effect by its time in `deadlines`.
  void ResetContent(std::span<const uint64_t> contents, std::span<const LogicalTime> deadlines);

  void BeginWrite(uint64_t write_id, CellRange cells, bool is_zero, LogicalTime now);
  void AcknowledgeWrite(uint64_t write_id, LogicalTime now);
  // The write has either taken effect by `now`, or never will.
  void FenceWrite(uint64_t write_id, LogicalTime now);

  void BeginRead(LogicalTime now) { read_start_times_.push_back(now); }
  // `contents` holds, for each cell of `cells`, a write id or kZeroContent.
  Status CheckRead(CellRange cells, std::span<const uint64_t> contents, LogicalTime start_time,
                   LogicalTime now);
  // Follows every BeginRead, whether the read completed or was abandoned.
  void EndRead(LogicalTime start_time) { std::erase(read_start_times_, start_time); }

 private:
  struct Write {
    // A write whose deadline is before this time precedes this write in `cell`.
    LogicalTime GetOrderTime(uint64_t cell) const {
      return std::max(start_time, last_read_times[cell % kCellsPerBlock]);
    }

    uint64_t id = 0;  // 0 for the initial content.
    CellRange cells;
    uint64_t content = kZeroContent;
    bool has_taken_effect = false;
    LogicalTime start_time = 0;
    LogicalTime deadline = kNever;
    // The latest start of a read that saw it in each cell.
    std::array<LogicalTime, kCellsPerBlock> last_read_times{};
  };

  // Tells which writes of a cell were certainly overwritten before a given time.
  struct OverwriteBound {
    bool Excludes(const Write& write) const {
      return write.deadline < (&write == latest_write ? second_latest_time : latest_time);
    }

    const Write* latest_write = nullptr;
    LogicalTime latest_time = 0;
    LogicalTime second_latest_time = 0;
  };

  Write* FindWrite(uint64_t write_id);
  OverwriteBound GetOverwriteBound(uint64_t cell, LogicalTime time) const;
  // Returns the writes that may have supplied `content` to a read that started at `start_time`.
  std::vector<Write*> ListSources(uint64_t cell, uint64_t content, LogicalTime start_time);
  void PruneOverwrittenWrites(LogicalTime now);
  std::string DescribeWrites() const;

  uint64_t block_;
  std::vector<Write> writes_;  // In ascending order of id.
  std::vector<LogicalTime> read_start_times_;
  size_t prune_threshold_ = 4;
};

}  // namespace walbd::sim
