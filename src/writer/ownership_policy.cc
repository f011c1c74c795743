#include "writer/ownership_policy.h"

#include <algorithm>
#include <utility>

#include "protocol/attachment_text.h"

namespace walbd {
namespace {

// The high bits of a session id are the tag of the handover that permitted the session, or zero.
constexpr int kHandoverTagShift = 44;
constexpr uint64_t kMaxHandoverTag = UINT64_MAX >> kHandoverTagShift;

uint64_t GetHandoverTag(const VolumeSettings& settings) {
  return settings.handover ? settings.handover->generation % kMaxHandoverTag + 1 : 0;
}

bool HasOpenHandoverTag(const VolumeSettings& settings, uint64_t session_id) {
  return settings.handover && session_id >> kHandoverTagShift == GetHandoverTag(settings);
}

// Applies the rules to one session. Without a record they run on an empty one, which is discarded.
class Decider {
 public:
  Decider(WriterOptions& options, SessionState session, const OwnershipState& state)
      : options_(options),
        settings_(options.layout.settings),
        name_(options.layout.name),
        session_(session),
        has_record_(state.record.has_value()),
        record_(state.record.value_or(OwnershipRecord())),
        decision_{.state = state} {
    if (options.vm && has_record_) self_ = Attachment{options.owner_name, *options.vm};
  }

  Result<OwnershipDecision> Decide() {
    UpdateRecord();
    if (options_.purpose == AttachPurpose::kRelease) {
      Release();
    } else if (options_.purpose == AttachPurpose::kRevoke) {
      Revoke();
    } else if (Status admitted = Admit(); !admitted) {
      return std::unexpected(std::move(admitted.error()));
    }
    if (has_record_) decision_.state.record = std::move(record_);
    return std::move(decision_);
  }

 private:
  bool IsClient() const {
    return options_.purpose == AttachPurpose::kServe && options_.mode != AttachMode::kMaintenance;
  }
  bool IsAtDestination() const { return settings_.IsHandoverDestination(options_.owner_name); }
  bool IsOwner() const { return self_ && record_.attachment == self_; }
  bool IsNewWriter() const {
    return record_.last_writer_session_id != session_.id &&
           !(session_.has_attached && record_.has_unrecorded_client);
  }
  bool IsRegistered() const {
    return record_.destination && record_.destination->attachment == self_;
  }
  bool IsGone(const Attachment& attachment) const {
    return attachment.gateway_name == options_.owner_name && attachment.vm != options_.vm &&
           options_.is_vm_gone && options_.is_vm_gone(attachment.vm);
  }
  // Whether the open handover can still give the volume to the session's VM.
  bool MayBeDestination() const {
    const uint64_t generation = settings_.handover.value_or(Handover()).generation;
    return IsAtDestination() && !record_.HasCompletedHandover(settings_) &&
           options_.handover_generation.value_or(generation) == generation;
  }
  // Whether the settlement of a cancelled handover may end the grant of the session's gateway.
  bool HasUnsettledGrant() const {
    const std::optional<Handover>& handover = settings_.unsettled_handover;
    return handover && handover->adds_grant && handover->destination_name == options_.owner_name &&
           !record_.HasCompleted(*handover);
  }
  // A forced recovery has taken the volume from the recorded VM, which may have exited long ago.
  // Its entry then only keeps out a VM that may have its state, or another state from before the
  // loss.
  bool MaySucceedRecoveredVm() const {
    return record_.may_have_lost_writes &&
           (settings_.handover ? self_ && IsAtDestination() : IsClient()) &&
           !options_.requires_handover && !options_.resumes_attachment;
  }
  // Whether the session acts for the destination of the open handover.
  bool IsDestinationSession() const {
    return HasOpenHandoverTag(settings_, session_.id) ||
           (options_.purpose == AttachPurpose::kRegisterDestination && IsAtDestination());
  }

