#include "io/loop_pool.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "io/clock.h"
#include "io/event_waiter.h"
#include "io/thread.h"

namespace walbd {
namespace {

constexpr Duration kSamplingPeriod = 20ms;
// A round is one iteration of each loop that has work. An event waits for half of one on average,
// which in a long round exceeds the latency of a wake-up.
constexpr Duration kLongRoundTime = 80us;
constexpr Duration kAveragingTime = 200ms;  // Of utilizations.

struct Limits {
  double long_round_share;  // Of a period. A thread above it gives loops away.
  double utilization;       // A thread takes no loop that would raise it above this.
};

// Idle cores are spent on latency. Without them, another thread would only preempt one. Between the
// two conditions, the pool neither grows nor shrinks for that reason.
Limits SelectLimits() {
  const int idle_count = CountIdleCores();
  return {.long_round_share = idle_count > 2 ? 0.3 : 0.8,
          .utilization = idle_count > 0 ? 0.7 : 0.9};
}

// Returns the weight that an average keeps after `elapsed`.
double ComputeDecay(Duration elapsed) {
  return std::exp(-ToSeconds(elapsed) / ToSeconds(kAveragingTime));
}

}  // namespace

double LoopPool::PooledLoop::GetUtilization(TimePoint now) const {
  return utilization * ComputeDecay(now - sample_time);
}

std::vector<size_t> SelectLoopsToMove(std::span<const Duration> busy_times) {
  std::vector<size_t> indexes(busy_times.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::sort(indexes.begin() + 1, indexes.end(),
            [&](size_t left, size_t right) { return busy_times[left] > busy_times[right]; });
  std::vector<size_t> moved_indexes;
  Duration kept_time{};
  Duration moved_time{};
  for (const size_t index : indexes) {
    if (moved_time < kept_time && busy_times[index] > Duration::zero()) {
      moved_time += busy_times[index];
      moved_indexes.push_back(index);
    } else {
      kept_time += busy_times[index];
    }
  }
  return moved_indexes;
}

Result<std::unique_ptr<LoopPool>> LoopPool::Start(const std::string& name,
                                                  std::span<UringLoop* const> loops,
                                                  CpuClock cpu_clock) {
  std::unique_ptr<LoopPool> pool(new LoopPool(loops, std::move(cpu_clock)));
  for (size_t index = 0; index < pool->runners_.size(); ++index) {
    Result<std::thread> thread = StartThread(fmt::format("{}{}", name, index),
                                             [&self = *pool, index] { self.RunThread(index); });
    if (!thread) return std::unexpected(std::move(thread.error()));
    pool->runners_[index].thread = std::move(*thread);
  }
  return pool;
}

LoopPool::LoopPool(std::span<UringLoop* const> loops, CpuClock cpu_clock)
    : cpu_clock_(std::move(cpu_clock)), runners_(std::min(CountUsableCores(), loops.size())) {
  for (UringLoop* loop : loops) runners_.front().loops.push_back({loop});
}

LoopPool::~LoopPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (Runner& runner : runners_) Interrupt(runner);
  }
  for (Runner& runner : runners_) {
    if (runner.thread.joinable()) runner.thread.join();
  }
}

struct LoopPool::Sample {
  std::vector<Duration> busy_times;  // By loop.
  Duration elapsed{};
  double long_round_share = 0;
};

LoopPool::Sample LoopPool::RunPeriod(std::span<UringLoop* const> loops, EventWaiter& waiter,
                                     const std::atomic<bool>& is_interrupted) const {
  Sample sample{.busy_times = std::vector<Duration>(loops.size())};
  Duration long_rounds_time{};
  const Duration start_cpu_time = cpu_clock_();
  const TimePoint start_time = ReadClock();
  while (sample.elapsed < kSamplingPeriod && !is_interrupted) {
    Duration round_time{};
    for (const size_t index : waiter.Wait(loops)) {
      const Duration duration = loops[index]->HandleEvents();
      if (index != 0) loops.front()->AddThreadBusyTime(duration);
      sample.busy_times[index] += duration;
      round_time += duration;
    }
    if (round_time > kLongRoundTime) long_rounds_time += round_time;
    sample.elapsed = ReadClock() - start_time;
  }
  // Rounds are also long while the thread has no core, and another thread would make that worse.
  const Duration off_core_time = sample.elapsed - (cpu_clock_() - start_cpu_time);
  sample.long_round_share = ToSeconds(long_rounds_time - off_core_time) / ToSeconds(sample.elapsed);
  return sample;
}

