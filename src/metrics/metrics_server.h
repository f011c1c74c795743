#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "metrics/loop_sampler.h"

namespace prometheus {
class Exposer;
}  // namespace prometheus

namespace walbd {

// Serves http://ADDRESS/metrics on its own threads, until it is destroyed. They inherit the signal
// mask of the thread that starts the server.
class MetricsServer {
 public:
  // `address` is "HOST:PORT". `process_name` becomes the label "process" of every series.
  static Result<std::unique_ptr<MetricsServer>> Start(const std::string& address,
                                                      const std::string& process_name);
  ~MetricsServer();

  LoopSampler& GetSampler() const { return *sampler_; }

 private:
  MetricsServer() = default;

  std::shared_ptr<LoopSampler> sampler_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace walbd
