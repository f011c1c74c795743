#include "controller/volume_rollback.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "controller/attachment_admin.h"
#include "controller/clone_admin.h"
#include "controller/clone_health.h"
#include "controller/command_scope.h"
#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "controller/placement.h"
#include "controller/settings_update.h"
#include "controller/snapshot_admin.h"
#include "io/concurrency.h"
#include "protocol/block_ranges.h"
#include "protocol/validation.h"
#include "writer/direct_writer.h"
#include "writer/quorum_reader.h"
#include "writer/snapshot_source.h"

namespace walbd {
namespace {

constexpr Duration kRollbackStallTimeout = 60s;
constexpr Duration kRollbackRetryDelay = 100ms;
// A gateway releases a volume shortly after its last connection closes.
constexpr Duration kRollbackDetachTimeout = 1s;
constexpr size_t kMaxConcurrentRestores = 4;
constexpr const char* kRollbackOwnerName = "volume rollback";

// The attachment that writes the snapshot's blocks.
class RollbackSession {
 public:
  // A command gives the ownership record on which it has decided, and is refused if a client has
  // written since. Its attach outdates saved guests even if no block has changed.
  RollbackSession(ClusterAccess cluster, const VolumeLayout& layout, Rollback rollback,
                  const OwnershipRecord* decided_record)
      : cluster_(cluster),
        rollback_(rollback),
        source_(cluster.stores, rollback.snapshot_id, layout.members,
                std::bind_front(&RollbackSession::HandleReadFailure, this)),
        writer_(DirectWriter::Create(cluster.stores, MakeOptions(layout, decided_record))) {}

  // Waits for the attach, and later for the writes.
  Task<Status> WaitUntilIdle(uint64_t max_pending_count = 0) {
    while (status_ && pending_count_ > max_pending_count) {
      co_await changed_.Wait(1s);
      if (loop_.GetTime() - progress_time_ < kRollbackStallTimeout) continue;
      Fail({ErrorCode::kTimeout,
            fmt::format("volume {} has not answered for {} s: {}", GetLayout().name,
                        kRollbackStallTimeout / 1s, writer_->DescribeState())});
    }
    co_return status_;
  }

  // A SessionCheck. Every read confirms the epoch with a quorum.
  Task<Status> ConfirmUnder(VolumeLayout layout) {
    if (!status_) co_return status_;
    writer_->UpdateLayout(layout);
    ++pending_count_;
    progress_time_ = loop_.GetTime();
    writer_->GetAllocation(0, kBlockSize, [this](const auto&) { FinishRequest(Status()); });
    co_return co_await WaitUntilIdle();
  }

  const VolumeLayout& GetLayout() const { return writer_->GetLayout(); }
  void UpdateLayout(const VolumeLayout& layout) { writer_->UpdateLayout(layout); }

  // The layout has the rollback. The session's own writes add no block to the list.
  Task<Result<uint64_t>> RestoreChangedBlocks() {
    const Result<uint64_t> last_seq = co_await FetchLastSeq();
    if (!last_seq) co_return last_seq;
    uint64_t restored_count = 0;
    for (uint64_t block = 0; block < GetLayout().GetBlockCount() && status_;) {
      const Result<BlockList> page = co_await ListChanges(*last_seq, block);
      if (!page) co_return std::unexpected(page.error());
      const std::vector<std::vector<BlockRange>> batches =
          SplitRanges(ClipRanges(page->ranges, GetLayout().GetBlockCount()), kMaxReadBlocks);
      const IndexedTask restore = [&](size_t index) { return RestoreBatch(batches[index]); };
      co_await RunConcurrently(loop_, batches.size(), kMaxConcurrentRestores, restore);
      restored_count += CountBlocks(page->ranges);
      block = page->end_block;
    }
    const Status written = co_await WaitUntilIdle();
    if (!written) co_return std::unexpected(written.error());
    co_return restored_count* kBlockSize;
  }

 private:
  DirectWriterOptions MakeOptions(const VolumeLayout& layout,
                                  const OwnershipRecord* decided_record) {
    DirectWriterOptions options{{.layout = layout,
                                 .owner_name = kRollbackOwnerName,
                                 .expects_writes = decided_record != nullptr,
                                 .rollback_id = rollback_.id,
                                 .ignores_ancestors = true,
                                 .on_attached = [this] { FinishRequest(Status()); },
                                 .on_stopped = [this](Error error) { Fail(std::move(error)); }}};
    if (decided_record == nullptr) return options;
    options.check_precondition = [decided = *decided_record](const VolumeLayout& current,
                                                             const OwnershipRecord& record) {
      if (record.epoch <= decided.epoch || record.GetVersion() == decided.GetVersion())
        return Status();
      return Status(MakeError(ErrorCode::kConflict,
                              "cannot roll back volume {}: another client has used it since this "
                              "command began",
                              current.name));
    };
    return options;
  }

