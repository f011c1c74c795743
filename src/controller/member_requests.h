#pragma once

// Requests to several members of a volume at once. Each result matches the member at its index.

#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

namespace walbd {

// The timeout of a request that a store makes durable before it replies.
inline constexpr Duration kMutationTimeout = 10s;

using MemberResults = std::vector<Result<DoneReply>>;

// A replica id is sent in one CreateReplicaRequest, ever. A second one could bring back, empty, a
// replica that has voted and was then lost with an old copy of its disk.
Task<MemberResults> CreateReplicas(StoreClient& client, std::vector<Member> members,
                                   VolumeLayout layout, bool needs_resync,
                                   bool may_reuse_blocks = false);
Task<MemberResults> SendLayout(StoreClient& client, std::vector<Member> members,
                               VolumeLayout layout);
// `request` supplies everything but the replica id.
Task<MemberResults> DeleteReplicas(StoreClient& client, std::vector<Member> members,
                                   DeleteReplicaRequest request);

// The request for a replica of a volume that has a tombstone.
inline constexpr DeleteReplicaRequest kUnconditionalDeletion{.generation = UINT64_MAX,
                                                             .force = true};

Status GetFirstError(const MemberResults& results);

}  // namespace walbd
