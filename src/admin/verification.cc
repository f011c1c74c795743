#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>

#include "admin/block_comparison.h"
#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/member_requests.h"
#include "io/concurrency.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentVerifyChunks = 16;
constexpr Duration kVerifyRequestTimeout = 15s;
constexpr Duration kVerifyRetryInterval = 100ms;
constexpr int kMaxDisputeCount = 16;
constexpr size_t kMaxSharedBadBlocks = size_t{1} << 20;

struct PendingBlock {
  uint64_t block = 0;
  BlockComparison comparison;
  bool was_damaged = false;
  int dispute_count = 0;  // How often the replicas were asked to decide a snapshot's block.
};

// The blocks of one page that any replica lists, in chunks of at most kMaxReadBlocks.
class BlockCursor {
 public:
  BlockCursor(std::vector<BlockRange> ranges, uint64_t first_block, uint64_t end_block)
      : ranges_(std::move(ranges)), next_block_(first_block), end_block_(end_block) {
    std::ranges::sort(ranges_, {}, &BlockRange::first);
  }

  // Returns no block at the end of the page.
  std::vector<PendingBlock> TakeChunk() {
    std::vector<PendingBlock> chunk;
    while (range_index_ < ranges_.size() && chunk.size() < kMaxReadBlocks) {
      const BlockRange& range = ranges_[range_index_];
      next_block_ = std::max(next_block_, range.first);
      if (next_block_ < std::min(range.GetEnd(), end_block_)) {
        chunk.push_back({next_block_++});
      } else {
        ++range_index_;
      }
    }
    return chunk;
  }

 private:
  std::vector<BlockRange> ranges_;
  size_t range_index_ = 0;
  uint64_t next_block_;
  uint64_t end_block_;
};

std::vector<BlockRange> GetRanges(const std::vector<PendingBlock>& blocks) {
  std::vector<BlockRange> ranges;
  for (const PendingBlock& pending : blocks) {
    if (ranges.empty() || ranges.back().GetEnd() != pending.block)
      ranges.push_back({pending.block});
    ++ranges.back().count;
  }
  return ranges;
}

class Verifier {
 public:
  Verifier(StoreClient& client, std::vector<MemberStatus> voters, uint64_t block_count,
           VerifyOptions options)
      : client_(client),
        voters_(std::move(voters)),
        block_count_(block_count),
        options_(std::move(options)) {
    WALBD_CHECK(voters_.size() == kReplicaCount);
    for (const MemberStatus& voter : voters_) {
      if (voter.replica) commit_seq_ = std::max(commit_seq_, voter.replica->commit_seq);
    }
  }

  // A snapshot's other blocks are those of a later one or of the volume, which are compared first.
  Task<Result<VerifyReport>> Run(Catalog& catalog, const VolumeLayout& layout) {
    for (uint64_t first_block = 0; first_block < block_count_ && status_;) {
      const ListBlocksRequest request{.min_commit_seq = commit_seq_, .first_block = first_block};
      first_block = co_await VerifyPage(request);
    }
    ReportProgress(block_count_);
    if (status_ && !layout.settings.snapshots.records.empty())
      co_await VerifySnapshots(catalog, layout);
    if (!status_) co_return std::unexpected(status_.error());
    std::ranges::sort(report_.bad_blocks);
    co_return report_;
  }

 private:
  template <typename Request>
  using Replies = std::array<typename Request::Reply, kReplicaCount>;

  // It skips a snapshot that no replica has, as after a forced recovery, and one that is deleted.
  // The blocks that a skipped or unfinished snapshot has preserved belong to the previous one.
  Task<> VerifySnapshots(Catalog& catalog, const VolumeLayout& layout) {
    const ListSnapshotsRequest list_request{.min_commit_seq = commit_seq_};
    const Replies<ListSnapshotsRequest> lists = co_await CallVoters(list_request);
    std::map<uint64_t, uint64_t> marker_seqs;  // By snapshot id.
    for (const ListSnapshotsReply& reply : lists) {
      for (const SnapshotInfo& info : reply.list.snapshots) marker_seqs[info.id] = info.marker.seq;
    }
    uint64_t end_seq = commit_seq_ + 1;
    for (const SnapshotRecord& snapshot : layout.settings.snapshots.records | std::views::reverse) {
      if (!status_ || snapshot.IsCreating() || !marker_seqs.contains(snapshot.id)) continue;
      snapshot_ = &snapshot;
      const uint64_t marker_seq = marker_seqs.at(snapshot.id);
      for (uint64_t first_block = 0; first_block < block_count_ && status_;) {
        const ListSnapshotChangesRequest request{0, snapshot.id, std::max(end_seq, marker_seq + 1),
                                                 first_block};
        first_block = co_await VerifyPage(request);
      }
      if (status_) {
        ++report_.compared_snapshot_count;
        end_seq = marker_seq;
        const bool has_bad_block = !shared_bad_blocks_.empty() &&
                                   *shared_bad_blocks_.begin() < snapshot.size_bytes / kBlockSize;
        if (has_bad_block || has_untracked_bad_blocks_)
          report_.bad_snapshot_names.push_back(snapshot.name);
        continue;
      }
      const Result<VolumeRecord> record = co_await catalog.GetVolume(layout.name);
      if (record && !record->layout.settings.snapshots.HasId(snapshot.id)) status_ = {};
    }
  }

