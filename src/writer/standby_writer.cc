#include "writer/standby_writer.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "protocol/recovery_epoch.h"
#include "writer/block_merger.h"
#include "writer/direct_writer.h"
#include "writer/ownership_policy.h"
#include "writer/qcow2_activation.h"
#include "writer/quorum_reader.h"

namespace walbd {
namespace {

// No replica pushes layouts or records to a session without a claim.
constexpr Duration kPollInterval = 1s;
constexpr Backoff kWaitingWritePollBackoff(2ms, 100ms);
// A source whose gateway runs has a session again sooner, also after a registration displaced it.
constexpr Duration kSourceAbsenceTimeout = 2s;
constexpr Duration kProbePollInterval = 5ms;
constexpr uint64_t kMaxFlashImageSize = 256 * kMiB;
constexpr uint64_t kMinRewritePartSize = 64 * kKiB;

bool HasSameBytes(const BufferList& buffers, ByteSpan bytes) {
  for (const Buffer& buffer : buffers) {
    if (buffer.size() > bytes.size() ||
        !std::ranges::equal(buffer.span(), bytes.first(buffer.size()))) {
      return false;
    }
    bytes = bytes.subspan(buffer.size());
  }
  return bytes.empty();
}

// A recovery skips generations and keeps at most one member. `catalog rebuild` does only the first.
bool FollowsForcedRecovery(const VolumeLayout& layout, const VolumeLayout& previous) {
  const auto is_kept = [&](const Member& member) {
    return layout.FindMember(member.replica_id) != nullptr;
  };
  return HasRecoveryGenerationJump(previous.generation, layout.generation) ||
         (layout.generation >= previous.generation + kGenerationGap &&
          std::ranges::count_if(previous.members, is_kept) <= 1);
}

class StandbyWriter final : public Writer {
 public:
  StandbyWriter(StoreClient& client, WriterOptions options)
      : client_(client),
        loop_(client.GetLoop()),
        options_(std::move(options)),
        handover_(options_.layout.settings.handover),
        attached_timer_(loop_, [this] { std::exchange(options_.on_attached, nullptr)(); }),
        update_timer_(loop_, [this] { Update(); }) {
    loop_.CountEvent("writer.standby");
    standby_tasks_.Spawn(PollReplicas());
  }

  const VolumeLayout& GetLayout() const override { return options_.layout; }
  uint64_t GetSize() const override { return options_.layout.size_bytes; }

  bool PollSize(TimePoint time) override {
    if (IsOwner() || size_sample_time_ >= time) return true;
    if (size_task_.GetTaskCount() == 0) size_task_.Spawn(SampleSize());
    return false;
  }

  void UpdateLayout(const VolumeLayout& layout) override {
    if (!layout.Supersedes(options_.layout)) return;
    has_seen_recovery_ |= FollowsForcedRecovery(layout, options_.layout);
    options_.layout = layout;
    if (writer_) writer_->UpdateLayout(layout);
    if (release_writer_) release_writer_->UpdateLayout(layout);
    update_timer_.Defer();
    if (options_.on_layout_changed) options_.on_layout_changed();
  }

  // Defers Close, because the caller may be a callback of `writer_`, which Close destroys.
  void EndAttachment(Callback<> done) override {
    attached_timer_.Stop();
    options_.on_attached = nullptr;
    options_.on_stopped = nullptr;
    on_released_ = std::move(done);
    update_timer_.Defer();
  }

  uint64_t GetLastWriterSessionId() const override {
    return IsOwner() ? writer_->GetLastWriterSessionId() : ownership_.last_writer_session_id;
  }

  Status CheckWritesAllowed() override {
    if (IsOwner()) return writer_->CheckWritesAllowed();
    if (!is_standby_ || ownership_.epoch == 0) return {};
    WriterOptions options =
        DeriveOptions(options_, AttachMode::kClient, AttachPurpose::kRegisterDestination);
    options.is_read_only = false;
    const Result<OwnershipDecision> decision = DecideOwnership(options, {}, {.record = ownership_});
    return decision ? Status() : std::unexpected(decision.error());
  }

