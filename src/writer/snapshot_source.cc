#include "writer/snapshot_source.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "protocol/block_ranges.h"
#include "protocol/snapshot_client.h"

namespace walbd {
namespace {

constexpr Backoff kSnapshotRetryDelay(5ms, 500ms);
constexpr Duration kMaxCountedLatency = 300ms;  // A read may have waited through an outage.
constexpr size_t kMaxCachedPageCount = 8;

// `first_block` is within `page`.
BlockList SlicePage(const BlockList& page, uint64_t first_block) {
  const auto first = std::ranges::upper_bound(page.ranges, first_block, {}, &BlockRange::GetEnd);
  BlockList slice{{first, page.ranges.end()}, page.end_block};
  if (first != page.ranges.end() && first->first < first_block)
    slice.ranges.front() = {first_block, static_cast<uint32_t>(first->GetEnd() - first_block)};
  return slice;
}

}  // namespace

SnapshotSource::SnapshotSource(StoreClient& client, uint64_t snapshot_id,
                               std::vector<Member> members, FailureHandler on_failure)
    : client_(client), snapshot_id_(snapshot_id), on_failure_(std::move(on_failure)) {
  SetMembers(std::move(members));
}

// The random start spreads the readers of one snapshot over its replicas.
void SnapshotSource::SetMembers(std::vector<Member> members) {
  if (std::ranges::is_permutation(members, members_)) return;
  members_ = std::move(members);
  if (members_.empty()) return;
  std::ranges::rotate(members_,
                      members_.begin() + client_.GetLoop().GenerateRandom() % members_.size());
  std::ranges::stable_partition(
      members_, [](const Member& member) { return member.role != MemberRole::kLearner; });
}

template <typename T>
Task<Result<T>> SnapshotSource::RunWithRetries(std::function<Task<Result<T>>()> start_attempt,
                                               uint64_t base_snapshot_id) {
  EventLoop& loop = client_.GetLoop();
  const TimePoint start_time = loop.GetTime();
  for (Backoff delay = kSnapshotRetryDelay;;) {
    Result<T> result = co_await start_attempt();
    if (result) co_return result;
    const Failure failure{result.error(), loop.GetTime() - start_time, base_snapshot_id};
    const Status continues = co_await on_failure_(failure);
    if (!continues) co_return std::unexpected(continues.error());
    co_await Sleep(loop, delay.TakeDelay());
  }
}

Task<Result<BlockData>> SnapshotSource::ReadBlocks(std::vector<BlockRange> ranges,
                                                   ReadPriority priority) {
  const auto read = [&] {
    return ReadSnapshotFromMembers(client_, members_, snapshot_id_, ranges, priority,
                                   DamageReport::kFromAllVoters, ticket_, mean_latency_);
  };
  const TimePoint start_time = client_.GetLoop().GetTime();
  Result<BlockData> data = co_await RunWithRetries<BlockData>(read, 0);
  const Duration latency = std::min(client_.GetLoop().GetTime() - start_time, kMaxCountedLatency);
  if (data) mean_latency_ += (latency - mean_latency_) / 8;
  if (!data || data->damaged_indexes.empty()) co_return data;
  co_return MakeError(ErrorCode::kCorruption,
                      "block {} of snapshot {:016x} is damaged on all replicas",
                      ExpandRanges(ranges)[data->damaged_indexes.front()], snapshot_id_);
}

Task<Result<BlockList>> SnapshotSource::ListBlocks(uint64_t base_snapshot_id,
                                                   uint64_t first_block) {
  for (const CachedPage& page : pages_) {
    if (page.base_snapshot_id == base_snapshot_id && page.first_block <= first_block &&
        first_block < page.list.end_block) {
      co_return SlicePage(page.list, first_block);
    }
  }
  const auto list = [&] {
    return ListSnapshotBlocksFromMembers(client_, members_,
                                         {.snapshot_id = snapshot_id_,
                                          .base_snapshot_id = base_snapshot_id,
                                          .first_block = first_block,
                                          .ticket = ticket_});
  };
  Result<BlockList> page = co_await RunWithRetries<BlockList>(list, base_snapshot_id);
  if (!page) co_return page;
  if (pages_.size() == kMaxCachedPageCount) pages_.pop_back();
  pages_.push_front({base_snapshot_id, first_block, *page});
  co_return page;
}

}  // namespace walbd
