#include "replica/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/codec.h"
#include "protocol/attachment_text.h"
#include "protocol/format_version.h"
#include "protocol/recovery_epoch.h"
#include "protocol/validation.h"
#include "replica/access_control.h"
#include "replica/log_matching.h"

namespace walbd {
namespace {

// Several times what a writer has outstanding.
constexpr uint64_t kMaxReadingBlocks = 16384;

}  // namespace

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
      durable_generation_(core_.metadata.layout.generation),
      layout_hash_(core_.metadata.layout.ComputeHash()) {
  if (!context.GetStore().WasClosedCleanly() && core_.metadata.promised_epoch != 0) {
    unconfirmed_grace_ = kUnconfirmedPromiseGrace;
  }
  // The alert on this event lasts for as long as the replica does.
  if (IsDiverged()) core_.loop.CountEvent("replica.diverged");
  log.SetObserver(this);
  if (!AcceptsHolders()) tasks_.Spawn(RestartReaderAfterSwitch());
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
      .layout_hash = layout_hash_,
      .is_layout_durable = durable_generation_ == core_.metadata.layout.generation,
      .is_resyncing = core_.IsResyncing(),
      .ownership = core_.metadata.ownership,
      .deletion_generation = core_.metadata.deletion_generation,
      .size_bytes = core_.metadata.layout.size_bytes,
      .reserved_size_bytes = log.GetReservedBlockCount() * kBlockSize,
      .allocated_bytes = log.GetAllocatedBytes(),
      .is_diverged = IsDiverged(),
      .is_unverified = core_.metadata.is_unverified,
      .is_reserved = core_.loop.GetTime() < reservation_deadline_,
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
  if (claim_) {
    status.owner_session_id = claim_->session_id;
    status.has_client_owner = claim_->is_client;
    status.owner_name = claim_->owner_name;
  }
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
  RejectWriter(RejectionReason::kSuspect);
  ReleaseClaim();
}

// A maintenance writer's epoch names the last client's session, which a lagging log may lack.
uint64_t Replica::GetLastSessionId() const {
  const EpochHistory& matched_epochs = core_.metadata.matched_epochs;
  EpochRecord last = core_.log.GetEpochs().empty() ? EpochRecord() : core_.log.GetEpochs().back();
  if (!matched_epochs.empty() && matched_epochs.back().epoch > last.epoch) {
    last = matched_epochs.back();
  }
  return last.session_id;
}

// The ownership record protects a VM.
void Replica::ReserveForLastSession(Duration timeout) {
  if (core_.metadata.ownership.HasHolders() || GetLastSessionId() == 0) return;
  reservation_deadline_ = std::max(reservation_deadline_, core_.loop.GetTime() + timeout);
}

std::optional<RejectionReason> Replica::FindRejectionReason(const AttachRequest& request) const {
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
  if (IsDiverged()) return RejectionReason::kDiverged;
  if (core_.log.IsSuspect()) return RejectionReason::kSuspect;
  if (claim_ && claim_->session_id != request.session_id && request.mode != AttachMode::kForced &&
      (claim_->is_client || request.mode == AttachMode::kMaintenance)) {
    return RejectionReason::kOwned;
  }
  // Only probes wait. A session that asks for a promise has found a quorum without an owner.
  if (request.epoch == 0 && request.mode == AttachMode::kClient &&
      core_.loop.GetTime() < reservation_deadline_ && request.session_id != GetLastSessionId() &&
      request.ended_session_id != GetLastSessionId()) {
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

Rejection Replica::MakeRejection(uint64_t request_id, RejectionReason reason) const {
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
    rejection.is_owner_established =
        claim_->is_established && core_.loop.GetTime() >= reservation_deadline_;
  }
  return rejection;
}

void Replica::RejectWriter(RejectionReason reason) {
  follower_.reset();
  if (!claim_) return;
  claim_->may_follow = false;
  claim_->writer.Send(MakeRejection(claim_->request_id, reason));
}

void Replica::RestartWriter(RejectionReason reason) {
  RejectWriter(reason);
  if (claim_) claim_->request_id = 0;
}

bool Replica::AcceptsHolders() const {
  return core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
}

// The next epoch converts the ownership record, and records the read-only VMs that are running.
Task<> Replica::RestartReaderAfterSwitch() {
  co_await core_.context.GetStore().WaitForFormatVersion(kFeatureFormatVersion);
  if (core_.metadata.ownership.legacy.has_had_read_only_vm) {
    RestartWriter(RejectionReason::kStaleEpoch);
  }
}

void Replica::ReleaseClaim() {
  follower_.reset();
  if (!claim_) return;
  if (!claim_->is_established) unconfirmed_grace_ -= core_.loop.GetTime() - claim_->start_time;
  claim_->writer.link->claimed_replicas.erase(claim_->writer.tag);
  claim_.reset();
}

void Replica::OnWriterDisconnected() {
  if (claim_ && claim_->is_client && claim_->session_id == GetLastSessionId()) {
    disconnected_session_id_ = claim_->session_id;
    disconnected_owner_name_ = claim_->owner_name;
  }
  ReleaseClaim();
}

bool Replica::IsMovable() const {
  return follower_ && follower_->IsCurrent() && follower_->ArePeersCurrent() &&
         core_.CanServeData() && !core_.is_resetting && !core_.metadata.resync &&
         repairer_.CountDamagedBlocks() == 0 && core_.metadata.has_audited_holes &&
         snapshot_keeper_.CountDamagedSnapshots() == 0 &&
         !core_.log.GetSnapshots().HasUnreadableIndex() && unconfirmed_grace_ <= Duration::zero() &&
         durable_generation_ == core_.metadata.layout.generation;
}

void Replica::PrepareMove() {
  if (claim_) claim_->writer.SendError({ErrorCode::kUnavailable, "the replica changes its shard"});
}

std::string Replica::GetDisconnectedOwnerName() const {
  return disconnected_session_id_ == GetLastSessionId() ? disconnected_owner_name_ : "";
}

Status Replica::AdoptLayout(const VolumeLayout& layout) {
  if (layout.generation <= core_.metadata.layout.generation) return {};
  if (layout.size_bytes < core_.metadata.layout.size_bytes) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} has {} bytes and cannot shrink to {}",
                     core_.GetReplicaId(), core_.metadata.layout.size_bytes, layout.size_bytes);
  }
  Status reserved = core_.log.Grow(layout.GetBlockCount());
  if (reserved) reserved = core_.log.ReserveBlocks(0);
  if (!reserved) return reserved;
  core_.metadata.layout = layout;
  if (layout.generation > core_.metadata.deletion_generation)
    core_.metadata.deletion_generation = 0;
  layout_hash_ = layout.ComputeHash();
  snapshot_keeper_.Start();
  core_.SaveMetadata();
  core_.log.WhenDurable(
      GuardCallback([this, generation = layout.generation] { durable_generation_ = generation; }));
  return {};
}

