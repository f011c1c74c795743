#include "io/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

namespace walbd {
namespace {

struct SocketAddresses {
  sockaddr_storage own;
  sockaddr_storage peer;
};

// Both have the family AF_UNSPEC unless `socket` is connected.
SocketAddresses GetAddresses(const FileDescriptor& socket) {
  SocketAddresses addresses{};
  socklen_t own_size = sizeof(addresses.own);
  socklen_t peer_size = sizeof(addresses.peer);
  if (::getsockname(socket.Get(), reinterpret_cast<sockaddr*>(&addresses.own), &own_size) != 0 ||
      ::getpeername(socket.Get(), reinterpret_cast<sockaddr*>(&addresses.peer), &peer_size) != 0) {
    return {};
  }
  return addresses;
}

// Returns false unless `address` is an IP address.
bool CopyEndpoint(const sockaddr_storage& address, void* host, uint16_t& port) {
  if (address.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    std::memcpy(host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    port = ipv4.sin_port;
  } else if (address.ss_family == AF_INET6) {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    port = ipv6.sin6_port;
  }
  return port != 0;
}

}  // namespace

// The kernel drops packets from a network that claim a loopback address or one of its own.
bool IsPeerOnThisHost(const FileDescriptor& socket) {
  const auto [own, peer] = GetAddresses(socket);
  if (peer.ss_family == AF_INET) {
    const in_addr_t address = reinterpret_cast<const sockaddr_in&>(peer).sin_addr.s_addr;
    return ntohl(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET ||
           address == reinterpret_cast<const sockaddr_in&>(own).sin_addr.s_addr;
  }
  if (peer.ss_family == AF_INET6) {
    return IN6_ARE_ADDR_EQUAL(&reinterpret_cast<const sockaddr_in6&>(peer).sin6_addr,
                              &reinterpret_cast<const sockaddr_in6&>(own).sin6_addr);
  }
  return peer.ss_family == AF_UNIX;
}

uint32_t GetPeerProcessId(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  const int result = ::getsockopt(socket.Get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return result == 0 ? credentials.pid : 0;
}

LocalTcpPeerState GetLocalTcpPeerState(const FileDescriptor& socket) {
  const auto [own_address, peer_address] = GetAddresses(socket);
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{};
  inet_diag_sockid& id = request.query.id;
  if (!CopyEndpoint(own_address, id.idiag_dst, id.idiag_dport) ||
      !CopyEndpoint(peer_address, id.idiag_src, id.idiag_sport)) {
    return LocalTcpPeerState::kOpen;
  }
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.query.sdiag_family = own_address.ss_family;
  request.query.sdiag_protocol = IPPROTO_TCP;
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    inet_diag_msg peer;
  } reply{};
  // The kernel answers inside the send. The reply's attributes are cut off.
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool is_shut_down =
      ::send(netlink.Get(), &request, sizeof(request), 0) == sizeof(request) &&
      ::recv(netlink.Get(), &reply, sizeof(reply), MSG_DONTWAIT) == sizeof(reply) &&
      reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
      (reply.peer.idiag_state == TCP_FIN_WAIT1 || reply.peer.idiag_state == TCP_FIN_WAIT2);
  if (!is_shut_down) return LocalTcpPeerState::kOpen;
  return reply.peer.idiag_inode == 0 ? LocalTcpPeerState::kClosed : LocalTcpPeerState::kShutDown;
}

}  // namespace walbd
