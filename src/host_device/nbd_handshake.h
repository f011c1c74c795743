#pragma once

// The client's side of NBD's negotiation, with blocking calls, on a gateway's Unix socket.

#include <cstdint>
#include <functional>
#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd::host_device {

struct ExportAddress {
  std::string socket_path;
  std::string export_name;
};

struct NbdConnection {
  FileDescriptor socket;
  uint64_t size_bytes = 0;
  uint16_t transmission_flags = 0;
};

// It is called a few times a second while the gateway is silent. False ends the wait with kTimeout.
using WaitPredicate = std::function<bool()>;

// Returns a blocking socket in the transmission phase, with simple replies. Fails with kConflict if
// the gateway refuses the client.
Result<NbdConnection> OpenExport(const ExportAddress& address, const WaitPredicate& keeps_waiting);
// Does not attach, so it leaves the attachment's connection alone.
Result<uint64_t> QueryExportSize(const ExportAddress& address, const WaitPredicate& keeps_waiting);

}  // namespace walbd::host_device