void Replica::ReportInvalidSignature(const VolumeLayout& layout) {
  core_.loop.CountEvent("replica.invalid_layout_signature");
  if (std::exchange(has_logged_invalid_signature_, true)) return;
  spdlog::error(
      "volume {}: refused layout generation {} from a writer, because its signature is invalid: "
      "it is forged, or this node and its author have different layout keys",
      core_.metadata.layout.name, layout.generation);
}

void Replica::OnAttach(const AttachRequest& request, const ReplyAddress& writer) {
  std::optional<RejectionReason> reason = FindRejectionReason(request);
  if (!reason && (!core_.log.HasSpaceForAttach() || !AdoptLayout(request.layout))) {
    reason = RejectionReason::kNoSpace;
  }
  if (reason == RejectionReason::kInvalidSignature) ReportInvalidSignature(request.layout);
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
  writer.link->claimed_replicas[writer.tag] = this;
  if (claim_->is_client) reservation_deadline_ = TimePoint::min();
  if (previous && previous->writer != writer) {
    previous->writer.Send(MakeRejection(previous->request_id, is_same_session
                                                                  ? RejectionReason::kStaleEpoch
                                                                  : RejectionReason::kOwned));
  }
  core_.log.WhenDurable(GuardCallback(
      [this, writer, request_id = request.request_id] { SendPromise(writer, request_id); }));
}

