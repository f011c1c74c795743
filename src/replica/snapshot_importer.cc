#include "replica/snapshot_importer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "base/backoff.h"
#include "io/concurrency.h"
#include "protocol/snapshot_client.h"
#include "protocol/validation.h"
#include "replica/snapshot_keeper.h"
#include "store/superblock.h"

namespace walbd {
namespace {

// Each batch waits for a checkpoint, which the batches in flight share.
constexpr size_t kMaxConcurrentImportBatches = 32;
constexpr Backoff kImportRetryDelay(100ms, 2s);
constexpr int kWarnedFailureCount = 8;
// Two copies with the same blocks can differ by their partly filled extents.
constexpr uint64_t kSnapshotSizeToleranceBytes = 2 * kExtentSize;

bool IsListed(const SnapshotList& list, uint64_t snapshot_id) {
  return std::ranges::count(list.snapshots, snapshot_id, &SnapshotInfo::id) > 0;
}

bool IsLearner(const ReplicaCore& core) {
  const Member* self = core.metadata.layout.FindMember(core.GetReplicaId());
  return self != nullptr && self->role == MemberRole::kLearner;
}

void MovePeerToFront(std::vector<Member>& peers, uint64_t replica_id) {
  std::ranges::stable_partition(
      peers, [replica_id](const Member& peer) { return peer.replica_id == replica_id; });
}

// Another member's store has replaced that of `peer` at its address.
bool IsStoreReplaced(const VolumeLayout& layout, const Member& peer) {
  return std::ranges::any_of(layout.members, [&peer](const Member& member) {
    return member.role == MemberRole::kLearner && member.store.address == peer.store.address &&
           member.store.store_id != peer.store.store_id;
  });
}

// Returns the id of the newest snapshot from before the resync, or 0.
uint64_t FindResyncBaseSnapshot(const ReplicaCore& core, std::span<const SnapshotInfo> snapshots) {
  for (const SnapshotInfo& snapshot : snapshots | std::views::reverse) {
    if (core.metadata.resync && !snapshot.is_covered &&
        snapshot.marker.seq <= core.metadata.resync->GetTrustedSnapshotSeq()) {
      return snapshot.id;
    }
  }
  return 0;
}

// Returns the space of the snapshot, if it is complete and `next_id` follows it in `list`.
std::optional<uint64_t> FindAllocatedBytes(const SnapshotList& list, uint64_t snapshot_id,
                                           uint64_t next_id) {
  const auto position = std::ranges::find(list.snapshots, snapshot_id, &SnapshotInfo::id);
  if (list.snapshots.end() - position < 2 || position[1].id != next_id || !position->is_complete)
    return std::nullopt;
  return position->allocated_bytes;
}

// Lists `ranges` as changed after a complete snapshot, by preserving its own version of them.
Task<Status> PreserveOwnBlocks(ReplicaCore& core, uint64_t snapshot_id,
                               std::vector<BlockRange> ranges) {
  SnapshotSet& snapshots = core.log.GetSnapshots();
  const Result<std::vector<BlockRange>> missing =
      co_await snapshots.ListMissingBlocks(snapshot_id, ranges);
  if (!missing) co_return std::unexpected(missing.error());
  if (missing->empty()) co_return Status();
  Result<BlockData> data = co_await snapshots.ReadBlocks(snapshot_id, *missing);
  if (!data) co_return std::unexpected(data.error());
  if (!data->damaged_indexes.empty()) {
    std::vector<Member> peers = core.GetPeers();
    const Result<BlockData> peer_data = co_await ReadSnapshotFromMembers(
        core.context.GetPeers(), peers, snapshot_id, *missing, ReadPriority::kForeground);
    if (peer_data) data = MergeIntactBlocks(*data, *peer_data);
  }
  co_return co_await snapshots.ImportBlocks(snapshot_id, *missing, *data);
}

// Returns the complete snapshot that covers `snapshot_id`, or 0.
uint64_t FindCoveringSnapshot(const SnapshotList& list, uint64_t snapshot_id) {
  auto position = std::ranges::find(list.snapshots, snapshot_id, &SnapshotInfo::id);
  if (position == list.snapshots.end() || !position->is_covered) return 0;
  while (position != list.snapshots.begin() && position->is_covered) --position;
  return position->is_complete ? position->id : 0;
}

}  // namespace

Task<> SnapshotImporter::RunResyncPhase(CopyProgress& progress) {
  if (!snapshots_.HasHadMarker() && !core_.has_peer_with_marker) co_return;
  Backoff retry_delay = kImportRetryDelay;
  auto log_wait = [this, failure_count = 0](const Error& error) mutable {
    spdlog::log(++failure_count == kWarnedFailureCount ? spdlog::level::warn : spdlog::level::debug,
                "volume {}: the resync of replica {:016x} waits for its snapshots: {}",
                core_.metadata.layout.name, core_.GetReplicaId(), error.message);
  };
  // A crash may have interrupted a restart of the log during the import.
  if (!core_.metadata.resync->is_importing_snapshots || snapshots_.IsPreparedForResync()) {
    // StartImport ends the preservation for copies, so no copy may follow it after a crash. The
    // cursor also tells a forced recovery that the blocks are complete.
    core_.metadata.resync->cursor_block = core_.GetBlockCount();
    core_.SaveMetadata();
    co_await core_.WaitUntilDurable();
    co_await core_.FlushLog();
    Result<SnapshotList> list = co_await FetchSourceList();
    while (!list) {
      log_wait(list.error());
      co_await Sleep(core_.loop, retry_delay.TakeDelay());
      list = co_await FetchSourceList();
    }
    co_await snapshots_.StartImport(core_.metadata.resync->GetTrustedSnapshotSeq(), *list);
    core_.metadata.resync->is_importing_snapshots = true;
    core_.SaveMetadata();
    co_await core_.WaitUntilDurable();
    core_.loop.CountEvent("replica.snapshot_import_started");
  }
  QuorumMonitor quorum(core_, [](uint64_t /*source_replica_id*/) {});
  source_ids_.clear();
  if (!snapshots_.CheckReservation()) co_await DropOversizedSnapshots(&quorum, progress);
  while (true) {
    const Status imported = co_await ImportIncompleteSnapshots(&quorum, progress);
    while (core_.log.IsSuspect()) co_await core_.changed.Wait();  // It will be replaced.
    const bool has_ended = imported || imported.error().code == ErrorCode::kNotFound;
    if (has_ended ? !snapshots_.CheckReservation() : imported.error().code == ErrorCode::kNoSpace) {
      const bool has_dropped = co_await DropOversizedSnapshots(&quorum, progress);
      if (has_dropped) continue;
    }
    if (has_ended) break;
    log_wait(imported.error());
    progress.RecordFailedAttempt();
    co_await Sleep(core_.loop, retry_delay.TakeDelay());
  }
}

Task<Result<ListSnapshotsReply>> SnapshotImporter::FetchList(Member peer, uint64_t min_commit_seq) {
  const ListSnapshotsRequest request{peer.replica_id, min_commit_seq};
  co_return co_await core_.CallPeer(peer, request);
}

Task<Result<SnapshotList>> SnapshotImporter::FetchSourceList() {
  const uint64_t flushed_seq = snapshots_.GetFlushedSeq();
  Result<SnapshotList> list = MakeError(ErrorCode::kUnavailable, "no peer lists its snapshots");
  std::optional<Error> awaited_peer_error;
  size_t reply_count = 0;
  for (const Member& peer : core_.GetPeers()) {
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, flushed_seq);
    if (!reply) {
      const bool must_wait = co_await MustWaitFor(peer, reply.error().code);
      if (must_wait) awaited_peer_error = reply.error();
      continue;
    }
    ++reply_count;
    if (!list) list = SnapshotList{.last_marker = reply->list.last_marker};
    for (const SnapshotInfo& snapshot :
         reply->list.snapshots | std::views::take(kMaxStoredSnapshots)) {
      if (!IsListed(*list, snapshot.id)) list->snapshots.push_back(snapshot);
    }
    const auto is_covered = [&](const SnapshotRecord& snapshot) {
      return IsListed(*list, snapshot.id) || snapshot.IsCreating();
    };
    if (std::ranges::all_of(reply->settings.records, is_covered)) co_return list;
  }
  // A snapshot that two replicas lack was lost by a forced recovery.
  if (awaited_peer_error && reply_count < 2)
    co_return std::unexpected(std::move(*awaited_peer_error));
  co_return list;
}

