#include "tests/sim/runtime/process.h"

#include <algorithm>
#include <utility>

#include "tests/sim/runtime/simulation.h"
#include "tests/sim/runtime/socket.h"

namespace walbd::sim {
namespace {

constexpr Duration kMaxWakeupTime = 50us;
constexpr Duration kMaxPreemptionTime = 5ms;
constexpr double kPreemptionProbability = 0.02;

}  // namespace

Process::Process(Simulation& simulation, std::string host)
    : simulation_(simulation), host_(std::move(host)), random_(simulation.GetRandom().Generate()) {}

TimePoint Process::GetTime() const { return simulation_.GetTime(); }

void Process::CountEvent(std::string_view name) { simulation_.CountEvent(name); }

Result<std::unique_ptr<Listener>> Process::Listen(const std::string& address,
                                                  AcceptHandler on_accept) {
  return simulation_.GetNetwork().Listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Stream> Process::Connect(const std::string& address) {
  return simulation_.GetNetwork().Connect(*this, address);
}

void Process::MoveStream(std::unique_ptr<Stream> stream, EventLoop& target,
                         AcceptHandler on_moved) {
  Socket::MoveStream(*stream, dynamic_cast<Process&>(target));
  target.Post([stream = std::move(stream), on_moved = std::move(on_moved)]() mutable {
    on_moved(std::move(stream));
  });
}

Process& Process::CreateThread() {
  Process& thread = simulation_.CreateProcess(host_);
  thread.main_thread_ = main_thread_;
  thread.identity_ = identity_;
  threads_.push_back(&thread);
  return thread;
}

void Process::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  for (Process* thread : threads_) thread->SetPaused(is_paused);
}

void Process::Kill(KillMode mode) {
  WALBD_CHECK(!is_in_iteration_);
  is_alive_ = false;
  for (Process* thread : threads_) thread->Kill(mode);
  while (!kill_observers_.empty()) {
    kill_observers_.extract(kill_observers_.begin()).mapped()(mode);
  }
  posted_callbacks_.clear();
  iteration_end_callbacks_.clear();
}

void Process::Post(Callback<> callback) {
  if (!is_alive_) return;
  const Process* sender = simulation_.GetRunningProcess();
  if (sender != nullptr && sender != this && sender->main_thread_ == main_thread_ &&
      posted_callbacks_.empty()) {
    const bool is_preempted = random_.GenerateBool(kPreemptionProbability);
    const Duration delay =
        random_.GenerateDuration(1us, is_preempted ? kMaxPreemptionTime : kMaxWakeupTime);
    busy_until_ = std::max(busy_until_, GetTime() + delay);
  }
  posted_callbacks_.push_back(std::move(callback));
}

void Process::PostAtIterationEnd(Callback<> callback) {
  if (is_alive_) iteration_end_callbacks_.push_back(std::move(callback));
}

uint64_t Process::AddKillObserver(Callback<KillMode> observer) {
  kill_observers_.emplace(next_observer_id_, std::move(observer));
  return next_observer_id_++;
}

TimePoint Process::GetNextIterationTime() const {
  if (!is_alive_ || is_paused_) return TimePoint::max();
  if (!posted_callbacks_.empty() || !iteration_end_callbacks_.empty()) return busy_until_;
  return std::max(GetNextDeadline().value_or(TimePoint::max()), busy_until_);
}

void Process::RunIteration() {
  is_in_iteration_ = true;
  RunCallbacks(posted_callbacks_);
  RunTimers();
  RunCallbacks(iteration_end_callbacks_);
  is_in_iteration_ = false;
  const Duration iteration_time = random_.GenerateDuration(1us, max_iteration_time_);
  busy_time_ += iteration_time;
  busy_until_ = GetTime() + iteration_time;
}

void Process::RunCallbacks(std::vector<Callback<>>& callbacks) {
  running_callbacks_.swap(callbacks);
  for (Callback<>& callback : running_callbacks_) callback();
  running_callbacks_.clear();
}

}  // namespace walbd::sim