void Replica::SendPromise(const ReplyAddress& writer, uint64_t request_id) {
  if (!claim_ || claim_->writer != writer || claim_->request_id != request_id) return;
  claim_->may_follow = true;
  // A peer that adopted a position above the base could no longer prove to this resync that the
  // blocks which that peer deferred earlier are unchanged.
  LogPosition deferral_position = core_.metadata.deferral_position;
  if (core_.resync_base) deferral_position = std::min(deferral_position, *core_.resync_base);
  writer.Send(AttachReply{.request_id = request_id,
                          .last_position = core_.GetVotingPosition(),
                          .epochs = core_.log.GetEpochs(),
                          .is_resyncing = core_.IsResyncing(),
                          .is_unconfirmed = unconfirmed_grace_ > Duration::zero(),
                          .run_id = core_.context.GetRunId(),
                          .can_save_ownership = true,
                          .ownership = core_.metadata.ownership,
                          .earlier_epochs = GetEarlierEpochs(),
                          .witness = core_.metadata.witness,
                          .is_unverified = core_.metadata.is_unverified,
                          .ownership_proof = CreateOwnershipProof(writer.link->peer, core_),
                          .deferral_position = deferral_position,
                          .accepts_holders = AcceptsHolders()});
}

EpochHistory Replica::GetEarlierEpochs() const {
  const EpochHistory& saved_epochs = core_.metadata.matched_epochs;
  if (core_.log.GetEpochs().empty()) return {};
  const auto first_listed = std::ranges::find(saved_epochs, core_.log.GetEpochs().front());
  if (first_listed == saved_epochs.end()) return {};
  return {saved_epochs.begin(), first_listed};
}

// Messages that were sent before the writer learned of a rejection are dropped.
void Replica::OnWriterMessage(Message& message) {
  WALBD_CHECK(claim_.has_value());
  if (const auto* detach = std::get_if<DetachRequest>(&message)) {
    if (follower_) follower_->ApplyMarks(detach->marks);
    ReleaseClaim();
  } else if (const auto* follow = std::get_if<FollowRequest>(&message)) {
    if (claim_->may_follow && !follower_) OnFollow(*claim_, *follow);
  } else if (const auto* update = std::get_if<WriterLayout>(&message)) {
    OnWriterLayout(update->layout);
  } else if (!follower_) {
    return;
  } else if (auto* append = std::get_if<AppendRequest>(&message)) {
    activity_.transferred_block_count += append->entry.payload.size() / kBlockSize;
    follower_->OnAppend(*append);
  } else if (const auto* read = std::get_if<ReadRequest>(&message)) {
    OnRead(*follower_, claim_->writer, *read);
  } else if (const auto* mark = std::get_if<MarkRequest>(&message)) {
    follower_->OnMark(*mark);
  } else if (auto* catch_up = std::get_if<CatchUpRequest>(&message)) {
    follower_->OnCatchUp(*catch_up);
  } else if (const auto* report = std::get_if<VolumeActivity>(&message)) {
    activity_.report = std::make_unique<VolumeActivity>(*report);
    activity_.report_time = core_.loop.GetTime();
    core_.context.GetBackground().RecordActivity(*report);
  }
}

