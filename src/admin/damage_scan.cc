#include "admin/damage_scan.h"

#include <algorithm>
#include <utility>

#include "controller/assessment.h"
#include "controller/member_requests.h"
#include "io/concurrency.h"
#include "protocol/snapshot_messages.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentChunks = 8;
constexpr Duration kRequestTimeout = 15s;
// A replica repairs a block that it has found damaged. Its attempts are up to 2 s apart.
constexpr Duration kRepairTimeout = 5s;
constexpr Duration kRetryInterval = 100ms;

using Chunk = std::vector<BlockRange>;

// Each chunk has at most kMaxReadBlocks blocks.
std::vector<Chunk> SplitIntoChunks(const std::vector<BlockRange>& ranges) {
  std::vector<Chunk> chunks;
  uint32_t free_count = 0;
  for (BlockRange range : ranges) {
    while (range.count > 0) {
      if (free_count == 0) {
        chunks.emplace_back();
        free_count = kMaxReadBlocks;
      }
      const uint32_t count = std::min(range.count, free_count);
      chunks.back().push_back({range.first, count});
      range = {range.first + count, range.count - count};
      free_count -= count;
    }
  }
  return chunks;
}

Chunk TruncateChunk(Chunk chunk, uint64_t end_block) {
  std::erase_if(chunk, [&](const BlockRange& range) { return range.first >= end_block; });
  for (BlockRange& range : chunk) {
    range.count = static_cast<uint32_t>(std::min(range.GetEnd(), end_block) - range.first);
  }
  return chunk;
}

struct Peer {
  MemberStatus status;
  uint64_t block_count = 0;
};

class DamageScanner {
 public:
  DamageScanner(StoreClient& client, MemberStatus member, std::vector<Peer> peers)
      : client_(client), member_(std::move(member)), peers_(std::move(peers)) {}

  Task<Result<bool>> Run(std::vector<SnapshotRecord> snapshots) {
    co_await ScanBlocks();
    for (const SnapshotRecord& snapshot : snapshots) {
      snapshot_id_ = snapshot.id;
      if (!member_.replica->LacksSnapshot(snapshot_id_)) co_await ScanBlocks();
    }
    if (!status_) co_return std::unexpected(status_.error());
    co_return has_exclusive_damage_;
  }

 private:
  Task<Result<ListBlocksReply>> ListBlocks(uint64_t first_block) {
    const Member& member = member_.member;
    if (snapshot_id_ == 0) {
      const ListBlocksRequest request{.replica_id = member.replica_id, .first_block = first_block};
      co_return co_await CallIdempotent(client_, member.store, request, kRequestTimeout);
    }
    const ListSnapshotChangesRequest request{member.replica_id, snapshot_id_, /*end_seq=*/1,
                                             first_block};
    co_return co_await CallIdempotent(client_, member.store, request, kRequestTimeout);
  }

  Task<> ScanBlocks() {
    const uint64_t block_count = member_.replica->size_bytes / kBlockSize;
    for (uint64_t block = 0; block < block_count && status_;) {
      const Result<ListBlocksReply> reply = co_await ListBlocks(block);
      // The replica's status reports a snapshot that it lacks, or whose index is damaged.
      if (!reply && snapshot_id_ != 0) break;
      if (!reply || !IsValidBlockList(reply->blocks, block, kMaxVolumeSize / kBlockSize)) {
        RecordFailure(member_, reply ? "its block list is out of range" : reply.error().message);
        break;
      }
      const std::vector<Chunk> chunks = SplitIntoChunks(reply->blocks.ranges);
      const IndexedTask scan_chunk = [&](size_t index) { return ScanChunk(chunks[index]); };
      co_await RunConcurrently(client_.GetLoop(), chunks.size(), kMaxConcurrentChunks, scan_chunk);
      block = reply->blocks.end_block;
    }
  }

  Task<> ScanChunk(Chunk chunk) {
    EventLoop& loop = client_.GetLoop();
    for (const TimePoint deadline = loop.GetTime() + kRepairTimeout; status_;) {
      const Peer* peer = co_await FindPeerWithMissingBlock(chunk);
      if (peer == nullptr) break;
      if (has_timed_out_ || loop.GetTime() >= deadline) {
        has_timed_out_ = true;
        has_exclusive_damage_ |= CanServe(peer->status);
        break;
      }
      co_await Sleep(loop, kRetryInterval);
    }
  }

  // Returns the first peer that has an intact block of `chunk` which is damaged on the member.
  Task<const Peer*> FindPeerWithMissingBlock(Chunk chunk) {
    const std::vector<bool> is_intact = co_await ReadChunk(member_, chunk);
    if (std::ranges::count(is_intact, false) == 0) co_return nullptr;
    for (const Peer& peer : peers_) {
      const Chunk prefix = TruncateChunk(chunk, peer.block_count);  // The ranges are ascending.
      if (prefix.empty()) continue;
      const std::vector<bool> is_intact_on_peer = co_await ReadChunk(peer.status, prefix);
      for (size_t index = 0; index < is_intact_on_peer.size(); ++index) {
        if (is_intact_on_peer[index] && !is_intact[index]) co_return &peer;
      }
    }
    co_return nullptr;
  }

  // Returns whether each block of `chunk` is intact. A failure makes every block damaged.
  Task<std::vector<bool>> ReadChunk(const MemberStatus& member, Chunk chunk) {
    HashBlocksRequest request;
    request.replica_id = member.member.replica_id;
    request.ranges = chunk;
    request.snapshot_id = snapshot_id_;
    request.accepts_outdated_blocks = !CanServe(member);
    const Result<HashBlocksReply> reply =
        co_await CallIdempotent(client_, member.member.store, std::move(request), kRequestTimeout);
    std::vector<bool> is_intact(CountBlocks(chunk));
    if (reply && reply->hashes.size() == is_intact.size()) {
      std::transform(reply->hashes.begin(), reply->hashes.end(), is_intact.begin(),
                     [](const std::optional<Hash128>& hash) { return hash.has_value(); });
    } else if (snapshot_id_ == 0 && CanServe(member)) {
      RecordFailure(member, reply ? "wrong number of hashes" : reply.error().message);
    }
    co_return is_intact;
  }

  void RecordFailure(const MemberStatus& member, std::string_view reason) {
    if (!status_) return;
    status_ = MakeError(ErrorCode::kUnavailable, "cannot read the replica on {}: {}",
                        member.node_name, reason);
  }

  StoreClient& client_;
  const MemberStatus member_;
  const std::vector<Peer> peers_;
  Status status_;
  uint64_t snapshot_id_ = 0;  // Whose blocks are being read, or 0 for the volume's.
  bool has_timed_out_ = false;
  bool has_exclusive_damage_ = false;
};

}  // namespace

Task<Result<bool>> ScanForExclusiveDamage(StoreClient& client, const VolumeLayout& layout,
                                          MemberStatus member, std::vector<MemberStatus> peers) {
  std::ranges::stable_partition(peers, CanServe);
  // Any of the replicas may lack the layout of a resize.
  std::vector<Peer> sized_peers;
  for (MemberStatus& peer : peers) {
    const uint64_t peer_block_count = peer.replica->size_bytes / kBlockSize;
    sized_peers.push_back({std::move(peer), peer_block_count});
  }
  DamageScanner scanner(client, std::move(member), std::move(sized_peers));
  co_return co_await scanner.Run(layout.settings.snapshots.records);
}

}  // namespace walbd
