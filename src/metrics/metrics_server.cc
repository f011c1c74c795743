#include "metrics/metrics_server.h"

#include <prometheus/exposer.h>

#include <stdexcept>
#include <vector>

namespace walbd {
namespace {

// Well below Prometheus's default scrape timeout of 10 s.
constexpr Duration kSampleTimeout = 2s;

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::Start(const std::string& address,
                                                            const std::string& process_name) {
  std::unique_ptr<MetricsServer> server(new MetricsServer());
  server->sampler_ =
      std::make_shared<LoopSampler>(MetricLabels{{"process", process_name}}, kSampleTimeout);
  // A silent client holds one of the threads until the request timeout.
  const std::vector<std::string> options = {"listening_ports",    address, "num_threads", "2",
                                            "request_timeout_ms", "2000"};
  try {
    server->exposer_ = std::make_unique<prometheus::Exposer>(options);
  } catch (const std::runtime_error&) {
    return MakeError(ErrorCode::kConflict,
                     "cannot listen on metrics_listen address {}: it is in use or not local",
                     address);
  }
  server->exposer_->RegisterCollectable(server->sampler_);
  return server;
}

MetricsServer::~MetricsServer() = default;

}  // namespace walbd
