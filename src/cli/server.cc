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

// Blocks the signals, which also keeps them pending across a restart in place.
Result<FileDescriptor> OpenSignals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.IsValid()) return MakeFileError("create", "signalfd");
  return descriptor;
}

Result<FileDescriptor> OpenStopSignals() {
  // A closed connection or a file size limit is an error of one operation.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // systemd counts an exit on SIGHUP as clean, and would not restart the server.
  std::signal(SIGHUP, SIG_IGN);
  return OpenSignals({SIGTERM, SIGINT});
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

// Returns only with an error.
Task<Status> RestartOnEachSignal(UringLoop& loop, Service& service,
                                 const FileDescriptor& restart_signal) {
  while (true) {
    {
      Future<> received;
      const auto watch = loop.WatchReadable(restart_signal.Get(), received.MakeCallback());
      if (!watch) co_return std::unexpected(watch.error());
      co_await received;
    }
    signalfd_siginfo signal_info{};
    if (::read(restart_signal.Get(), &signal_info, sizeof(signal_info)) < 0) continue;
    const Status status = co_await service.RestartInPlace();
    if (!status) co_return status;
  }
}

Task<> RunService(std::string_view name, ClusterClient& client, Service& service,
                  MetricsServer* metrics, const FileDescriptor& restart_signal, Status& status) {
  status = co_await client.JoinCluster();
  if (status) status = co_await service.Start();
  if (!status) {
    client.GetLoop().Stop();
    co_return;
  }
  if (metrics != nullptr) service.AddMetrics(metrics->GetSampler());
  spdlog::info("{} is ready", name);
  sd_notify(/*unset_environment=*/0, "READY=1");
  status = co_await RestartOnEachSignal(client.GetLoop(), service, restart_signal);
  client.GetLoop().Stop();
}

}  // namespace

Result<std::unique_ptr<ClusterClient>> CreateServerClient(Role role, const Config& config) {
  Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Create(config);
  if (!client) return client;
  if (const Role held_role = tls::GetProcessCredentials()->GetRole(); held_role != role) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the certificate '{}' has the role '{}', and this command needs '{}'",
                     config.credentials.certificate_file, GetRoleName(held_role),
                     GetRoleName(role));
  }
  return client;
}

Status RunServer(Role role, const std::string& name, const Config& config,
                 const std::string& metrics_address, const ServiceFactory& make_service) {
  const Result<FileDescriptor> signals = OpenStopSignals();
  if (!signals) return std::unexpected(signals.error());
  const Result<FileDescriptor> restart_signal = OpenSignals({SIGUSR2});
  if (!restart_signal) return std::unexpected(restart_signal.error());
  if (!WaitUntilCertificateIsValid(config, *signals)) return {};
  const Result<std::unique_ptr<ClusterClient>> client = CreateServerClient(role, config);
  if (!client) return std::unexpected(client.error());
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
  Status run_status;
  TaskGroup tasks;
  tasks.Spawn(RunService(name, **client, *service, metrics->get(), *restart_signal, run_status));
  loop.Run();
  watch->reset();
  tasks.CancelAll();
  metrics->reset();

  Status stop_status = loop.RunTask(service->Stop());
  if (!run_status) return run_status;
  spdlog::info("{} has stopped", name);
  return stop_status;
}

}  // namespace walbd
