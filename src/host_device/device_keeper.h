#pragma once

// The kernel's NBD client cannot connect by itself, or learn of a new size. A *keeper* process does
// both for one device. No I/O passes through it, and it needs neither etcd nor a certificate.

#include "host_device/kernel_device.h"
#include "host_device/mapping_lock.h"

namespace walbd::host_device {

struct Mapping {
  KernelDevice device;
  std::string socket_path;  // Of the gateway.
  FileDescriptor socket;    // The latest connection, or invalid.
  MappingLock lock;         // It is held.
};

// Returns when the device is gone, or its lock asks for a stop. It retries a refused connection
// too, because NBD does not tell a fenced attachment from a volume that is being recovered.
void KeepDeviceConnected(Mapping mapping);
// The same in a detached process, which logs to syslog.
Status StartKeeperProcess(Mapping mapping);

}  // namespace walbd::host_device
