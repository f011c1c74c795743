// A clone's writer makes no hole where an ancestor has data. Only a rollback does, and a
// flatten excludes its snapshot. So a block stays no hole once a replica that has every entry from
// before the flatten has committed it so, and one pass over the inherited blocks proves the flatten
// complete.

#include "controller/volume_flatten.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/backoff.h"
#include "base/zero_check.h"
#include "controller/assessment.h"
#include "controller/clone_admin.h"
#include "controller/command_scope.h"
#include "controller/current_record.h"
#include "controller/settings_update.h"
#include "protocol/block_ranges.h"
#include "writer/ancestor_reader.h"
#include "writer/quorum_reader.h"
#include "writer/writer.h"

namespace walbd {
namespace {

constexpr Duration kFlattenStallTimeout = 60s;
constexpr Duration kFlattenRequestTimeout = 3s;
constexpr Duration kWriterCheckInterval = 1s;

Status CheckHasNoSnapshots(const std::string& name, const VolumeSettings& settings) {
  if (settings.snapshots.records.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "cannot flatten volume {0}: its snapshots would still inherit from its parent; "
                   "delete those of `walbd snapshot list {0}` first",
                   name);
}

// The flatten ends only when every voter has the copies, and excludes snapshots until then.
Status CheckVotersAnswer(const VolumeStatus& volume) {
  for (const MemberStatus& member : volume.members) {
    if (member.replica || member.member.role == MemberRole::kLearner) continue;
    return MakeError(ErrorCode::kUnavailable, "cannot flatten volume {} while {}",
                     volume.record.layout.name, DescribeMember(member));
  }
  return {};
}

std::unexpected<Error> MakeCanceledError(const std::string& name) {
  return MakeError(ErrorCode::kConflict,
                   "the flatten of volume {} was canceled, or the volume was replaced or recovered",
                   name);
}

// Between a cancellation and a new start, a rollback to a snapshot may have restored holes.
bool ContinuesFlatten(const VolumeLayout& layout, const VolumeLayout& started) {
  return layout.volume_id == started.volume_id && layout.settings.clone.is_flattening &&
         layout.settings.snapshots.request_generation ==
             started.settings.snapshots.request_generation;
}

Task<Status> LimitReadTime(SnapshotSource::Failure failure) {
  co_return failure.elapsed < kFlattenStallTimeout ? Status() : std::unexpected(failure.error);
}

class FlattenRun {
 public:
  FlattenRun(ClusterAccess cluster, VolumeLayout layout)
      : cluster_(cluster), layout_(std::move(layout)), members_(layout_.members) {}

  Task<Status> WaitUntilCopied(const ProgressHandler& on_progress) {
    tasks_.Spawn(KeepWriter());
    const Status sampled = co_await Poll(std::bind_front(&FlattenRun::FetchStartSeq, this));
    if (!sampled) co_return sampled;
    const uint64_t block_count = ancestors_.GetBlockCount();
    for (uint64_t block = 0; block < block_count && ancestors_.HasParent();) {
      const Result<BlockList> page = co_await ancestors_.ListBlocks(block, block_count);
      if (!page) co_return std::unexpected(page.error());
      for (const std::vector<BlockRange>& batch : SplitRanges(page->ranges, kMaxReadBlocks)) {
        const Status copied = co_await Poll(std::bind_front(&FlattenRun::CheckBatch, this, batch));
        if (!copied) co_return copied;
        if (on_progress) on_progress(batch.back().GetEnd(), block_count);
      }
      block = page->end_block;
    }
    co_return co_await Poll(std::bind_front(&FlattenRun::CheckVoters, this));
  }

