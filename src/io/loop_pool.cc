#include "io/loop_pool.h"

#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "io/clock.h"
#include "io/event_waiter.h"
#include "io/thread.h"

namespace walbd {
namespace {

constexpr Duration kSamplingPeriod = 5ms;
// One overloaded period may be a preemption or a page fault.
constexpr int kSplitPeriodCount = 3;
constexpr Duration kMinMergeDelay = 20ms;
constexpr Duration kMaxMergeDelay = 1s;
// A split this soon after a merge shows that the merge was wrong.
constexpr Duration kMergeTrialTime = 100ms;

// Measures one thread's load over one period.
class LoadSampler {
 public:
  explicit LoadSampler(std::span<UringLoop* const> loops) : loops_(loops) {
    for (UringLoop* loop : loops) {
      busy_times_.push_back(loop->GetBusyTime());
      loop->TakeMeanRequestLatency();
    }
  }

  TimePoint GetEndTime() const { return start_time_ + kSamplingPeriod; }

  // A round is one iteration of each loop that has work.
  void AddRound(Duration duration) {
    const auto nanoseconds = static_cast<double>(duration.count());
    round_time_sum_ += nanoseconds;
    round_time_square_sum_ += nanoseconds * nanoseconds;
  }

  ThreadLoad Finish(TimePoint now) {
    const auto elapsed = static_cast<double>((now - start_time_).count());
    // An event meets a round with a probability proportional to its length, and waits for half.
    ThreadLoad load{
        .utilization = round_time_sum_ / elapsed,
        .mean_wait = Duration(static_cast<Duration::rep>(round_time_square_sum_ / elapsed / 2))};
    for (size_t index = 0; index < loops_.size(); ++index) {
      busy_times_[index] = loops_[index]->GetBusyTime() - busy_times_[index];
      load.request_latency = std::min(
          load.request_latency, loops_[index]->TakeMeanRequestLatency().value_or(Duration::max()));
    }
    return load;
  }

  // Valid after Finish.
  std::span<const Duration> GetBusyTimes() const { return busy_times_; }

 private:
  std::span<UringLoop* const> loops_;
  TimePoint start_time_ = ReadClock();
  std::vector<Duration> busy_times_;
  double round_time_sum_ = 0;
  double round_time_square_sum_ = 0;
};

}  // namespace

Result<std::unique_ptr<LoopPool>> LoopPool::Start(const std::string& name,
                                                  std::vector<UringLoop*> loops) {
  std::unique_ptr<LoopPool> pool(new LoopPool(std::move(loops)));
  size_t index = 0;
  for (Runner& runner : pool->runners_) {
    Result<std::thread> thread = StartThread(fmt::format("{}{}", name, index++),
                                             [&self = *pool, &runner] { self.RunThread(runner); });
    if (!thread) return std::unexpected(std::move(thread.error()));
    runner.thread = std::move(*thread);
  }
  return pool;
}

LoopPool::LoopPool(std::vector<UringLoop*> loops)
    : runners_(loops.size()), merge_delay_(kMinMergeDelay, kMaxMergeDelay) {
  runners_.at(0).loops = std::move(loops);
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

void LoopPool::RunThread(Runner& runner) {
  EventWaiter waiter;
  int overloaded_period_count = 0;
  ::prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us would be added to the coalescing delay.
  std::unique_lock lock(mutex_);
  while (true) {
    runner.loops_added.wait(lock, [&] { return is_stopping_ || !runner.loops.empty(); });
    if (is_stopping_) return;
    const std::vector<UringLoop*> loops = runner.loops;
    runner.is_interrupted = false;
    lock.unlock();

    LoadSampler sampler(loops);
    TimePoint now = ReadClock();
    while (now < sampler.GetEndTime() && !runner.is_interrupted) {
      const std::span<UringLoop* const> ready_loops = waiter.Wait(loops);
      const TimePoint round_start = ReadClock();
      for (UringLoop* loop : ready_loops) loop->HandleEvents();
      now = ReadClock();
      sampler.AddRound(now - round_start);
    }
    const ThreadLoad load = sampler.Finish(now);

    lock.lock();
    if (runner.is_interrupted) continue;
    runner.load = load;
    runner.load_time = now;
    waiter.SetCoalescingDelay(GetCoalescingDelay(load));
    waiter.RecordRequestLatency(load.request_latency, now);
    overloaded_period_count = ShouldSplit(load) ? overloaded_period_count + 1 : 0;
    if (overloaded_period_count >= kSplitPeriodCount) {
      overloaded_period_count = 0;
      Split(runner, sampler.GetBusyTimes(), now);
    } else if (overloaded_period_count == 0 &&
               now - std::max(split_time_, merge_time_) >= merge_delay_.GetDelay()) {
      TryMerge(runner, now);
    }
  }
}

void LoopPool::Split(Runner& runner, std::span<const Duration> busy_times, TimePoint now) {
  std::vector<UringLoop*> moved_loops;
  for (const size_t index : SelectLoopsToMove(busy_times)) {
    moved_loops.push_back(runner.loops[index]);
  }
  if (moved_loops.empty()) return;
  if (split_time_ < merge_time_) {
    now - merge_time_ < kMergeTrialTime ? merge_delay_.Increase() : merge_delay_.Reset();
  }
  split_time_ = now;
  moved_loops.front()->CountEvent("io.thread_split");
  // There are as many runners as loops, and `runner` has two.
  MoveLoops(
      moved_loops, runner,
      *std::ranges::find_if(runners_, [](const Runner& other) { return other.loops.empty(); }),
      now);
}

void LoopPool::TryMerge(Runner& runner, TimePoint now) {
  for (Runner& other : runners_) {
    if (&other == &runner || other.loops.empty()) continue;
    // A thread that has not finished a period for this long is asleep.
    const bool is_idle = now - other.load_time > 5 * kSamplingPeriod;
    if (!ShouldMerge(runner.load, is_idle ? ThreadLoad() : other.load)) continue;
    if (split_time_ < merge_time_ && now - merge_time_ >= kMergeTrialTime) merge_delay_.Reset();
    merge_time_ = now;
    runner.loops.front()->CountEvent("io.thread_merged");
    MoveLoops(std::vector(runner.loops), runner, other, now);
    return;
  }
}

void LoopPool::MoveLoops(std::span<UringLoop* const> loops, Runner& source, Runner& target,
                         TimePoint now) {
  Interrupt(target);
  target.load = source.load;
  target.load_time = now;
  for (UringLoop* loop : loops) {
    std::erase(source.loops, loop);
    target.loops.push_back(loop);
  }
}

void LoopPool::Interrupt(Runner& runner) {
  runner.is_interrupted = true;
  // The first loop is one that the thread is waiting on, unless it has yet to read `loops`.
  runner.loops.empty() ? runner.loops_added.notify_one() : runner.loops.front()->Post([] {});
}

}  // namespace walbd
