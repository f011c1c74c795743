#include "tests/sim/runtime/simulation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace walbd::sim {

Simulation::Simulation(uint64_t seed) : random_(Random(seed).Generate()), network_(*this) {}

Simulation::~Simulation() {
  // Pending callbacks may own objects that refer to a process or to the network.
  for (const auto& process : processes_) process->Kill(KillMode::kCrash);
  while (!actions_.empty()) {
    events_.clear();
    free_action_indexes_.clear();
    std::exchange(actions_, {}).clear();
  }
}

Process& Simulation::CreateProcess(std::string host) {
  processes_.push_back(std::make_unique<Process>(*this, std::move(host)));
  std::erase_if(live_processes_, [](const Process* process) { return !process->IsAlive(); });
  live_processes_.push_back(processes_.back().get());
  return *processes_.back();
}

bool Simulation::HasLiveProcess(std::string_view host) const {
  return std::ranges::any_of(live_processes_, [host](const Process* process) {
    return process->IsAlive() && process->GetHost() == host;
  });
}

void Simulation::Schedule(Duration delay, Callback<> action) {
  size_t action_index = actions_.size();
  if (free_action_indexes_.empty()) {
    actions_.push_back(std::move(action));
  } else {
    action_index = free_action_indexes_.back();
    free_action_indexes_.pop_back();
    actions_[action_index] = std::move(action);
  }
  events_.push_back({now_ + std::max(delay, Duration::zero()), next_event_id_++, action_index});
  std::ranges::push_heap(events_, std::greater());
}

void Simulation::RunFor(Duration duration) {
  const TimePoint deadline = now_ + duration;
  while (RunStep(deadline)) {
  }
  now_ = deadline;
}

bool Simulation::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!predicate()) {
    if (!RunStep(deadline)) {
      now_ = deadline;
      return predicate();
    }
  }
  return true;
}

void Simulation::CountEvent(std::string_view name) {
  const uint64_t count = ++event_counts_[name];
  spdlog::trace("event {}", name);
  if (event_observer_) event_observer_(name, count);
}

uint64_t Simulation::GetEventCount(std::string_view name) const {
  const auto found = event_counts_.find(name);
  return found == event_counts_.end() ? 0 : found->second;
}

bool Simulation::RunStep(TimePoint deadline) {
  TimePoint next_time = events_.empty() ? TimePoint::max() : events_.front().deadline;
  Process* next_process = nullptr;
  for (Process* process : live_processes_) {
    const TimePoint iteration_time = std::max(process->GetNextIterationTime(), now_);
    if (iteration_time < next_time) {
      next_time = iteration_time;
      next_process = process;
    }
  }
  if (next_time > deadline) return false;
  now_ = next_time;
  AddToTraceHash(now_.time_since_epoch().count());
  if (next_process != nullptr) {
    running_process_ = next_process;
    next_process->RunIteration();
    running_process_ = nullptr;
  } else {
    RunNextEvent();
  }
  return true;
}

void Simulation::RunNextEvent() {
  std::ranges::pop_heap(events_, std::greater());
  const size_t action_index = events_.back().action_index;
  events_.pop_back();
  Callback<> action = std::exchange(actions_[action_index], nullptr);
  free_action_indexes_.push_back(action_index);
  action();
}

}  // namespace walbd::sim
