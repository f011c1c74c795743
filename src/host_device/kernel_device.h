#pragma once

// A device of Linux's NBD driver, configured through netlink. The kernel records its export's name,
// and refuses a change that states another one. So the kernel is the only list of mapped volumes.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "gateway/export_name.h"
#include "host_device/nbd_handshake.h"

namespace walbd::host_device {

struct KernelDevice {
  // Its requests wait for as long as it has no connection or no reply, and are sent again on a new
  // connection. `sector_bytes` is 512 or 4096.
  static Result<KernelDevice> Create(const std::string& export_name,
                                     const NbdConnection& connection, uint32_t sector_bytes);
  // Both return devices that Create has made.
  static std::vector<KernelDevice> List();
  static std::optional<KernelDevice> Find(const std::string& volume_name);

  std::string GetPath() const;
  ExportName ParseExportName() const {
    return ExportName::Parse(export_name).value_or(ExportName());
  }
  // False once it has been disconnected and closed.
  bool Exists() const;
  uint64_t ReadSize() const;

  // The kernel takes `socket` only if it has noticed that its own is dead, and reports success
  // either way. So the call must be repeated, which is harmless.
  Status OfferSocket(const FileDescriptor& socket) const;
  // Does nothing unless `size_bytes` is larger than the device.
  Status Grow(uint64_t size_bytes) const;
  // While it is enabled, the last close disconnects the device. It fails with kNotFound for a
  // disconnected device, except on kernels that let OfferSocket connect one again.
  Status SetDisconnectOnClose(bool is_enabled) const;
  // Fails its outstanding and later requests. The device keeps its index until its last close.
  Status Disconnect() const;

  bool operator==(const KernelDevice&) const = default;

  uint32_t index = 0;
  std::string export_name;
};

// Fails with kUnsupported unless the driver is loaded.
Status CheckDriverIsLoaded();

}  // namespace walbd::host_device
