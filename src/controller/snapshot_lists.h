#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "protocol/store_client.h"

namespace walbd {

using SnapshotListResult = Result<ListSnapshotsReply>;
using SnapshotListPredicate = std::function<bool(const std::vector<SnapshotListResult>& replies)>;

// Returns a result for each member, when all have one or `is_enough` holds.
Task<std::vector<SnapshotListResult>> FetchSnapshotLists(StoreClient& client,
                                                         std::vector<Member> members,
                                                         ListSnapshotsRequest request,
                                                         SnapshotListPredicate is_enough = nullptr);

// Returns null if `reply` does not list the snapshot.
const SnapshotInfo* FindSnapshotInfo(const SnapshotListResult& reply, uint64_t snapshot_id);

}  // namespace walbd
