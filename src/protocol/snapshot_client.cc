#include "protocol/snapshot_client.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "base/checksum.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kSnapshotTransferTimeout = 3s;
constexpr Duration kForegroundHedgeDelay = 50ms;
constexpr Duration kListHedgeDelay = 250ms;

// Returns `data` with the intact blocks of `other`, which describes the same blocks.
BlockData MergeIntactBlocks(const BlockData& data, const BlockData& other) {
  BlockData merged{.payload = Buffer::Allocate(data.checksums.size() * kBlockSize)};
  const uint8_t* bytes = data.payload.data();
  const uint8_t* other_bytes = other.payload.data();
  size_t size = 0;
  for (uint32_t index = 0; index < data.checksums.size(); ++index) {
    const bool is_damaged = std::ranges::binary_search(data.damaged_indexes, index);
    if (is_damaged && std::ranges::binary_search(other.damaged_indexes, index))
      merged.damaged_indexes.push_back(index);
    merged.checksums.push_back((is_damaged ? other : data).checksums[index]);
    if (merged.checksums.back() != kHoleChecksum) {
      std::copy_n(is_damaged ? other_bytes : bytes, kBlockSize, merged.payload.data() + size);
      size += kBlockSize;
    }
    if (data.checksums[index] != kHoleChecksum) bytes += kBlockSize;
    if (other.checksums[index] != kHoleChecksum) other_bytes += kBlockSize;
  }
  merged.payload = merged.payload.Slice(0, size);
  return merged;
}

enum class ReplyUse : uint8_t { kMalformed, kPartial, kComplete };

// Sends one request to the members, until a reply is complete.
template <typename Request>
class MemberCalls {
 public:
  using ReplyHandler = std::function<ReplyUse(typename Request::Reply&)>;

  MemberCalls(StoreClient& client, std::vector<Member>& members, Request request,
              ReplyHandler on_reply)
      : client_(client),
        members_(members),
        request_(std::move(request)),
        on_reply_(std::move(on_reply)) {}

  // Returns the error of the last voter that failed, unless a reply was complete.
  Task<Status> Run(std::optional<Duration> hedge_delay) {
    const std::vector<Member> sources = members_;
    if (sources.empty()) co_return MakeError(ErrorCode::kUnavailable, "no member is known");
    TaskGroup calls;
    size_t call_count = 0;
    while (!complete_index_ && (call_count < sources.size() || calls.GetTaskCount() > 0)) {
      if (call_count < sources.size()) calls.Spawn(Call(sources, call_count++));
      if (calls.GetTaskCount() > 0) co_await finished_.Wait(hedge_delay);
    }
    if (!complete_index_) co_return status_;
    for (size_t index = 0; index < *complete_index_; ++index) MoveToEnd(sources[index]);
    co_return Status();
  }

 private:
  Task<> Call(const std::vector<Member>& sources, size_t index) {
    const Member& source = sources[index];
    Request request = request_;
    request.replica_id = source.replica_id;
    auto reply = co_await client_.Call(source.store, std::move(request), kSnapshotTransferTimeout,
                                       StoreClient::TimeoutStart::kLastTransfer);
    finished_.NotifyAll();
    if (complete_index_) co_return;
    const ReplyUse use = reply ? on_reply_(*reply) : ReplyUse::kMalformed;
    if (use == ReplyUse::kComplete) complete_index_ = index;
    if (use != ReplyUse::kMalformed) co_return;
    MoveToEnd(source);
    if (source.role == MemberRole::kLearner) co_return;
    denial_count_ += !reply && reply.error().code == ErrorCode::kPermissionDenied;
    if (!status_ && status_.error().code == ErrorCode::kPermissionDenied) co_return;
    status_ = MakeError(denial_count_ > 1 ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                        "{}: {}", source.store.address,
                        reply ? "malformed reply" : reply.error().message);
  }

  void MoveToEnd(const Member& source) {
    std::ranges::stable_partition(members_, [&source](const Member& member) {
      return member.replica_id != source.replica_id;
    });
  }

  StoreClient& client_;
  std::vector<Member>& members_;
  const Request request_;
  const ReplyHandler on_reply_;
  std::optional<size_t> complete_index_;
  size_t denial_count_ = 0;
  Status status_;
  Condition finished_{client_.GetLoop()};
};

Error GetCallError(const Status& status) {
  return status ? Error{ErrorCode::kUnavailable, "the volume has no other voter"} : status.error();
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
  MemberCalls<Request> calls(client, members, request, take_reply);
  const Status status = co_await calls.Run(kListHedgeDelay);
  if (list) co_return std::move(*list);
  co_return std::unexpected(GetCallError(status));
}

}  // namespace

// A store delays a background read by its budget, which a second request would only use up.
Task<Result<BlockData>> ReadSnapshotFromMembers(StoreClient& client, std::vector<Member>& members,
                                                uint64_t snapshot_id,
                                                std::vector<BlockRange> ranges,
                                                ReadPriority priority, DamageReport damage_report,
                                                AncestorTicket ticket, Duration usual_latency) {
  std::optional<BlockData> data;
  const auto merge_reply = [&data, block_count = CountBlocks(ranges)](ReadBlocksReply& reply) {
    if (!IsValidBlockData(reply.data, block_count)) return ReplyUse::kMalformed;
    data = data ? MergeIntactBlocks(*data, reply.data) : std::move(reply.data);
    return data->damaged_indexes.empty() ? ReplyUse::kComplete : ReplyUse::kPartial;
  };
  ReadSnapshotRequest request{
      {.ranges = std::move(ranges), .priority = priority}, snapshot_id, ticket};
  MemberCalls<ReadSnapshotRequest> calls(client, members, std::move(request), merge_reply);
  std::optional<Duration> hedge_delay;
  if (priority == ReadPriority::kForeground)
    hedge_delay = std::max(kForegroundHedgeDelay, 3 * usual_latency);
  const Status status = co_await calls.Run(hedge_delay);
  if (data && (status || damage_report == DamageReport::kFromAnyMember)) co_return std::move(*data);
  co_return std::unexpected(GetCallError(status));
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
