#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "tests/sim/random_run/random_run.h"

namespace walbd::sim {

// Returns the number of cores that this process may run on.
size_t GetUsableCoreCount();

// Runs the seeds in child processes, at most `job_count` at once, and passes the results to
// `on_result` in the order in which they finish. A child that aborts, or that uses more than
// `cpu_timeout_s` of processor time, yields a violation.
void RunSeedsInChildProcesses(std::span<const uint64_t> seeds, RunModes modes, size_t job_count,
                              uint64_t cpu_timeout_s,
                              const std::function<void(uint64_t, const RunResult&)>& on_result);

}  // namespace walbd::sim