  // Applies the handover changes and the VM exits that have happened since the record was saved.
  void UpdateRecord() {
    const uint64_t last_session_id = decision_.state.last_session_id;
    if (record_.epoch == 0) record_.has_unrecorded_client = last_session_id != 0;
    if (HasOpenHandoverTag(settings_, last_session_id)) CompleteOpenHandover();
    // The handover's guest would have the state of the VM whose writes may be lost.
    if (record_.may_have_lost_writes && settings_.handover) {
      record_.outdated_handover_generation = settings_.handover->generation;
    }
    if (IsOwner() && !record_.may_have_lost_writes) UpdateUnsyncedLog();
    if (record_.destination && IsGone(record_.destination->attachment)) record_.destination.reset();
    if (record_.destination) UpdateDestination(*record_.destination);
    if (record_.attachment && IsGone(*record_.attachment) && !MayReleaseFenceDestination()) {
      EndAttachment();
    }
  }

  // Only the source's release knows whether a restart of its gateway has lost the dirty log, and
  // whether a source that has reported no switchover has resumed and written.
  bool MayReleaseFenceDestination() const {
    return MayDestinationLackPages() ||
           (record_.destination && !record_.destination->has_switchover_report);
  }

  bool MayDestinationLackPages() const {
    return record_.destination && record_.HasUnsyncedLog(record_.destination->handover_generation);
  }

  void UpdateUnsyncedLog() {
    if (options_.has_unsynced_log == false) {
      ClearUnsyncedLog();
    } else if (options_.has_unsynced_log == true && settings_.handover &&
               !record_.HasCompletedHandover(settings_)) {
      record_.outdated_handover_generation = settings_.handover->generation;
    } else if (options_.has_unsynced_log == true && !settings_.handover && record_.destination) {
      record_.outdated_handover_generation = record_.destination->handover_generation;
    }
  }

  void ClearUnsyncedLog() {
    uint64_t& generation = record_.outdated_handover_generation;
    if (record_.HasUnsyncedLog(generation)) generation = 0;
  }

  // The end of a handover does not show which of the two VMs runs. A later write of the source
  // fences the destination, and the end of the source's attachment promotes the destination. The
  // same holds from a switchover until the source reports pre-copy again, and from a write of the
  // destination that waits.
  void UpdateDestination(HandoverDestination& destination) {
    const bool is_handover_open =
        settings_.handover && settings_.handover->generation == destination.handover_generation;
    const MigrationStep step = IsOwner() ? options_.migration_step : MigrationStep::kNone;
    const std::optional<uint64_t> last_seq = decision_.state.last_seq;
    const bool has_source_run = destination.has_source_backlog ? step != MigrationStep::kNone &&
                                                                     step != MigrationStep::kBacklog
                                                               : last_seq > destination.idle_seq;
    if (step != MigrationStep::kNone || !is_handover_open) {
      destination.has_source_backlog = is_handover_open && step == MigrationStep::kBacklog;
    }
    if (is_handover_open && destination.idle_seq == 0 && step != MigrationStep::kSwitchover) return;
    const bool has_switched_over = is_handover_open && destination.HasSwitchedOver();
    if ((destination.idle_seq != 0 && has_source_run) ||
        (has_switched_over && step == MigrationStep::kResumed)) {
      record_.FenceDestination();
    } else if (!record_.attachment && !MayHavePlainSource(destination)) {
      EndAttachment();
    } else if (last_seq) {
      const bool is_copying = step == MigrationStep::kPreCopy || step == MigrationStep::kBacklog;
      destination.idle_seq = has_switched_over && is_copying ? 0 : *last_seq + 1;
      if (destination.idle_seq == 0) destination.has_switchover_report = false;
      if (step == MigrationStep::kSwitchover) destination.RecordSwitchover();
    }
  }

  // A release or a revocation takes the claims by force, so it does not show that a source has
  // gone.
  bool MayHavePlainSource(const HandoverDestination& destination) const {
    if (options_.purpose == AttachPurpose::kRelease) return IsRegistered();
    if (options_.purpose == AttachPurpose::kRevoke) return destination.idle_seq != 0;
    return IsClient() && session_.has_attached &&
           (!options_.is_read_only || options_.serves_read_only_vms);
  }

  void CompleteOpenHandover() {
    if (settings_.handover) record_.completed_handover_generation = settings_.handover->generation;
  }

  // A registered destination succeeds the VM that had the volume.
  void EndAttachment() {
    ClearUnsyncedLog();
    record_.has_ended_attachment |= record_.attachment.has_value();
    record_.attachment.reset();
    record_.may_have_lost_writes = false;
    if (!record_.destination) return;
    record_.attachment = std::move(record_.destination->attachment);
    record_.completed_handover_generation = record_.destination->handover_generation;
    record_.destination.reset();
  }