  void Fail(Error error) {
    if (status_) status_ = std::unexpected(std::move(error));
    changed_.NotifyAll();
  }
  void FinishRequest(Status status) {
    --pending_count_;
    progress_time_ = loop_.GetTime();
    if (!status) Fail(std::move(status.error()));
    changed_.NotifyAll();
  }

  Task<Status> HandleReadFailure(SnapshotSource::Failure failure) {
    source_.SetMembers(GetLayout().members);
    if (failure.elapsed >= kRollbackStallTimeout) Fail(std::move(failure.error));
    co_return status_;
  }

  // Returns a seq that no entry of an earlier client exceeds.
  Task<Result<uint64_t>> FetchLastSeq() {
    const TimePoint deadline = loop_.GetTime() + kRollbackStallTimeout;
    for (; status_ && loop_.GetTime() < deadline; co_await Sleep(loop_, kRollbackRetryDelay / 10)) {
      const QuorumSample sample = co_await SampleQuorum(cluster_.stores, GetLayout());
      if (sample.barrier_seq) co_return *sample.barrier_seq;
    }
    Fail({ErrorCode::kTimeout, fmt::format("volume {} has no quorum", GetLayout().name)});
    co_return std::unexpected(status_.error());
  }

  Task<Result<BlockList>> ListChanges(uint64_t last_seq, uint64_t first_block) {
    const TimePoint deadline = loop_.GetTime() + kRollbackStallTimeout;
    for (; status_; ++list_member_index_) {
      const std::vector<Member>& members = GetLayout().members;
      const Member member = members[list_member_index_ % members.size()];
      const ListSnapshotChangesRequest request{.replica_id = member.replica_id,
                                               .snapshot_id = rollback_.snapshot_id,
                                               .end_seq = last_seq + 1,
                                               .first_block = first_block};
      Result<ListBlocksReply> reply =
          co_await cluster_.stores.Call(member.store, request, kMutationTimeout);
      if (reply && IsValidBlockList(reply->blocks, first_block, kMaxVolumeBlocks))
        co_return std::move(reply->blocks);
      if (loop_.GetTime() >= deadline)
        Fail({ErrorCode::kUnavailable, reply ? "malformed list" : reply.error().message});
      co_await Sleep(loop_, kRollbackRetryDelay);
    }
    co_return std::unexpected(status_.error());
  }

  Task<> RestoreBatch(std::vector<BlockRange> ranges) {
    if (!status_) co_return;
    const Result<BlockData> data = co_await source_.ReadBlocks(ranges, ReadPriority::kForeground);
    if (!data) Fail(data.error());
    if (!status_) co_return;
    const std::vector<BlockRun> runs = SplitIntoRuns(ranges, *data);
    const auto on_written = std::bind_front(&RollbackSession::FinishRequest, this);
    pending_count_ += runs.size();
    progress_time_ = loop_.GetTime();
    for (const BlockRun& run : runs) {
      const uint64_t offset = run.blocks.first * kBlockSize;
      run.data.empty() ? writer_->WriteZeroes(offset, run.blocks.count * kBlockSize, on_written)
                       : writer_->Write(offset, run.data, on_written);
    }
    std::ignore = co_await WaitUntilIdle(runs.size() * (kMaxConcurrentRestores - 1));
  }

