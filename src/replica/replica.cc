#include "replica/replica.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "protocol/attachment_text.h"
#include "protocol/recovery_epoch.h"
#include "protocol/validation.h"
#include "replica/log_matching.h"

namespace walbd {

Replica::Replica(StoreContext& context, ReplicaLog& log, ReplicaMetadata metadata)
    : core_(context, log, std::move(metadata)),
      repairer_(core_),
      snapshot_keeper_(core_, repairer_),
      resyncer_(core_, repairer_, snapshot_keeper_,
                [this] {
                  OnAdmissionReady();
                  OnDurable();
                }),
      peer_service_(core_, repairer_, snapshot_keeper_),
      layouts_(core_, snapshot_keeper_),
      promises_(*this, core_, layouts_, [this] { follower_.reset(); }),
      log_aligner_(core_, resyncer_, promises_),
      reads_(core_, repairer_, activity_) {
  // The alert on this event lasts for as long as the replica does.
  if (IsDiverged()) core_.loop.CountEvent("replica.diverged");
  log.SetObserver(this);
}

Replica::~Replica() {
  ReleaseClaim();
  core_.log.SetObserver(nullptr);
}

ReplicaStatus Replica::GetStatus() const {
  const ReplicaLog& log = core_.log;
  ReplicaStatus status{
      .replica_id = core_.GetReplicaId(),
      .volume_id = core_.metadata.layout.volume_id,
      .generation = core_.metadata.layout.generation,
      .committed_generation = FindEpoch(log.GetEpochs(), log.GetCommitSeq()).generation,
      .promised_epoch = core_.metadata.promised_epoch,
      .last_position = core_.GetVotingPosition(),
      .commit_seq = core_.resync_base ? core_.resync_base->seq : log.GetCommitSeq(),
      .resync_total_blocks = resyncer_.GetProgress().total_blocks,
      .resync_remaining_blocks = resyncer_.GetProgress().remaining_blocks,
      .resync_blocks_per_second = resyncer_.GetProgress().GetBlocksPerSecond(core_.loop.GetTime()),
      .damaged_block_count = repairer_.CountDamagedBlocks(),
      .repaired_block_count = repairer_.GetRepairedBlockCount(),
      .overrun_duration_ms =
          static_cast<uint64_t>(core_.overruns.GetDuration(core_.loop.GetTime()) / 1ms),
      .layout_hash = layouts_.GetLayoutHash(),
      .is_layout_durable = layouts_.IsLayoutDurable(),
      .is_resyncing = core_.IsResyncing(),
      .ownership = core_.metadata.ownership,
      .deletion_generation = core_.metadata.deletion_generation,
      .size_bytes = core_.metadata.layout.size_bytes,
      .reserved_size_bytes = log.GetReservedBlockCount() * kBlockSize,
      .allocated_bytes = log.GetAllocatedBytes(),
      .is_diverged = IsDiverged(),
      .lacked_commit = log.IsSuspect() ? core_.metadata.lacked_commit : std::nullopt,
      .is_unverified = core_.metadata.is_unverified,
      .is_reserved = promises_.IsReserved(),
      .is_resync_blocked = resyncer_.GetProgress().unavailable_block.has_value(),
      .damaged_entry_position = peer_service_.FindDamagedEntry(),
      .deferred_block_count = repairer_.CountDeferredBlocks(),
      .doubtful_block_count = repairer_.CountDoubtfulBlocks(),
      .damaged_snapshot_count = snapshot_keeper_.CountDamagedSnapshots(),
      .snapshot_allocated_bytes = log.GetSnapshotSpace().allocated_bytes,
      .snapshot_reserved_bytes = log.GetSnapshotSpace().reserved_bytes};
  if (log.IsSuspect()) {
    status.state = ReplicaState::kSuspect;
  } else if (core_.IsResyncing()) {
    status.state = ReplicaState::kResyncing;
  } else if (follower_) {
    status.state = follower_->IsCurrent() ? ReplicaState::kFollowing : ReplicaState::kReplaying;
  }
  if (const Claim* claim = promises_.GetClaim()) {
    status.owner_session_id = claim->session_id;
    status.has_client_owner = claim->is_client;
    status.owner_name = claim->owner_name;
  }
  status.resync_step_count = resyncer_.GetProgress().step_count;
  if (core_.IsResyncing()) {
    status.resync_commit_position = core_.GetCommitPosition();
    status.has_logged_blocks = core_.HasLoggedBlocks();
  }
  status.missing_snapshot_ids = snapshot_keeper_.ListMissingSnapshots();
  return status;
}

// Under one promised epoch the log only grows, once it is matched. A later writer may cut it, but
// puts no other entry in the place of a committed one.
bool Replica::IsRolledBack(const AttachRequest& request) const {
  const ReplicaMetadata& metadata = core_.metadata;
  if (core_.log.IsSuspect() || request.layout.generation < metadata.layout.generation) return false;
  const uint64_t last_seq = core_.log.GetLastPosition().seq;
  // An unproven log is cut at its commit seq, and matched only after it has restarted.
  const bool is_log_cut = metadata.resync && metadata.resync->IsBaseUnproven() &&
                          metadata.matched_epoch < metadata.promised_epoch;
  return LogPosition{metadata.promised_epoch, last_seq} < request.acknowledged ||
         LogPosition{metadata.matched_epoch, is_log_cut ? UINT64_MAX : last_seq} <
             request.committed ||
         HasReplacedEntry(metadata.matched_epochs, request.committed);
}

void Replica::MarkSuspect() {
  core_.log.SetSuspect(true);
  promises_.RejectWriter(RejectionReason::kSuspect);
  ReleaseClaim();
}

void Replica::MarkUnverified() {
  if (follower_ || core_.log.IsSuspect() || core_.metadata.is_unverified) return;
  core_.metadata.is_unverified = true;
  core_.SaveMetadata();
  // A writer that waits for its third member has a promise without the mark.
  promises_.RestartWriter(RejectionReason::kStaleEpoch);
}

// Messages that were sent before the writer learned of a rejection are dropped.
void Replica::OnWriterMessage(Message& message) {
  const Claim* claim = promises_.GetClaim();
  WALBD_CHECK(claim != nullptr);
  if (const auto* detach = std::get_if<DetachRequest>(&message)) {
    if (follower_) follower_->ApplyMarks(detach->marks);
    ReleaseClaim();
  } else if (const auto* follow = std::get_if<FollowRequest>(&message)) {
    if (claim->may_follow && !follower_) OnFollow(claim->writer, *follow);
  } else if (const auto* update = std::get_if<WriterLayout>(&message)) {
    layouts_.OnWriterLayout(update->layout);
  } else if (!follower_) {
    return;
  } else if (auto* append = std::get_if<AppendRequest>(&message)) {
    activity_.transferred_block_count += append->entry.payload.size() / kBlockSize;
    follower_->OnAppend(*append);
  } else if (const auto* read = std::get_if<ReadRequest>(&message)) {
    reads_.OnRead(*follower_, claim->writer, *read);
  } else if (const auto* mark = std::get_if<MarkRequest>(&message)) {
    follower_->OnMark(*mark);
  } else if (auto* catch_up = std::get_if<CatchUpRequest>(&message)) {
    follower_->OnCatchUp(*catch_up);
  } else if (const auto* space_request = std::get_if<SpaceRequest>(&message)) {
    follower_->OnSpaceRequest(*space_request);
  } else if (const auto* report = std::get_if<VolumeActivity>(&message)) {
    activity_.report = std::make_unique<VolumeActivity>(*report);
    activity_.report_time = core_.loop.GetTime();
    core_.context.GetBackground().RecordActivity(*report);
  }
}

void Replica::OnFollow(const ReplyAddress& writer, const FollowRequest& request) {
  const uint64_t epoch = core_.metadata.promised_epoch;
  if (request.epochs.empty() || !IsValidHistory(GetFullHistory(request)) ||
      request.epochs.back().epoch != epoch) {
    writer.Fail({ErrorCode::kCorruption, "the epoch history does not end with the promise"});
    return;
  }
  if (request.ownership != OwnershipRecord() &&
      (request.ownership.epoch != epoch ||
       GetEncodedSize(request.ownership) > kMaxEncodedOwnershipSize)) {
    writer.Fail({ErrorCode::kCorruption, "malformed ownership record"});
    return;
  }
  if (core_.metadata.matched_epoch != epoch && !log_aligner_.MatchLog(request)) return;
  promises_.EstablishClaim();
  follower_.emplace(core_, resyncer_, writer, request);
  core_.changed.NotifyAll();
}

void Replica::OnDurable() {
  core_.changed.NotifyAll();
  if (!follower_) return;
  follower_->OnDurable();
  // The writer has won this epoch with a verified quorum, so its start follows every commit.
  if (core_.metadata.is_unverified && !core_.IsResyncing() &&
      core_.log.GetLastPosition().epoch == core_.metadata.promised_epoch) {
    core_.loop.CountEvent("replica.verified");
    core_.metadata.is_unverified = false;
    core_.SaveMetadata();
  }
  if (promises_.IsUnconfirmed() && follower_->IsCurrent()) promises_.MarkConfirmed();
}

void Replica::OnAdmissionReady() {
  if (follower_) follower_->AppendAdmittedEntries();
}

Status Replica::SetLayout(const SetLayoutRequest& request) {
  if (request.layout.volume_id != core_.metadata.layout.volume_id) {
    return MakeError(ErrorCode::kInvalidArgument, "replica {:016x} belongs to another volume",
                     request.replica_id);
  }
  if (request.layout.ConflictsWith(core_.metadata.layout)) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} has another layout of generation {}",
                     request.replica_id, request.layout.generation);
  }
  if (request.layout.generation <= core_.metadata.layout.generation) return {};
  if (request.clear_suspect && !core_.HasLoggedBlocks() && !request.accepts_mixed_blocks) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} is resyncing and has no complete copy",
                     request.replica_id);
  }
  const bool keeps_writer = follower_ && request.layout.ContinuesEpochOf(core_.metadata.layout);
  if (Status adopted = layouts_.AdoptLayout(request.layout); !adopted) return adopted;
  if (const Claim* claim = promises_.GetClaim(); keeps_writer && claim != nullptr) {
    claim->writer.Send(GetLayoutReply{request.layout});  // Sent before any later Progress.
    return {};
  }
  if (request.clear_suspect) ApplyForcedRecovery();
  promises_.RestartWriter(RejectionReason::kStaleLayout);
  return {};
}

