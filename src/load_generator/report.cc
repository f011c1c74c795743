#include "load_generator/report.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace walbd::bench {
namespace {

using Json = nlohmann::ordered_json;

double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double ComputeRate(uint64_t count, Duration duration) {
  return duration > 0s ? static_cast<double>(count) / ToSeconds(duration) : 0;
}

std::string FormatOperationRow(std::string_view name, const OperationStatistics& operation,
                               Duration duration) {
  if (operation.request_count == 0) return "";
  const LatencyHistogram& latency = operation.latency;
  return fmt::format(
      "{:<6} {:>10.0f} {:>9.1f} {:>9.3f} {:>9.3f} {:>9.3f} {:>9.3f} {:>9.3f}\n", name,
      ComputeRate(operation.request_count, duration),
      ComputeRate(operation.byte_count, duration) / kMiB, ToMilliseconds(latency.GetMean()),
      ToMilliseconds(latency.GetPercentile(50)), ToMilliseconds(latency.GetPercentile(99)),
      ToMilliseconds(latency.GetPercentile(99.9)), ToMilliseconds(latency.GetMaximum()));
}

Json ConvertOperation(const OperationStatistics& operation, Duration duration) {
  const LatencyHistogram& latency = operation.latency;
  Json latency_ms = {{"mean", ToMilliseconds(latency.GetMean())}};
  for (const double percent : {50.0, 90.0, 99.0, 99.5, 99.9, 99.99}) {
    latency_ms[fmt::format("p{:g}", percent)] = ToMilliseconds(latency.GetPercentile(percent));
  }
  latency_ms["max"] = ToMilliseconds(latency.GetMaximum());
  return {{"count", operation.request_count},
          {"per_second", ComputeRate(operation.request_count, duration)},
          {"bytes_per_second", ComputeRate(operation.byte_count, duration)},
          {"latency_ms", latency_ms}};
}

Json ConvertWindows(const BenchmarkResult& result) {
  std::vector<Window> windows = result.statistics.windows;
  const auto measured_count = static_cast<size_t>(result.measured_duration / kWindowDuration);
  windows.resize(std::max(windows.size(), measured_count));
  Json series = Json::array();
  for (const Window& window : windows) {
    series.push_back({{"reads", window.read_count},
                      {"writes", window.write_count},
                      {"max_latency_ms", ToMilliseconds(window.max_latency)},
                      {"longest_stall_ms", ToMilliseconds(window.longest_stall)}});
  }
  return series;
}

}  // namespace

std::string FormatTextReport(const Workload& workload, const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  std::string text =
      fmt::format("{} volumes, depth {}, {}-byte blocks, {:.1f} s\n", result.volume_count,
                  workload.depth, workload.block_size, ToSeconds(result.measured_duration));
  text += "       requests/s     MiB/s   mean ms    p50 ms    p99 ms  p99.9 ms    max ms\n";
  text += FormatOperationRow("writes", statistics.writes, result.measured_duration);
  text += FormatOperationRow("reads", statistics.reads, result.measured_duration);
  text += fmt::format("longest stall {:.1f} ms, {} reconnects\n",
                      ToMilliseconds(statistics.GetLongestStall()), statistics.reconnect_count);
  if (workload.rate > 0) {
    text += fmt::format("{:.0f} requests were due and not sent by the end\n",
                        statistics.unsent_request_count);
  }
  return text + fmt::format("blocks read: {} verified, {} unverified, {} mismatched\n",
                            statistics.verified_unit_count, statistics.unverified_unit_count,
                            statistics.mismatch_count);
}

std::string FormatJsonReport(const Workload& workload, const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  const Json report = {
      {"error", result.status ? Json() : Json(result.status.error().message)},
      {"seed", workload.seed},
      {"volume_count", result.volume_count},
      {"start_monotonic_seconds", ToSeconds(result.measurement_start.time_since_epoch())},
      {"duration_seconds", ToSeconds(result.measured_duration)},
      {"writes", ConvertOperation(statistics.writes, result.measured_duration)},
      {"reads", ConvertOperation(statistics.reads, result.measured_duration)},
      {"longest_stall_ms", ToMilliseconds(statistics.GetLongestStall())},
      {"unsent_request_count", std::llround(statistics.unsent_request_count)},
      {"verified_block_count", statistics.verified_unit_count},
      {"unverified_block_count", statistics.unverified_unit_count},
      {"mismatch_count", statistics.mismatch_count},
      {"reconnect_count", statistics.reconnect_count},
      {"window_ms", ToMilliseconds(kWindowDuration)},
      {"windows", ConvertWindows(result)}};
  return report.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace walbd::bench
