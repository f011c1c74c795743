#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replica/shard_load.h"

namespace walbd {

struct ShardMove {
  uint64_t replica_id = 0;
  uint8_t target_index = 0;

  bool operator==(const ShardMove&) const = default;
};

// Decides which replicas leave a shard whose thread is nearly saturated (journal/shards.md). Shard
// `i` runs on thread `i % thread_count`, and only the first shard of each thread takes replicas.
class ShardBalancer {
 public:
  // A shard gives replicas away after this many consecutive reports at or above this utilization.
  static constexpr double kMinSourceUtilization = 0.75;
  static constexpr uint32_t kMinBusyReportCount = 5;
  // It needs one more report for each of these that its active replicas have allocated. Its
  // compactions, of which a move takes several, keep it busy for a time that grows likewise, and
  // must not count as load (journal/full-node.md).
  static constexpr uint64_t kBytesPerBusyReport = 10 * kGiB;
  // After a move, the target's thread is at least this much less utilized than the source's was.
  static constexpr double kMinGain = 0.25;
  static constexpr size_t kMaxMoveCount = 32;  // Of one plan.

  explicit ShardBalancer(size_t thread_count) : threads_(thread_count) {}

  // Records the report, and returns the moves that it calls for.
  std::vector<ShardMove> OnLoadReport(uint8_t shard_index, ShardLoad load, TimePoint now);
  // Earlier reports no longer describe the shards.
  void OnMovesFinished();

  // A thread that has sent no recent report is idle.
  double GetUtilization(uint8_t shard_index, TimePoint now) const;

 private:
  struct ThreadState {
    double utilization = 0;
    TimePoint report_time = TimePoint::min();
    uint32_t busy_report_count = 0;
  };

  std::vector<ShardMove> PlanMoves(size_t source, ShardLoad load, TimePoint now) const;

  std::vector<ThreadState> threads_;
};

}  // namespace walbd
