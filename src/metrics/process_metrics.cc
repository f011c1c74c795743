#include <ctime>

#include "io/tls/credentials.h"
#include "metrics/service_metrics.h"

namespace walbd {

void AddProcessMetrics(LoopSampler& sampler, UringLoop& main_loop, const std::string& version) {
  const Duration start_time = std::chrono::system_clock::now().time_since_epoch();
  sampler.AddLoop(main_loop, "main", [version, start_time](MetricSet& metrics) {
    metrics.AddGauge({"walbd_build_info", "Always 1"}, {{"version", version}}, 1);
    metrics.AddGauge({"process_start_time_seconds", "Since the Unix epoch"}, {}, start_time);
    metrics.AddGauge({"walbd_certificate_expiry_timestamp_seconds", "Since the Unix epoch"}, {},
                     tls::GetProcessCredentials()->GetExpiryTime().time_since_epoch());
    metrics.AddCounter({"process_cpu_seconds_total", "User and system time, polling included"}, {},
                       Duration(1s) / CLOCKS_PER_SEC * std::clock());
  });
}

}  // namespace walbd
