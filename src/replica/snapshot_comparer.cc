#include "replica/snapshot_comparer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/snapshot_client.h"
#include "replica/block_data.h"

namespace walbd {

std::vector<Member> SnapshotComparer::ListOtherVoters() const {
  std::vector<Member> voters = core_.GetPeers();
  std::erase_if(voters, [](const Member& peer) { return peer.role == MemberRole::kLearner; });
  return voters;
}

Task<Result<SnapshotComparer::Hashes>> SnapshotComparer::FetchHashes(Member peer,
                                                                     uint64_t snapshot_id,
                                                                     std::vector<BlockRange> ranges,
                                                                     bool is_disputed) {
  const uint64_t block_count = CountBlocks(ranges);
  HashBlocksRequest request;
  request.replica_id = peer.replica_id;
  request.ranges = std::move(ranges);
  request.snapshot_id = snapshot_id;
  request.is_disputed = is_disputed;
  Result<HashBlocksReply> reply = co_await core_.CallPeer(peer, std::move(request));
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  if (reply->hashes.size() != block_count)
    co_return MakeError(ErrorCode::kCorruption, "malformed hashes from {}", peer.store.address);
  co_return std::move(reply->hashes);
}

// The voters form a cycle, so that each is also compared in the blocks that it has failed to list.
Task<Result<std::vector<BlockRange>>> SnapshotComparer::FindDifferences(
    uint64_t snapshot_id, std::vector<BlockRange> ranges, BlockData own_data) {
  const Member next = std::ranges::min(ListOtherVoters(), {}, [this](const Member& voter) {
    return voter.replica_id - core_.GetReplicaId();
  });
  const Result<Hashes> hashes = co_await FetchHashes(next, snapshot_id, ranges);
  if (!hashes) co_return std::unexpected(hashes.error());
  const Hashes own_hashes = HashBlocks(own_data);
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::vector<BlockRange> differing;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (own_hashes[index] && (*hashes)[index] && own_hashes[index] != (*hashes)[index])
      AppendBlock(differing, blocks[index]);
  }
  if (!differing.empty())
    std::ignore = co_await FetchHashes(next, snapshot_id, differing, /*is_disputed=*/true);
  co_return differing;
}

Task<Result<BlockData>> SnapshotComparer::ReadNextVersion(uint64_t snapshot_id,
                                                          std::vector<BlockRange> ranges) {
  const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
  const auto position = std::ranges::find(list, snapshot_id, &SnapshotInfo::id);
  if (list.end() - position > 1) co_return co_await snapshots_.ReadBlocks(position[1].id, ranges);
  co_return co_await core_.ReadBlocks(ranges);
}

// A replica may have imported the wrong block from another, so a majority alone proves nothing. The
// wrong content is a later write, which the next version usually still has.
Task<std::vector<uint64_t>> SnapshotComparer::DecideBlocks(uint64_t snapshot_id,
                                                           std::vector<BlockRange> ranges,
                                                           BlockData own_data) {
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  std::vector<Hashes> peer_hashes;
  for (const Member& voter : ListOtherVoters()) {
    Result<Hashes> hashes = co_await FetchHashes(voter, snapshot_id, ranges);
    peer_hashes.push_back(hashes ? std::move(*hashes) : Hashes(blocks.size()));
  }
  const Result<BlockData> next_data = co_await ReadNextVersion(snapshot_id, ranges);
  const Hashes next_hashes = next_data ? HashBlocks(*next_data) : Hashes(blocks.size());
  const Hashes own_hashes = HashBlocks(own_data);
  std::vector<uint64_t> decided_blocks;
  std::vector<BlockRange> outvoted_ranges;
  Hashes majority_hashes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto count_votes = [&](const std::optional<Hash128>& hash) -> size_t {
      return std::ranges::count(peer_hashes, hash,
                                [index](const Hashes& hashes) { return hashes[index]; });
    };
    const std::optional<Hash128>& other_hash = peer_hashes.front()[index];
    // A damaged block is repaired as such.
    if (!own_hashes[index] || count_votes(own_hashes[index]) > 0) {
      decided_blocks.push_back(blocks[index]);
    } else if (other_hash && count_votes(other_hash) == peer_hashes.size() && next_hashes[index] &&
               next_hashes[index] != other_hash) {
      AppendBlock(outvoted_ranges, blocks[index]);
      majority_hashes.push_back(other_hash);
    }
  }
  if (outvoted_ranges.empty()) co_return decided_blocks;
  const Status replaced =
      co_await ReplaceBlocks(snapshot_id, outvoted_ranges, std::move(majority_hashes));
  if (replaced)
    std::ranges::copy(ExpandRanges(outvoted_ranges), std::back_inserter(decided_blocks));
  co_return decided_blocks;
}

Task<Status> SnapshotComparer::ReplaceBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                             Hashes expected_hashes) {
  std::vector<Member> voters = ListOtherVoters();
  const Result<BlockData> data = co_await ReadSnapshotFromMembers(
      core_.context.GetPeers(), voters, snapshot_id, ranges, ReadPriority::kForeground);
  if (!data) co_return std::unexpected(data.error());
  if (HashBlocks(*data) != expected_hashes)
    co_return MakeError(ErrorCode::kConflict, "the voters' blocks have changed");
  const Status imported = co_await snapshots_.ImportBlocks(snapshot_id, ranges, *data);
  if (!imported) co_return imported;
  core_.loop.CountEvent("replica.snapshot_blocks_outvoted");
  spdlog::warn("volume {}: replica {:016x} has replaced {} wrong blocks of snapshot {:016x}",
               core_.metadata.layout.name, core_.GetReplicaId(), CountBlocks(ranges), snapshot_id);
  co_return Status();
}

}  // namespace walbd
