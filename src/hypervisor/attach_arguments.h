#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/export_name.h"
#include "hypervisor/qemu_version.h"
#include "io/address.h"
#include "metadata/records.h"

namespace walbd {

enum class FrontEnd : uint8_t { kVhostUser, kNbd };

// A volume as the disk of a virtual machine.
struct DiskAttachment {
  std::string volume_name;  // A valid name.
  uint64_t volume_id = 0;
  ExportAccess access = ExportAccess::kReadWrite;
  bool has_id_in_name = false;  // Whether the export's name has `volume_id`.
  FrontEnd front_end = FrontEnd::kVhostUser;
  Address address;              // The vhost-user socket or the NBD server.
  std::string attachment_name;  // Of a named attachment, which needs `has_id_in_name`. Or empty.
  uint64_t attachment_id = 0;   // See ExportName. The path of a vhost-user socket omits it.

  bool IsReadOnly() const { return access != ExportAccess::kReadWrite; }
  std::string GetExportName() const;
};

// If `memory_bytes` is not zero, it also gives the guest that much memory, shared as vhost-user
// requires.
std::vector<std::string> MakeQemuArguments(const DiskAttachment& disk, uint64_t memory_bytes,
                                           QemuVersion qemu_version = {});
// The same as one line, quoted for a POSIX shell.
std::string FormatQemuArguments(const DiskAttachment& disk, uint64_t memory_bytes,
                                QemuVersion qemu_version = {});

// Returns the arguments of the dbus-vmstate object, quoted for a POSIX shell.
std::string FormatVmstateArguments(const std::string& relay_address);

// Returns a <disk> element. `target_device` is its name in the domain, such as "vdb".
std::string FormatLibvirtDisk(const DiskAttachment& disk, const std::string& target_device);

// Returns the address at which `disk` reaches `gateway` from its host.
Result<Address> FindNbdAddress(const GatewayRecord& gateway, const DiskAttachment& disk);

// `address` is a valid NBD listen address, and `volume_name` a valid name.
std::string FormatNbdUri(const std::string& address, const std::string& volume_name);

}  // namespace walbd
