#pragma once

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Returns the session of a VM or a named attachment. It joins the volume if it has to, and keeps
// the guest's saved state current. It has the epoch while it is the only holder, or once it has
// written. One of several read-only holders has it too. Otherwise the session is in standby, and a
// read counts only if a quorum still names the holder afterwards.
std::unique_ptr<Writer> CreateHolderWriter(StoreClient& client, WriterOptions options);

}  // namespace walbd
