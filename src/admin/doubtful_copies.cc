#include "admin/doubtful_copies.h"

#include <utility>

#include "controller/assessment.h"

namespace walbd {
namespace {

constexpr Duration kDoubtfulRequestTimeout = 30s;

}  // namespace

Task<Result<std::vector<DoubtfulCopy>>> ReadDoubtfulCopies(ClusterAccess cluster,
                                                           std::string name) {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  std::vector<DoubtfulCopy> copies;
  for (const MemberStatus& member : inspection->status.members) {
    if (!member.replica || member.replica->doubtful_block_count == 0) continue;
    for (ReadDoubtfulBlockRequest request{.replica_id = member.member.replica_id};;) {
      Result<ReadDoubtfulBlockReply> reply =
          co_await cluster.stores.Call(member.member.store, request, kDoubtfulRequestTimeout);
      if (!reply) co_return std::unexpected(reply.error());
      const std::optional<uint64_t> block = reply->block;
      if (!block) break;
      if (*block < request.first_block || reply->content.size() != kBlockSize) {
        co_return MakeError(ErrorCode::kCorruption, "malformed doubtful block from {}",
                            member.node_name);
      }
      request.first_block = *block + 1;
      copies.push_back({member.member, member.node_name, *block, std::move(reply->content)});
    }
  }
  if (!copies.empty()) co_return copies;
  co_return MakeError(ErrorCode::kNotFound,
                      "no replica of volume {} that answers has a doubtful block", name);
}

Task<Status> AcceptDoubtfulCopies(ClusterAccess cluster, std::vector<DoubtfulCopy> copies) {
  for (const DoubtfulCopy& copy : copies) {
    const AcceptDoubtfulBlockRequest request{.replica_id = copy.member.replica_id,
                                             .block = copy.block,
                                             .content_hash = ComputeHash128(copy.content)};
    const Result<DoneReply> reply =
        co_await cluster.stores.Call(copy.member.store, request, kDoubtfulRequestTimeout);
    if (reply) continue;
    co_return MakeError(reply.error().code, "cannot accept the copy at offset {}: {}",
                        copy.block * kBlockSize, reply.error().message);
  }
  co_return Status();
}

}  // namespace walbd
