#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/result.h"
#include "io/address.h"
#include "io/file_descriptor.h"

namespace walbd {

// A resolved socket address.
struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = 0;
  bool is_loopback = false;

  const sockaddr* GetAddress() const { return reinterpret_cast<const sockaddr*>(&storage); }
  // Requires an IPv4 or IPv6 address.
  void SetPort(uint16_t port);
  // Returns a configured, non-blocking stream socket, or an invalid one with errno set.
  FileDescriptor CreateSocket() const;
  // Sets the options of a connection. An accepted socket does not inherit all of them.
  void ConfigureConnection(const FileDescriptor& socket) const;
};

enum class NameLookup : uint8_t {
  kForbidden,  // A host that is not an IP address is an error.
  kAllowed,    // It may block for as long as the system's resolver does.
};

// Returns at least one endpoint, in order of preference.
Result<std::vector<Endpoint>> ResolveAddress(const Address& address, NameLookup name_lookup);

void SetSocketOption(const FileDescriptor& socket, int level, int name, int value);

}  // namespace walbd
