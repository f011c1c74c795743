#include "replica/hole_auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "base/backoff.h"
#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/block_data.h"
#include "store/block_set.h"

namespace walbd {
namespace {

constexpr Backoff kAuditBackoff(50ms, 5s);
constexpr Duration kAuditCommitTimeout = 1s;
constexpr uint64_t kMaxRequestedBlockCount = 1024;
constexpr uint64_t kMaxVolumeBlockCount = uint64_t{1} << 32;

using BlockHashes128 = std::vector<std::optional<Hash128>>;

Roaring MakeBlockInterval(uint64_t first_block, uint64_t end_block) {
  Roaring blocks;
  blocks.addRange(first_block, end_block);
  return blocks;
}

enum class HoleVerdict : uint8_t { kKeep, kFillHole, kDoubtData, kDisputed };

// The hashes are those of HashBlocks. A damaged copy counts as a written block, as in a block list.
HoleVerdict JudgeBlock(const std::optional<Hash128>& own, const BlockHashes128& peers) {
  if (!own) return HoleVerdict::kKeep;  // The Repairer replaces it.
  const auto is_hole = [](const std::optional<Hash128>& hash) { return hash == Hash128(); };
  const auto intact = std::ranges::find_if(peers, &std::optional<Hash128>::has_value);
  const auto agrees = [&](const auto& peer) { return is_hole(peer) == is_hole(own); };
  if (intact == peers.end() || std::ranges::any_of(peers, agrees)) return HoleVerdict::kKeep;
  const auto matches = [&](const auto& peer) { return !peer || peer == *intact; };
  if (peers.size() == 1 || !std::ranges::all_of(peers, matches)) return HoleVerdict::kDisputed;
  return is_hole(own) ? HoleVerdict::kFillHole : HoleVerdict::kDoubtData;
}

// Written blocks, in ascending order, for one write of a copier.
class BlockSelection {
 public:
  // `index` is that of `block` in `source`.
  void Add(uint64_t block, const BlockData& source, size_t index) {
    const auto first = source.checksums.begin();
    const size_t offset = (index - std::count(first, first + index, kHoleChecksum)) * kBlockSize;
    AppendBlock(ranges_, block);
    checksums_.push_back(source.checksums[index]);
    const ByteSpan content = source.payload.span().subspan(offset, kBlockSize);
    bytes_.insert(bytes_.end(), content.begin(), content.end());
  }
  const std::vector<BlockRange>& GetRanges() const { return ranges_; }
  BlockData GetData() const {
    return {.checksums = checksums_, .payload = Buffer::CopyFrom(bytes_)};
  }