 private:
  // Repeats `check` while it fails with kUnavailable, unless another run has finished the flatten.
  Task<Status> Poll(std::function<Task<Status>()> check) {
    const TimePoint deadline = loop_.GetTime() + kFlattenStallTimeout;
    for (Backoff delay(2ms, 500ms); ancestors_.HasParent();) {
      if (!layout_.settings.clone.is_flattening) co_return MakeCanceledError(layout_.name);
      const Status status = co_await check();
      if (status || status.error().code != ErrorCode::kUnavailable) co_return status;
      if (loop_.GetTime() >= deadline) {
        co_return MakeError(ErrorCode::kTimeout,
                            "the flatten of volume {} has made no progress for {} s: {}; run the "
                            "command again to continue it",
                            layout_.name, kFlattenStallTimeout / 1s, status.error().message);
      }
      co_await Sleep(loop_, delay.TakeDelay());
    }
    co_return Status();
  }

  // Follows the record, and is the volume's writer while it has none.
  Task<> KeepWriter() {
    for (;; co_await Sleep(loop_, kWriterCheckInterval)) {
      const Result<VolumeInspection> inspection = co_await InspectVolume(cluster_, layout_.name);
      if (!inspection) continue;
      const VolumeLayout& recorded = inspection->status.record.layout;
      if (recorded.volume_id != layout_.volume_id) continue;
      if (recorded.Supersedes(layout_)) layout_ = recorded;
      std::vector<Member> members = inspection->topology.ResolveAddresses(layout_).members;
      if (!std::ranges::is_permutation(members, members_)) members_ = std::move(members);
      if (writer_) {
        writer_->UpdateLayout(layout_);
      } else if (!inspection->status.owner_name) {
        writer_ = Writer::Create(cluster_.stores,
                                 {.layout = layout_,
                                  .mode = AttachMode::kMaintenance,
                                  .ancestor_access = access_,
                                  .on_attached = [] {},
                                  .on_stopped = [this](const Error&) { writer_.reset(); }});
      }
    }
  }

  Task<Status> FetchStartSeq() {
    VolumeLayout layout = layout_;
    for (Member& member : layout.members) {
      const auto resolved = std::ranges::find(members_, member.replica_id, &Member::replica_id);
      if (resolved != members_.end()) member.store = resolved->store;
    }
    const QuorumSample sample = co_await SampleQuorum(cluster_.stores, layout);
    if (!sample.barrier_seq) co_return MakeError(ErrorCode::kUnavailable, "it has no quorum");
    start_seq_ = proof_seq_ = *sample.barrier_seq;
    co_return Status();
  }

  // A list of allocated blocks is only a superset, so the proof is a read.
  Task<Status> CheckBatch(std::vector<BlockRange> ranges) {
    const Member member = members_.front();
    HashBlocksRequest request;
    request.replica_id = member.replica_id;
    request.ranges = ranges;
    request.min_commit_seq = start_seq_;
    const Result<HashBlocksReply> reply =
        co_await cluster_.stores.Call(member.store, request, kFlattenRequestTimeout);
    const std::vector<uint64_t> blocks = ExpandRanges(ranges);
    Status status;
    if (!reply || reply->hashes.size() != blocks.size()) {
      status = MakeError(ErrorCode::kUnavailable, "{}: {}", member.store.address,
                         reply ? "malformed hashes" : reply.error().message);
    } else {
      proof_seq_ = std::max(proof_seq_, reply->commit_seq);
      status = co_await CheckHashes(blocks, reply->hashes);
    }
    if (!status) std::ranges::rotate(members_, members_.begin() + 1);
    co_return status;
  }

  // A hole may stay where the inherited content is zeros.
  Task<Status> CheckHashes(const std::vector<uint64_t>& blocks,
                           const std::vector<std::optional<Hash128>>& hashes) {
    std::vector<BlockRange> holes;
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (!hashes[index])
        co_return MakeError(ErrorCode::kUnavailable, "block {} is damaged", blocks[index]);
      if (hashes[index] == Hash128()) AppendBlock(holes, blocks[index]);
    }
    for (const BlockRange& hole : holes) {
      const Buffer content = Buffer::AllocateZeroed(size_t{hole.count} * kBlockSize);
      const std::vector<BlockRange> ranges(1, hole);
      const Result<bool> is_filled = co_await ancestors_.FillHoles(hole.first, content, ranges);
      if (!is_filled) co_return std::unexpected(is_filled.error());
      if (!IsAllZero(content.span()))
        co_return MakeError(ErrorCode::kUnavailable, "block {} is not copied", hole.first);
    }
    co_return Status();
  }

