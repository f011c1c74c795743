#pragma once

#include <cstdint>
#include <vector>

#include "protocol/snapshot_messages.h"
#include "protocol/store_client.h"

namespace walbd {

// Reads blocks of a snapshot from each of `members` in turn, until all are intact. Blocks that no
// member supplies are damaged in the result. It fails with kUnavailable if none answers.
//
// A member that fails moves to the end of `members`, which concurrent calls may share.
Task<Result<BlockData>> ReadSnapshotFromMembers(StoreClient& client, std::vector<Member>& members,
                                                uint64_t snapshot_id,
                                                std::vector<BlockRange> ranges,
                                                ReadPriority priority);

}  // namespace walbd
