#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "tests/sim/checker/block_history.h"

namespace walbd::sim {

// Every write of a volume, including those that BlockHistory has dropped as overwritten.
class WriteLog {
 public:
  struct Point {
    LogicalTime time = 0;                    // The start of the newest acknowledged write.
    std::vector<LogicalTime> content_times;  // The latest at which each cell can have been written.
  };

  void BeginWrite(uint64_t write_id, CellRange cells, bool is_zero, LogicalTime now) {
    writes_[write_id] = {cells, is_zero, now};
  }
  void AcknowledgeWrite(uint64_t write_id, LogicalTime now) {
    writes_.at(write_id).acknowledgement_time = now;
  }
  // The later snapshots start from `contents`, and have no earlier write apart from those.
  void ReplaceContent(std::span<const uint64_t> contents, LogicalTime now) {
    base_contents_[now].assign(contents.begin(), contents.end());
  }
  // Any write so far may have been lost.
  void ForgetAcknowledgements();

  // Fails unless `contents`, a write id or kZeroContent for each cell, is one point of the history:
  // it lacks no write that was acknowledged before its newest acknowledged write began. The other
  // writes in it may be those of a session that was fenced long before.
  // Nor does it lack one that was acknowledged before `min_time`.
  Result<Point> FindPoint(std::span<const uint64_t> contents, LogicalTime min_time = 0) const;
  // Fails unless `contents` is such a point from `begin_time` on, without the effect of any write
  // that began after `end_time`.
  Status CheckSnapshot(std::span<const uint64_t> contents, LogicalTime begin_time,
                       LogicalTime end_time) const;

 private:
  struct Write {
    CellRange cells;
    bool is_zero = false;
    LogicalTime start_time = 0;
    LogicalTime acknowledgement_time = kNever;
  };

  absl::btree_map<uint64_t, Write> writes_;  // By id.
  absl::btree_map<LogicalTime, std::vector<uint64_t>> base_contents_{{0, {}}};
};

}  // namespace walbd::sim