void Replica::OnWriterLayout(const VolumeLayout& layout) {
  if (!layout.ContinuesEpochOf(core_.metadata.layout) || !layout.ValidateForReplica()) return;
  if (!HasValidSignature(layout, core_.context.GetLayoutKey()))
    return ReportInvalidSignature(layout);
  std::ignore = AdoptLayout(layout);  // It has the same size, so it needs no space.
}

void Replica::OnFollow(Claim& claim, const FollowRequest& request) {
  const uint64_t epoch = core_.metadata.promised_epoch;
  if (request.epochs.empty() || !IsValidHistory(GetFullHistory(request)) ||
      request.epochs.back().epoch != epoch) {
    claim.writer.Fail({ErrorCode::kCorruption, "the epoch history does not end with the promise"});
    return;
  }
  if (request.ownership != OwnershipRecord() &&
      (request.ownership.epoch != epoch ||
       GetEncodedSize(request.ownership) > kMaxEncodedOwnershipSize)) {
    claim.writer.Fail({ErrorCode::kCorruption, "malformed ownership record"});
    return;
  }
  if (core_.metadata.matched_epoch != epoch && !MatchLog(claim, request)) return;
  claim.is_established = true;
  follower_.emplace(core_, resyncer_, claim.writer, request);
  core_.changed.NotifyAll();
}

bool Replica::MatchLog(Claim& claim, const FollowRequest& request) {
  ReplicaLog& log = core_.log;
  EpochHistory epochs = GetFullHistory(request);
  const uint64_t last_seq = log.GetLastPosition().seq;
  core_.CommitIfInLog(request.deferral_position);
  const LogMatch match = MatchLogs(log.GetEpochs(), last_seq, log.GetCommitSeq(), epochs);
  if (match.kind == LogMatch::Kind::kConflict) {
    HandleConflict(request);
    return false;
  }
  if (match.kind == LogMatch::Kind::kUnproven) {
    if (core_.IsResyncing()) {
      ResyncUnprovenLog(request.epochs.front());
    } else {
      for (const Member& peer : core_.GetPeers()) {
        tasks_.Spawn(ResyncIfSourceIsReadable(peer, request.epochs.front()));
      }
    }
    // The writer asks again, and the restarted log then matches.
    claim.may_follow = false;
    claim.writer.SendError({ErrorCode::kUnavailable, "the replica restarts its log for a resync"});
    return false;
  }
  TruncateLog(match.seq);
  core_.metadata.matched_epoch = request.epochs.back().epoch;
  core_.metadata.ownership = request.ownership;
  if (epochs.size() > kMaxSavedEpochCount) {
    epochs.erase(epochs.begin(), epochs.end() - kMaxSavedEpochCount);
  }
  core_.metadata.matched_epochs = std::move(epochs);
  core_.metadata.deferral_position =
      std::max(core_.metadata.deferral_position, request.deferral_position);
  core_.SaveMetadata();
  return true;
}

void Replica::TruncateLog(uint64_t last_seq) {
  if (last_seq >= core_.log.GetLastPosition().seq) return;
  core_.loop.CountEvent("replica.log_truncated");
  core_.log.Truncate(last_seq);
}

// A resync that can copy no block would invalidate what may be the last readable copy.
Task<> Replica::ResyncIfSourceIsReadable(Member source, EpochRecord first_epoch) {
  const auto get_state = [this] {
    return std::tuple(core_.metadata.promised_epoch, core_.metadata.matched_epoch,
                      core_.metadata.layout.generation, core_.log.GetCommitSeq());
  };
  const auto unproven_state = get_state();
  HashBlocksRequest request;
  request.replica_id = source.replica_id;
  request.min_commit_seq = first_epoch.first_seq;
  const Result<HashBlocksReply> reply = co_await core_.CallPeer(source, std::move(request));
  if (reply && get_state() == unproven_state && core_.CanServeData())
    ResyncUnprovenLog(first_epoch);
}

void Replica::ResyncUnprovenLog(const EpochRecord& first_epoch) {
  TruncateLog(core_.log.GetCommitSeq());
  if (core_.is_resetting) return;
  core_.loop.CountEvent("replica.log_unproven");
  resyncer_.StartWithoutBase(first_epoch);
}

