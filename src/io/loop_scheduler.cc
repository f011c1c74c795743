#include "io/loop_scheduler.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "io/loop_assignment.h"
#include "io/loop_group.h"
#include "io/thread.h"

namespace walbd {
namespace {

constexpr Duration kLoadSamplingPeriod = 20ms;
constexpr Duration kLoadAveragingTime = 200ms;
// A move stops a loop until its new thread runs, so a short backlog must not cause one. A rising
// load doubles the threads at each step, which is quicker where it takes no core from others.
constexpr int kOverloadedSampleCount = 4;
constexpr int kSaturatedSampleCountWithIdleCores = 2;
constexpr Duration kPackingDelay = 1s;  // After any assignment.
// One core in this many is left to short-lived processes and the kernel.
constexpr unsigned kCoresPerReservedCore = 16;
// An assignment with as many threads as before must lower the peak utilization to this fraction.
constexpr double kMaxRebalancedPeak = 0.85;

// Returns the weight that an average keeps after `elapsed`.
double ComputeLoadDecay(Duration elapsed) {
  return std::exp(-ToSeconds(elapsed) / ToSeconds(kLoadAveragingTime));
}

}  // namespace

double LoopScheduler::ScheduledLoop::GetUtilization(TimePoint now) const {
  return utilization * ComputeLoadDecay(now - sample_time);
}

Result<std::unique_ptr<LoopScheduler>> LoopScheduler::Start(const std::string& name,
                                                            std::span<UringLoop* const> loops,
                                                            SystemProbes probes) {
  std::unique_ptr<LoopScheduler> scheduler(new LoopScheduler(loops, std::move(probes)));
  for (size_t index = 0; index < scheduler->threads_.size(); ++index) {
    Result<std::thread> thread = StartThread(
        fmt::format("{}{}", name, index), [&self = *scheduler, index] { self.RunThread(index); });
    if (!thread) return std::unexpected(std::move(thread.error()));
    scheduler->threads_[index].thread = std::move(*thread);
  }
  return scheduler;
}

LoopScheduler::LoopScheduler(std::span<UringLoop* const> loops, SystemProbes probes)
    : probes_(std::move(probes)), threads_(std::min(CountUsableCores(), loops.size())) {
  for (UringLoop* loop : loops) loops_.push_back({.loop = loop});
}

LoopScheduler::~LoopScheduler() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (size_t index = 0; index < threads_.size(); ++index) InterruptThread(index);
  }
  for (Thread& thread : threads_) {
    if (thread.thread.joinable()) thread.thread.join();
  }
}

void LoopScheduler::SpreadLoops() {
  const std::scoped_lock lock(mutex_);
  used_thread_count_ = threads_.size();
  assignment_time_ = ReadClock();
  for (size_t index = 0; index < loops_.size(); ++index) {
    loops_[index].assigned_thread = index % threads_.size();
  }
  for (size_t index = 0; index < threads_.size(); ++index) InterruptThread(index);
}

void LoopScheduler::RunThread(size_t thread_index) {
  Thread& thread = threads_[thread_index];
  SpinPolicy spin_policy;
  std::vector<size_t> loop_indexes;
  std::optional<LoopGroup> group;
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const std::optional<size_t> first_index =
        loop_indexes.empty() ? std::nullopt : std::optional(loop_indexes.front());
    if (std::vector<size_t> next = TakeLoops(thread_index, first_index); next != loop_indexes) {
      loop_indexes = std::move(next);
      if (group) spin_policy = group->GetSpinPolicy();
      group.reset();
      ReleaseReassignedLoops(thread_index);
      std::vector<UringLoop*> loops(loop_indexes.size());
      std::ranges::transform(loop_indexes, loops.begin(),
                             [this](size_t index) { return loops_[index].loop; });
      if (!loops.empty()) group.emplace(loops, spin_policy);
    }
    if (!group) {
      thread.loop_available.wait(lock);
      continue;
    }
    thread.is_interrupted = false;
    lock.unlock();
    const Sample sample = RunPeriod(*group, loop_indexes.size(), thread.is_interrupted);
    lock.lock();
    RecordSample(thread, loop_indexes, sample);
  }
}

LoopScheduler::Sample LoopScheduler::RunPeriod(LoopGroup& group, size_t loop_count,
                                               const std::atomic<bool>& is_interrupted) const {
  std::vector<Duration> busy_times(loop_count);
  const Duration start_cpu_time = probes_.read_thread_cpu_time();
  const TimePoint start_time = ReadClock();
  Sample sample;
  do {
    group.RunRound(busy_times);
    sample.duration = std::max(ReadClock() - start_time, Duration(1));
  } while (sample.duration < kLoadSamplingPeriod && !is_interrupted);
  // A preempted thread also seems busy, and another thread would only preempt more. One that never
  // waits does need another, because it gets no larger share of its core.
  const double busy_seconds = ToSeconds(std::reduce(busy_times.begin(), busy_times.end()));
  const double cpu_seconds = ToSeconds(probes_.read_thread_cpu_time() - start_cpu_time);
  const bool is_saturated =
      busy_seconds > kLimitsWithoutIdleCores.overloaded * ToSeconds(sample.duration);
  const double on_core_share =
      busy_seconds > cpu_seconds && !is_saturated ? cpu_seconds / busy_seconds : 1;
  for (const Duration busy_time : busy_times) {
    sample.utilizations.push_back(on_core_share * ToSeconds(busy_time) /
                                  ToSeconds(sample.duration));
  }
  return sample;
}

