#include "load_generator/worker.h"

#include <sys/prctl.h>

#include <algorithm>

#include "io/clock.h"

namespace walbd::bench {
namespace {

constexpr Duration kTickInterval = 10ms;

}  // namespace

VolumeDriver& Worker::AddVolume(const Target& target, uint64_t volume_index) {
  return *drivers_.emplace_back(
      std::make_unique<VolumeDriver>(run_, thread_, target, volume_index));
}

void Worker::RunPhase() {
  // The default slack of 50 us would count as latency in an open loop.
  prctl(PR_SET_TIMERSLACK, 1);
  const Duration poll_duration = std::chrono::microseconds(run_.workload.poll_us);
  TimePoint next_tick_time = ReadClock();
  TimePoint last_activity_time = next_tick_time;
  thread_.timers = {};
  for (const auto& driver : drivers_) driver->BeginPhase(next_tick_time);

  while (!run_.is_aborted) {
    const TimePoint now = ReadClock();
    if (now >= next_tick_time) {
      if (RunTick(now)) break;
      next_tick_time = now + kTickInterval;
    }
    TimePoint wake_time = next_tick_time;
    if (!thread_.timers.empty()) {
      if (thread_.timers.top().deadline <= now) last_activity_time = now;
      RunDueTimers(now);
    }
    if (!thread_.timers.empty()) {
      wake_time = std::min(wake_time, thread_.timers.top().deadline - poll_duration);
    }
    const bool is_polling = now - last_activity_time < poll_duration || wake_time <= now;
    if (thread_.poller.Wait(is_polling ? 0ns : wake_time - now)) {
      thread_.poller.DispatchEvents();
      last_activity_time = ReadClock();
    }
  }

  if (run_.phase != Phase::kLoad || run_.is_aborted) return;
  for (const auto& driver : drivers_) {
    thread_.statistics.unsent_request_count += driver->EstimateUnsentRequestCount(run_.phase_end);
  }
}

bool Worker::RunTick(TimePoint now) {
  for (const auto& driver : drivers_) driver->OnTick(now);
  published_request_count_ = thread_.completed_request_count;
  published_bytes_ = thread_.completed_bytes;
  return std::ranges::all_of(drivers_,
                             [now](const auto& driver) { return driver->IsPhaseComplete(now); });
}

void Worker::RunDueTimers(TimePoint now) {
  while (!thread_.timers.empty() && thread_.timers.top().deadline <= now) {
    VolumeDriver* driver = thread_.timers.top().driver;
    thread_.timers.pop();
    driver->OnTimer(now);
  }
}

}  // namespace walbd::bench
