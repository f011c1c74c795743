#include "writer/quorum_reader.h"

#include <algorithm>
#include <utility>

#include "protocol/block_ranges.h"
#include "protocol/block_reader.h"

namespace walbd {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kHedgeDelay = 100ms;  // An idle source takes 50 ms to announce a commit.
// How long a sample waits for a member whose answer could lower an uncommitted barrier.
constexpr Duration kBarrierGrace = 50ms;

enum class MemberState : uint8_t { kPending, kFollowsWriter, kHasNoWriter, kUnusable };

struct SampleState {
  StoreClient& client;
  const VolumeLayout& layout;
  uint64_t layout_hash = 0;
  std::vector<MemberState> member_states;
  std::vector<uint64_t> last_seqs;  // By member. 0 unless it follows a writer.
  uint64_t commit_seq = 0;          // The highest that a member has reported.
  LogPosition highest_position;
  OwnershipRecord ownership;
  bool has_client_session = false;
  std::optional<VolumeLayout> newer_layout;
  Condition changed;
};

Task<MemberState> QueryMember(SampleState& state, size_t index) {
  const Member& member = state.layout.members[index];
  const GetStatusRequest request{.replica_ids = std::vector{member.replica_id}};
  const auto reply = co_await state.client.Call(member.store, request, kRequestTimeout);
  if (!reply || reply->replicas.size() != 1) co_return MemberState::kUnusable;
  const ReplicaStatus& replica = reply->replicas.front();
  if (replica.generation > state.layout.generation) {
    const GetLayoutRequest layout_request{.replica_id = member.replica_id};
    const auto newer = co_await state.client.Call(member.store, layout_request, kRequestTimeout);
    if (newer && newer->layout.Validate()) state.newer_layout = newer->layout;
    co_return MemberState::kUnusable;
  }
  if (replica.ConflictsWith(state.layout.generation, state.layout_hash) ||
      replica.state == ReplicaState::kSuspect) {
    co_return MemberState::kUnusable;
  }
  state.ownership.KeepNewer(replica.ownership);
  state.has_client_session |= replica.has_client_owner;
  state.highest_position = std::max(state.highest_position, replica.last_position);
  state.commit_seq = std::max(state.commit_seq, replica.commit_seq);
  if (replica.state != ReplicaState::kFollowing && replica.state != ReplicaState::kReplaying) {
    co_return MemberState::kHasNoWriter;
  }
  state.last_seqs[index] = replica.last_position.seq;
  co_return MemberState::kFollowsWriter;
}

Task<> SampleMember(SampleState& state, size_t index) {
  state.member_states[index] = co_await QueryMember(state, index);
  state.changed.NotifyAll();
}

// Returns the lowest seq that no log of some quorum exceeds. The members for which
// `includes_member` holds form a quorum. The complement reverses the order of the seqs.
uint64_t GetLowestBarrier(const SampleState& state, auto includes_member) {
  return ~state.layout.GetQuorumValue(
      [&](size_t index) { return includes_member(index) ? ~state.last_seqs[index] : 0; });
}

Task<Status> ReadChunk(StoreClient& client, const QuorumSample& sample, BlockRange blocks,
                       Buffer output, std::vector<BlockRange>& holes) {
  const ReadBlocksRequest request{
      .min_commit_seq = sample.barrier_seq.value_or(0), .ranges = {blocks}, .is_for_client = true};
  const MemberCallTiming timing{.timeout = kRequestTimeout, .hedge_delay = kHedgeDelay};
  std::vector<Member> sources = sample.sources;
  const Result<BlockData> data = co_await ReadBlocksFromMembers(client, sources, request, timing,
                                                                DamageReport::kFromAllVoters);
  if (!data) {
    co_return MakeError(ErrorCode::kUnavailable, "no replica served block {} at seq {}",
                        blocks.first, request.min_commit_seq);
  }
  if (!data->damaged_indexes.empty()) {
    co_return MakeError(ErrorCode::kCorruption, "block {} is damaged on all replicas",
                        blocks.first + data->damaged_indexes.front());
  }
  CopyIntactBlocks(*data, output);
  for (const uint64_t block : ExpandRanges(ListHoles(request.ranges, *data)))
    AppendBlock(holes, block);
  co_return Status();
}

}  // namespace