  void AllowWrites() override {
    options_.is_read_only = false;
    if (writer_) writer_->AllowWrites();
  }

  void ReportMigrationStep(MigrationStep step) override {
    if (IsOwner()) writer_->ReportMigrationStep(step);
  }

  std::string DescribeState() const override {
    if (IsOwner()) return writer_->DescribeState();
    if (is_standby_ && options_.has_waiting_write) return DescribeWaitingWrite();
    return fmt::format("{}: {}", is_standby_ ? "standby for a handover" : "taking the volume over",
                       writer_ ? writer_->DescribeState() : "reading beside the owner");
  }

  uint64_t CountLaggingEntries() const override {
    return IsOwner() ? writer_->CountLaggingEntries() : 0;
  }

  void ReportActivity(const VolumeActivity& activity) override {
    if (IsOwner()) writer_->ReportActivity(activity);
  }

  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override {
    if (IsOwner()) return writer_->Read(offset, size, std::move(done));
    const uint64_t read_id = next_read_id_++;
    reads_.emplace(read_id, PendingRead{offset, size, std::move(done)});
    StartRead(read_id);
  }

  void Write(uint64_t offset, Buffer data, Callback<Status> done) override {
    if (IsOwner()) return writer_->Write(offset, std::move(data), std::move(done));
    if (queued_writes_.empty() && IsQcow2ActivationWrite(offset, data.span())) {
      options_.source_inactive_seq = header_read_seq_;
    }
    if (is_standby_ && MayBeImageRewrite(data.size()) &&
        options_.switchover_rule == SwitchoverRule::kRequired) {
      return QueueWholeVolumeWrite(offset, std::move(data), std::move(done));
    }
    QueueWrite([this, offset, data = std::move(data), done = std::move(done)]() mutable {
      writer_->Write(offset, std::move(data), std::move(done));
    });
  }

  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override {
    if (IsOwner()) return writer_->WriteZeroes(offset, size, std::move(done));
    QueueWrite([this, offset, size, done = std::move(done)]() mutable {
      writer_->WriteZeroes(offset, size, std::move(done));
    });
  }

  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override {
    if (IsOwner()) return writer_->GetAllocation(offset, size, std::move(done));
    loop_.CountEvent("writer.local_allocation_reply");
    allocation_tasks_.Spawn(ReportAllocated(size, std::move(done)));
  }

 private:
  struct PendingRead {
    uint64_t offset = 0;
    uint64_t size = 0;
    Callback<Result<BufferList>> done;
  };

  struct RewritePart {
    Callback<Status> done;
    bool is_unchanged = false;  // A read has returned the bytes of the write.
  };

  bool IsOwner() const { return !is_standby_ && is_writer_attached_; }
  bool HasHandoverEnded() const { return options_.layout.settings.handover != handover_; }

  std::string DescribeWaitingWrite() const {
    return fmt::format(
        "the destination's first write waits, because the source has reported no switchover; if "
        "the migration has completed, stop the source's VM or run `walbd volume takeover {} --to "
        "{}`",
        options_.layout.name, options_.owner_name);
  }

  // It is always correct to report no hole.
  Task<> ReportAllocated(uint64_t size, Callback<std::vector<AllocationExtent>> done) {
    co_await Sleep(loop_, Duration::zero());
    done({{.size = size, .is_hole = false}});
  }

  Task<> PollReplicas() {
    for (Backoff backoff = kWaitingWritePollBackoff;;) {
      const QuorumSample sample = co_await SampleQuorum(client_, options_.layout);
      ApplySample(sample);
      if (sample.newer_layout && sample.newer_layout->size_bytes >= GetSize()) continue;
      if (!sample.ownership && resize_check_task_.GetTaskCount() == 0) {
        resize_check_task_.Spawn(CheckForUndoneResize());
      }
      const bool is_urgent = options_.has_waiting_write && sample.ownership;
      co_await Sleep(loop_, is_urgent ? backoff.TakeDelay() : kPollInterval);
      if (!sample.ownership && options_.on_layout_doubtful) options_.on_layout_doubtful();
    }
  }