// A voter goes on without what the answering peers lack, because the volume's quorum may need it.
// A learner waits for every voter that may have a copy, one of which its promotion removes.
Task<bool> SnapshotImporter::MustWaitFor(Member peer, ErrorCode code) {
  if (!IsLearner(core_) || peer.role == MemberRole::kLearner || code == ErrorCode::kNotFound ||
      IsStoreReplaced(core_.metadata.layout, peer)) {
    co_return false;
  }
  const bool has_no_copy = co_await core_.IsPeerEmptyOrSuspect(std::move(peer));
  co_return !has_no_copy;
}

Task<> SnapshotImporter::AddMissingSnapshots() {
  const auto is_missing = [](const SnapshotRecord& snapshot, const SnapshotList& own_list) {
    return !snapshot.IsCreating() && !IsListed(own_list, snapshot.id);
  };
  for (const Member& peer : core_.GetPeers()) {
    const SnapshotList own_list = snapshots_.ListCommittedSnapshots();
    const uint64_t commit_seq = core_.log.GetCommitSeq();
    std::set<uint64_t> missing_ids;
    for (const SnapshotRecord& snapshot : core_.metadata.layout.settings.snapshots.records) {
      if (is_missing(snapshot, own_list)) missing_ids.insert(snapshot.id);
    }
    if (missing_ids.empty()) co_return;
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, 0);
    if (!reply) continue;
    for (const SnapshotInfo& snapshot : reply->list.snapshots) {
      if (!missing_ids.contains(snapshot.id) || snapshot.marker.seq > commit_seq) continue;
      spdlog::warn("volume {}: replica {:016x} lacks snapshot {:016x}, and imports it",
                   core_.metadata.layout.name, core_.GetReplicaId(), snapshot.id);
      core_.loop.CountEvent("replica.snapshot_missing");
      co_await core_.FlushLog();
      co_await snapshots_.AddMissingSnapshot(snapshot);
    }
  }
}