// The refusal is final once the writer's log has a committed entry of a later epoch. Until then
// another writer may still adopt a log that has this replica's entries.
void Replica::HandleConflict(const FollowRequest& request) {
  ReplicaLog& log = core_.log;
  core_.loop.CountEvent("replica.diverged");
  spdlog::error("volume {}: the log of epoch {} conflicts with committed seq {} of replica {:016x}",
                core_.metadata.layout.name, request.epochs.back().epoch, log.GetCommitSeq(),
                core_.GetReplicaId());
  RejectWriter(RejectionReason::kDiverged);
  // See EpochHistory. Only a volume's first epoch can be listed first without being stable.
  const uint64_t first_seq = request.epochs.front().first_seq;
  const uint64_t commit_seq = std::max(request.marks.commit_seq, first_seq > 1 ? first_seq : 0);
  if (FindEpoch(request.epochs, commit_seq).epoch <=
      FindEpoch(log.GetEpochs(), log.GetCommitSeq()).epoch) {
    return;
  }
  core_.metadata.is_diverged = true;
  core_.SaveMetadata();
  log.SetSuspect(true);
  ReleaseClaim();
}

void Replica::OnRead(Follower& follower, const ReplyAddress& writer, const ReadRequest& request) {
  ReplicaLog& log = core_.log;
  const BlockRange blocks = request.blocks;
  const bool is_data = request.kind == ReadKind::kData;
  if (blocks.count == 0 || !blocks.IsWithin(core_.GetBlockCount()) ||
      (is_data && blocks.count > kMaxReadBlocks)) {
    writer.Fail({ErrorCode::kCorruption, "a read is empty, too large or out of range"});
    return;
  }
  follower.Commit(request.commit_seq);
  if (!core_.CanServeData() || log.GetCommitSeq() < request.commit_seq ||
      reading_block_count_ >= kMaxReadingBlocks || writer.IsCongested() ||
      !repairer_.GetHoleAuditor().AdmitClientRead(blocks.first, blocks.GetEnd())) {
    writer.Send(DataReply{.read_id = request.read_id});
    return;
  }
  if (!is_data) {
    reading_block_count_ += kAllocationReadCost;
    log.ListAllocatedBlocks(
        blocks.first, blocks.GetEnd(),
        GuardCallback([this, writer, read_id = request.read_id,
                       charge = ReadCharge(*writer.link, size_t{kAllocationReadCost} * kBlockSize)](
                          BlockList list) {
          reading_block_count_ -= kAllocationReadCost;
          writer.Send(AllocationReply{read_id, std::move(list)});
        }));
    return;
  }
  reading_block_count_ += blocks.count;
  ++activity_.started_read_count;
  activity_.transferred_block_count += blocks.count;
  if (blocks.count < kBulkBlocks) log.RecordSmallRequest();
  log.Read({&blocks, 1},
           GuardCallback([this, writer, blocks, read_id = request.read_id,
                          charge = ReadCharge(*writer.link, size_t{blocks.count} * kBlockSize),
                          start_time = core_.context.GetBackground().GetArrivalTime()](
                             BlockData data) mutable {
             core_.context.GetBackground().RecordRequest(start_time);
             ++activity_.completed_read_count;
             core_.context.GetClientReads().Record(blocks.count * kBlockSize,
                                                   core_.loop.GetTime() - start_time);
             repairer_.AddDamagedBlocks({&blocks, 1}, data);
             DataReply reply{read_id, std::move(data)};
             if (!reply.data.damaged_indexes.empty()) {
               tasks_.Spawn(SendDamagedData(writer, std::move(reply), std::move(charge)));
               return;
             }
             reading_block_count_ -= blocks.count;
             writer.Send(reply);
           }));
}

