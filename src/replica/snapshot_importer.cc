#include "replica/snapshot_importer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/backoff.h"
#include "io/concurrency.h"
#include "protocol/snapshot_client.h"
#include "protocol/validation.h"
#include "replica/snapshot_keeper.h"

namespace walbd {
namespace {

// Each batch waits for a checkpoint, which the batches in flight share.
constexpr size_t kMaxConcurrentImportBatches = 32;
constexpr Backoff kImportRetryDelay(100ms, 2s);

}  // namespace

Task<> SnapshotImporter::RunResyncPhase(CopyProgress& progress) {
  if (!snapshots_.HasHadMarker() && !core_.has_peer_with_marker) co_return;
  Backoff retry_delay = kImportRetryDelay;
  if (!core_.metadata.resync->is_importing_snapshots) {
    co_await core_.FlushLog();
    Result<SnapshotList> list = co_await FetchSourceList();
    while (!list) {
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
  while (true) {
    const Status imported = co_await ImportIncompleteSnapshots(&quorum, progress);
    while (core_.log.IsSuspect()) co_await core_.changed.Wait();  // It will be replaced.
    if (imported || imported.error().code == ErrorCode::kNotFound) break;
    spdlog::debug("volume {}: resync: {}", core_.metadata.layout.name, imported.error().message);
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
  const auto is_listed = [&list](uint64_t snapshot_id) {
    return std::ranges::count(list->snapshots, snapshot_id, &SnapshotInfo::id) > 0;
  };
  for (const Member& peer : core_.GetPeers()) {
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, flushed_seq);
    if (!reply) continue;
    if (!list) list = SnapshotList{.last_marker = reply->list.last_marker};
    for (const SnapshotInfo& snapshot :
         reply->list.snapshots | std::views::take(kMaxStoredSnapshots)) {
      if (!is_listed(snapshot.id)) list->snapshots.push_back(snapshot);
    }
    const auto is_covered = [&](const SnapshotRecord& snapshot) {
      return is_listed(snapshot.id) || snapshot.id == reply->settings.requested_id;
    };
    if (std::ranges::all_of(reply->settings.records, is_covered)) break;
  }
  co_return list;
}

Task<Status> SnapshotImporter::ImportIncompleteSnapshots(const QuorumMonitor* quorum,
                                                         CopyProgress& progress) {
  while (true) {
    const SnapshotSet::ImportToken token = snapshots_.GetImportToken();
    if (snapshots_.HasUnflushedMarker()) co_await core_.FlushLog();
    Import import{.end_seq = token.min_source_seq + 1,
                  .token = token,
                  .quorum = quorum,
                  .progress = &progress};
    const std::vector<SnapshotInfo> list = snapshots_.ListSnapshots().snapshots;
    for (const SnapshotInfo& snapshot : list | std::views::reverse) {
      if (!snapshot.is_complete) {
        import.snapshot = snapshot;
        break;
      }
      import.end_seq = std::min(import.end_seq, snapshot.marker.seq);
    }
    if (import.snapshot.id == 0) co_return Status();
    const Status imported = co_await ImportFromAnyPeer(import);
    if (!imported) co_return imported;
  }
}

// A voter goes on without a snapshot that the answering peers lack, because the volume's quorum may
// need it. A learner waits for every voter, one of which its promotion removes.
Task<Status> SnapshotImporter::ImportFromAnyPeer(Import import) {
  const SnapshotInfo& snapshot = import.snapshot;
  const Member* self = core_.metadata.layout.FindMember(core_.GetReplicaId());
  const bool is_learner = self != nullptr && self->role == MemberRole::kLearner;
  Status transient_error;
  bool has_answer = false;
  for (const Member& peer : core_.GetPeers()) {
    const Result<ListSnapshotsReply> reply = co_await FetchList(peer, import.end_seq - 1);
    const VolumeLayout& layout = core_.metadata.layout;
    const bool is_peer_newer = reply && reply->layout_generation > layout.generation;
    if ((is_peer_newer ? reply->settings : layout.settings.snapshots)
            .IsDeleted(snapshot.id, snapshot.marker.generation)) {
      co_await snapshots_.DeleteSnapshot(snapshot.id);
      co_return Status();
    }
    if (!reply) {
      if (is_learner && peer.role != MemberRole::kLearner)
        transient_error = MakeError(ErrorCode::kUnavailable, "{}", reply.error().message);
      continue;
    }
    has_answer = true;
    if (!reply->list.IsReadable(snapshot.id)) continue;
    const Status imported = co_await ImportFromPeer(peer, import);
    if (imported) co_return imported;
    transient_error = MakeError(ErrorCode::kUnavailable, "{}", imported.error().message);
  }
  if (!transient_error) co_return transient_error;
  co_return MakeError(has_answer ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "no peer has supplied snapshot {:016x}", snapshot.id);
}

Task<Status> SnapshotImporter::ImportFromPeer(Member source, Import import) {
  const uint64_t snapshot_id = import.snapshot.id;
  std::vector<Member> peers = core_.GetPeers();
  std::ranges::stable_partition(
      peers, [&source](const Member& peer) { return peer.replica_id == source.replica_id; });
  for (uint64_t block = 0; block < kMaxVolumeBlocks;) {
    const ListSnapshotChangesRequest request{source.replica_id, snapshot_id, import.end_seq, block};
    const Result<ListBlocksReply> page = co_await core_.CallPeer(source, request);
    if (!page) co_return std::unexpected(page.error());
    if (!IsValidBlockList(page->blocks, block, kMaxVolumeBlocks)) {
      co_return MakeError(ErrorCode::kCorruption, "block list from {} is out of range",
                          source.store.address);
    }
    block = page->blocks.end_block;
    const Result<std::vector<BlockRange>> missing =
        co_await snapshots_.ListMissingBlocks(snapshot_id, page->blocks.ranges);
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
  const Result<BlockData> data = co_await ReadSnapshotFromMembers(
      core_.context.GetPeers(), peers, snapshot_id, ranges,
      is_urgent ? ReadPriority::kUrgent : ReadPriority::kBackground);
  if (!data) {
    status = std::unexpected(data.error());
    co_return;
  }
  keeper_.AddDamagedBlocks(snapshot_id, ranges, *data);
  const Status imported = co_await snapshots_.ImportBlocks(snapshot_id, ranges, *data);
  if (imported) import.progress->RecordCopiedBlocks(CountBlocks(ranges));
  if (!imported) status = imported;
}

}  // namespace walbd
