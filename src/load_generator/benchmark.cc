#include "load_generator/benchmark.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <future>
#include <numeric>
#include <utility>
#include <vector>

#include "io/clock.h"
#include "load_generator/worker.h"

namespace walbd::bench {
namespace {

constexpr uint64_t kMaxTrackedUnitCount = uint64_t{1} << 30;  // 8 GiB of versions.

std::vector<double> ComputeVolumeRates(const Workload& workload, size_t volume_count) {
  std::vector<double> rates(volume_count);
  for (size_t index = 0; index < volume_count; ++index) {
    rates[index] = std::pow(static_cast<double>(index + 1), -workload.volume_zipf_exponent);
  }
  const double scale = workload.GetPacedRate() / std::reduce(rates.begin(), rates.end());
  for (double& rate : rates) rate *= scale;
  return rates;
}

class Benchmark {
 public:
  Benchmark(const Workload& workload, std::span<const Target> targets,
            const std::atomic<int>& interrupt_count, const ProgressSink& progress_sink)
      : workload_(workload),
        run_{.workload = workload_,
             .generator = DataGenerator(workload.seed),
             .volume_count = targets.size()},
        interrupt_count_(interrupt_count),
        progress_sink_(progress_sink) {
    const size_t worker_count = std::min<size_t>(workload.thread_count, targets.size());
    for (size_t index = 0; index < worker_count; ++index) {
      workers_.emplace_back(run_, workload.seed + index + 1);
    }
    for (size_t index = 0; index < targets.size(); ++index) {
      Worker& worker = workers_[index % worker_count];
      drivers_.push_back(&worker.AddVolume(targets[index], index));
    }
  }

  BenchmarkResult Run(const StepHandlers& step_handlers) {
    BenchmarkResult result{.volume_count = run_.volume_count};
    result.status = RunPhases(step_handlers, result);
    CollectStatistics(result);
    return result;
  }

 private:
  void CollectStatistics(BenchmarkResult& result) {
    for (Worker& worker : workers_) result.statistics.Merge(worker.TakeStatistics());
    if (result.statistics.mismatch_count > 0) {
      result.status = MakeError(ErrorCode::kCorruption, "{} mismatches; the first: {}",
                                result.statistics.mismatch_count, result.statistics.first_mismatch);
    }
  }

  Status RunPhases(const StepHandlers& step_handlers, BenchmarkResult& result) {
    Status status = RunPhase(Phase::kConnect, TimePoint::max());
    if (status) status = AllocateVolumeState();
    if (status && workload_.prefill_passes > 0)
      status = RunPhase(Phase::kPrefill, TimePoint::max());
    if (status) status = workload_.has_steps ? RunSteps(step_handlers, result) : RunLoad(result);
    if (status && workload_.reads_back) status = RunPhase(Phase::kReadBack, TimePoint::max());
    return status;
  }

  // Leaves the statistics of a step that fails in `result`.
  Status RunSteps(const StepHandlers& handlers, BenchmarkResult& result) {
    while (true) {
      stage_ = "idle";
      progress_sink_(stage_);
      const Result<std::optional<Step>> step = handlers.read_step();
      if (!step) return std::unexpected(step.error());
      if (!*step) return {};
      workload_.rate = (*step)->rate;
      workload_.warmup_seconds = (*step)->warmup_seconds;
      workload_.duration_seconds = (*step)->duration_seconds;
      result.status = RunLoad(result);
      CollectStatistics(result);
      if (!result.status) return result.status;
      handlers.report_step(workload_, std::exchange(result, {.volume_count = run_.volume_count}));
    }
  }

  Status RunLoad(BenchmarkResult& result) {
    const std::vector<double> rates = ComputeVolumeRates(workload_, drivers_.size());
    for (size_t index = 0; index < drivers_.size(); ++index) drivers_[index]->SetRate(rates[index]);
    const TimePoint start = ReadClock() + ToDuration(workload_.warmup_seconds);
    run_.measurement_start = result.measurement_start = start;
    Status status = RunPhase(Phase::kLoad, start + ToDuration(workload_.duration_seconds));
    result.measured_duration = std::clamp(ReadClock(), start, run_.phase_end.load()) - start;
    return status;
  }