// A writer fails a read that every voter reports as damaged. A device that fails every read says
// nothing about the block, so the reply is then empty, which makes the writer ask again.
Task<> Replica::SendDamagedData(ReplyAddress writer, DataReply reply, ReadCharge /*charge*/) {
  const bool is_readable = co_await core_.context.GetStore().IsDeviceReadable();
  reading_block_count_ -= reply.data.checksums.size();
  if (!is_readable) reply.data = {};
  writer.Send(reply);
}

void Replica::OnDurable() {
  core_.changed.NotifyAll();
  if (!follower_) return;
  follower_->ScheduleProgress();
  // The writer has won this epoch with a verified quorum, so its start follows every commit.
  if (core_.metadata.is_unverified && !core_.IsResyncing() &&
      core_.log.GetLastPosition().epoch == core_.metadata.promised_epoch) {
    core_.loop.CountEvent("replica.verified");
    core_.metadata.is_unverified = false;
    core_.SaveMetadata();
  }
  if (unconfirmed_grace_ > Duration::zero() && follower_->IsCurrent()) unconfirmed_grace_ = {};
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
  if (request.clear_suspect && core_.IsResyncing()) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} is resyncing and has no complete copy",
                     request.replica_id);
  }
  const bool keeps_writer = follower_ && request.layout.ContinuesEpochOf(core_.metadata.layout);
  if (Status adopted = AdoptLayout(request.layout); !adopted) return adopted;
  if (keeps_writer && claim_) {
    claim_->writer.Send(GetLayoutReply{request.layout});  // Sent before any later Progress.
    return {};
  }
  if (request.clear_suspect) {
    // The new replicas end their resync at the commit seq, and can then form a quorum of their own.
    core_.log.Commit(core_.log.GetLastPosition().seq);
    OwnershipRecord& ownership = core_.metadata.ownership;
    // Without a record, the next attach would admit any running VM as the last client.
    if (ownership.epoch == 0) {
      ownership.epoch = GetEpochAfterForcedRecovery(request.layout.generation);
    }
    ownership.ApplyForcedRecovery(GenerateVersion(core_.loop, ownership.attachments.has_value()));
    core_.metadata.promised_epoch = std::max(
        core_.metadata.promised_epoch, GetEpochAfterForcedRecovery(request.layout.generation));
    core_.metadata.deferral_position = {};  // Its deferred blocks now count as lost.
    core_.metadata.is_diverged = false;
    core_.metadata.is_unverified = false;
    core_.SaveMetadata();
    core_.log.SetSuspect(false);
  }
  RestartWriter(RejectionReason::kStaleLayout);
  return {};
}

Status Replica::ReserveNextSize(uint64_t generation, uint64_t size_bytes) {
  const uint64_t block_count = DivideRoundingUp(size_bytes, kBlockSize);
  // The request may be late, or compete with a larger one.
  if (generation != core_.metadata.layout.generation ||
      (block_count != 0 && block_count <= core_.log.GetReservedBlockCount())) {
    return {};
  }
  return core_.log.ReserveBlocks(block_count);
}

Status Replica::PrepareDeletion(const DeleteReplicaRequest& request) {
  if (core_.metadata.layout.generation > request.generation) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} has generation {}, which is above {}",
                     request.replica_id, core_.metadata.layout.generation, request.generation);
  }
  if (claim_ && claim_->is_client && !request.force) {
    return MakeError(ErrorCode::kConflict, "volume {} is attached by {}",
                     core_.metadata.layout.name, claim_->owner_name);
  }
  const OwnershipRecord& ownership = core_.metadata.ownership;
  const std::vector<Holder> holders = ownership.ListHolders();
  if (!holders.empty() && ownership.epoch > request.ownership_epoch && !request.force) {
    return MakeError(ErrorCode::kConflict, "volume {} is attached by {}",
                     core_.metadata.layout.name, FormatHolder(holders.front()));
  }
  RejectWriter(RejectionReason::kUnknownReplica);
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