// One peer must supply every block. Replicas with different lost pages could otherwise each rely on
// the others, and all drop their indexes.
Task<> SnapshotImporter::ReplaceLostIndex(const QuorumMonitor* quorum, CopyProgress& progress) {
  const uint64_t snapshot_id = co_await snapshots_.FindLostIndex();
  if (std::exchange(lost_index_snapshot_id_, snapshot_id) != snapshot_id && snapshot_id != 0) {
    spdlog::warn("volume {}: replica {:016x} has lost a page of the index of snapshot {:016x}",
                 core_.metadata.layout.name, core_.GetReplicaId(), snapshot_id);
  }
  const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
  const auto snapshot = std::ranges::find(list, snapshot_id, &SnapshotInfo::id);
  if (snapshot == list.end()) co_return;
  const uint64_t end_seq =
      snapshot + 1 == list.end() ? snapshots_.GetFlushedSeq() + 1 : snapshot[1].marker.seq;
  const Import import{.snapshot = *snapshot,
                      .end_seq = end_seq,
                      .quorum = quorum,
                      .progress = &progress,
                      .is_dry_run = true};
  for (const Member& peer : core_.GetPeers()) {
    const Status proven = co_await ImportFromPeer(peer, import);
    if (!proven) continue;
    co_await snapshots_.DropLostIndexes(snapshot_id);
    lost_index_snapshot_id_ = 0;
    co_return;
  }
}

// A resync preserves what it overwrites for the replica's last snapshot, even a block that the
// peers keep only for a later one. No reservation covers that second copy.
Task<bool> SnapshotImporter::DropOversizedSnapshots(const QuorumMonitor* quorum,
                                                    CopyProgress& progress) {
  const size_t initial_count = source_ids_.size();
  for (const Member& peer : core_.GetPeers()) {
    const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
    if (list.size() < 2) break;
    const uint64_t flushed_seq = snapshots_.GetFlushedSeq();
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, flushed_seq);
    for (auto next = list.begin() + 1; reply && next != list.end(); ++next) {
      const SnapshotInfo& snapshot = next[-1];
      const std::optional<uint64_t> peer_bytes =
          FindAllocatedBytes(reply->list, snapshot.id, next->id);
      if (!peer_bytes || snapshot.allocated_bytes <= *peer_bytes + kSnapshotSizeToleranceBytes ||
          source_ids_.contains(snapshot.id)) {
        continue;
      }
      const auto complete = std::ranges::find(next, list.end(), true, &SnapshotInfo::is_complete);
      const Import import{
          .snapshot = snapshot,
          .end_seq = complete == list.end() ? flushed_seq + 1 : complete->marker.seq,
          .quorum = quorum,
          .progress = &progress,
          .is_dry_run = true};
      const Status proven = co_await ImportFromPeer(peer, import);
      // A deletion of the next snapshot adds blocks that the dry run has not covered.
      if (!proven || !IsListed(snapshots_.ListSnapshots(), next->id)) continue;
      spdlog::info("volume {}: replica {:016x} lacks space, and imports snapshot {:016x} again",
                   core_.metadata.layout.name, core_.GetReplicaId(), snapshot.id);
      core_.loop.CountEvent("replica.oversized_snapshot_dropped");
      source_ids_[snapshot.id] = peer.replica_id;
      co_await snapshots_.DropBlocks(snapshot.id);
    }
  }
  co_return source_ids_.size() > initial_count;
}