  ClusterAccess cluster_;
  EventLoop& loop_ = cluster_.stores.GetLoop();
  const Rollback rollback_;
  Status status_;
  uint64_t pending_count_ = 1;  // The attach is the first.
  TimePoint progress_time_ = loop_.GetTime();
  size_t list_member_index_ = 0;
  Condition changed_{loop_};
  SnapshotSource source_;
  std::unique_ptr<Writer> writer_;
};

Status CheckCanRollBack(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  std::string obstacle;
  if (volume.ownership.HasHolders()) {
    obstacle = fmt::format("is attached by {}; stop that client first",
                           DescribeOwner(volume).value_or("a VM"));
  } else if (layout.settings.handover) {
    obstacle = "has an open handover to " + layout.settings.handover->destination_name;
  } else if (layout.settings.is_read_only || layout.settings.is_importing) {
    obstacle = layout.settings.is_importing ? "is being imported" : "is read-only";
  } else if (layout.settings.snapshots.requested_id != 0) {
    obstacle = "has a snapshot that is being created";
  } else {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "cannot roll back volume {}: it {}", layout.name,
                   obstacle);
}

// Only an import requests a snapshot during a rollback, and it cannot confirm it afterwards.
void EndRollback(VolumeSettings& settings) {
  settings.rollback.reset();
  const SnapshotRecord* requested = settings.snapshots.FindById(settings.snapshots.requested_id);
  if (requested != nullptr && requested->source_id != 0) settings.snapshots.Remove(requested->id);
}

// Ends `rollback` without a write. It does nothing if the volume has another one, or none.
Task<Status> CancelRollback(ClusterAccess cluster, std::string name, Rollback rollback) {
  const SettingsEditor cancel = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    if (settings.rollback == rollback) EndRollback(settings);
    return Status();
  };
  const Result<VolumeLayout> layout = co_await UpdateSettingsIfChanged(cluster, name, cancel);
  co_return layout ? Status() : std::unexpected(layout.error());
}

// Every write of `session` is acknowledged before the volume admits a client again.
Task<Result<uint64_t>> CompleteRollback(ClusterAccess cluster, RollbackSession& session,
                                        Rollback rollback) {
  const Result<uint64_t> size_bytes = co_await session.RestoreChangedBlocks();
  if (!size_bytes) co_return size_bytes;
  const std::string name = session.GetLayout().name;
  const SettingsEditor finish = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    if (settings.rollback && settings.rollback != rollback)
      return Status(
          MakeError(ErrorCode::kConflict, "another rollback of volume {} has begun", name));
    if (settings.rollback) EndRollback(settings);
    return Status();
  };
  const Result<VolumeLayout> finished =
      co_await UpdateSettingsIfChanged(SkipRequesterCheck(cluster), name, finish);
  if (!finished) co_return std::unexpected(finished.error());
  co_return size_bytes;
}

std::unexpected<Error> MakeUnfinishedError(const Error& cause, const std::string& name) {
  return MakeError(cause.code,
                   "{}; if `walbd volume info {}` shows the rollback, the volume admits no "
                   "client until a controller or this command has finished it",
                   cause.message, name);
}

// Returns the earliest state that a command has seen. The replicas of `first` may have answered
// long after its record was read, or not at all. Another rollback may then have run in between.
Result<VolumeStatus> SelectDecidedState(const VolumeStatus& first, const VolumeStatus& current) {
  if (HasQuorum(first, CanVote) && FindMemberWithUnrecordedLayout(first) == nullptr) return first;
  if (first.record.layout.generation == current.record.layout.generation) return current;
  return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                   current.record.layout.name);
}

Task<Result<VolumeInspection>> WaitUntilReleased(ClusterAccess cluster, std::string name) {
  const Status waited = co_await WaitForReturningClient(cluster, name);
  if (!waited) co_return std::unexpected(waited.error());
  EventLoop& loop = cluster.stores.GetLoop();
  for (const TimePoint deadline = loop.GetTime() + kRollbackDetachTimeout;;) {
    Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
    if (!inspection) co_return inspection;
    const std::optional<std::string> owner = DescribeOwner(inspection->status);
    if (!owner) co_return inspection;
    if (loop.GetTime() >= deadline) {
      co_return MakeError(
          ErrorCode::kConflict,
          "cannot roll back volume {}: it is attached by {}; stop that client first", name, *owner);
    }
    co_await Sleep(loop, kRollbackRetryDelay);
  }
}

}  // namespace

Task<Result<VolumeLayout>> BeginRollback(ClusterAccess cluster, RollbackStart start) {
  const auto check_volume = [&start](const VolumeStatus& volume, VolumeSettings& settings,
                                     bool is_expected_rollback) -> Status {
    if (is_expected_rollback && volume.record.layout.volume_id == start.volume_id &&
        settings.snapshots.HasId(start.snapshot_id)) {
      return start.prepare(volume, settings);
    }
    return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                     start.volume_name);
  };
  Rollback reservation;
  const SettingsEditor reserve = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    const bool is_own = !settings.rollback || settings.rollback->id == start.id;
    Status allowed = check_volume(volume, settings, is_own);
    if (!allowed) return allowed;
    // An interrupted rollback that has begun to write must never be canceled.
    if (!settings.rollback || !settings.rollback->IsConfirmed())
      settings.rollback = Rollback{start.id, 0, volume.record.layout.generation + 1};
    reservation = *settings.rollback;
    return allowed;
  };
  std::optional<Rollback> confirmed;
  const SettingsEditor confirm = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    if (confirmed && settings.rollback == confirmed) return Status();
    Status allowed = check_volume(volume, settings, settings.rollback == reservation);
    if (allowed) {
      settings.rollback = confirmed =
          Rollback{start.id, start.snapshot_id, volume.record.layout.generation + 1};
    }
    return allowed;
  };
  Result<VolumeLayout> layout = co_await UpdateSettings(cluster, start.volume_name, reserve);
  if (layout) {
    const Status is_last_client = co_await start.confirm_session(*layout);
    if (!is_last_client) layout = std::unexpected(is_last_client.error());
  }
  if (layout) layout = co_await UpdateSettings(cluster, start.volume_name, confirm);
  if (layout || reservation.id == 0) co_return layout;
  Status canceled;
  if (!reservation.IsConfirmed())
    canceled = co_await CancelRollback(SkipRequesterCheck(cluster), start.volume_name, reservation);
  if (canceled && !confirmed) co_return layout;
  co_return MakeUnfinishedError(layout.error(), start.volume_name);
}