void LoopPool::RunThread(size_t runner_index) {
  Runner& runner = runners_[runner_index];
  EventWaiter waiter;
  std::unique_lock lock(mutex_);
  while (true) {
    runner.loops_added.wait(lock, [&] { return is_stopping_ || !runner.loops.empty(); });
    if (is_stopping_) return;
    std::vector<UringLoop*> loops;
    loops.reserve(runner.loops.size());
    for (const PooledLoop& pooled : runner.loops) loops.push_back(pooled.loop);
    runner.is_interrupted = false;
    lock.unlock();
    const Sample sample = RunPeriod(loops, waiter, runner.is_interrupted);
    // Most threads have nothing to decide, and need not look at the machine.
    const bool may_move_loops =
        runner_index > 0 || (loops.size() > 1 && sample.long_round_share > 0);
    const Limits limits = may_move_loops ? SelectLimits() : Limits{1, 0};
    lock.lock();

    const TimePoint now = ReadClock();
    for (size_t index = 0; index < loops.size() && sample.elapsed > Duration::zero(); ++index) {
      PooledLoop& pooled = runner.loops[index];
      pooled.utilization =
          std::lerp(ToSeconds(sample.busy_times[index]) / ToSeconds(sample.elapsed),
                    pooled.utilization, ComputeDecay(sample.elapsed));
      pooled.sample_time = now;
    }
    if (runner.is_interrupted) continue;
    if (sample.long_round_share > limits.long_round_share) {
      Split(runner, sample, limits.utilization, now);
      continue;
    }
    for (size_t index = loops.size(); index-- > 0;)
      TryMoveLoop(runner, index, runner_index, limits.utilization, now);
  }
}

void LoopPool::Split(Runner& runner, const Sample& sample, double max_utilization, TimePoint now) {
  const auto unused =
      std::ranges::find_if(runners_, [](const Runner& other) { return other.loops.empty(); });
  std::vector<size_t> indexes = SelectLoopsToMove(sample.busy_times);
  // The averages are too low for a load that has just risen, and would undo the split.
  for (size_t index = 0; index < runner.loops.size(); ++index) {
    runner.loops[index].utilization =
        ToSeconds(sample.busy_times[index]) / ToSeconds(sample.elapsed);
  }
  std::ranges::sort(indexes, std::greater());
  bool has_moved = false;
  for (const size_t index : indexes)
    has_moved |= TryMoveLoop(runner, index, runners_.size(), max_utilization, now);
  if (has_moved || indexes.empty() || unused == runners_.end()) return;
  runner.loops.front().loop->CountEvent("io.thread_split");
  for (const size_t index : indexes) MoveLoop(runner, index, *unused);
}

bool LoopPool::TryMoveLoop(Runner& source, size_t index, size_t target_count,
                           double max_utilization, TimePoint now) {
  for (Runner& target : runners_ | std::views::take(target_count)) {
    if (&target == &source || target.loops.empty()) continue;
    double utilization = source.loops[index].utilization;
    for (const PooledLoop& pooled : target.loops) utilization += pooled.GetUtilization(now);
    if (utilization > max_utilization) continue;
    if (source.loops.size() == 1) source.loops.front().loop->CountEvent("io.thread_merged");
    MoveLoop(source, index, target);
    return true;
  }
  return false;
}

void LoopPool::MoveLoop(Runner& source, size_t index, Runner& target) {
  Interrupt(target);
  target.loops.push_back(source.loops[index]);
  source.loops.erase(source.loops.begin() + static_cast<ptrdiff_t>(index));
}

void LoopPool::Interrupt(Runner& runner) {
  runner.is_interrupted = true;
  // The first loop is one that the thread is waiting on, unless it has yet to read `loops`.
  runner.loops.empty() ? runner.loops_added.notify_one() : runner.loops.front().loop->Post([] {});
}

}  // namespace walbd
