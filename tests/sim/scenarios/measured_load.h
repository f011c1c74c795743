#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {

struct LoadOptions {
  size_t first_volume_index = 0;
  size_t volume_count = 1;
  uint64_t queue_depth = 1;  // Of each volume.
  uint64_t request_blocks = 1;
  double read_probability = 0;
  // Of each volume, with Poisson arrivals. With 0, the load is a closed loop.
  double requests_per_second = 0;
};

struct LoadReport {
  double requests_per_second = 0;
  // From the arrival of a request, so they include its wait for a free queue slot.
  Duration p99_latency{};
  Duration max_latency{};
  // The most entries that a member of a volume lacked, sampled at each completion.
  uint64_t max_lagging_entry_count = 0;
};

// Requests of one size on several volumes, which are spread over the scenario's gateways. It must
// outlive the scenario's last run, and stops at Stop.
class MeasuredLoad {
 public:
  explicit MeasuredLoad(const LoadOptions& options) : options_(options) {}

  void Start(Scenario& scenario) {
    scenario_ = &scenario;
    for (size_t count = 0; count < options_.volume_count; ++count) {
      const size_t index = options_.first_volume_index + count;
      const size_t gateway_index = index % scenario.GetGateways().size();
      volumes_.push_back({&scenario.Attach(gateway_index, AttachMode::kClient, {}, index)});
    }
    for (LoadedVolume& volume : volumes_) {
      if (options_.requests_per_second > 0) ScheduleArrival(volume);
      SubmitRequests(volume);
    }
  }

  void Stop() { is_running_ = false; }

  LoadReport Measure(Duration duration) {
    latencies_.clear();
    max_lagging_entry_count_ = 0;
    scenario_->RunFor(duration);
    if (latencies_.empty()) return {.p99_latency = duration, .max_latency = duration};
    std::ranges::sort(latencies_);
    return {.requests_per_second = static_cast<double>(latencies_.size()) /
                                   std::chrono::duration<double>(duration).count(),
            .p99_latency = latencies_[latencies_.size() * 99 / 100],
            .max_latency = latencies_.back(),
            .max_lagging_entry_count = max_lagging_entry_count_};
  }

 private:
  struct LoadedVolume {
    Client* client = nullptr;
    uint64_t submitted_count = 0;
    std::deque<TimePoint> arrival_times;
  };

  Simulation& GetSimulation() { return scenario_->GetSimulation(); }

  void ScheduleArrival(LoadedVolume& volume) {
    const double uniform =
        static_cast<double>(GetSimulation().GetRandom().GenerateBetween(1, 1 << 20)) / (1 << 20);
    const auto interval = std::chrono::duration_cast<Duration>(1.0s * -std::log(uniform) /
                                                               options_.requests_per_second);
    GetSimulation().Schedule(interval, [this, &volume] {
      if (!is_running_) return;
      volume.arrival_times.push_back(GetSimulation().GetTime());
      SubmitRequests(volume);
      ScheduleArrival(volume);
    });
  }

  void SubmitRequests(LoadedVolume& volume) {
    Session& session = volume.client->session;
    while (is_running_ && session.IsAttached() &&
           session.GetPendingCount() < options_.queue_depth) {
      TimePoint arrival_time = GetSimulation().GetTime();
      if (options_.requests_per_second > 0) {
        if (volume.arrival_times.empty()) return;
        arrival_time = volume.arrival_times.front();
        volume.arrival_times.pop_front();
      }
      // The stride keeps the flusher from merging or absorbing writes.
      constexpr uint64_t kStride = 5063;
      const uint64_t slot_count = session.GetBlockCount() / options_.request_blocks;
      const uint64_t slot = volume.submitted_count++ * kStride % slot_count;
      const bool is_read = GetSimulation().GetRandom().GenerateBool(options_.read_probability);
      session.Submit(
          {is_read ? RequestKind::kRead : RequestKind::kWrite,
           CellRange::FromBlocks(slot * options_.request_blocks, options_.request_blocks)},
          [this, &volume, arrival_time] { OnCompletion(volume, arrival_time); });
    }
  }

  void OnCompletion(LoadedVolume& volume, TimePoint arrival_time) {
    latencies_.push_back(GetSimulation().GetTime() - arrival_time);
    max_lagging_entry_count_ = std::max(max_lagging_entry_count_,
                                        volume.client->session.GetWriter()->CountLaggingEntries());
    SubmitRequests(volume);
  }

  const LoadOptions options_;
  Scenario* scenario_ = nullptr;
  bool is_running_ = true;
  std::deque<LoadedVolume> volumes_;
  std::vector<Duration> latencies_;
  uint64_t max_lagging_entry_count_ = 0;
};

}  // namespace walbd::sim
