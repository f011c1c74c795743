#include "launcher/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include "config/files.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

// Below the ephemeral range, so that no outgoing connection takes the port of a stopped process.
constexpr uint32_t kFirstAutomaticPort = 10000;
constexpr uint32_t kAutomaticPortCount = 10000;

Status CheckPortIsFree(uint32_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;  // As in the servers, which ignore connections in TIME_WAIT.
  setsockopt(probe.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address = {.sin_family = AF_INET,
                               .sin_port = htons(port),
                               .sin_addr = {.s_addr = htonl(INADDR_LOOPBACK)}};
  if (bind(probe.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    return {};
  }
  return MakeFileError("listen on", fmt::format("127.0.0.1:{}", port));
}

}  // namespace

Status CheckPortsAreFree(PortRange range) {
  for (uint32_t index = 0; index < range.port_count; ++index) {
    if (Status is_free = CheckPortIsFree(range.first_port + index); !is_free) return is_free;
  }
  return {};
}

Result<uint32_t> FindFreePorts(uint32_t port_count, uint64_t random) {
  uint32_t free_count = 0;
  for (uint32_t step = 0; step < 2 * kAutomaticPortCount; ++step) {
    const uint32_t port = kFirstAutomaticPort + (random + step) % kAutomaticPortCount;
    if (port == kFirstAutomaticPort) free_count = 0;
    free_count = CheckPortIsFree(port) ? free_count + 1 : 0;
    if (free_count == port_count) return port + 1 - port_count;
  }
  return MakeError(ErrorCode::kUnavailable,
                   "no {} consecutive ports are free from {} to {}; pass --base-port", port_count,
                   kFirstAutomaticPort, kFirstAutomaticPort + kAutomaticPortCount - 1);
}

}  // namespace walbd
