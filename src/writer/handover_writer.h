#pragma once

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Returns the session of a plain client at a handover's destination. It starts in standby, where
// the source's session continues. Its first write takes the volume by force, which fences the
// source. When the handover completes or ends, the session attaches as any other client does.
//
// A write that was submitted under a handover takes effect only if the session takes the volume
// under that handover, and while the connection of the write is open: a client that has closed it
// may have written through the source since. Otherwise the session stops. It needs no open handover
// if nothing has been written since the write arrived.
std::unique_ptr<Writer> CreateHandoverWriter(StoreClient& client, WriterOptions options);

}  // namespace walbd
