#pragma once

#include <cstdint>
#include <optional>

#include "tests/sim/cluster/session.h"

namespace walbd::sim {

// The default is uniform single-block writes with some reads.
struct WorkloadOptions {
  uint32_t queue_depth = 16;
  double read_probability = 0.2;
  uint64_t initial_read_count = 0;          // This many requests precede the first write.
  double allocation_query_probability = 0;  // Of a read.
  double zero_probability = 0;              // Of a write.
  // A request starts in one of the first `hot_block_count` blocks with `hot_probability`.
  uint64_t hot_block_count = 1;
  double hot_probability = 0;
  double unaligned_probability = 0;
  double multi_block_probability = 0;
  uint64_t max_request_blocks = 8;
  // A zero request or an allocation query ignores that limit with this probability.
  double long_range_probability = 0.05;
  // If set, one more request is allowed this often.
  std::optional<Duration> background_interval;
};

// Submits random requests to a session while it is attached. It runs in the session's process, so
// it pauses with it.
class Workload {
 public:
  Workload(Session& session, const WorkloadOptions& options);

  // Allows `count` more requests, which are submitted as the queue depth permits.
  void AddRequests(uint64_t count);
  // Adds requests, if necessary, so that the remaining ones cover about `block_count` blocks.
  void RaiseLoadTo(uint64_t block_count);
  // Submits nothing more until AddRequests is called.
  void Stop();
  // Submits nothing while `is_paused`, whatever requests are added.
  void SetPaused(bool is_paused);
  bool IsIdle() const {
    return (remaining_count_ == 0 || is_paused_) && session_.GetPendingCount() == 0;
  }

 private:
  void SubmitRequests();
  Request GenerateRequest();

  Session& session_;
  WorkloadOptions options_;
  Random random_;
  uint64_t remaining_count_ = 0;
  bool is_paused_ = false;
  Timer submit_timer_;
  Timer background_timer_;
};

}  // namespace walbd::sim