Task<Status> SnapshotImporter::ImportIncompleteSnapshots(const QuorumMonitor* quorum,
                                                         CopyProgress& progress) {
  co_await ReplaceLostIndex(quorum, progress);
  // Covered snapshots that no peer has, and complete ones that a peer's list has been added to.
  std::set<uint64_t> skipped_ids;
  Status status;
  while (true) {
    const SnapshotSet::ImportToken token = snapshots_.GetImportToken();
    if (snapshots_.HasUnflushedMarker()) co_await core_.FlushLog();
    Import import{.end_seq = token.min_source_seq + 1,
                  .token = token,
                  .quorum = quorum,
                  .progress = &progress};
    const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
    // The snapshot is complete, but its list of changes lacks the blocks that have changed back.
    const uint64_t base_id = FindResyncBaseSnapshot(core_, list);
    for (const SnapshotInfo& snapshot : list | std::views::reverse) {
      const bool is_skipped = skipped_ids.contains(snapshot.id);
      if (snapshot.is_covered && is_skipped) continue;
      if (!snapshot.is_complete || (snapshot.id == base_id && !is_skipped)) {
        import.snapshot = snapshot;
        break;
      }
      import.end_seq = std::min(import.end_seq, snapshot.marker.seq);
    }
    if (import.snapshot.id == 0) co_return status;
    const Status imported = co_await ImportFromAnyPeer(import);
    const bool may_skip = import.snapshot.is_covered || import.snapshot.is_complete;
    if (!imported && (imported.error().code != ErrorCode::kNotFound || !may_skip))
      co_return imported;
    skipped_ids.insert(import.snapshot.id);
    if (!imported) status = imported;
  }
}

Task<Status> SnapshotImporter::ImportFromAnyPeer(Import import) {
  const SnapshotInfo& snapshot = import.snapshot;
  Status transient_error;
  bool has_answer = false;
  std::vector<Member> peers = core_.GetPeers();
  if (const auto source = source_ids_.find(snapshot.id); source != source_ids_.end())
    MovePeerToFront(peers, source->second);
  for (const Member& peer : peers) {
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, import.end_seq - 1);
    const VolumeLayout& layout = core_.metadata.layout;
    const bool is_peer_newer = reply && reply->layout_generation > layout.generation;
    if ((is_peer_newer ? reply->settings : layout.settings.snapshots)
            .IsDeleted(snapshot.id, snapshot.marker.generation)) {
      co_await snapshots_.DeleteSnapshot(snapshot.id);
      co_return Status();
    }
    if (!reply) {
      const bool must_wait = co_await MustWaitFor(peer, reply.error().code);
      if (must_wait)
        transient_error = MakeError(ErrorCode::kUnavailable, "{}", reply.error().message);
      continue;
    }
    has_answer = true;
    if (!reply->list.IsReadable(snapshot.id)) continue;
    const Status imported = co_await ImportFromPeer(peer, import);
    if (imported) co_return imported;
    const bool lacks_space = imported.error().code == ErrorCode::kNoSpace;
    transient_error = MakeError(lacks_space ? ErrorCode::kNoSpace : ErrorCode::kUnavailable, "{}",
                                imported.error().message);
    if (lacks_space) break;
  }
  if (!transient_error) co_return transient_error;
  co_return MakeError(has_answer ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "no peer has supplied snapshot {:016x}", snapshot.id);
}

Task<Status> SnapshotImporter::ImportFromPeer(Member source, Import import) {
  const uint64_t snapshot_id = import.snapshot.id;
  std::vector<Member> peers = core_.GetPeers();
  MovePeerToFront(peers, source.replica_id);
  if (import.is_dry_run) peers.assign(1, source);
  for (uint64_t block = 0; block < kMaxVolumeBlocks;) {
    const ListSnapshotChangesRequest request{source.replica_id, snapshot_id, import.end_seq, block};
    const Result<ListBlocksReply> page = co_await core_.CallPeer(source, request);
    if (!page) co_return std::unexpected(page.error());
    if (!IsValidBlockList(page->blocks, block, kMaxVolumeBlocks)) {
      co_return MakeError(ErrorCode::kCorruption, "block list from {} is out of range",
                          source.store.address);
    }
    block = page->blocks.end_block;
    Result<std::vector<BlockRange>> missing = page->blocks.ranges;
    if (!import.is_dry_run) missing = co_await snapshots_.ListMissingBlocks(snapshot_id, *missing);
    if (!missing) co_return std::unexpected(missing.error());
    import.progress->RecordStep();
    import.progress->AddSnapshotBlocks(CountBlocks(*missing), core_.loop.GetTime());
    const std::vector<std::vector<BlockRange>> batches =
        SplitRanges(*missing, core_.context.GetBackground().GetBatchBlocks(BackgroundWork::kCopy));
    Status status;
    const IndexedTask import_batch = [&](size_t index) {
      return ImportBatch(peers, import, batches[index], status);
    };
    co_await RunConcurrently(core_.loop, batches.size(), kMaxConcurrentImportBatches, import_batch);
    import.progress->RemoveRemainingSnapshotBlocks();
    if (!status) co_return status;
  }
  if (import.is_dry_run) co_return Status();
  const Status completed = co_await snapshots_.CompleteImport(snapshot_id, import.token);
  if (completed) core_.loop.CountEvent("replica.snapshot_imported");
  co_return completed;
}