  // Returns the first block of the next page.
  template <typename Request>
  Task<uint64_t> VerifyPage(Request request) {
    const uint64_t first_block = request.first_block;
    const Replies<Request> replies = co_await CallVoters(request);
    std::vector<BlockRange> ranges;
    uint64_t end_block = block_count_;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const BlockList& list = replies[index].blocks;
      if (list.end_block <= first_block) Fail(index, "its block list does not advance");
      end_block = std::min(end_block, list.end_block);
      ranges.insert(ranges.end(), list.ranges.begin(), list.ranges.end());
    }
    BlockCursor cursor(std::move(ranges), first_block, end_block);
    const IndexedTask run_worker = [&](size_t /*index*/) { return CompareChunks(cursor); };
    co_await RunConcurrently(client_.GetLoop(), kMaxConcurrentVerifyChunks,
                             kMaxConcurrentVerifyChunks, run_worker);
    co_return end_block;
  }

  Task<> CompareChunks(BlockCursor& cursor) {
    while (status_) {
      std::vector<PendingBlock> blocks = cursor.TakeChunk();
      if (blocks.empty()) co_return;
      ReportProgress(blocks.back().block + 1);
      report_.compared_block_count += blocks.size();
      while (!blocks.empty() && status_) co_await CompareOnce(blocks);
    }
  }

  // Removes the blocks that have a verdict.
  Task<> CompareOnce(std::vector<PendingBlock>& blocks) {
    HashBlocksRequest request;
    request.min_commit_seq = commit_seq_;
    request.ranges = GetRanges(blocks);
    if (snapshot_ != nullptr) request.snapshot_id = snapshot_->id;
    request.is_disputed = std::ranges::any_of(blocks, &PendingBlock::dispute_count);
    const Replies<HashBlocksRequest> replies = co_await CallVoters(request);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (replies[index].hashes.size() != blocks.size()) Fail(index, "wrong number of hashes");
      commit_seq_ = std::max(commit_seq_, replies[index].commit_seq);
    }
    if (!status_) co_return;
    bool has_damage = false;
    std::vector<PendingBlock> undecided_blocks;
    for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
      PendingBlock& pending = blocks[block_index];
      BlockSamples samples;
      for (size_t index = 0; index < kReplicaCount; ++index) {
        samples[index] = {replies[index].hashes[block_index],
                          replies[index].commit_seq == request.min_commit_seq};
        has_damage = has_damage || !samples[index].hash;
        pending.was_damaged = pending.was_damaged || !samples[index].hash;
      }
      std::optional<BlockVerdict> verdict = pending.comparison.AddRound(samples);
      if (verdict == BlockVerdict::kDifferent && snapshot_ != nullptr &&
          pending.dispute_count++ < kMaxDisputeCount) {
        pending.comparison = {};
        pending.was_damaged = true;
        verdict.reset();
      }
      if (verdict) {
        if (pending.was_damaged && verdict == BlockVerdict::kIdentical)
          ++report_.repaired_block_count;
        RecordVerdict(pending.block, *verdict);
      } else {
        undecided_blocks.push_back(pending);
      }
    }
    blocks = std::move(undecided_blocks);
    if (!blocks.empty()) client_.GetLoop().CountEvent("controller.verify_reread");
    // The replica repairs a block that it has found damaged, or in which it is outvoted.
    if (has_damage || request.is_disputed) co_await Sleep(client_.GetLoop(), kVerifyRetryInterval);
  }

  void RecordVerdict(uint64_t block, BlockVerdict verdict) {
    shared_bad_blocks_.erase(block);
    if (verdict == BlockVerdict::kUnsettled) ++report_.unsettled_block_count;
    if (verdict == BlockVerdict::kIdentical || verdict == BlockVerdict::kUnsettled) return;
    ++(verdict == BlockVerdict::kDamaged ? report_.damaged_block_count
                                         : report_.differing_block_count);
    if (snapshot_ == nullptr && report_.bad_blocks.size() < kMaxReportedBlocks)
      report_.bad_blocks.push_back(block);
    has_untracked_bad_blocks_ |= shared_bad_blocks_.size() == kMaxSharedBadBlocks;
    if (!has_untracked_bad_blocks_) shared_bad_blocks_.insert(block);
  }

  // The replies are meaningful only if `status_` is still good.
  template <typename Request>
  Task<Replies<Request>> CallVoters(Request request) {
    Replies<Request> replies;
    const IndexedTask call_voter = [&](size_t index) {
      return CallVoter(index, request, replies[index]);
    };
    co_await RunConcurrently(client_.GetLoop(), kReplicaCount, kReplicaCount, call_voter);
    co_return replies;
  }

  template <typename Request>
  Task<> CallVoter(size_t index, Request request, typename Request::Reply& output) {
    EventLoop& loop = client_.GetLoop();
    const Member& member = voters_[index].member;
    request.replica_id = member.replica_id;
    const TimePoint deadline = loop.GetTime() + options_.replica_timeout;
    while (status_) {
      auto reply = co_await client_.Call(member.store, request, kVerifyRequestTimeout);
      if (reply) {
        output = std::move(*reply);
        co_return;
      }
      if (!IsTransient(reply.error()) || loop.GetTime() >= deadline) {
        Fail(index, reply.error().message);
      }
      co_await Sleep(loop, kVerifyRetryInterval);
    }
  }

  void Fail(size_t voter_index, std::string_view reason) {
    if (!status_) return;
    status_ = MakeError(ErrorCode::kUnavailable, "cannot read the replica on {}: {}",
                        voters_[voter_index].node_name, reason);
  }

  void ReportProgress(uint64_t next_block) {
    if (options_.on_progress && snapshot_ == nullptr)
      options_.on_progress(next_block, block_count_);
  }

  StoreClient& client_;
  const std::vector<MemberStatus> voters_;
  const uint64_t block_count_;
  VerifyOptions options_;
  uint64_t commit_seq_ = 0;                   // The highest that any replica has reported.
  const SnapshotRecord* snapshot_ = nullptr;  // The one that is being compared.
  // The bad blocks of the content that was compared last. An older snapshot has them too, unless it
  // has preserved its own version.
  std::set<uint64_t> shared_bad_blocks_;
  bool has_untracked_bad_blocks_ = false;
  Status status_;
  VerifyReport report_;
};

