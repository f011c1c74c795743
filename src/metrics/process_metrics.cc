#include <ctime>

#include "io/tls/credentials.h"
#include "metrics/service_metrics.h"

namespace walbd {

void AddProcessMetrics(LoopSampler& sampler, UringLoop& main_loop, const std::string& version) {
  const Duration start_time = std::chrono::system_clock::now().time_since_epoch();
  sampler.AddLoop(main_loop, "main", [version, start_time](MetricSet& metrics) {
    metrics.AddGauge(GetMetric("walbd_build_info"), {{"version", version}}, 1);
    metrics.AddGauge(GetMetric("process_start_time_seconds"), {}, start_time);
    metrics.AddGauge(GetMetric("walbd_certificate_expiry_timestamp_seconds"), {},
                     tls::GetProcessCredentials()->GetExpiryTime().time_since_epoch());
    metrics.AddCounter(GetMetric("process_cpu_seconds_total"), {},
                       Duration(1s) / CLOCKS_PER_SEC * std::clock());
  });
}

}  // namespace walbd