std::vector<size_t> LoopScheduler::TakeLoops(size_t thread_index,
                                             std::optional<size_t> first_index) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < loops_.size(); ++index) {
    ScheduledLoop& scheduled = loops_[index];
    if (scheduled.assigned_thread != thread_index) continue;
    if (!scheduled.running_thread) scheduled.running_thread = thread_index;
    if (scheduled.running_thread == thread_index) indexes.push_back(index);
  }
  const auto first = std::ranges::max_element(indexes, {}, [&](size_t index) {
    return loops_[index].utilization * (index == first_index ? 2 : 1);
  });
  if (first != indexes.end()) std::rotate(indexes.begin(), first, first + 1);
  return indexes;
}

void LoopScheduler::ReleaseReassignedLoops(size_t thread_index) {
  for (ScheduledLoop& scheduled : loops_) {
    if (scheduled.running_thread != thread_index || scheduled.assigned_thread == thread_index) {
      continue;
    }
    scheduled.running_thread.reset();
    InterruptThread(scheduled.assigned_thread);
  }
}

void LoopScheduler::RecordSample(Thread& thread, std::span<const size_t> loop_indexes,
                                 const Sample& sample) {
  const TimePoint now = ReadClock();
  const double utilization =
      sample.duration >= kLoadSamplingPeriod
          ? std::reduce(sample.utilizations.begin(), sample.utilizations.end())
          : 0;
  const bool may_reassign =
      now >= assignment_time_ + kLoadSamplingPeriod &&
      (used_thread_count_ > 1 || utilization > kLimitsWithIdleCores.overloaded);
  const size_t available_core_count = may_reassign ? EstimateAvailableCores(now) : 0;
  const bool has_idle_cores = used_thread_count_ < available_core_count;
  const UtilizationLimits& limits = has_idle_cores ? kLimitsWithIdleCores : kLimitsWithoutIdleCores;
  thread.overloaded_sample_count =
      utilization > limits.overloaded
          ? std::min(thread.overloaded_sample_count + 1, kOverloadedSampleCount)
          : 0;
  const bool is_saturated = utilization > kLimitsWithoutIdleCores.overloaded;
  const bool is_overloaded = thread.overloaded_sample_count >=
                             (has_idle_cores && is_saturated ? kSaturatedSampleCountWithIdleCores
                                                             : kOverloadedSampleCount);
  // The averages are too low for a load that has just risen.
  const double decay = is_overloaded ? 0 : ComputeLoadDecay(sample.duration);
  for (size_t index = 0; index < loop_indexes.size(); ++index) {
    ScheduledLoop& scheduled = loops_[loop_indexes[index]];
    scheduled.utilization = std::lerp(sample.utilizations[index], scheduled.utilization, decay);
    scheduled.sample_time = now;
  }
  if (may_reassign) ReassignLoops(available_core_count, is_overloaded && loop_indexes.size() > 1);
}

size_t LoopScheduler::EstimateAvailableCores(TimePoint now) {
  const double idle_core_count = probes_.count_idle_cores();
  average_idle_core_count_ =
      std::lerp(idle_core_count, average_idle_core_count_,
                ComputeLoadDecay(now - std::exchange(idle_core_sample_time_, now)));
  static const unsigned kReservedCount =
      std::thread::hardware_concurrency() / kCoresPerReservedCore;
  // The cores must also be idle at this moment, because other processes may have just grown.
  const double added_count = std::min(idle_core_count, average_idle_core_count_) - kReservedCount;
  if (added_count >= 1) return used_thread_count_ + static_cast<size_t>(added_count);
  return used_thread_count_ - (average_idle_core_count_ + 1 < kReservedCount ? 1 : 0);
}

void LoopScheduler::ReassignLoops(size_t available_core_count, bool is_overloaded) {
  const TimePoint now = ReadClock();
  std::vector<double> utilizations;
  std::vector<double> thread_utilizations(threads_.size());
  for (const ScheduledLoop& scheduled : loops_) {
    utilizations.push_back(scheduled.GetUtilization(now));
    thread_utilizations[scheduled.assigned_thread] += utilizations.back();
  }
  const std::vector<size_t> thread_indexes =
      AssignLoopsToThreads(utilizations, available_core_count, threads_.size());
  const size_t thread_count = std::ranges::max(thread_indexes) + 1;
  const double previous_peak = std::ranges::max(thread_utilizations);
  std::ranges::fill(thread_utilizations, 0);
  for (size_t index = 0; index < loops_.size(); ++index) {
    thread_utilizations[thread_indexes[index]] += utilizations[index];
  }
  // A move costs the loop its cache, so an equally good assignment is not applied.
  const bool relieves_overload =
      is_overloaded && (thread_count > used_thread_count_ ||
                        std::ranges::max(thread_utilizations) < kMaxRebalancedPeak * previous_peak);
  const bool saves_threads =
      thread_count < used_thread_count_ && now >= assignment_time_ + kPackingDelay;
  if (!relieves_overload && !saves_threads) return;
  loops_.front().loop->CountEvent(relieves_overload ? "io.loops_spread" : "io.loops_packed");
  average_idle_core_count_ +=
      static_cast<double>(used_thread_count_) - static_cast<double>(thread_count);
  used_thread_count_ = thread_count;
  assignment_time_ = now;
  for (size_t index = 0; index < loops_.size(); ++index) {
    loops_[index].assigned_thread = thread_indexes[index];
  }
  for (size_t index = 0; index < threads_.size(); ++index) InterruptThread(index);
}

void LoopScheduler::InterruptThread(size_t thread_index) {
  threads_[thread_index].is_interrupted = true;
  threads_[thread_index].loop_available.notify_one();
  const auto running = std::ranges::find(loops_, thread_index, &ScheduledLoop::running_thread);
  if (running != loops_.end()) running->loop->Post([] {});
}

}  // namespace walbd