bool IsVerified(const MemberStatus& member) {
  return member.member.role == MemberRole::kVoter || member.member.role == MemberRole::kJoining;
}

// A write is acknowledged before any replica knows that it has committed, so equal blocks at a
// commit seq do not show that each replica has it. This waits until each has the newest entry that
// any had at the start, and until the record has the replicas' size.
Task<Result<VolumeInspection>> WaitForCompleteLogs(ClusterAccess cluster, std::string name,
                                                   Duration timeout) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + timeout;
  std::optional<LogPosition> required_position;
  while (true) {
    Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return inspection;
    const VolumeStatus& volume = inspection->status;
    LogPosition newest_position;
    for (const MemberStatus& member : volume.members) {
      if (CanServe(member))
        newest_position = std::max(newest_position, member.replica->last_position);
    }
    // An unreachable member may have the newest entry, and a resyncing one may lack it.
    const MemberStatus* unavailable = FindMember(volume, [](const MemberStatus& candidate) {
      return IsVerified(candidate) && !CanServe(candidate);
    });
    if (!required_position && unavailable == nullptr) required_position = newest_position;
    const auto is_lost = [](const MemberStatus& candidate) {
      return IsVerified(candidate) && IsLost(candidate);
    };
    if (volume.record.state != VolumeState::kActive || FindMember(volume, is_lost) != nullptr) {
      co_return inspection;  // The caller refuses it.
    }
    std::string problem;
    if (unavailable != nullptr) {
      problem = fmt::format("cannot read the replica on {}: it is {}", unavailable->node_name,
                            GetMemberConditionName(unavailable->condition));
    } else if (const MemberStatus* member = FindMember(volume, [&](const MemberStatus& candidate) {
                 return IsVerified(candidate) && CanServe(candidate) &&
                        candidate.replica->last_position <
                            std::min(*required_position, newest_position);
               })) {
      problem = fmt::format("the replica on {} lacks entries that a peer has", member->node_name);
    } else if (FindMemberWithUnrecordedLayout(volume) != nullptr) {
      problem = "a replica has a layout that its record in etcd lacks";
    }
    if (problem.empty()) co_return inspection;
    if (loop.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot verify volume {}: {}", name, problem);
    }
    co_await Sleep(loop, kVerifyRetryInterval);
  }
}

}  // namespace

Task<Result<VerifyReport>> VerifyVolume(ClusterAccess cluster, std::string name,
                                        VerifyOptions options) {
  const Result<VolumeInspection> inspection =
      co_await WaitForCompleteLogs(cluster, name, options.replica_timeout);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeStatus& volume = inspection->status;
  std::vector<MemberStatus> voters;
  for (MemberStatus member : volume.members) {
    if (!IsVerified(member)) continue;
    if (IsLost(member) || volume.record.state != VolumeState::kActive) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot verify volume {}: {}", name,
                          volume.problem);
    }
    member.member = inspection->topology.ResolveAddress(member.member);
    voters.push_back(std::move(member));
  }
  // A replica may lack the layout of a resize. It has every entry that a peer had at the start, so
  // none of those entries wrote beyond its end.
  uint64_t block_count = volume.record.layout.GetBlockCount();
  for (const MemberStatus& voter : voters) {
    // A replica is smaller than the record until it has the layout of a resize.
    block_count = std::min(block_count, voter.replica->size_bytes / kBlockSize);
  }
  Verifier verifier(cluster.stores, std::move(voters), block_count, std::move(options));
  Catalog catalog(cluster.metadata);
  co_return co_await verifier.Run(catalog, volume.record.layout);
}

}  // namespace walbd
