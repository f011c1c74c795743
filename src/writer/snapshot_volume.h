#pragma once

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Returns a read-only session of the snapshot `options.snapshot_id`. It takes no epoch, so any
// number of them run beside the volume's writer. It stops when the snapshot is deleted, or the
// replicas refuse the gateway.
std::unique_ptr<Writer> CreateSnapshotVolume(StoreClient& client, WriterOptions options);

}  // namespace walbd