  void FenceAttachment() {
    if (record_.attachment) record_.Fence(record_.attachment->vm);
    record_.has_unrecorded_client = false;
    EndAttachment();
  }

  void Release() {
    if (IsOwner()) {
      const uint64_t generation = options_.fenced_handover_generation;
      if (record_.destination && generation != 0 &&
          (generation == kAnyHandoverGeneration ||
           (generation == kUnsyncedHandoverGeneration && MayDestinationLackPages()) ||
           generation == record_.destination->handover_generation)) {
        record_.FenceDestination();
      }
      const bool keeps_mark =
          generation == kUnverifiedHandoverGeneration && MayDestinationLackPages();
      EndAttachment();
      if (keeps_mark) record_.outdated_handover_generation = record_.completed_handover_generation;
      decision_.contention_rule = ContentionRule::kWait;
    } else if (IsRegistered() ||
               (self_ && IsAtDestination() && !record_.HasCompletedHandover(settings_))) {
      // The VM's registration may have reached only a replica outside the quorum.
      if (IsRegistered()) record_.destination.reset();
      decision_.contention_rule = ContentionRule::kDisplace;
    } else if (decision_.state.may_be_uncommitted) {
      // The record may be that of an interrupted release, and the committed one may name the VM.
      decision_.contention_rule = ContentionRule::kWait;
    } else {
      // A replica outside the quorum may have the record of an attach that never finished. Any
      // later epoch that commits replaces it.
      decision_.needs_attach = !record_.attachment;
      decision_.contention_rule = ContentionRule::kSkip;
    }
  }

  void Revoke() {
    decision_.contention_rule = ContentionRule::kDisplace;
    if (session_.has_attached) return;
    // The handover's destination may have taken the volume just before the takeover.
    if (IsDestinationSession() && record_.HasCompletedHandover(settings_) && record_.attachment &&
        record_.attachment->gateway_name == options_.owner_name) {
      return;
    }
    const auto is_revoked = [this](const Attachment& attachment) {
      const std::optional<std::string>& gateway_name = options_.revoked_gateway_name;
      return !gateway_name || attachment.gateway_name == *gateway_name;
    };
    // The record omits plain clients. A new `last_session_id` in the log stops such a client.
    if (record_.FindHolder() == nullptr || !options_.revoked_gateway_name) {
      decision_.state.last_session_id = session_.id;
    }
    const bool is_takeover = IsDestinationSession();
    if (record_.destination) {
      const Attachment& waiting = record_.destination->attachment;
      if (is_takeover ? waiting.gateway_name != options_.owner_name : is_revoked(waiting))
        record_.FenceDestination();
    }
    if (is_takeover || (record_.attachment && is_revoked(*record_.attachment))) {
      if (MayDestinationLackPages()) record_.FenceDestination();
      FenceAttachment();
    }
    if (is_takeover) CompleteOpenHandover();
  }

  Status Admit() {
    if (self_ && std::ranges::count(record_.fenced_vms, self_->vm) > 0) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "volume {} was handed over, taken over or detached from this VM, which "
                       "cannot attach it again; stop the VM",
                       name_);
    }
    if (options_.mode == AttachMode::kMaintenance) return {};
    const bool is_new_client = !session_.has_attached && !IsOwner() && !IsRegistered();
    if (is_new_client && MaySucceedRecoveredVm()) {
      FenceAttachment();
      CompleteOpenHandover();  // So no migrated guest follows, even if this VM exits.
    }
    Status admitted = self_ ? AdmitVm(*self_) : AdmitPlainClient();
    if (!admitted) return admitted;
    if (is_new_client && settings_.IsBeingDetached(options_.owner_name)) return RefuseForDetach();
    if (!IsClient()) return {};
    decision_.state.last_session_id = session_.id;
    if (!options_.is_read_only) RecordWriter();
    record_.has_had_read_only_vm =
        options_.is_read_only && (options_.serves_read_only_vms || record_.has_had_read_only_vm);
    record_.has_unrecorded_client = false;
    if (IsDestinationSession()) CompleteOpenHandover();
    return {};
  }

