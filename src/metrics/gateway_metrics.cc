#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "gateway/loop_worker.h"
#include "metrics/service_metrics.h"

namespace walbd {
namespace {

std::array<std::pair<std::string, const RequestTotals&>, 2> ListOperations(
    const ClientTotals& totals) {
  return {{{"read", totals.reads}, {"write", totals.writes}}};
}

void SampleVolume(const ExportSample& sample, MetricSet& metrics) {
  for (const auto& [operation, totals] : ListOperations(sample.totals)) {
    const MetricLabels labels = {{"volume", sample.volume_name}, {"operation", operation}};
    metrics.AddCounter(GetMetric("walbd_volume_requests_total"), labels, totals.latency.GetCount());
    metrics.AddCounter(GetMetric("walbd_volume_request_seconds_total"), labels,
                       totals.latency.GetTotal());
    metrics.AddCounter(GetMetric("walbd_volume_request_bytes_total"), labels, totals.byte_count);
  }
}

void SampleExports(const ExportTable& table, bool exports_volume_series, MetricSet& metrics) {
  const std::vector<ExportSample> samples = table.SampleExports();
  ExportSample sum{.totals = table.GetEndedTotals()};
  for (const ExportSample& sample : samples) {
    sum.totals += sample.totals;
    sum.outstanding_count += sample.outstanding_count;
    sum.lag_entry_count += sample.lag_entry_count;
    if (exports_volume_series) SampleVolume(sample, metrics);
  }
  metrics.AddGauge(GetMetric("walbd_gateway_volumes"), {}, samples.size());
  const auto is_stalled = [](const ExportSample& sample) { return !sample.stall_cause.empty(); };
  metrics.AddGauge(GetMetric("walbd_gateway_stalled_volumes"), {},
                   static_cast<size_t>(std::ranges::count_if(samples, is_stalled)));
  metrics.AddGauge(GetMetric("walbd_gateway_outstanding_requests"), {}, sum.outstanding_count);
  metrics.AddGauge(GetMetric("walbd_gateway_replica_lag_entries"), {}, sum.lag_entry_count);
  for (const auto& [operation, totals] : ListOperations(sum.totals)) {
    const MetricLabels labels = {{"operation", operation}};
    metrics.AddHistogram(GetMetric("walbd_gateway_request_duration_seconds"), labels,
                         totals.latency);
    metrics.AddCounter(GetMetric("walbd_gateway_request_bytes_total"), labels, totals.byte_count);
  }
}

}  // namespace

void AddGatewayMetrics(LoopSampler& sampler, const Gateway& gateway, bool exports_volume_series) {
  for (size_t index = 0; const auto& worker : gateway.GetWorkers()) {
    sampler.AddLoop(worker->GetLoop(), fmt::format("io{}", index++),
                    [&table = worker->GetTable(), exports_volume_series](MetricSet& metrics) {
                      SampleExports(table, exports_volume_series, metrics);
                    });
  }
}

}  // namespace walbd
