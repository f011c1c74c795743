#pragma once

// Identifiers of this host, its boot, its files and its processes. A function returns 0 or an empty
// string if the kernel does not provide the value. No returned string contains a space.

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace walbd {

// Random, and new with each boot of the kernel.
uint64_t ReadBootId();

// Constant across reboots. A clone of the host's image has the same machine id, so the hash
// includes the hardware addresses of the network cards, which two hosts in one network cannot
// share.
uint64_t ReadHostId();

// Of a small file, such as the one with a hypervisor's generation id. 0 if it is empty or
// unreadable.
uint64_t HashFileContent(const std::string& path);

// Equal for two paths only if they are the same file or block device, within one boot.
std::string ReadFileId(const std::string& path);

// What distinguishes a file or block device from a copy of it. Fields that are unknown are 0.
struct FileIdentity {
  uint64_t boot_id = 0;
  uint64_t number = 0;  // Of the inode or the block device. It may change at a reboot.
  uint64_t creation_time_ns = 0;

  // False if the two are the same, or if that is unknown.
  bool DiffersFrom(const FileIdentity& other) const {
    if (creation_time_ns != 0 && other.creation_time_ns != 0) {
      return creation_time_ns != other.creation_time_ns;
    }
    return boot_id != 0 && boot_id == other.boot_id && number != other.number;
  }

  bool operator==(const FileIdentity&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.boot_id, self.number, self.creation_time_ns);
  }
};

FileIdentity ReadFileIdentity(const std::string& path);

// Equal for two processes only if they share a kernel and a pid namespace.
std::string ReadPidNamespaceId();

// Distinguishes a process from a later one with the same `pid`. Empty once the process has exited.
std::string ReadProcessStartTime(pid_t pid);

}  // namespace walbd