void Replica::ApplyForcedRecovery() {
  const uint64_t generation = core_.metadata.layout.generation;
  // The new replicas end their resync at the commit seq, and can then form a quorum of their own.
  core_.log.Commit(core_.log.GetLastPosition().seq);
  OwnershipRecord& ownership = core_.metadata.ownership;
  // Without a record, the next attach would admit any running VM as the last client.
  if (ownership.epoch == 0) {
    ownership.epoch = GetEpochAfterForcedRecovery(generation);
  }
  ownership.ApplyForcedRecovery(GenerateVersion(core_.loop, ownership.attachments.has_value()));
  core_.metadata.promised_epoch =
      std::max(core_.metadata.promised_epoch, GetEpochAfterForcedRecovery(generation));
  core_.metadata.deferral_position = {};  // Its deferred blocks now count as lost.
  core_.metadata.absent_voter_seq = 0;
  core_.metadata.is_diverged = false;
  core_.metadata.lacked_commit.reset();
  core_.metadata.is_unverified = false;
  resyncer_.Abandon();
  core_.SaveMetadata();
  core_.log.SetSuspect(false);
}

Status Replica::PrepareDeletion(const DeleteReplicaRequest& request) {
  if (core_.metadata.layout.generation > request.generation) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} has generation {}, which is above {}",
                     request.replica_id, core_.metadata.layout.generation, request.generation);
  }
  const Claim* claim = promises_.GetClaim();
  if (claim != nullptr && claim->is_client && !request.force) {
    return MakeError(ErrorCode::kConflict, "volume {} is attached by {}",
                     core_.metadata.layout.name, claim->owner_name);
  }
  const OwnershipRecord& ownership = core_.metadata.ownership;
  const std::vector<Holder> holders = ownership.ListHolders();
  if (!holders.empty() && ownership.epoch > request.ownership_epoch && !request.force) {
    return MakeError(ErrorCode::kConflict, "volume {} is attached by {}",
                     core_.metadata.layout.name, FormatHolder(holders.front()));
  }
  promises_.RejectWriter(RejectionReason::kUnknownReplica);
  return {};
}

Status Replica::RefuseWriters(const PrepareDeletionRequest& request) {
  if (Status allowed = PrepareDeletion(request); !allowed) return allowed;
  ReleaseClaim();
  uint64_t& generation = core_.metadata.deletion_generation;
  generation = std::max(generation, request.generation);
  core_.SaveMetadata();
  return {};
}

}  // namespace walbd
