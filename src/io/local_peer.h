#pragma once

#include <cstdint>

#include "io/file_descriptor.h"

namespace walbd {

// True for a Unix socket, and for a TCP peer with a loopback address or the socket's own.
bool IsPeerOnThisHost(const FileDescriptor& socket);

// See Stream::GetPeerProcessId.
uint32_t GetPeerProcessId(const FileDescriptor& socket);

// Returns whether the other end of the TCP connection `socket` is on this host and has been closed.
// TCP itself delivers a close only after the bytes that were sent before it, so the kernel's socket
// table is asked instead. It returns false for any other socket.
bool HasLocalTcpPeerClosed(const FileDescriptor& socket);

}  // namespace walbd