  Status AllocateVolumeState() {
    uint64_t unit_count = 0;
    for (const VolumeDriver* driver : drivers_) {
      unit_count += driver->GetSpanBytes() / run_.workload.GetUnitSize();
      if (run_.workload.verifies && !run_.workload.is_filled && unit_count > kMaxTrackedUnitCount) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the volumes hold more than {} blocks, which is the limit of "
                         "verification: use --span to address a part of each volume",
                         kMaxTrackedUnitCount);
      }
    }
    for (VolumeDriver* driver : drivers_) driver->AllocateState();
    return {};
  }

  Status RunPhase(Phase phase, TimePoint end) {
    run_.phase = phase;
    run_.phase_end = end;
    ReportProgress(ReadClock());
    std::vector<std::future<void>> threads;
    threads.reserve(workers_.size());
    for (Worker& worker : workers_) {
      threads.push_back(std::async(std::launch::async, &Worker::RunPhase, &worker));
    }
    for (const std::future<void>& thread : threads) {
      while (thread.wait_for(2ms) == std::future_status::timeout) {
        const TimePoint now = ReadClock();
        HandleInterrupt(now);
        ReportProgress(now);
      }
    }
    for (const Worker& worker : workers_) {
      if (!worker.GetStatus()) return worker.GetStatus();
    }
    if (run_.is_aborted) return MakeError(ErrorCode::kUnavailable, "interrupted by a signal");
    return {};
  }

  void HandleInterrupt(TimePoint now) {
    if (interrupt_count_ == handled_interrupt_count_) return;
    ++handled_interrupt_count_;
    if (now >= run_.measurement_start && now < run_.phase_end.load() &&
        run_.phase == Phase::kLoad) {
      run_.phase_end = now;
    } else {
      run_.is_aborted = true;
    }
  }

  std::string_view GetStageName(TimePoint now) const {
    if (run_.phase == Phase::kConnect) return "connect";
    if (run_.phase == Phase::kPrefill) return "prefill";
    if (run_.phase == Phase::kReadBack) return "read-back";
    if (now < run_.measurement_start) return "warmup";
    return now < run_.phase_end.load() ? "measure" : "drain";
  }

  void ReportProgress(TimePoint now) {
    const std::string_view stage = GetStageName(now);
    if (stage == stage_ && now - last_report_time_ < 1s) return;
    Progress progress;
    for (const Worker& worker : workers_) {
      progress.request_count += worker.GetProgress().request_count;
      progress.byte_count += worker.GetProgress().byte_count;
    }
    if (stage == stage_) {
      const double seconds = ToSeconds(now - last_report_time_);
      progress_sink_(fmt::format(
          "{:<9} {:4.0f} s {:9.0f} requests/s {:8.1f} MiB/s", stage, ToSeconds(now - stage_start_),
          static_cast<double>(progress.request_count - last_progress_.request_count) / seconds,
          static_cast<double>(progress.byte_count - last_progress_.byte_count) / kMiB / seconds));
    } else {
      stage_ = stage;
      stage_start_ = now;
      progress_sink_(stage);
    }
    last_report_time_ = now;
    last_progress_ = progress;
  }

  Workload workload_;  // With the fields of the current step.
  RunState run_;
  const std::atomic<int>& interrupt_count_;
  const ProgressSink& progress_sink_;
  std::deque<Worker> workers_;
  std::vector<VolumeDriver*> drivers_;
  int handled_interrupt_count_ = 0;

  std::string_view stage_;
  TimePoint stage_start_;
  TimePoint last_report_time_;
  Progress last_progress_;
};

}  // namespace

BenchmarkResult RunBenchmark(const Workload& workload, std::span<const Target> targets,
                             const std::atomic<int>& interrupt_count,
                             const ProgressSink& progress_sink, const StepHandlers& step_handlers) {
  return Benchmark(workload, targets, interrupt_count, progress_sink).Run(step_handlers);
}

}  // namespace walbd::bench