  // A plain source's reconnect cannot be told from a client that writes after the source's exit.
  void RecordWriter() {
    if (IsNewWriter() && !self_ && settings_.handover) {
      record_.outdated_handover_generation = settings_.handover->generation;
    }
    record_.last_writer_session_id = session_.id;
    record_.has_ended_attachment = false;
  }

  Status AdmitPlainClient() const {
    if (record_.attachment) return RefuseFor(*record_.attachment);
    // The destination of a read-only VM has no claim until the handover ends. That of a VM which
    // has exited may not be recorded yet.
    const bool may_follow_vm =
        record_.has_ended_attachment ||
        (has_record_ && options_.may_lose_record_extensions && IsNewWriter());
    const bool is_reserved =
        record_.has_had_read_only_vm || (may_follow_vm && !IsDestinationSession());
    if (is_reserved && !options_.is_read_only && settings_.handover &&
        !record_.HasCompletedHandover(settings_)) {
      return RefuseForHandover();
    }
    if (IsDestinationSession()) {
      return record_.destination ? RefuseFor(record_.destination->attachment) : Status();
    }
    // Only a plain source that was there before the destination's VM continues.
    const bool is_source = session_.has_attached &&
                           (options_.is_read_only || record_.last_writer_session_id == session_.id);
    if (record_.destination && !is_source) return RefuseFor(record_.destination->attachment);
    const bool is_excluded = !has_record_ || !IsAtDestination();
    return is_excluded && record_.HasCompletedHandover(settings_) ? RefuseForHandover() : Status();
  }

  Status AdmitVm(const Attachment& self) {
    if (IsOwner()) return ResumeAttachment();
    // The VM may have attached the volume under format version 1, which has no record.
    const bool may_be_unrecorded_owner = session_.has_attached || record_.has_unrecorded_client;
    const bool may_be_recorded = IsRegistered() || may_be_unrecorded_owner;
    const bool has_missed_no_write =
        !record_.attachment && options_.known_writer_session_id == record_.last_writer_session_id;
    if (options_.resumes_attachment && !may_be_recorded && !has_missed_no_write) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "volume {} is no longer attached to this VM, and may have been written "
                       "since; stop the VM",
                       name_);
    }
    if (options_.requires_handover && !may_be_recorded && !MayBeDestination()) {
      return RefuseMigratedGuest(name_, options_.owner_name);
    }
    if (options_.requires_handover && !may_be_recorded && settings_.handover &&
        settings_.handover->generation == record_.outdated_handover_generation &&
        !record_.HasUnsyncedLog(settings_.handover->generation)) {
      return RefuseForPlainWriter();
    }
    if (record_.attachment && !MayBeDestination()) return RefuseFor(*record_.attachment);
    const bool is_completed = record_.HasCompletedHandover(settings_);
    if (!is_completed && IsDestinationSession()) return AdmitDestination(self);
    if (record_.attachment) return RefuseFor(*record_.attachment);
    if (settings_.handover && !(is_completed ? IsAtDestination() : may_be_unrecorded_owner)) {
      return RefuseForHandover();
    }
    if (HasUnsettledGrant() && !may_be_unrecorded_owner) {
      return MakeError(ErrorCode::kConflict,
                       "the handover of volume {0} to {1} has ended, and its grant may end too; "
                       "`walbd volume handover end {0}` decides that if no controller runs",
                       name_, options_.owner_name);
    }
    record_.attachment = self;
    return {};
  }

  Status ResumeAttachment() {
    if (record_.may_have_lost_writes) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "the forced recovery of volume {} may have lost writes of this VM; stop the "
                       "VM and start it again",
                       name_);
    }
    decision_.contention_rule = ContentionRule::kWait;
    return {};
  }

  Status AdmitDestination(const Attachment& self) {
    if (record_.destination && !IsRegistered()) return RefuseFor(record_.destination->attachment);
    const uint64_t handover_generation = settings_.handover.value_or(Handover()).generation;
    // The destination of an earlier handover has the state of that migration, which the source's
    // next write outdates.
    const bool is_of_earlier_handover =
        record_.destination && record_.destination->handover_generation != handover_generation;
    if (record_.attachment && (is_of_earlier_handover || record_.may_have_lost_writes)) {
      return RefuseFor(*record_.attachment);
    }
    const bool may_have_vm_source =
        record_.attachment || record_.has_unrecorded_client || record_.has_had_read_only_vm;
    if (options_.excludes_plain_source && !may_have_vm_source) {
      decision_.state.last_session_id = session_.id;  // As in Revoke.
    }
    if (!record_.destination) record_.destination = {self};
    record_.destination->handover_generation = handover_generation;
    if (options_.has_waiting_write && record_.attachment && record_.destination->idle_seq == 0) {
      record_.destination->idle_seq = decision_.state.last_seq.value_or(0) + 1;
      record_.destination->awaits_switchover = true;
      if (const OwnershipState& state = decision_.state;
          state.last_seq && options_.source_inactive_seq <= state.last_seq &&
          options_.source_inactive_seq >= *state.last_seq - state.trailing_epoch_start_count) {
        record_.destination->RecordSwitchover();
      }
    }
    if (IsClient() && record_.attachment && options_.has_waiting_write &&
        options_.switchover_rule == SwitchoverRule::kRequired &&
        !record_.destination->HasSwitchedOver()) {
      return MakeError(ErrorCode::kConflict, "the source of volume {} has withdrawn its switchover",
                       name_);
    }
    if (IsClient()) FenceAttachment();
    decision_.contention_rule = ContentionRule::kDisplace;
    return {};
  }

  Status RefuseFor(const Attachment& holder) const {
    return MakeError(ErrorCode::kConflict,
                     "volume {} is attached by {}; stop that VM, or run `walbd volume takeover`",
                     name_, FormatAttachment(holder));
  }

  Status RefuseForPlainWriter() const {
    return MakeError(ErrorCode::kPermissionDenied,
                     "a plain NBD client has attached volume {0} for writing since its handover "
                     "started, or the source ran before a forced recovery; if that client was this "
                     "guest's source, run `walbd volume handover end {0}`, start a new handover, "
                     "and then migrate or restore the guest again; otherwise stop the VM",
                     name_);
  }

  Status RefuseForHandover() const {
    return MakeError(
        ErrorCode::kConflict, "volume {} {} to {}; `walbd volume handover end` ends the handover",
        name_, record_.HasCompletedHandover(settings_) ? "was handed over" : "is being handed over",
        settings_.handover.value_or(Handover()).destination_name);
  }

  Status RefuseForDetach() const {
    return MakeError(ErrorCode::kConflict,
                     "volume {0} is being detached from gateway {1}; `walbd volume attach {0} --to "
                     "{1}` cancels that",
                     name_, options_.owner_name);
  }

  WriterOptions& options_;
  const VolumeSettings& settings_;
  const std::string& name_;
  const SessionState session_;
  const bool has_record_;
  std::optional<Attachment> self_;  // Absent for a plain client, and for a VM without a record.
  OwnershipRecord record_;
  OwnershipDecision decision_;
};

}  // namespace

