#pragma once

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Returns a session at a handover's destination. If the ownership record names its VM, it attaches
// as any other client does. Otherwise it registers its VM as the destination and reports that it
// is attached, but starts in standby, where it owns nothing and the source's session continues:
//
//   a read              is served by the replicas that follow the source (quorum_reader.h). If no
//                       writer is attached, it is served by a maintenance writer, which yields.
//   the first write     takes the volume by force, which fences the source. It may have to wait for
//                       a source that is a VM: see SwitchoverRule.
//   the handover ends   the session attaches as any other client does
//
// A read-only session stops when another writer attaches, and is in standby only until the handover
// is complete.
//
// A write that was submitted under a handover takes effect only if the session takes the volume
// under that handover, and while the connection of the write is open: a client that has closed it
// may have written through the source since. Otherwise the session stops. A VM that the record
// names needs no open handover. Nor does a plain client if nothing has been written since.
std::unique_ptr<Writer> CreateStandbyWriter(StoreClient& client, WriterOptions options);

}  // namespace walbd