Task<Result<uint64_t>> RollBackVolume(ClusterAccess cluster, std::string name,
                                      std::string snapshot_name) {
  const Result<VolumeInspection> first = co_await InspectVolume(cluster, name);
  if (!first) co_return std::unexpected(first.error());
  const Result<VolumeInspection> inspection = co_await WaitUntilReleased(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeLayout& layout = inspection->status.record.layout;
  const Result<SnapshotRecord> snapshot = FindSnapshot(layout, snapshot_name);
  if (!snapshot) co_return std::unexpected(snapshot.error());
  const Result<VolumeStatus> decided = SelectDecidedState(first->status, inspection->status);
  if (!decided) co_return std::unexpected(decided.error());
  Status status = CheckCanRollBack(inspection->status);
  if (status) status = co_await CheckSnapshotIsReadable(cluster, name, *snapshot);
  if (status) status = co_await ConfirmRequester(cluster);
  if (!status) co_return std::unexpected(status.error());
  const Rollback rollback{layout.settings.rollback ? layout.settings.rollback->id
                                                   : GenerateId(cluster.stores.GetLoop()),
                          snapshot->id};
  // The attach comes first, so that a client that wins a race with it keeps the volume.
  RollbackSession session(cluster, layout, rollback, &decided->ownership);
  status = co_await session.WaitUntilIdle();
  if (!status) co_return std::unexpected(status.error());
  const RollbackStart start{
      .volume_name = name,
      .volume_id = layout.volume_id,
      .id = rollback.id,
      .snapshot_id = rollback.snapshot_id,
      .prepare = [](const VolumeStatus& volume,
                    VolumeSettings& /*settings*/) { return CheckCanRollBack(volume); },
      .confirm_session = std::bind_front(&RollbackSession::ConfirmUnder, &session)};
  const Result<VolumeLayout> begun = co_await BeginRollback(cluster, start);
  if (!begun) co_return std::unexpected(begun.error());
  session.UpdateLayout(*begun);
  const Result<uint64_t> size_bytes =
      co_await CompleteRollback(cluster, session, begun->settings.rollback.value_or(rollback));
  if (size_bytes) co_return size_bytes;
  co_return MakeUnfinishedError(size_bytes.error(), name);
}

Task<Status> ResumeRollback(ClusterAccess cluster, VolumeLayout layout) {
  const Rollback rollback = layout.settings.rollback.value_or(Rollback());
  WALBD_CHECK(rollback.id != 0);
  // A restore of etcd may have brought back a rollback that has ended.
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, layout.name);
  if (!inspection) co_return std::unexpected(inspection.error());
  layout = inspection->status.record.layout;
  if (layout.settings.rollback != rollback) co_return Status();
  if (!rollback.IsConfirmed()) {
    // A running command waits for an unreachable member between its two records.
    const std::string owner_name = inspection->status.owner_name.value_or("");
    if (owner_name == kRollbackOwnerName || owner_name == kImportOwnerName) {
      co_return MakeError(ErrorCode::kConflict, "volume {} is attached by {}", layout.name,
                          owner_name);
    }
    co_return co_await CancelRollback(cluster, layout.name, rollback);
  }
  RollbackSession session(cluster, layout, rollback, /*decided_record=*/nullptr);
  const Status attached = co_await session.WaitUntilIdle();
  if (!attached) co_return attached;
  // A quorum has promised under this layout, so no client has attached under a later one.
  if (session.GetLayout().settings.rollback != rollback) co_return Status();
  const Result<uint64_t> size_bytes = co_await CompleteRollback(cluster, session, rollback);
  co_return size_bytes ? Status() : std::unexpected(size_bytes.error());
}

Task<Status> AbandonRollback(ClusterAccess cluster, std::string name) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const Rollback rollback = inspection->status.record.layout.settings.rollback.value_or(Rollback());
  co_return co_await CancelRollback(cluster, name, rollback);
}

}  // namespace walbd