Result<OwnershipDecision> DecideOwnership(WriterOptions& options, SessionState session,
                                          const OwnershipState& state) {
  return Decider(options, session, state).Decide();
}

Status RefuseMigratedGuest(std::string_view volume_name, std::string_view gateway_name) {
  return MakeError(ErrorCode::kPermissionDenied,
                   "a migrated or restored guest gets volume {0} only by a handover that starts "
                   "before its QEMU; if nothing has written the volume since the guest last had "
                   "it, run `walbd volume handover start {0} --to {1}`, and then migrate or "
                   "restore the guest again; otherwise stop the VM",
                   volume_name, gateway_name);
}

bool IsRecordedVm(const WriterOptions& options, const OwnershipRecord& record) {
  return options.vm && record.attachment == Attachment{options.owner_name, *options.vm};
}

uint64_t GenerateSessionId(const WriterOptions& options, uint64_t random_bits) {
  const VolumeSettings& settings = options.layout.settings;
  const bool is_tagged =
      options.mode == AttachMode::kForced && settings.IsHandoverDestination(options.owner_name);
  return (is_tagged ? GetHandoverTag(settings) << kHandoverTagShift : 0) |
         random_bits % (uint64_t{1} << kHandoverTagShift) | 1;
}

bool HasExpiredHandoverTag(const VolumeSettings& settings, uint64_t session_id) {
  return session_id >> kHandoverTagShift != 0 && !HasOpenHandoverTag(settings, session_id);
}

}  // namespace walbd