Task<> SnapshotImporter::ImportBatch(std::vector<Member>& peers, const Import& import,
                                     const std::vector<BlockRange>& ranges, Status& status) {
  if (!status) co_return;
  const uint64_t snapshot_id = import.snapshot.id;
  const bool is_urgent = import.quorum != nullptr && import.quorum->IsQuorumLost();
  const BackgroundScheduler::Permit permit = co_await core_.context.GetBackground().Acquire(
      is_urgent ? BackgroundWork::kUrgentCopy : BackgroundWork::kCopy,
      CountBlocks(ranges) * kBlockSize);
  if (import.snapshot.is_complete && !import.is_dry_run) {
    const Status preserved = co_await PreserveOwnBlocks(core_, snapshot_id, ranges);
    if (preserved) import.progress->RecordCopiedBlocks(CountBlocks(ranges));
    if (!preserved) status = preserved;
    co_return;
  }
  Result<BlockData> data = co_await ReadSnapshotFromMembers(
      core_.context.GetPeers(), peers, snapshot_id, ranges,
      is_urgent ? ReadPriority::kUrgent : ReadPriority::kBackground);
  if (data && !data->damaged_indexes.empty()) {
    if (import.is_dry_run) {
      data = MakeError(ErrorCode::kCorruption, "the source has damaged blocks");
    } else if (IsLearner(core_)) {
      data = co_await ConfirmDamage(snapshot_id, ranges, std::move(*data));
    }
  }
  // A resync preserves no block that has changed back since its base, and this snapshot may have
  // another version of it, which the older one must not read.
  const uint64_t covering_id = FindCoveringSnapshot(snapshots_.ListSnapshots(), snapshot_id);
  if (data && !import.is_dry_run && covering_id != 0) {
    const Status preserved = co_await PreserveOwnBlocks(core_, covering_id, ranges);
    if (!preserved) data = std::unexpected(preserved.error());
  }
  if (!data) status = std::unexpected(data.error());
  if (!data || import.is_dry_run) co_return;
  keeper_.AddDamagedBlocks(snapshot_id, ranges, *data);
  const Status imported = co_await snapshots_.ImportBlocks(snapshot_id, ranges, *data);
  if (imported) import.progress->RecordCopiedBlocks(CountBlocks(ranges));
  if (!imported) status = imported;
}

Task<Result<BlockData>> SnapshotImporter::ConfirmDamage(uint64_t snapshot_id,
                                                        std::vector<BlockRange> ranges,
                                                        BlockData data) {
  std::string reason;
  for (const Member& peer : core_.GetPeers()) {
    if (peer.role == MemberRole::kLearner) continue;
    const ReadSnapshotRequest request{{.replica_id = peer.replica_id, .ranges = ranges},
                                      snapshot_id};
    const Result<ReadBlocksReply> reply = co_await core_.CallPeer(peer, request);
    if (reply && IsValidBlockData(reply->data, CountBlocks(ranges))) {
      data = MergeIntactBlocks(data, reply->data);
      if (data.damaged_indexes.empty()) co_return data;
      if (reply->has_read_error) reason = fmt::format("{} has a read error", peer.store.address);
      continue;
    }
    const Error error = reply ? Error{ErrorCode::kCorruption, "malformed blocks"} : reply.error();
    const bool must_wait = co_await MustWaitFor(peer, error.code);
    if (must_wait) reason = fmt::format("{} failed: {}", peer.store.address, error.message);
  }
  if (reason.empty()) co_return data;
  core_.loop.CountEvent("replica.snapshot_import_blocked");
  co_return MakeError(ErrorCode::kUnavailable,
                      "no peer has supplied block {} of snapshot {:016x}, and {}",
                      ExpandRanges(ranges)[data.damaged_indexes.front()], snapshot_id, reason);
}

}  // namespace walbd
