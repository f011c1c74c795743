#pragma once

// Requests to the members of a volume. Each of several results matches the member at its index.

#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

namespace walbd {

// The timeout of a request that a store makes durable before it replies.
inline constexpr Duration kMutationTimeout = 10s;

using MemberResults = std::vector<Result<DoneReply>>;

// Like StoreClient::Call, for a request that may be executed twice. A connection from before the
// store's restart fails on first use, so the request is then sent once more.
template <typename Request>
Task<Result<typename Request::Reply>> CallIdempotent(StoreClient& client, StoreAddress store,
                                                     Request request, Duration timeout) {
  Result<typename Request::Reply> reply = co_await client.Call(store, request, timeout);
  if (reply || reply.error().code != ErrorCode::kUnavailable) co_return reply;
  co_return co_await client.Call(std::move(store), std::move(request), timeout);
}

// A replica id is sent in one CreateReplicaRequest, ever. A second one could bring back, empty, a
// replica that has voted and was then lost with an old copy of its disk.
Task<MemberResults> CreateReplicas(StoreClient& client, std::vector<Member> members,
                                   VolumeLayout layout, bool needs_resync,
                                   bool may_reuse_blocks = false);
Task<MemberResults> SendLayout(StoreClient& client, std::vector<Member> members,
                               VolumeLayout layout);
// Ends the reservations of SetLayoutRequest::next_size_bytes for the successor of `layout`.
Task<MemberResults> ReleaseNextSize(StoreClient& client, std::vector<Member> members,
                                    VolumeLayout layout);
// `request` supplies everything but the replica id.
Task<MemberResults> PrepareDeletions(StoreClient& client, std::vector<Member> members,
                                     PrepareDeletionRequest request);
Task<MemberResults> DeleteReplicas(StoreClient& client, std::vector<Member> members,
                                   DeleteReplicaRequest request);

// Fails with kCorruption unless `member` returns a valid layout of volume `volume_id`.
Task<Result<VolumeLayout>> FetchLayout(StoreClient& client, Member member, uint64_t volume_id);

Status GetFirstError(const MemberResults& results);

}  // namespace walbd