  Task<> CheckForUndoneResize() {
    const uint64_t generation = options_.layout.generation;
    const bool is_undone = co_await IsResizeUndone(client_, options_.layout);
    if (!is_undone || generation != options_.layout.generation) co_return;
    is_resize_undone_ = true;
    update_timer_.Defer();
  }

  Task<> SampleSize() {
    const TimePoint start_time = loop_.GetTime();
    const QuorumSample sample = co_await SampleQuorum(client_, options_.layout);
    if (sample.newer_layout) {
      UpdateLayout(*sample.newer_layout);
    } else if (sample.ownership) {
      size_sample_time_ = start_time;
    } else {
      co_await Sleep(loop_, kPollInterval);
    }
  }

  void RestartPolling() {
    has_sample_ = false;
    standby_tasks_.CancelAll();
    standby_tasks_.Spawn(PollReplicas());
  }

  // Returns false if the session may not read.
  bool ApplySample(const QuorumSample& sample) {
    if (sample.newer_layout) UpdateLayout(*sample.newer_layout);
    if (!sample.ownership) return false;
    ownership_.KeepNewer(*sample.ownership);
    has_sample_ = true;
    if (queued_writes_.empty() && !options_.vm) idle_position_ = sample.idle_position;
    if (sample.has_client_session) {
      source_absence_time_.reset();
    } else if (!source_absence_time_) {
      source_absence_time_ = loop_.GetTime();
    }
    update_timer_.Defer();
    if (!first_writer_session_id_ && ownership_.epoch != 0) {
      first_writer_session_id_ = ownership_.last_writer_session_id;
    }
    return DecideRegistration().has_value();
  }

  // A standby has no claim that would keep a writer from a read-only session's volume.
  Status CheckNoNewWriter(uint64_t last_writer_session_id) const {
    if (!options_.is_read_only ||
        first_writer_session_id_.value_or(last_writer_session_id) == last_writer_session_id) {
      return {};
    }
    return MakeError(ErrorCode::kConflict,
                     "a writer has attached volume {} beside this read-only session",
                     options_.layout.name);
  }

  // Returns the record that a registration would write, or why the session may not stay.
  Result<OwnershipRecord> DecideRegistration() {
    if (ownership_.epoch == 0) return ownership_;
    if (Status unchanged = CheckNoNewWriter(ownership_.last_writer_session_id); !unchanged) {
      return std::unexpected(std::move(unchanged.error()));
    }
    WriterOptions options =
        DeriveOptions(options_, AttachMode::kClient, AttachPurpose::kRegisterDestination);
    const Result<OwnershipDecision> decision = DecideOwnership(options, {}, {.record = ownership_});
    if (!decision) return std::unexpected(decision.error());
    return decision->state.record.value_or(OwnershipRecord());
  }

