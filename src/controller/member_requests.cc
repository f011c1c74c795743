#include "controller/member_requests.h"

#include "io/concurrency.h"
#include "metadata/records.h"

namespace walbd {
namespace {

template <typename Request>
Task<MemberResults> CallMembers(StoreClient& client, std::vector<Member> members, Request request) {
  MemberResults results(members.size());
  const IndexedTask call_member = [&](size_t index) {
    request.replica_id = members[index].replica_id;
    const StoreAddress& store = members[index].store;
    return AssignResult(std::is_same_v<Request, SetLayoutRequest>
                            ? CallIdempotent(client, store, request, kMutationTimeout)
                            : client.Call(store, request, kMutationTimeout),
                        results[index]);
  };
  co_await RunConcurrently(client.GetLoop(), members.size(), members.size(), call_member);
  co_return results;
}

}  // namespace

Task<MemberResults> CreateReplicas(StoreClient& client, std::vector<Member> members,
                                   VolumeLayout layout, bool needs_resync, bool may_reuse_blocks) {
  return CallMembers(client, std::move(members),
                     CreateReplicaRequest{.layout = std::move(layout),
                                          .needs_resync = needs_resync,
                                          .may_reuse_blocks = may_reuse_blocks});
}

Task<MemberResults> SendLayout(StoreClient& client, std::vector<Member> members,
                               VolumeLayout layout) {
  return CallMembers(client, std::move(members), SetLayoutRequest{.layout = std::move(layout)});
}

Task<MemberResults> ReleaseNextSize(StoreClient& client, std::vector<Member> members,
                                    VolumeLayout layout) {
  return CallMembers(client, std::move(members),
                     SetLayoutRequest{.layout = std::move(layout), .next_size_bytes = 0});
}

Task<MemberResults> PrepareDeletions(StoreClient& client, std::vector<Member> members,
                                     PrepareDeletionRequest request) {
  return CallMembers(client, std::move(members), request);
}

Task<MemberResults> DeleteReplicas(StoreClient& client, std::vector<Member> members,
                                   DeleteReplicaRequest request) {
  return CallMembers(client, std::move(members), request);
}

Task<Result<VolumeLayout>> FetchLayout(StoreClient& client, Member member, uint64_t volume_id) {
  const GetLayoutRequest request{member.replica_id};
  const Result<GetLayoutReply> reply =
      co_await client.Call(member.store, request, kMutationTimeout);
  if (!reply) co_return std::unexpected(reply.error());
  const VolumeLayout& layout = reply->layout;
  if (layout.Validate() && ValidateName("volume", layout.name) && layout.volume_id == volume_id)
    co_return layout;
  co_return MakeError(ErrorCode::kCorruption, "the store at {} returned an unusable layout",
                      member.store.address);
}

Status GetFirstError(const MemberResults& results) {
  for (const Result<DoneReply>& result : results) {
    if (!result) return std::unexpected(result.error());
  }
  return {};
}

}  // namespace walbd