Task<QuorumSample> SampleQuorum(StoreClient& client, VolumeLayout layout) {
  SampleState state{.client = client,
                    .layout = layout,
                    .layout_hash = layout.ComputeHash(),
                    .member_states = std::vector<MemberState>(layout.members.size()),
                    .last_seqs = std::vector<uint64_t>(layout.members.size()),
                    .changed = Condition(client.GetLoop())};
  TaskGroup queries;
  for (size_t index = 0; index < layout.members.size(); ++index) {
    queries.Spawn(SampleMember(state, index));
  }
  const auto follows_writer = [&state](size_t index) {
    return state.member_states[index] == MemberState::kFollowsWriter;
  };
  const auto has_answered = [&](size_t index) {
    return follows_writer(index) || state.member_states[index] == MemberState::kHasNoWriter;
  };
  const auto is_undecided = [&](auto predicate) {
    return !layout.HasQuorum(predicate) && layout.HasQuorum([&](size_t index) {
      return predicate(index) || state.member_states[index] == MemberState::kPending;
    });
  };
  while (!state.newer_layout && (is_undecided(follows_writer) || is_undecided(has_answered))) {
    co_await state.changed.Wait();
  }
  // An entry that only a minority has may wait indefinitely for space on the other members.
  const auto may_lower_barrier = [&] {
    const uint64_t lowest_seq = GetLowestBarrier(state, [&](size_t index) {
      return follows_writer(index) || state.member_states[index] == MemberState::kPending;
    });
    return GetLowestBarrier(state, follows_writer) > std::max(lowest_seq, state.commit_seq);
  };
  const TimePoint deadline = client.GetLoop().GetTime() + kBarrierGrace;
  while (!state.newer_layout && layout.HasQuorum(follows_writer) && may_lower_barrier() &&
         client.GetLoop().GetTime() < deadline) {
    co_await state.changed.Wait(deadline - client.GetLoop().GetTime());
  }
  QuorumSample sample{.newer_layout = std::move(state.newer_layout)};
  if (sample.newer_layout || !layout.HasQuorum(has_answered)) co_return sample;
  sample.ownership = std::move(state.ownership);
  sample.has_client_session = state.has_client_session;
  if (state.commit_seq == state.highest_position.seq) sample.idle_position = state.highest_position;
  if (!layout.HasQuorum(follows_writer)) co_return sample;
  sample.barrier_seq = GetLowestBarrier(state, follows_writer);
  for (size_t index = 0; index < layout.members.size(); ++index) {
    if (layout.members[index].role == MemberRole::kLearner) continue;
    sample.sources.insert(follows_writer(index) ? sample.sources.begin() : sample.sources.end(),
                          layout.members[index]);
  }
  co_return sample;
}

Task<bool> IsResizeUndone(StoreClient& client, VolumeLayout layout) {
  std::vector<bool> has_smaller_layout;
  for (const Member& member : layout.members) {
    const GetLayoutRequest request{.replica_id = member.replica_id};
    const auto reply = co_await client.Call(member.store, request, kRequestTimeout);
    has_smaller_layout.push_back(reply && reply->layout.generation >= layout.generation &&
                                 reply->layout.size_bytes < layout.size_bytes);
  }
  co_return !layout.HasQuorum([&](size_t index) { return !has_smaller_layout[index]; });
}

Task<Result<Buffer>> ReadAfterBarrier(StoreClient& client, QuorumSample sample, uint64_t offset,
                                      uint64_t size, std::vector<BlockRange>& holes) {
  WALBD_CHECK(sample.barrier_seq.has_value());
  const uint64_t first_block = offset / kBlockSize;
  const uint64_t block_count = DivideRoundingUp(offset + size, kBlockSize) - first_block;
  const Buffer data = Buffer::AllocateZeroed(block_count * kBlockSize);
  for (uint64_t index = 0; index < block_count; index += kMaxReadBlocks) {
    const BlockRange blocks{first_block + index,
                            std::min<uint32_t>(kMaxReadBlocks, block_count - index)};
    const Buffer output = data.Slice(index * kBlockSize, blocks.count * kBlockSize);
    Status status = co_await ReadChunk(client, sample, blocks, output, holes);
    if (!status) co_return std::unexpected(std::move(status.error()));
  }
  co_return data.Slice(offset % kBlockSize, size);
}

}  // namespace walbd
