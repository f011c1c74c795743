#pragma once

// A seeded, single-threaded simulation. The same seed and the same calls give the same run.
//
//   sim::Simulation simulation(seed);
//   sim::Disk disk(simulation, 1 * kGiB);
//   sim::Process& process = simulation.CreateProcess("node0");  // An EventLoop.
//   std::unique_ptr<Device> device = disk.Open(process);
//   Status status = simulation.RunTask(WriteBlocks(process, *device));
//   process.Kill(sim::KillMode::kPowerCut);  // Then destroy the objects of the process.
//
// The Simulation outlives every object that uses it, so declare it first.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/task.h"
#include "base/units.h"
#include "tests/sim/runtime/network.h"
#include "tests/sim/runtime/process.h"
#include "tests/sim/runtime/random.h"

namespace walbd::sim {

using EventCounts = std::map<std::string_view, uint64_t>;

class Simulation {
 public:
  static constexpr Duration kDefaultTimeout = 600s;

  explicit Simulation(uint64_t seed = 1);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation();

  TimePoint GetTime() const { return now_; }
  Duration GetElapsedTime() const { return now_ - kStartTime; }
  Random& GetRandom() { return random_; }
  Network& GetNetwork() { return network_; }

  // The process lives as long as the simulation. To restart one, kill it and create another with
  // the same `host`. Partitions name hosts.
  Process& CreateProcess(std::string host);
  bool HasLiveProcess(std::string_view host) const;
  // Returns the process whose iteration is running, or null.
  const Process* GetRunningProcess() const { return running_process_; }

  // Runs `action` after `delay`, outside every process. Equal deadlines run in call order.
  void Schedule(Duration delay, Callback<> action);

  // The Run functions are not reentrant.
  void RunFor(Duration duration);
  // Evaluates `predicate` after every step. Returns false if `timeout` expires first.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& predicate,
                              Duration timeout = kDefaultTimeout);
  // Runs `task` to completion and returns its result. Aborts if `timeout` expires first.
  template <typename T>
  T RunTask(Task<T> task, Duration timeout = kDefaultTimeout);

  // `name` is a string literal. EventLoop::CountEvent of every process adds to the same totals.
  void CountEvent(std::string_view name);
  // `observer` runs inside each CountEvent, with the new total. It must not kill a process.
  void SetEventObserver(std::function<void(std::string_view name, uint64_t count)> observer) {
    event_observer_ = std::move(observer);
  }
  uint64_t GetEventCount(std::string_view name) const;
  const EventCounts& GetEventCounts() const { return event_counts_; }

  // A hash of the time and order of all steps so far. Equal runs have equal hashes.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTraceHash(uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value).Generate(); }

 private:
  static constexpr TimePoint kStartTime{1h};

  struct Event {
    TimePoint deadline;
    uint64_t id;
    size_t action_index;

    auto operator<=>(const Event&) const = default;
  };

  // Runs one scheduled action or one loop iteration. Returns false if none is due by `deadline`.
  bool RunStep(TimePoint deadline);
  void RunNextEvent();

  TimePoint now_ = kStartTime;
  Random random_;
  uint64_t trace_hash_ = 0;
  EventCounts event_counts_;
  std::function<void(std::string_view, uint64_t)> event_observer_;
  const Process* running_process_ = nullptr;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Process*> live_processes_;
  Network network_;
  std::vector<Event> events_;  // A min-heap.
  std::vector<Callback<>> actions_;
  std::vector<size_t> free_action_indexes_;
  uint64_t next_event_id_ = 0;
};

template <typename T>
T Simulation::RunTask(Task<T> task, Duration timeout) {
  TaskResult<T> result;
  TaskGroup tasks;
  tasks.Spawn(StoreResult(std::move(task), result));
  const bool task_finished_before_timeout =
      RunUntil([&result] { return result.has_value(); }, timeout);
  WALBD_CHECK(task_finished_before_timeout && result.has_value());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace walbd::sim
