#pragma once

#include <vector>

#include "protocol/messages.h"

namespace walbd {

// Each function combines the replies of all shards of a store, in the order of the shards, into the
// reply of the store.
GetStatusReply MergeShardReplies(const GetStatusRequest& request,
                                 std::vector<GetStatusReply> replies);
StoreActivity MergeShardReplies(const GetActivityRequest& request,
                                std::vector<StoreActivity> replies);

}  // namespace walbd