 private:
  std::vector<BlockRange> ranges_;
  BlockChecksums checksums_;
  std::vector<uint8_t> bytes_;
};

}  // namespace

HoleAuditor::HoleAuditor(ReplicaCore& core, ReadHandler on_read)
    : core_(core), on_read_(std::move(on_read)) {
  if (!core_.metadata.has_audited_holes) unaudited_blocks_.addRange(0, core_.GetBlockCount());
  Resume();
}

void HoleAuditor::Resume() {
  if (core_.metadata.has_audited_holes || core_.IsResyncing() || tasks_.GetTaskCount() > 0) return;
  tasks_.Spawn(AuditAll());
}

bool HoleAuditor::RequestAudit(uint64_t first_block, uint64_t end_block) {
  const std::optional<uint64_t> block = FindNextBlock(unaudited_blocks_, first_block);
  if (!block || *block >= end_block) return false;
  if (requested_blocks_.cardinality() < kMaxRequestedBlockCount) requested_blocks_.add(*block);
  requested_.NotifyAll();
  return true;
}

Task<> HoleAuditor::AuditAll() {
  Backoff backoff = kAuditBackoff;
  Duration delay = Duration::zero();
  for (uint64_t cursor_block = 0; !unaudited_blocks_.isEmpty();) {
    co_await requested_.Wait(requested_blocks_.isEmpty() ? delay : Duration::zero());
    const bool is_requested = !requested_blocks_.isEmpty();
    const uint64_t first_block =
        is_requested
            ? requested_blocks_.minimum()
            : FindNextBlock(unaudited_blocks_, cursor_block).value_or(unaudited_blocks_.minimum());
    const uint64_t unaudited_count = unaudited_blocks_.cardinality();
    const TimePoint start_time = core_.loop.GetTime();
    const uint64_t end_block = co_await AuditPage(first_block);
    requested_blocks_ -= MakeBlockInterval(first_block, end_block);
    requested_blocks_ &= unaudited_blocks_;
    disputed_blocks_ &= unaudited_blocks_;
    if (!is_requested) cursor_block = end_block;
    // The audit that no read waits for leaves the disks idle for half of the time.
    const bool has_advanced = unaudited_blocks_.cardinality() < unaudited_count;
    if (has_advanced) backoff.Reset();
    delay = has_advanced ? core_.loop.GetTime() - start_time : backoff.TakeDelay();
  }
  co_await core_.context.GetStore().WaitForFormatVersion(kFeatureFormatVersion);
  co_await InvalidateSnapshots();
  // On a full file system, the rest of the journal is reserved for deletions.
  while (!core_.log.HasSpaceForAttach()) co_await Sleep(core_.loop, backoff.TakeDelay());
  core_.loop.CountEvent("replica.holes_audited");
  core_.metadata.has_audited_holes = true;
  core_.SaveMetadata();
}

// A write hides a false hole from the audit, so its result says nothing of the preserved blocks.
Task<> HoleAuditor::InvalidateSnapshots() {
  SnapshotSet& snapshots = core_.log.GetSnapshots();
  if (!snapshots.HasHadMarker()) co_return;
  co_await core_.FlushLog();
  const SnapshotList source_list{.last_marker = snapshots.ListSnapshots().last_marker};
  co_await snapshots.StartImport(/*trusted_seq=*/0, source_list);
}

Task<uint64_t> HoleAuditor::AuditPage(uint64_t first_block) {
  if (!core_.CanServeData()) co_return core_.GetBlockCount();
  std::vector<Member> peers = core_.GetPeers();
  std::erase_if(peers, [](const Member& peer) { return peer.role == MemberRole::kLearner; });
  std::ranges::stable_partition(
      peers, [this](const Member& peer) { return peer.replica_id == preferred_replica_id_; });
  uint64_t end_block = core_.GetBlockCount();
  Roaring differing_blocks = unaudited_blocks_;
  std::vector<Member> answering_peers;
  for (const Member& peer : peers) {
    const Result<BlockList> peer_list = co_await FetchBlockList(peer, first_block);
    if (!peer_list) continue;
    answering_peers.push_back(peer);
    const BlockList own_list = co_await core_.ListAllocatedBlocks(first_block);
    end_block = std::min({end_block, peer_list->end_block, own_list.end_block});
    const Roaring page = MakeBlockInterval(first_block, end_block);
    const Roaring differences = (MakeBlockSet(own_list) ^ MakeBlockSet(*peer_list)) & page;
    unaudited_blocks_ -= page - differences;
    differing_blocks &= differences;
    if (differing_blocks.isEmpty()) break;
  }
  has_answering_peer_ = !answering_peers.empty();
  if (!has_answering_peer_) co_return end_block;
  preferred_replica_id_ = answering_peers.front().replica_id;
  for (auto position = differing_blocks.begin(); position != differing_blocks.end();) {
    std::vector<BlockRange> ranges;
    for (uint32_t count = 0; count < kMaxReadBlocks && position != differing_blocks.end();
         ++count, ++position) {
      AppendBlock(ranges, *position);
    }
    co_await ResolveBlocks(answering_peers, std::move(ranges));
  }
  co_return end_block;
}

Task<Result<BlockList>> HoleAuditor::FetchBlockList(Member peer, uint64_t first_block) {
  const ListBlocksRequest request{.replica_id = peer.replica_id,
                                  .min_commit_seq = core_.log.GetCommitSeq(),
                                  .first_block = first_block,
                                  .accepts_unaudited_holes = true};
  Result<ListBlocksReply> reply = co_await core_.CallPeer(peer, request);
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  // The peer may have a later size.
  if (!IsValidBlockList(reply->blocks, first_block, kMaxVolumeBlockCount)) {
    co_return MakeError(ErrorCode::kCorruption, "malformed block list from {}", peer.store.address);
  }
  std::vector<BlockRange> no_blocks;
  const Result<BlockData> committed = co_await FetchBlocks(peer, std::move(no_blocks));
  if (!committed) co_return std::unexpected(committed.error());
  co_return std::move(reply->blocks);
}

// Without the wait, an entry that only the peer has committed could hide a difference.
Task<Result<BlockData>> HoleAuditor::FetchBlocks(Member peer, std::vector<BlockRange> ranges) {
  const uint64_t block_count = CountBlocks(ranges);
  ReadBlocksRequest request{.replica_id = peer.replica_id,
                            .min_commit_seq = ranges.empty() ? 0 : core_.log.GetCommitSeq(),
                            .ranges = std::move(ranges),
                            .accepts_unaudited_holes = true};
  Result<ReadBlocksReply> reply = co_await core_.CallPeer(peer, std::move(request));
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  if (!IsValidBlockData(reply->data, block_count)) {
    co_return MakeError(ErrorCode::kCorruption, "malformed blocks from {}", peer.store.address);
  }
  auto has_caught_up = [this, seq = reply->commit_seq] { return core_.log.GetCommitSeq() >= seq; };
  const bool is_in_time = co_await core_.WaitUntil(has_caught_up, kAuditCommitTimeout);
  if (is_in_time) co_return std::move(reply->data);
  co_return MakeError(ErrorCode::kUnavailable, "the replica is behind {}", peer.store.address);
}

Task<> HoleAuditor::ResolveBlocks(std::vector<Member> peers, std::vector<BlockRange> ranges) {
  const std::unique_ptr<ReplicaLog::Copier> copier = core_.log.CreateCopier();
  std::vector<BlockData> peer_data;
  std::vector<BlockHashes128> peer_hashes;
  for (const Member& peer : peers) {
    Result<BlockData> data = co_await FetchBlocks(peer, ranges);
    if (!data) co_return;
    peer_hashes.push_back(HashBlocks(peer_data.emplace_back(std::move(*data))));
  }
  const BlockData own_data = co_await core_.ReadBlocks(ranges);
  on_read_(ranges, own_data);
  const BlockHashes128 own_hashes = HashBlocks(own_data);
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  const bool can_mark = core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
  BlockSelection filled;
  BlockSelection doubtful;
  Roaring decided_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    BlockHashes128 hashes;
    for (const BlockHashes128& list : peer_hashes) hashes.push_back(list[index]);
    const HoleVerdict verdict = copier->IsOverwritten(blocks[index])
                                    ? HoleVerdict::kKeep
                                    : JudgeBlock(own_hashes[index], hashes);
    if (verdict == HoleVerdict::kDisputed || (verdict == HoleVerdict::kDoubtData && !can_mark)) {
      AddDisputedBlock(blocks[index]);
      continue;
    }
    decided_blocks.add(blocks[index]);
    if (verdict == HoleVerdict::kDoubtData) doubtful.Add(blocks[index], own_data, index);
    if (verdict != HoleVerdict::kFillHole) continue;
    const auto source = std::ranges::find_if(hashes, &std::optional<Hash128>::has_value);
    filled.Add(blocks[index], peer_data[source - hashes.begin()], index);
  }
  if (!filled.GetRanges().empty()) {
    Future<> written;
    copier->Write(filled.GetRanges(), filled.GetData(), written.MakeCallback());
    co_await written;
    core_.loop.CountEvent("replica.hole_filled");
    spdlog::warn("volume {}: replica {:016x} has restored {} written blocks that it had as holes",
                 core_.metadata.layout.name, core_.GetReplicaId(), CountBlocks(filled.GetRanges()));
  }
  if (!doubtful.GetRanges().empty()) {
    Future<> written;
    copier->WriteDoubtful(doubtful.GetRanges(), doubtful.GetData(), written.MakeCallback());
    co_await written;
    const BlockData marked_data = co_await core_.ReadBlocks(doubtful.GetRanges());
    on_read_(doubtful.GetRanges(), marked_data);
  }
  unaudited_blocks_ -= decided_blocks;
}

void HoleAuditor::AddDisputedBlock(uint64_t block) {
  if (disputed_blocks_.isEmpty()) {
    spdlog::warn("volume {}: replica {:016x} and a peer disagree on whether block {} is a hole",
                 core_.metadata.layout.name, core_.GetReplicaId(), block);
  }
  disputed_blocks_.add(block);
}

}  // namespace walbd
