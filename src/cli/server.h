#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "cli/cluster_client.h"
#include "config/config.h"
#include "metrics/loop_sampler.h"

namespace walbd {

// The work of a long-running process.
class Service {
 public:
  virtual ~Service() = default;

  // Resumes when the service is ready.
  virtual Task<Status> Start() = 0;
  // It may also follow a Start that failed, was cancelled or never ran.
  virtual Task<Status> Stop() = 0;
  // Called on SIGUSR2, after a successful Start. It may replace the process's executable.
  // If it returns success instead, the service continues unchanged. After an error it must stop.
  virtual Task<Status> RestartInPlace() { co_return Status(); }
  // Called after a successful Start.
  virtual void AddMetrics(LoopSampler& sampler) const = 0;
};

using ServiceFactory = std::function<std::unique_ptr<Service>(ClusterClient&)>;

// Fails unless the configured certificate has `role`.
Result<std::unique_ptr<ClusterClient>> CreateServerClient(Role role, const Config& config);

// Joins the cluster, starts the service, reports readiness to $NOTIFY_SOCKET, and stops the service
// on SIGTERM or SIGINT. It fails unless the configured certificate has `role`. It must be called
// before the process has a second thread. It exports metrics unless `metrics_address` is empty.
Status RunServer(Role role, const std::string& name, const Config& config,
                 const std::string& metrics_address, const ServiceFactory& make_service);

}  // namespace walbd