  // Acts on a change of the layout or the record. May destroy this object.
  void Update() {
    if (on_released_) {
      Close();
      release_writer_ =
          CreateReleaseWriter(client_, options_, std::exchange(on_released_, nullptr));
      return;
    }
    // The recovery may have lost the VM's registration, and writes that its guest has seen.
    if (has_seen_recovery_ && options_.vm && !IsOwner()) {
      return Stop({ErrorCode::kConflict, fmt::format("volume {} was recovered to an earlier state",
                                                     options_.layout.name)});
    }
    // Clients may have requests beyond the members' size, so only a new session can use their
    // layout.
    if (is_resize_undone_ && is_standby_) {
      return Stop(
          {ErrorCode::kConflict,
           fmt::format("the resize of volume {} to {} bytes was undone, as by a restore of etcd",
                       options_.layout.name, GetSize())});
    }
    if (HasHandoverEnded() && !IsOwner() && !IsBesideReadOnlyVm()) return LeaveStandby();
    if (!is_standby_ || !has_sample_ || is_registering_) return;
    const Result<OwnershipRecord> record = DecideRegistration();
    if (!record) return Stop(record.error());
    if (options_.has_waiting_write && StopIfWriteWasAbandoned()) return;
    if (IsRecordedVm(options_, *record)) {
      is_vm_recorded_ = true;
      LeaveStandby(/*takes_volume=*/false);
    } else if (!options_.vm && record->HasCompletedHandover(options_.layout.settings)) {
      // No source is left to displace, so the claims decide between the gateway's sessions.
      LeaveStandby(/*takes_volume=*/false);
    } else if (options_.has_waiting_write && (!record->attachment || IsSourceStopped())) {
      LeaveStandby();
    } else if (options_.vm && record->destination != ownership_.destination) {
      if (options_.has_waiting_write && is_vm_recorded_ && MaySourceBeDisconnected()) return;
      loop_.CountEvent("writer.destination_registered");
      CreateWriter(AttachMode::kClient, AttachPurpose::kRegisterDestination);
    } else {
      is_vm_recorded_ = options_.vm && record->destination;
      ReportAttached();
      if (record->destination && record->destination->idle_seq != 0) CompleteUnchangedWrite();
    }
  }

  // Whether read-only VMs use this session, and others may still own the volume through the
  // source's gateway. One sample without a client may have fallen between two of their epochs.
  bool IsBesideReadOnlyVm() const {
    return is_standby_ && options_.serves_read_only_vms && ownership_.has_had_read_only_vm &&
           (!source_absence_time_ || loop_.GetTime() < *source_absence_time_ + kPollInterval);
  }

  // Whether `switchover_rule` lets a write take the volume from the source's VM.
  bool IsSourceStopped() const {
    const HandoverDestination destination = ownership_.destination.value_or(HandoverDestination());
    return destination.has_switchover_report ||
           (MaySourceBeDisconnected() && destination.idle_seq == 0 &&
            loop_.GetTime() >=
                source_absence_time_.value_or(loop_.GetTime()) + kSourceAbsenceTimeout);
  }

  bool MaySourceBeDisconnected() const {
    return options_.switchover_rule == SwitchoverRule::kRequiredIfConnected && source_absence_time_;
  }

  void ReportAttached() {
    if (options_.on_attached) attached_timer_.Defer();
  }

  void StartRead(uint64_t read_id) {
    const PendingRead& read = reads_.at(read_id);
    if (is_writer_attached_) {
      const std::optional<uint64_t> header_seq =
          read.offset == 0 ? writer_->GetCommitSeq() : std::nullopt;
      writer_->Read(read.offset, read.size, [this, read_id, header_seq](Result<BufferList> data) {
        if (header_seq) header_read_seq_ = header_seq;
        CompleteRead(read_id, std::move(data));
      });
    } else if (!writer_ && is_standby_) {
      read_tasks_.Spawn(ReadBesideOwner(read_id, read.offset, read.size));
    }
  }

  void RestartReads() {
    read_tasks_.CancelAll();
    for (const auto& [read_id, read] : reads_) StartRead(read_id);
  }

  // Every attempt starts after the read has arrived, so the first answer is a correct one.
  void CompleteRead(uint64_t read_id, Result<BufferList> data) {
    read_backoff_.Reset();
    if (auto read = reads_.extract(read_id)) read.mapped().done(std::move(data));
  }

