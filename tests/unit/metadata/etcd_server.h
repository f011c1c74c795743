#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "tests/unit/io/test_authority.h"

namespace walbd {

// A real single-member etcd on free loopback ports, with its data on tmpfs.
class EtcdServer {
 public:
  // Starts the process, which answers a moment later, and makes this one an administrator.
  EtcdServer();
  EtcdServer(const EtcdServer&) = delete;
  EtcdServer& operator=(const EtcdServer&) = delete;
  ~EtcdServer();

  const std::string& GetEndpoint() const { return client_url_; }
  TestAuthority& GetAuthority() { return authority_; }
  void Start();
  void Kill();
  void SendSignal(int signal_number) const;

 private:
  TestAuthority authority_;
  std::filesystem::path directory_;
  std::string client_url_;
  std::string peer_url_;
  pid_t process_id_ = 0;
};

// Returns "https://127.0.0.1:PORT" for a port on which nothing listens, and which no other test
// process uses while this one runs.
std::string ReserveLoopbackUrl();

}  // namespace walbd
