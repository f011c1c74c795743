#include "cli/server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "config/files.h"
#include "io/file_descriptor.h"
#include "metrics/metrics_server.h"
#include "metrics/service_metrics.h"

namespace walbd {
namespace {

Result<FileDescriptor> OpenStopSignals() {
  // A closed connection or a file size limit is an error of one operation.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // systemd counts an exit on SIGHUP as clean, and would not restart the server.
  std::signal(SIGHUP, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.IsValid()) return MakeFileError("create", "signalfd");
  return descriptor;
}

// A machine may boot before its clock is set. Returns false if a stop signal arrives first.
bool WaitUntilCertificateIsValid(const Config& config, const FileDescriptor& stop_signals) {
  constexpr int kRetryDelayMilliseconds = 1000;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto credentials = tls::Credentials::Load(config.credentials);
    if (credentials || credentials.error().code != ErrorCode::kUnavailable) return true;
    if (is_first_attempt) spdlog::warn("waiting for the clock: {}", credentials.error().message);
    pollfd request{.fd = stop_signals.Get(), .events = POLLIN, .revents = 0};
    if (::poll(&request, 1, kRetryDelayMilliseconds) > 0) return false;
  }
}

Task<> StartService(std::string_view name, ClusterClient& client, Service& service,
                    MetricsServer* metrics, Status& status) {
  status = co_await client.JoinCluster();
  if (status) status = co_await service.Start();
  if (!status) {
    client.GetLoop().Stop();
    co_return;
  }
  if (metrics != nullptr) service.AddMetrics(metrics->GetSampler());
  spdlog::info("{} is ready", name);
  sd_notify(/*unset_environment=*/0, "READY=1");
}

}  // namespace

Status RunServer(Role role, const std::string& name, const Config& config,
                 const std::string& metrics_address, const ServiceFactory& make_service) {
  const Result<FileDescriptor> signals = OpenStopSignals();
  if (!signals) return std::unexpected(signals.error());
  if (!WaitUntilCertificateIsValid(config, *signals)) return {};
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Create(config);
  if (!client) return std::unexpected(client.error());
  if (const Role held_role = tls::GetProcessCredentials()->GetRole(); held_role != role) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the certificate '{}' has the role '{}', and this command needs '{}'",
                     config.credentials.certificate_file, GetRoleName(held_role),
                     GetRoleName(role));
  }
  UringLoop& loop = (*client)->GetLoop();
  Result<std::unique_ptr<Watch>> watch = loop.WatchReadable(signals->Get(), [&] { loop.Stop(); });
  if (!watch) return std::unexpected(watch.error());

  const std::unique_ptr<Service> service = make_service(**client);
  Result<std::unique_ptr<MetricsServer>> metrics;
  if (!metrics_address.empty()) {
    metrics = MetricsServer::Start(metrics_address, name);
    if (!metrics) return std::unexpected(metrics.error());
    AddProcessMetrics((*metrics)->GetSampler(), loop, WALBD_VERSION);
  }
  Status start_status;
  TaskGroup startup;
  startup.Spawn(StartService(name, **client, *service, metrics->get(), start_status));
  loop.Run();
  watch->reset();
  startup.CancelAll();
  metrics->reset();

  Status stop_status = loop.RunTask(service->Stop());
  if (!start_status) return start_status;
  spdlog::info("{} has stopped", name);
  return stop_status;
}

}  // namespace walbd
