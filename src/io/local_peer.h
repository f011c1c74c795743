#pragma once

#include <cstdint>

#include "io/file_descriptor.h"

namespace walbd {

// True for a Unix socket, and for a TCP peer with a loopback address or the socket's own.
bool IsPeerOnThisHost(const FileDescriptor& socket);

// See Stream::GetPeerProcessId.
uint32_t GetPeerProcessId(const FileDescriptor& socket);

enum class LocalTcpPeerState : uint8_t {
  kOpen,
  kShutDown,  // It has closed its sending side, and may still receive.
  kClosed,    // No process has the socket.
};

// Returns the state of the other end of the TCP connection `socket`, if that is on this host.
// TCP itself delivers a close only after the bytes that were sent before it, so the kernel's socket
// table is asked instead. It returns kOpen for any other socket.
LocalTcpPeerState GetLocalTcpPeerState(const FileDescriptor& socket);

}  // namespace walbd
