#include "protocol/snapshot_client.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kSnapshotTransferTimeout = 3s;
constexpr Duration kForegroundHedgeDelay = 50ms;
constexpr Duration kListHedgeDelay = 250ms;

MemberCallTiming GetSnapshotCallTiming(std::optional<Duration> hedge_delay) {
  return {kSnapshotTransferTimeout, StoreClient::TimeoutStart::kLastTransfer, hedge_delay};
}

template <typename Request>
Task<Result<BlockList>> ListFromMembers(StoreClient& client, std::vector<Member>& members,
                                        Request request) {
  std::optional<BlockList> list;
  const auto take_reply = [&list, first_block = request.first_block](ListBlocksReply& reply) {
    if (!IsValidBlockList(reply.blocks, first_block, kMaxVolumeBlocks)) return ReplyUse::kMalformed;
    list = std::move(reply.blocks);
    return ReplyUse::kComplete;
  };
  MemberCalls<Request> calls(client, members, request, GetSnapshotCallTiming(kListHedgeDelay),
                             take_reply);
  const Status status = co_await calls.Run();
  if (list) co_return std::move(*list);
  co_return std::unexpected(GetMemberCallError(status));
}

}  // namespace

// A store delays a background read by its budget, which a second request would only use up.
Task<Result<BlockData>> ReadSnapshotFromMembers(StoreClient& client, std::vector<Member>& members,
                                                uint64_t snapshot_id,
                                                std::vector<BlockRange> ranges,
                                                ReadPriority priority, DamageReport damage_report,
                                                AncestorTicket ticket, Duration usual_latency) {
  ReadSnapshotRequest request{
      {.ranges = std::move(ranges), .priority = priority}, snapshot_id, ticket};
  std::optional<Duration> hedge_delay;
  if (priority == ReadPriority::kForeground)
    hedge_delay = std::max(kForegroundHedgeDelay, 3 * usual_latency);
  return ReadBlocksFromMembers(client, members, std::move(request),
                               GetSnapshotCallTiming(hedge_delay), damage_report);
}

Task<Result<BlockList>> ListSnapshotBlocksFromMembers(StoreClient& client,
                                                      std::vector<Member>& members,
                                                      ListSnapshotBlocksRequest request) {
  return ListFromMembers(client, members, request);
}

Task<Result<BlockList>> ListSnapshotBlocksFromMembers(StoreClient& client,
                                                      std::vector<Member>& members,
                                                      ListSnapshotChangesRequest request) {
  return ListFromMembers(client, members, request);
}

}  // namespace walbd