  // Ends when the read is complete or a writer exists, which then serves it or restarts it.
  Task<> ReadBesideOwner(uint64_t read_id, uint64_t offset, uint64_t size) {
    TimePoint damage_deadline = TimePoint::max();
    while (!writer_) {
      const QuorumSample sample = co_await SampleQuorum(client_, options_.layout);
      if (ApplySample(sample) && sample.barrier_seq) {
        Result<Buffer> data = co_await ReadAfterBarrier(client_, sample, offset, size);
        // A writer may have attached since the sample.
        if (options_.is_read_only) {
          const QuorumSample next_sample = co_await SampleQuorum(client_, options_.layout);
          if (!ApplySample(next_sample)) continue;
        }
        const bool is_damaged = !data && data.error().code == ErrorCode::kCorruption;
        if (is_damaged) {
          damage_deadline = std::min(damage_deadline, loop_.GetTime() + kDamageRetryPeriod);
        }
        if (data || (is_damaged && loop_.GetTime() >= damage_deadline)) {
          loop_.CountEvent("writer.read_beside_owner");
          if (offset == 0) header_read_seq_ = sample.barrier_seq;
          CompleteRead(read_id, data ? Result<BufferList>(BufferList{std::move(*data)})
                                     : std::unexpected(std::move(data.error())));
          co_return;
        }
      }
      co_await Sleep(loop_, read_backoff_.TakeDelay());
      if (!sample.barrier_seq && !sample.newer_layout && !writer_ && is_standby_) {
        loop_.CountEvent("writer.standby_maintenance");
        CreateWriter(AttachMode::kMaintenance);
      }
    }
  }

  // It may run inside a callback of the maintenance writer, which LeaveStandby destroys.
  void QueueWrite(Callback<> submit) {
    queued_writes_.push_back(std::move(submit));
    if (is_standby_) takeover_timer_.Defer();
  }

  // Whether a write may be a part of a write of a whole image. QEMU and a gateway without free
  // memory split that by size. qcow2 writes its extents concurrently, at any offsets.
  bool MayBeImageRewrite(uint64_t size) const {
    return GetSize() <= kMaxFlashImageSize && queued_writes_.size() == rewrite_parts_.size() &&
           (has_rewrite_started_ || size >= std::min(kMinRewritePartSize, GetSize()));
  }

  // A pflash device rewrites its image when a migrated VM starts, with QEMU's monitor blocked. If
  // `data` equals the volume's content, the write is equivalent to a read and needs no takeover.
  // It is recorded as a waiting write first, so that a later write of the source fences the VM.
  void QueueWholeVolumeWrite(uint64_t offset, Buffer data, Callback<Status> done) {
    has_rewrite_started_ = true;
    const auto part = std::make_shared<RewritePart>(std::move(done));
    rewrite_parts_.push_back(part);
    QueueWrite([this, offset, data, part] { writer_->Write(offset, data, std::move(part->done)); });
    Read(offset, data.size(), [this, offset, data, part](Result<BufferList> content) {
      if (offset == 0) header_read_seq_.reset();  // QEMU has not seen the result of this read.
      if (!is_standby_) return;
      part->is_unchanged = content && HasSameBytes(*content, data.span());
      update_timer_.Defer();
    });
  }

  // Only the first queued write may complete, because an earlier write may overlap a later one.
  void CompleteUnchangedWrite() {
    if (rewrite_parts_.empty() || !rewrite_parts_.front()->is_unchanged) return;
    Callback<Status> done = std::move(rewrite_parts_.front()->done);
    rewrite_parts_.pop_front();
    queued_writes_.pop_front();
    if (queued_writes_.empty()) {
      takeover_timer_.Stop();
      options_.has_waiting_write = false;
    } else {
      update_timer_.Defer();
    }
    done(Status());
  }

  void OnWriteQueued() {
    if (options_.switchover_rule == SwitchoverRule::kNone) return LeaveStandby();
    if (!std::exchange(options_.has_waiting_write, true)) RestartPolling();
  }

  // Whether the queued writes needed the handover, which has ended.
  bool HasExpiredWrites() const {
    return HasHandoverEnded() && !is_ordinary_client_ && !is_vm_recorded_ &&
           !queued_writes_.empty();
  }

