#pragma once

#include <cstdint>
#include <vector>

#include "protocol/block_reader.h"
#include "protocol/snapshot_messages.h"
#include "protocol/store_client.h"

namespace walbd {

// The functions ask `members` as MemberCalls does, and fail like it if no member answers.

// Reads blocks of a snapshot until all are intact. Those that no member supplies are damaged.
// A member is slow only beyond `usual_latency`: under overload, a second request would add to that.
Task<Result<BlockData>> ReadSnapshotFromMembers(
    StoreClient& client, std::vector<Member>& members, uint64_t snapshot_id,
    std::vector<BlockRange> ranges, ReadPriority priority,
    DamageReport damage_report = DamageReport::kFromAnyMember, AncestorTicket ticket = {},
    Duration usual_latency = {});

// Returns a valid page. It sets `request.replica_id`.
Task<Result<BlockList>> ListSnapshotBlocksFromMembers(StoreClient& client,
                                                      std::vector<Member>& members,
                                                      ListSnapshotBlocksRequest request);
Task<Result<BlockList>> ListSnapshotBlocksFromMembers(StoreClient& client,
                                                      std::vector<Member>& members,
                                                      ListSnapshotChangesRequest request);

}  // namespace walbd
