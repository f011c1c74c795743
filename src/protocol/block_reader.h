#pragma once

// Reads blocks from the members of a volume, and combines the intact blocks of their replies. Every
// BlockData here has passed IsValidBlockData.

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/member_calls.h"
#include "protocol/validation.h"

namespace walbd {

// How long a read is retried after every replica has reported one of its blocks as damaged. A
// replica also reports a transient read error as damage.
inline constexpr Duration kDamageRetryPeriod = 2s;

enum class DamageReport : uint8_t {
  kFromAnyMember,
  kFromAllVoters,  // The read fails with kUnavailable while a silent voter may have the block.
};

// Returns `data`, with its damaged blocks replaced by those of `other`, which describes the same
// blocks.
BlockData MergeIntactBlocks(const BlockData& data, const BlockData& other);

// Copies the blocks of `data` to `output`, which has their size. It skips holes and damaged blocks.
void CopyIntactBlocks(const BlockData& data, const Buffer& output);

// Sends `request`, a ReadBlocksRequest or an extension of it, to `members` as MemberCalls does,
// until every block is intact. Those that no member supplies are damaged in the result.
template <typename Request>
Task<Result<BlockData>> ReadBlocksFromMembers(StoreClient& client, std::vector<Member>& members,
                                              Request request, MemberCallTiming timing,
                                              DamageReport damage_report) {
  std::optional<BlockData> data;
  const auto merge_reply = [&data,
                            block_count = CountBlocks(request.ranges)](ReadBlocksReply& reply) {
    if (!IsValidBlockData(reply.data, block_count)) return ReplyUse::kMalformed;
    data = data ? MergeIntactBlocks(*data, reply.data) : std::move(reply.data);
    return data->damaged_indexes.empty() ? ReplyUse::kComplete : ReplyUse::kPartial;
  };
  MemberCalls<Request> calls(client, members, std::move(request), timing, merge_reply);
  const Status status = co_await calls.Run();
  if (data && (status || damage_report == DamageReport::kFromAnyMember)) co_return std::move(*data);
  co_return std::unexpected(GetMemberCallError(status));
}

}  // namespace walbd