  void LeaveStandby(bool takes_volume = true) {
    takeover_timer_.Stop();
    if (HasExpiredWrites()) {
      if (idle_position_) return StartExpiryCheck();
      loop_.CountEvent("writer.handover_ended_before_write");
      Stop({ErrorCode::kConflict,
            fmt::format("the handover of volume {} has ended", options_.layout.name)});
      return;
    }
    if (StopIfWriteWasAbandoned() || !std::exchange(is_standby_, false)) return;
    standby_tasks_.CancelAll();
    read_tasks_.CancelAll();
    is_ordinary_client_ = !takes_volume || HasHandoverEnded();
    loop_.CountEvent(is_ordinary_client_ ? "writer.attach_after_handover" : "writer.takeover");
    CreateWriter(is_ordinary_client_ ? AttachMode::kClient : AttachMode::kForced);
  }

  void StartExpiryCheck() {
    if (expiry_task_.GetTaskCount() > 0) return;
    is_standby_ = true;
    probe_timer_.Stop();
    DestroyWriter();
    expiry_task_.Spawn(CheckExpiredWrites(*idle_position_));
  }

  // If nothing has been written since before the queued writes arrived, they are equivalent to
  // writes that arrive now, after the handover. The end of the handover may have started an epoch.
  Task<> CheckExpiredWrites(LogPosition earlier) {
    QuorumSample sample;
    for (Backoff backoff = kWaitingWritePollBackoff; !sample.ownership;) {
      co_await Sleep(loop_, backoff.TakeDelay());
      sample = co_await SampleQuorum(client_, options_.layout);
      if (sample.newer_layout) UpdateLayout(*sample.newer_layout);
    }
    const std::optional<LogPosition> position = sample.idle_position;
    is_ordinary_client_ =
        position && position->seq == earlier.seq + (position->epoch == earlier.epoch ? 0 : 1);
    idle_position_.reset();
    update_timer_.Defer();
  }

  bool StopIfWriteWasAbandoned() {
    if (!options_.has_abandoned_request || !options_.has_abandoned_request()) return false;
    Stop({ErrorCode::kConflict, "a client closed its connection before the handover was complete"});
    return true;
  }

  void CreateWriter(AttachMode mode, AttachPurpose purpose = AttachPurpose::kServe) {
    DestroyWriter();
    is_registering_ = purpose == AttachPurpose::kRegisterDestination;
    WriterOptions options = DeriveOptions(options_, mode, purpose);
    options.ignores_minority_claims = true;
    if (mode == AttachMode::kForced && ownership_.destination &&
        ownership_.destination->has_switchover_report) {
      options.switchover_rule = SwitchoverRule::kRequired;  // The sample may be outdated.
    }
    options.on_attached = [this] { OnWriterAttached(); };
    options.on_stopped = [this](Error error) { OnWriterStopped(std::move(error)); };
    options.on_layout_changed = [this] { UpdateLayout(VolumeLayout(writer_->GetLayout())); };
    if (!is_standby_)
      options.on_attachment_recorded = std::exchange(options_.on_attachment_recorded, nullptr);
    writer_ = CreateDirectWriter(client_, std::move(options));
  }

  void DestroyWriter() {
    writer_.reset();
    admission_task_.CancelAll();
    probe_timer_.Stop();
    is_writer_attached_ = false;
    is_registering_ = false;
  }

  void OnWriterAttached() {
    if (is_registering_) {
      DestroyWriter();
      ownership_ = {};
      source_absence_time_.reset();
      RestartPolling();
      return RestartReads();
    }
    if (Status unchanged = CheckNoNewWriter(writer_->GetLastWriterSessionId()); !unchanged) {
      return Stop(std::move(unchanged.error()));
    }
    if (!is_standby_ && HasExpiredWrites()) return LeaveStandby();
    if (!is_standby_ && options_.start_client_probes) options_.start_client_probes();
    if (is_standby_ && ownership_.epoch == 0) return admission_task_.Spawn(ConfirmAdmission());
    FinishAttach();
  }

  // The two new replicas of a forced recovery are a quorum without a record until an attach, and a
  // maintenance writer refuses no client.
  Task<> ConfirmAdmission() {
    for (Backoff backoff = kWaitingWritePollBackoff;;) {
      const QuorumSample sample = co_await SampleQuorum(client_, options_.layout);
      if (ApplySample(sample)) break;
      co_await Sleep(loop_, backoff.TakeDelay());
    }
    probe_timer_.Defer();
  }