  // A forced recovery may continue from any voter, after the ancestors are deleted.
  Task<Status> CheckVoters() {
    for (const Member& member : std::vector(members_)) {
      if (member.role == MemberRole::kLearner) continue;
      HashBlocksRequest request;
      request.replica_id = member.replica_id;
      request.min_commit_seq = proof_seq_;
      const Result<HashBlocksReply> reply =
          co_await cluster_.stores.Call(member.store, request, kFlattenRequestTimeout);
      if (reply) continue;
      co_return MakeError(ErrorCode::kUnavailable, "its replica at {} lacks the copies: {}",
                          member.store.address, reply.error().message);
    }
    co_return Status();
  }

  ClusterAccess cluster_;
  EventLoop& loop_ = cluster_.stores.GetLoop();
  VolumeLayout layout_;
  std::vector<Member> members_;  // With their current addresses. The first is asked next.
  uint64_t start_seq_ = 0;       // No entry from before the flatten exceeds it.
  uint64_t proof_seq_ = 0;       // A replica that has committed it has the checked blocks.
  const AncestorAccess access_{MakeLayoutLookup(cluster_.metadata)};
  AncestorReader ancestors_{cluster_.stores, layout_, access_, LimitReadTime};
  std::unique_ptr<Writer> writer_;
  TaskGroup tasks_;
};

Task<Status> WaitUntilCopied(ClusterAccess cluster, VolumeLayout started,
                             ProgressHandler on_progress) {
  FlattenRun run(cluster, std::move(started));
  co_return co_await run.WaitUntilCopied(on_progress);
}

// Finishes the flatten that `started` records, or cancels it if the copying fails.
Task<Result<VolumeLayout>> CompleteFlatten(ClusterAccess cluster, VolumeLayout started,
                                           ProgressHandler on_progress) {
  const std::string& name = started.name;
  const Status copied = co_await WaitUntilCopied(cluster, started, std::move(on_progress));
  const SettingsEditor end = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    const VolumeLayout& layout = volume.record.layout;
    if (layout.volume_id == started.volume_id && !settings.clone.HasParent()) return {};
    if (!ContinuesFlatten(layout, started)) return MakeCanceledError(name);
    settings.clone.is_flattening = false;
    if (!copied) return {};
    if (layout.recovery_generation != started.recovery_generation) return MakeCanceledError(name);
    settings.clone.ancestors.clear();
    return CheckHasNoSnapshots(name, settings);
  };
  // A repetition of the edit finds its own cancellation, and the copying's error is reported.
  Result<VolumeLayout> ended =
      co_await UpdateSettingsIfChanged(SkipRequesterCheck(cluster), name, end);
  if (copied || (ended && !ended->settings.clone.HasParent())) co_return ended;
  co_return std::unexpected(copied.error());
}

}  // namespace

Task<Result<VolumeLayout>> FlattenVolume(ClusterAccess cluster, std::string name,
                                         ProgressHandler on_progress) {
  const SettingsEditor start = [&name](const VolumeStatus& volume, VolumeSettings& settings) {
    if (!settings.clone.HasParent()) return Status();
    Status allowed = CheckHasNoSnapshots(name, settings);
    if (allowed && !settings.clone.is_flattening) allowed = CheckVotersAnswer(volume);
    settings.clone.is_flattening = true;
    return allowed;
  };
  const Result<VolumeLayout> started = co_await UpdateSettingsIfChanged(cluster, name, start);
  if (!started || !started->settings.clone.HasParent()) co_return started;
  co_return co_await CompleteFlatten(cluster, *started, std::move(on_progress));
}

Task<Status> ResumeFlatten(ClusterAccess cluster, VolumeLayout layout) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, layout.name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeLayout& current = inspection->status.record.layout;
  if (!ContinuesFlatten(current, layout)) co_return Status();
  const Result<VolumeLayout> ended = co_await CompleteFlatten(cluster, current, nullptr);
  co_return ended ? Status() : std::unexpected(ended.error());
}

}  // namespace walbd
