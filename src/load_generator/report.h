#pragma once

#include <string>

#include "load_generator/benchmark.h"

namespace walbd::bench {

// Formats a summary of a few lines.
std::string FormatTextReport(const Workload& workload, const BenchmarkResult& result);

// Formats one line of JSON. docs/benchmarking.md describes its fields.
std::string FormatJsonReport(const Workload& workload, const BenchmarkResult& result);

}  // namespace walbd::bench
