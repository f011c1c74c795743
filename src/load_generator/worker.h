#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "load_generator/volume_driver.h"

namespace walbd::bench {

struct Progress {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
};

// Drives a share of the volumes. Only GetProgress may be called while RunPhase runs.
class Worker {
 public:
  // `run` must outlive the worker.
  Worker(RunState& run, uint64_t seed) : run_(run), thread_{.random = RandomEngine(seed)} {}

  VolumeDriver& AddVolume(const Target& target, uint64_t volume_index);

  // Runs the current phase on the calling thread until it is complete or the run is aborted.
  void RunPhase();

  // Returns the totals of all phases, as of the last tick.
  Progress GetProgress() const { return {published_request_count_, published_bytes_}; }
  // Returns the statistics since the last call.
  Statistics TakeStatistics() { return std::exchange(thread_.statistics, {}); }
  const Status& GetStatus() const { return thread_.status; }

 private:
  // Returns whether the phase is complete.
  bool RunTick(TimePoint now);
  void RunDueTimers(TimePoint now);

  RunState& run_;
  ThreadState thread_;
  std::vector<std::unique_ptr<VolumeDriver>> drivers_;
  std::atomic<uint64_t> published_request_count_ = 0;
  std::atomic<uint64_t> published_bytes_ = 0;
};

}  // namespace walbd::bench