  void FinishAttach() {
    if (!is_standby_ && options_.poll_client_probes && !options_.poll_client_probes()) {
      return probe_timer_.Start(kProbePollInterval);
    }
    if (StopIfWriteWasAbandoned()) return;
    is_writer_attached_ = true;
    RestartReads();
    if (is_standby_) return;
    ReportAttached();
    if (!is_ordinary_client_) spdlog::info("volume {}: taken by handover", options_.layout.name);
    for (Callback<>& submit : std::exchange(queued_writes_, {})) submit();
  }

  void OnWriterStopped(Error error) {
    if (!is_standby_ || is_registering_ || error.code == ErrorCode::kPermissionDenied) {
      return Stop(std::move(error));
    }
    DestroyWriter();
    RestartReads();
  }

  void Close() {
    is_standby_ = false;
    DestroyWriter();
    queued_writes_.clear();
    rewrite_parts_.clear();
    for (Timer* timer : {&attached_timer_, &takeover_timer_, &probe_timer_}) timer->Stop();
    for (TaskGroup* tasks : {&standby_tasks_, &read_tasks_, &allocation_tasks_, &size_task_,
                             &expiry_task_, &resize_check_task_}) {
      tasks->CancelAll();
    }
  }

  // May destroy this object.
  void Stop(Error error) {
    Close();
    if (options_.on_stopped) std::exchange(options_.on_stopped, nullptr)(std::move(error));
  }

  StoreClient& client_;
  EventLoop& loop_;
  WriterOptions options_;
  const std::optional<Handover> handover_;  // That the session started under.
  bool is_standby_ = true;
  bool is_ordinary_client_ = false;  // The session left standby with kClient, not kForced.
  OwnershipRecord ownership_;        // The newest that a sample has shown.
  bool has_sample_ = false;          // A quorum has answered since the start or the registration.
  bool is_vm_recorded_ = false;      // As the owner or as the destination.
  std::optional<TimePoint> source_absence_time_;  // Since when no sample has shown a client.
  std::optional<TimePoint> size_sample_time_;     // The start of the last successful SampleSize.
  std::optional<uint64_t> header_read_seq_;       // The barrier of the last read at offset 0.
  // Of a plain client's last sample before its first write.
  std::optional<LogPosition> idle_position_;
  std::unique_ptr<Writer> writer_;  // In standby: null, a maintenance writer or a registration.
  // The `last_writer_session_id` of the first record that a sample has shown.
  std::optional<uint64_t> first_writer_session_id_;
  bool is_writer_attached_ = false;
  bool is_registering_ = false;
  bool has_seen_recovery_ = false;
  bool is_resize_undone_ = false;
  Callback<> on_released_;
  std::unique_ptr<Writer> release_writer_;
  absl::btree_map<uint64_t, PendingRead> reads_;
  uint64_t next_read_id_ = 0;
  Backoff read_backoff_{1ms, 200ms};
  std::deque<Callback<>> queued_writes_;
  std::deque<std::shared_ptr<RewritePart>> rewrite_parts_;  // For a prefix of `queued_writes_`.
  bool has_rewrite_started_ = false;
  Timer attached_timer_;
  Timer update_timer_;
  Timer takeover_timer_{loop_, [this] { OnWriteQueued(); }};
  Timer probe_timer_{loop_, [this] { FinishAttach(); }};
  TaskGroup standby_tasks_;
  TaskGroup read_tasks_;
  TaskGroup allocation_tasks_;
  TaskGroup size_task_;
  TaskGroup expiry_task_;
  TaskGroup admission_task_;
  TaskGroup resize_check_task_;
};

}  // namespace

std::unique_ptr<Writer> CreateStandbyWriter(StoreClient& client, WriterOptions options) {
  return std::make_unique<StandbyWriter>(client, std::move(options));
}

}  // namespace walbd
