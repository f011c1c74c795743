#pragma once

#include <cstdint>
#include <vector>

#include "protocol/snapshot_messages.h"
#include "protocol/store_client.h"

namespace walbd {

// The functions ask each of `members` in turn, and the next one too while a member is slow. One
// that fails or is overtaken moves to the end of `members`, which concurrent calls may share. If no
// member answers, they fail with kPermissionDenied after two such refusals, or else kUnavailable.

enum class DamageReport : uint8_t {
  kFromAnyMember,
  kFromAllVoters,  // The read fails with kUnavailable while a silent voter may have the block.
};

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
