#pragma once

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Returns the session of a handover's destination. It reports that it is attached at once, but
// starts in standby, where it owns nothing and leaves the source's session undisturbed:
//
//   a read              is served by the replicas that follow the source (quorum_reader.h). If no
//                       writer is attached, it is served by a maintenance writer, which yields.
//   the first write     takes the volume by force, which fences the source
//   the handover ends   the session attaches as any other client does
//
// A write that was submitted under a handover takes effect only if the session takes the volume
// under that handover, and while the connection of the write is open: a client that has closed it
// may have written through the source since. Otherwise the session stops.
std::unique_ptr<Writer> CreateStandbyWriter(StoreClient& client, WriterOptions options);

}  // namespace walbd
