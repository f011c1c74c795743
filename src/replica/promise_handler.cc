#include "replica/promise_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/format_version.h"
#include "replica/access_control.h"

namespace walbd {
namespace {

// Returns nothing unless the replica's history has replaced the entry at `position`.
std::optional<LackedCommit> FindLackedCommit(const ReplicaMetadata& metadata, uint64_t last_seq,
                                             LogPosition position) {
  for (const EpochHistory* epochs : {&metadata.missed_epochs, &metadata.matched_epochs}) {
    if (!HasReplacedEntry(*epochs, position)) continue;
    const auto first = std::ranges::upper_bound(*epochs, position.epoch, {}, &EpochRecord::epoch);
    const uint64_t start_count =
        std::count_if(first, epochs->end(),
                      [=](const EpochRecord& record) { return record.first_seq <= last_seq; });
    return LackedCommit{position, first->epoch, last_seq >= first->first_seq + start_count};
  }
  return std::nullopt;
}

}  // namespace

PromiseHandler::PromiseHandler(Replica& replica, ReplicaCore& core, LayoutKeeper& layouts,
                               std::move_only_function<void()> stop_following)
    : replica_(replica),
      core_(core),
      layouts_(layouts),
      stop_following_(std::move(stop_following)) {
  if (!core_.context.GetStore().WasClosedCleanly() && core_.metadata.promised_epoch != 0) {
    unconfirmed_grace_ = kUnconfirmedPromiseGrace;
  }
  if (!AcceptsHolders()) tasks_.Spawn(RestartReaderAfterSwitch());
}

// A maintenance writer's epoch names the last client's session, which a lagging log may lack.
uint64_t PromiseHandler::GetLastSessionId() const {
  const EpochHistory& matched_epochs = core_.metadata.matched_epochs;
  EpochRecord last = core_.log.GetEpochs().empty() ? EpochRecord() : core_.log.GetEpochs().back();
  if (!matched_epochs.empty() && matched_epochs.back().epoch > last.epoch) {
    last = matched_epochs.back();
  }
  return last.session_id;
}

// The ownership record protects a VM.
void PromiseHandler::ReserveForLastSession(Duration timeout) {
  if (core_.metadata.ownership.HasHolders() || GetLastSessionId() == 0) return;
  reservation_deadline_ = std::max(reservation_deadline_, core_.loop.GetTime() + timeout);
}

std::optional<RejectionReason> PromiseHandler::FindRejectionReason(
    const AttachRequest& request) const {
  const ReplicaMetadata& metadata = core_.metadata;
  if (request.layout.volume_id != metadata.layout.volume_id) {
    return RejectionReason::kUnknownReplica;
  }
  if (request.layout.generation < metadata.layout.generation ||
      request.layout.ConflictsWith(metadata.layout)) {
    return RejectionReason::kStaleLayout;
  }
  if (request.layout.generation > metadata.layout.generation &&
      !HasValidSignature(request.layout, core_.context.GetLayoutKey())) {
    return RejectionReason::kInvalidSignature;
  }
  if (request.layout.generation <= metadata.deletion_generation) {
    return RejectionReason::kUnknownReplica;
  }
  if (core_.IsDiverged()) return RejectionReason::kDiverged;
  if (core_.log.IsSuspect()) return RejectionReason::kSuspect;
  if (claim_ && claim_->session_id != request.session_id && request.mode != AttachMode::kForced &&
      (claim_->is_client || request.mode == AttachMode::kMaintenance)) {
    return RejectionReason::kOwned;
  }
  // Only probes wait. A session that asks for a promise has found a quorum without an owner.
  if (request.epoch == 0 && request.mode == AttachMode::kClient && IsReserved() &&
      request.session_id != GetLastSessionId() && request.ended_session_id != GetLastSessionId()) {
    return RejectionReason::kOwned;
  }
  // A record is saved only with the first match, so an epoch that lacks one must be replaced.
  const bool lacks_record =
      metadata.matched_epoch == request.epoch && metadata.ownership.epoch != request.epoch;
  const bool is_repeated = request.epoch != 0 && request.epoch == metadata.promised_epoch &&
                           request.session_id == metadata.promised_session_id && !lacks_record;
  if (request.epoch <= metadata.promised_epoch && !is_repeated) return RejectionReason::kStaleEpoch;
  return std::nullopt;
}

Rejection PromiseHandler::MakeRejection(uint64_t request_id, RejectionReason reason) const {
  Rejection rejection{
      .request_id = request_id, .reason = reason, .promised_epoch = core_.metadata.promised_epoch};
  if (!core_.log.GetEpochs().empty()) rejection.last_epoch = core_.log.GetEpochs().back();
  if (reason == RejectionReason::kStaleLayout) rejection.layout = core_.metadata.layout;
  if (reason == RejectionReason::kStaleEpoch || reason == RejectionReason::kOwned) {
    rejection.witness = core_.metadata.witness;
    rejection.ownership = core_.metadata.ownership;
    rejection.accepts_holders = AcceptsHolders();
  }
  if (reason == RejectionReason::kOwned && claim_) {
    rejection.owner_name = claim_->owner_name;
    // A client that waits for the reservation must not take a maintenance writer for the owner.
    rejection.is_owner_established = claim_->is_established && !IsReserved();
  }
  return rejection;
}

void PromiseHandler::RejectWriter(RejectionReason reason) {
  stop_following_();
  if (!claim_) return;
  claim_->may_follow = false;
  claim_->writer.Send(MakeRejection(claim_->request_id, reason));
}

void PromiseHandler::RestartWriter(RejectionReason reason) {
  RejectWriter(reason);
  if (claim_) claim_->request_id = 0;
}

void PromiseHandler::PostponeFollow(Error error) {
  if (!claim_) return;
  claim_->may_follow = false;
  claim_->writer.SendError(std::move(error));
}

bool PromiseHandler::AcceptsHolders() const {
  return core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
}

// The next epoch converts the ownership record, and records the read-only VMs that are running.
Task<> PromiseHandler::RestartReaderAfterSwitch() {
  co_await core_.context.GetStore().WaitForFormatVersion(kFeatureFormatVersion);
  if (core_.metadata.ownership.legacy.has_had_read_only_vm) {
    RestartWriter(RejectionReason::kStaleEpoch);
  }
}

void PromiseHandler::ReleaseClaim() {
  stop_following_();
  if (!claim_) return;
  if (!claim_->is_established) unconfirmed_grace_ -= core_.loop.GetTime() - claim_->start_time;
  claim_->writer.link->claimed_replicas.erase(claim_->writer.tag);
  claim_.reset();
}

void PromiseHandler::OnWriterDisconnected() {
  if (claim_ && claim_->is_client && claim_->session_id == GetLastSessionId()) {
    disconnected_session_id_ = claim_->session_id;
    disconnected_owner_name_ = claim_->owner_name;
  }
  ReleaseClaim();
}

std::string PromiseHandler::GetDisconnectedOwnerName() const {
  return disconnected_session_id_ == GetLastSessionId() ? disconnected_owner_name_ : "";
}

// Another writer, such as the controller's, may lack these witnesses. So the replica records what
// they prove: it commits such an entry, which no later log can then truncate, and it stops voting
// if it has followed a log without one. A client that runs on that log is not interrupted.
void PromiseHandler::ApplyWitnessedCommits(const AttachRequest& request) {
  const ReplicaMetadata& metadata = core_.metadata;
  if (request.layout.volume_id != metadata.layout.volume_id ||
      request.layout.generation < metadata.layout.generation ||
      (core_.log.IsSuspect() && (metadata.lacked_commit || !core_.log.HasSpaceForAttach())) ||
      request.witnessed_commits.size() > kMaxWitnessedCommits ||
      (claim_ && claim_->is_client && claim_->is_established &&
       claim_->session_id != request.session_id)) {
    return;
  }
  for (const LogPosition position : request.witnessed_commits) {
    if (const auto lacked = FindLackedCommit(metadata, core_.log.GetLastPosition().seq, position)) {
      core_.loop.CountEvent("replica.rollback_detected");
      spdlog::error(
          "volume {0}: replica {1:016x} is suspect: it has followed a log that lacks the "
          "acknowledged entry ({2}, {3}), because a member's disk was rolled back. Start all nodes "
          "of the volume, and run `walbd volume force-recover {0}`",
          metadata.layout.name, core_.GetReplicaId(), position.epoch, position.seq);
      core_.metadata.lacked_commit = lacked;
      core_.SaveMetadata();
      core_.log.SetSuspect(true);
      RejectWriter(RejectionReason::kSuspect);
      return ReleaseClaim();
    }
    const bool may_be_following = claim_ && claim_->is_established && claim_->may_follow;
    if (!may_be_following && core_.CanServeData() && !core_.is_resetting)
      core_.CommitIfInLog(position);
  }
}

void PromiseHandler::OnAttach(const AttachRequest& request, const ReplyAddress& writer) {
  ApplyWitnessedCommits(request);
  std::optional<RejectionReason> reason = FindRejectionReason(request);
  if (!reason && (!core_.log.HasSpaceForAttach() || !layouts_.AdoptLayout(request.layout))) {
    reason = RejectionReason::kNoSpace;
  }
  if (reason == RejectionReason::kInvalidSignature) layouts_.ReportInvalidSignature(request.layout);
  if (reason) {
    writer.Send(MakeRejection(request.request_id, *reason));
    return;
  }
  core_.metadata.promised_epoch = request.epoch;
  core_.metadata.promised_session_id = request.session_id;
  core_.SaveMetadata();

  const std::optional<Claim> previous = claim_;
  const bool is_same_session = previous && previous->session_id == request.session_id;
  ReleaseClaim();
  claim_ = Claim{.writer = writer,
                 .request_id = request.request_id,
                 .session_id = request.session_id,
                 .is_client = request.mode != AttachMode::kMaintenance,
                 .owner_name = request.owner_name,
                 .start_time = core_.loop.GetTime(),
                 .is_established = is_same_session && previous->is_established};
  writer.link->claimed_replicas[writer.tag] = &replica_;
  if (claim_->is_client) reservation_deadline_ = TimePoint::min();
  if (previous && previous->writer != writer) {
    previous->writer.Send(MakeRejection(previous->request_id, is_same_session
                                                                  ? RejectionReason::kStaleEpoch
                                                                  : RejectionReason::kOwned));
  }
  core_.log.WhenDurable(lifetime_.Guard(
      [this, writer, request_id = request.request_id] { SendPromise(writer, request_id); }));
}

void PromiseHandler::SendPromise(const ReplyAddress& writer, uint64_t request_id) {
  if (!claim_ || claim_->writer != writer || claim_->request_id != request_id) return;
  claim_->may_follow = true;
  // A peer that adopted a position above the base could no longer prove to this resync that the
  // blocks which that peer deferred earlier are unchanged.
  LogPosition deferral_position = core_.metadata.deferral_position;
  if (core_.resync_base) deferral_position = std::min(deferral_position, *core_.resync_base);
  // A forced recovery may continue a log that had not caught up with its writer's.
  EpochHistory missed_epochs = core_.metadata.missed_epochs;
  std::erase_if(missed_epochs, [this](const EpochRecord& record) {
    return record.first_seq > core_.log.GetLastPosition().seq;
  });
  writer.Send(AttachReply{.request_id = request_id,
                          .last_position = core_.GetVotingPosition(),
                          .epochs = core_.log.GetEpochs(),
                          .is_resyncing = core_.IsResyncing(),
                          .is_unconfirmed = IsUnconfirmed(),
                          .run_id = core_.context.GetRunId(),
                          .can_save_ownership = true,
                          .ownership = core_.metadata.ownership,
                          .earlier_epochs = GetEarlierEpochs(),
                          .witness = core_.metadata.witness,
                          .is_unverified = core_.metadata.is_unverified,
                          .ownership_proof = CreateOwnershipProof(writer.link->peer, core_),
                          .deferral_position = deferral_position,
                          .accepts_holders = AcceptsHolders(),
                          .missed_epochs = std::move(missed_epochs)});
}

EpochHistory PromiseHandler::GetEarlierEpochs() const {
  const EpochHistory& saved_epochs = core_.metadata.matched_epochs;
  if (core_.log.GetEpochs().empty()) return {};
  const auto first_listed = std::ranges::find(saved_epochs, core_.log.GetEpochs().front());
  if (first_listed == saved_epochs.end()) return {};
  return {saved_epochs.begin(), first_listed};
}

}  // namespace walbd
