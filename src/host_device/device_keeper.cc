#include "host_device/device_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/backoff.h"
#include "config/files.h"
#include "io/clock.h"

namespace walbd::host_device {
namespace {

constexpr int kKeeperPollMilliseconds = 500;
constexpr Backoff kReconnectBackoff(20ms, 2s);
// Each query costs the gateway a read from etcd.
constexpr Duration kSizeQueryInterval = 10s;
constexpr Duration kSizeQueryTimeout = 1s;

bool IsActive(const Mapping& mapping) {
  return mapping.device.Exists() && !mapping.lock.IsStopRequested();
}

ExportAddress GetExportAddress(const Mapping& mapping) {
  return {mapping.socket_path, mapping.device.export_name};
}

// Leaves `mapping.socket` invalid if the keeper must stop.
void Reconnect(Mapping& mapping) {
  std::string last_message;
  for (Backoff backoff = kReconnectBackoff; IsActive(mapping);
       std::this_thread::sleep_for(backoff.TakeDelay())) {
    Result<NbdConnection> connection =
        OpenExport(GetExportAddress(mapping), [&mapping] { return IsActive(mapping); });
    if (connection) {
      spdlog::info("{} is connected to {}", mapping.device.GetPath(), mapping.device.export_name);
      mapping.socket = std::move(connection->socket);
      return;
    }
    if (std::exchange(last_message, connection.error().message) != connection.error().message) {
      spdlog::warn("the I/O of {} waits: {}", mapping.device.GetPath(), last_message);
    }
  }
}

// A failed query is repeated later.
Status UpdateSize(const Mapping& mapping) {
  const TimePoint deadline = ReadClock() + kSizeQueryTimeout;
  const Result<uint64_t> size_bytes =
      QueryExportSize(GetExportAddress(mapping), [deadline] { return ReadClock() < deadline; });
  return mapping.device.Grow(size_bytes.value_or(0));
}

// The caller of the command may wait until its pipes have closed.
void CloseOtherDescriptors(const Mapping& mapping) {
  const int null_descriptor = ::open("/dev/null", O_RDWR);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    ::dup2(null_descriptor, descriptor);
  const std::pair<int, int> kept =
      std::minmax({mapping.socket.Get(), mapping.lock.GetFile().Get()});
  for (int descriptor = STDERR_FILENO + 1; descriptor < kept.second; ++descriptor) {
    if (descriptor != kept.first) ::close(descriptor);
  }
  ::closefrom(kept.second + 1);
}

}  // namespace

void KeepDeviceConnected(Mapping mapping) {
  for (TimePoint size_query_time = ReadClock(); IsActive(mapping);) {
    if (!mapping.socket.IsValid()) {
      Reconnect(mapping);
      continue;
    }
    Status status = mapping.device.OfferSocket(mapping.socket);
    if (status && ReadClock() >= size_query_time) {
      status = UpdateSize(mapping);
      size_query_time = ReadClock() + kSizeQueryInterval;
    }
    if (!status && IsActive(mapping)) spdlog::warn("{}", status.error().message);
    pollfd request{.fd = mapping.socket.Get(), .events = POLLRDHUP, .revents = 0};
    if (::poll(&request, 1, kKeeperPollMilliseconds) > 0) mapping.socket = FileDescriptor();
  }
  // The kernel's disconnect waits for a sender that blocks on a full socket, and holds the lock of
  // all NBD commands meanwhile.
  if (mapping.socket.IsValid()) ::shutdown(mapping.socket.Get(), SHUT_RDWR);
}

Status StartKeeperProcess(Mapping mapping) {
  const pid_t process_id = ::fork();
  if (process_id < 0) return MakeFileError("start the keeper of", mapping.device.GetPath());
  if (process_id > 0) return {};
  ::setsid();
  std::ignore = ::chdir("/");
  CloseOtherDescriptors(mapping);
  spdlog::set_default_logger(spdlog::syslog_logger_st("keeper", "walbd", LOG_PID, LOG_DAEMON));
  KeepDeviceConnected(std::move(mapping));
  ::_exit(EXIT_SUCCESS);
}

}  // namespace walbd::host_device
