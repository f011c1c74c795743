#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "load_generator/block_client.h"
#include "load_generator/statistics.h"
#include "load_generator/workload.h"

namespace walbd::bench {

struct BenchmarkResult {
  Status status;  // An error if the run was cut short by a failure, or if any read mismatched.
  size_t volume_count = 0;
  TimePoint measurement_start;
  Duration measured_duration{};  // 0 if the run ended before the measurement.
  Statistics statistics;
};

// Receives a line at the start of each stage and once a second. The line's first word is the stage:
// connect, prefill, warmup, measure, drain, idle or read-back.
using ProgressSink = std::function<void(std::string_view line)>;

// Supplies the measurements of a workload with `has_steps`, and receives their results.
struct StepHandlers {
  std::function<Result<std::optional<Step>>()> read_step;  // No value ends the steps.
  std::function<void(const Workload&, const BenchmarkResult&)> report_step;
};

// Runs a validated `workload` against at least one target, and closes the connections. The
// result omits the statistics of the steps that were reported.
//
// Another thread or a signal handler may increment `interrupt_count`. An increment during the
// measurement ends the measurement. An increment at any other time aborts the run.
BenchmarkResult RunBenchmark(const Workload& workload, std::span<const Target> targets,
                             const std::atomic<int>& interrupt_count,
                             const ProgressSink& progress_sink,
                             const StepHandlers& step_handlers = {});

}  // namespace walbd::bench
