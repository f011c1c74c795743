#pragma once

// Identifiers of this host and of what is on it. Each is 0 or empty if the kernel does not provide
// it, and text has no spaces.

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace walbd {

// Random, and new with each boot of the kernel.
uint64_t ReadBootId();

// It survives a reboot. A clone of the host's image has the same machine id, so this includes the
// hardware addresses of the network cards, which two hosts in one network cannot share.
uint64_t ReadHostId();

// Equal for two paths only if they are the same file or block device, within one boot.
std::string ReadFileId(const std::string& path);

// Equal for two processes only if they share a kernel and a pid namespace.
std::string ReadPidNamespaceId();

// It tells a process from a later one with its pid. It is empty once the process has exited.
std::string ReadProcessStartTime(pid_t pid);

}  // namespace walbd
