#include "io/tls/revocation.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <optional>
#include <utility>

namespace walbd::tls {
namespace {

struct Connection {
  std::optional<ino_t> inode;
  PeerIdentity peer;
};

struct ProcessState {
  std::mutex mutex;
  std::set<std::string> revoked_ids;
  // By descriptor number. An entry outlives its socket, until another connection gets the number.
  std::map<int, Connection> connections;
};

// The state is never destroyed, because handshake threads run until the process exits.
ProcessState& GetProcessState() {
  static ProcessState& state = *new ProcessState();
  return state;
}

std::optional<ino_t> GetSocketInode(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0 || !S_ISSOCK(status.st_mode)) return std::nullopt;
  return status.st_ino;
}

// The owner of `descriptor` may close it at any time. A duplicate keeps the examined socket.
void ShutDownConnection(int descriptor, const Connection& connection) {
  if (GetSocketInode(descriptor) != connection.inode) return;
  const FileDescriptor duplicate(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  const int socket = duplicate.IsValid() ? duplicate.Get() : descriptor;  // No number may be free.
  if (GetSocketInode(socket) == connection.inode) ::shutdown(socket, SHUT_RDWR);
}

}  // namespace

bool IsRevoked(const std::set<std::string>& revoked_ids, const PeerIdentity& identity) {
  return revoked_ids.contains(FormatCertificateId(identity)) ||
         (identity.IsLegacyGateway() && revoked_ids.contains(GetCommonName(identity)));
}

void RevokeCertificates(const std::set<std::string>& ids) {
  ProcessState& state = GetProcessState();
  const std::scoped_lock lock(state.mutex);
  const size_t previous_count = state.revoked_ids.size();
  state.revoked_ids.insert(ids.begin(), ids.end());
  if (state.revoked_ids.size() == previous_count) return;
  for (const auto& [descriptor, connection] : state.connections) {
    if (IsRevoked(state.revoked_ids, connection.peer)) ShutDownConnection(descriptor, connection);
  }
}

bool IsRevokedInProcess(const PeerIdentity& identity) {
  ProcessState& state = GetProcessState();
  const std::scoped_lock lock(state.mutex);
  return IsRevoked(state.revoked_ids, identity);
}

void TrackConnection(const FileDescriptor& socket, PeerIdentity peer) {
  ProcessState& state = GetProcessState();
  const std::scoped_lock lock(state.mutex);
  if (IsRevoked(state.revoked_ids, peer)) ::shutdown(socket.Get(), SHUT_RDWR);
  state.connections[socket.Get()] = {GetSocketInode(socket.Get()), std::move(peer)};
}

}  // namespace walbd::tls
