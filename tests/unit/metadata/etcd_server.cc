#include "tests/unit/metadata/etcd_server.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <vector>

#include "base/check.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

constexpr uint16_t kFirstPort = 22000;
constexpr uint16_t kEndPort = 23000;

FileDescriptor BindLoopback(int socket_type, uint16_t port) {
  FileDescriptor descriptor(::socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const bool is_bound =
      ::bind(descriptor.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  return is_bound ? std::move(descriptor) : FileDescriptor();
}

}  // namespace

// The UDP port of the same number serves as the reservation.
std::string ReserveLoopbackUrl() {
  static std::vector<FileDescriptor> reservations;
  for (uint16_t port = kFirstPort;; ++port) {
    WALBD_CHECK(port < kEndPort);
    FileDescriptor reservation = BindLoopback(SOCK_DGRAM, port);
    if (!reservation.IsValid() || !BindLoopback(SOCK_STREAM, port).IsValid()) continue;
    reservations.push_back(std::move(reservation));
    return fmt::format("https://127.0.0.1:{}", port);
  }
}

EtcdServer::EtcdServer() : client_url_(ReserveLoopbackUrl()), peer_url_(ReserveLoopbackUrl()) {
  // etcd fails a request whose fsync takes over 5 s, whatever the client's timeout is.
  std::string path = "/dev/shm/walbd-etcd-XXXXXX";
  WALBD_CHECK(::mkdtemp(path.data()) != nullptr);
  directory_ = path;
  const tls::CredentialOptions files = authority_.Issue(Role::kEtcd);
  authority_.AssumeRole(Role::kAdmin);
  std::ofstream(directory_ / "etcd.yml") << fmt::format(
      "name: test\ndata-dir: {0}/data\nlogger: zap\nlog-outputs: [{0}/log]\n"
      "listen-client-urls: {1}\nadvertise-client-urls: {1}\nenable-grpc-gateway: false\n"
      "listen-peer-urls: {2}\ninitial-advertise-peer-urls: {2}\ninitial-cluster: test={2}\n"
      "heartbeat-interval: 20\nelection-timeout: 100\n"
      "client-transport-security: &security\n  cert-file: {3}\n  key-file: {4}\n"
      "  trusted-ca-file: {5}\n  client-cert-auth: true\npeer-transport-security: *security\n",
      path, client_url_, peer_url_, files.certificate_file, files.key_file, files.ca_file);
  Start();
}

EtcdServer::~EtcdServer() {
  Kill();
  std::filesystem::remove_all(directory_);
}

void EtcdServer::Start() {
  const std::string config_path = directory_ / "etcd.yml";
  process_id_ = ::fork();
  WALBD_CHECK(process_id_ >= 0);
  if (process_id_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::execlp("etcd", "etcd", "--config-file", config_path.c_str(), nullptr);
  ::_exit(1);
}

void EtcdServer::Kill() {
  if (process_id_ == 0) return;
  SendSignal(SIGKILL);
  ::waitpid(std::exchange(process_id_, 0), nullptr, 0);
}

void EtcdServer::SendSignal(int signal_number) const {
  WALBD_CHECK(process_id_ > 0);
  ::kill(process_id_, signal_number);
}

}  // namespace walbd
