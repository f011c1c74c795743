#include "replica/replica_set.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/codec.h"
#include "protocol/authorization.h"
#include "protocol/format_version.h"
#include "protocol/validation.h"
#include "replica/access_control.h"
#include "replica/ancestor_access.h"
#include "replica/witness_service.h"

namespace walbd {
namespace {

// Several times the longest delay between a writer's attempts to reconnect.
constexpr Duration kReservationTimeout = 2s;
// A power cut closes no connection, so the writer reconnects only after its silence timeout.
constexpr Duration kUncleanReservationTimeout = 7s;
constexpr Duration kPauseCheckInterval = 1s;
// The shortest pause for which a writer may close its connection, if that was idle before.
constexpr Duration kMinPauseDuration = 3s;

constexpr size_t kMaxOwnerNameSize = 512;

void ReplyWhenDurable(ReplicaLog& log, const ReplyAddress& client) {
  log.WhenDurable([client] { client.Send(DoneReply()); });
}

}  // namespace

ReplicaSet::ReplicaSet(EventLoop& loop, Store& store, const ReplicaOptions& options,
                       const StoreRun& run)
    : context_(loop, store, options, run),
      scrubber_(context_, replicas_, options),
      monitor_(context_, replicas_),
      merge_certificates_(options.merge_certificates),
      witness_(options.witness) {
  StartPauseChecks();
}

void ReplicaSet::StartPauseChecks() {
  if (pause_check_timer_.IsPending()) return;
  pause_check_time_ = context_.GetLoop().GetTime();
  pause_check_timer_.Start(kPauseCheckInterval);
}

// The writers' silence timeout ends their claims during a pause of this process.
void ReplicaSet::CheckForPause() {
  const TimePoint now = context_.GetLoop().GetTime();
  if (now - std::exchange(pause_check_time_, now) >= kMinPauseDuration) {
    for (const auto& [replica_id, replica] : replicas_) {
      replica->ReserveForLastSession(kReservationTimeout);
    }
  }
  for (const auto& [replica_id, replica] : replicas_) replica->ReportSpaceChange();
  if (!replicas_.empty()) pause_check_timer_.Start(kPauseCheckInterval);
}

Status ReplicaSet::Load() {
  for (ReplicaLog* log : context_.GetStore().GetReplicas()) {
    ReplicaMetadata metadata;
    if (!Decode(log->GetMetadata(), metadata) || !metadata.layout.Validate()) {
      return MakeError(ErrorCode::kCorruption, "replica {:016x} has malformed metadata",
                       log->GetReplicaId());
    }
    auto replica = std::make_unique<Replica>(context_, *log, std::move(metadata));
    replica->ReserveForLastSession(
        context_.GetStore().WasClosedCleanly() ? kReservationTimeout : kUncleanReservationTimeout);
    const uint64_t replica_id = replica->GetCore().GetReplicaId();
    replicas_[replica_id] = std::move(replica);
  }
  return {};
}

bool ReplicaSet::AdmitFromGateway(const auto& request, const ReplicaCore& core,
                                  const ReplyAddress& client) {
  using Request = std::remove_cvref_t<decltype(request)>;
  const PeerIdentity& peer = client.link->peer;
  if constexpr (std::same_as<Request, FollowRequest>) {
    // The connection stays open, because a replica that missed an epoch also refuses an honest one.
    if (peer.IsNamedGateway() && !MayWriteRecord(peer, request, core)) {
      context_.GetLoop().CountEvent("replica.foreign_record_ignored");
      return false;
    }
  }
  if (!peer.is_confined) return true;
  Status status;
  if constexpr (AnyOf<Request, FollowRequest, VolumeActivity>) {
    client.Send(receipts_.CreateReceipt());
  } else if constexpr (std::same_as<Request, AttachRequest>) {
    if (request.epoch != 0) status = confined_links_.AdmitEpoch(core);
  } else if constexpr (std::same_as<Request, AppendRequest>) {
    if (request.entry.kind == EntryKind::kEpochStart) status = confined_links_.AdmitEpoch(core);
  } else if constexpr (std::same_as<Request, CatchUpRequest>) {
    if (request.source_replica_ids.size() > kMaxMemberCount) {
      status = MakeError(ErrorCode::kCorruption, "a catch-up request has too many sources");
    }
  }
  if (!status) client.Fail(status.error());
  return status.has_value();
}

void ReplicaSet::OnRequest(Message& message, const ReplyAddress& client) {
  std::visit(
      [&]<typename T>(T& request) {
        if constexpr (AnyOf<T, AppendRequest, ReadRequest, MarkRequest, CatchUpRequest,
                            FollowRequest, DetachRequest, VolumeActivity, WriterLayout,
                            SpaceRequest>) {
          monitor_.ScheduleCheck();
          // A writer may still be sending after it lost its claim.
          const auto claimed = client.link->claimed_replicas.find(client.tag);
          if (claimed == client.link->claimed_replicas.end()) return;
          Replica& replica = *claimed->second;
          if (AdmitFromGateway(request, replica.GetCore(), client))
            replica.OnWriterMessage(message);
        } else if constexpr (AnyOf<T, ListBlocksRequest, ReadBlocksRequest, HashBlocksRequest,
                                   FetchEntriesRequest, ListSnapshotsRequest,
                                   ListSnapshotChangesRequest, ReadSnapshotRequest,
                                   ListSnapshotBlocksRequest>) {
          Replica* replica = FindReplica(request.replica_id);
          if (replica == nullptr || !HasValidTicket(request, client.link->peer, replica->GetCore()))
            replica = RequireReplica(request.replica_id, client);
          if (replica != nullptr) replica->GetPeerService().Serve(std::move(request), client);
        } else if constexpr (std::same_as<T, GetAncestorTicketRequest>) {
          if (Replica* replica = RequireReplica(request.replica_id, client)) {
            const Result<AncestorTicket> ticket =
                IssueAncestorTicket(client.link->peer, replica->GetCore(), request.snapshot_id);
            ticket ? client.Send(*ticket) : client.SendError(ticket.error());
          }
        } else if constexpr (AnyOf<T, ReadDoubtfulBlockRequest, AcceptDoubtfulBlockRequest>) {
          if (Replica* replica = RequireReplica(request.replica_id, client)) {
            replica->GetRepairer().GetDoubtfulBlockService().Serve(request, client);
          }
        } else if constexpr (requires { this->Handle(request, client); }) {
          Handle(request, client);
        } else {
          client.Fail({ErrorCode::kCorruption,
                       fmt::format("message type {} is not a request", message.index())});
        }
      },
      message);
}

std::vector<ReplicaStatus> ReplicaSet::GetReplicaStatuses() const {
  std::vector<ReplicaStatus> statuses;
  statuses.reserve(replicas_.size());
  for (const auto& [id, replica] : replicas_) statuses.push_back(replica->GetStatus());
  return statuses;
}

Replica* ReplicaSet::FindReplica(uint64_t replica_id) {
  const auto replica = replicas_.find(replica_id);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

Replica* ReplicaSet::RequireReplica(uint64_t replica_id, const ReplyAddress& client) {
  Replica* replica = FindReplica(replica_id);
  if (replica == nullptr) {
    client.SendError({ErrorCode::kNotFound, fmt::format("unknown replica {:016x}", replica_id)});
  } else if (!MayUseReplica(client.link->peer, replica->GetCore())) {
    client.SendError(
        {ErrorCode::kPermissionDenied, fmt::format("replica {:016x} is not granted to gateway {}",
                                                   replica_id, client.link->peer.name)});
    return nullptr;
  }
  return replica;
}

void ReplicaSet::Handle(AttachRequest& request, const ReplyAddress& client) {
  Replica* replica = FindReplica(request.replica_id);
  const auto claimed = client.link->claimed_replicas.find(client.tag);
  if (!request.layout.ValidateForReplica() || request.epoch >= kMaxLogCounter ||
      request.owner_name.size() > kMaxOwnerNameSize ||
      (claimed != client.link->claimed_replicas.end() && claimed->second != replica)) {
    client.Fail({ErrorCode::kCorruption, "malformed attach request"});
    return;
  }
  const PeerIdentity& peer = client.link->peer;
  if (Status valid = ValidateAttachSender(peer, request); !valid) return client.Fail(valid.error());
  const std::optional<RejectionReason> refusal =
      replica == nullptr ? RejectionReason::kUnknownReplica
                         : FindAccessRefusal(peer, request, replica->GetCore());
  if (refusal) return client.Send(Rejection{.request_id = request.request_id, .reason = *refusal});
  if (!AdmitFromGateway(request, replica->GetCore(), client)) return;
  StartPauseChecks();
  if (peer.IsNamedGateway()) {
    const ReplicaStatus status = replica->GetStatus();
    if (IsSessionOfAnotherGateway(peer, request, status)) {
      return client.Fail({ErrorCode::kPermissionDenied, "the session id is another gateway's"});
    }
    request.mode = LimitAttachMode(peer, request, status);
  }
  if (replica->IsRolledBack(request)) HandleRollback(*replica, request, peer);
  replica->OnAttach(request, client);
}

// A disk can be replaced by an old copy only between two runs of its store. A report that rests on
// no earlier run therefore proves nothing against the other replicas, and neither does the word
// of a gateway that may not use them. Either may be true, so they lose no copy but become
// unverified.
void ReplicaSet::HandleRollback(Replica& replica, const AttachRequest& request,
                                const PeerIdentity& reporter) {
  context_.GetLoop().CountEvent("replica.rollback_detected");
  const bool is_from_earlier_run =
      request.acknowledged_run_id != 0 && request.acknowledged_run_id != context_.GetRunId();
  if (!(reporter.is_confined ? receipts_.ProvesRollback(request.receipt) : is_from_earlier_run)) {
    const LogPosition position = std::max(request.acknowledged, request.committed);
    spdlog::error(
        "replica {:016x} will be replaced: its writer reports that it acknowledged ({}, {}), which "
        "it lacks. Either the disk is an old copy, or the report is false. Each other replica that "
        "has no writer counts toward a quorum only after both of its peers have answered",
        request.replica_id, position.epoch, position.seq);
    replica.MarkSuspect();
    if (on_rollback_) on_rollback_(RollbackEvidence::kReported);
    MarkAllUnverified();
    return;
  }
  spdlog::error(
      "replica {:016x} lacks writes that it acknowledged: the disk is an old copy, and "
      "every replica on it will be replaced",
      request.replica_id);
  // A suspect replica accepts no further report, so the finding is journaled before the mark.
  if (on_rollback_) {
    replica.GetCore().metadata.has_pending_rollback = true;
    replica.GetCore().SaveMetadata();
    on_rollback_(RollbackEvidence::kProven);
  }
  MarkAllSuspect();
}

void ReplicaSet::ClearPendingRollback() {
  for (const auto& [id, replica] : replicas_) {
    ReplicaCore& core = replica->GetCore();
    if (std::exchange(core.metadata.has_pending_rollback, false)) core.SaveMetadata();
  }
}

// The replicas of a shard share its journal.
Task<> ReplicaSet::WaitUntilDurable() {
  if (!replicas_.empty()) co_await replicas_.begin()->second->GetCore().WaitUntilDurable();
}

void ReplicaSet::MarkAllSuspect() {
  for (const auto& [id, replica] : replicas_) replica->MarkSuspect();
}

void ReplicaSet::MarkAllUnverified() {
  for (const auto& [id, replica] : replicas_) replica->MarkUnverified();
}

void ReplicaSet::Handle(CreateReplicaRequest& request, const ReplyAddress& client) {
  if (Status valid = request.layout.ValidateForReplica(); !valid)
    return client.SendError(valid.error());
  if (request.layout.FindMember(request.replica_id) == nullptr) {
    return client.SendError({ErrorCode::kInvalidArgument, "the layout does not list the replica"});
  }
  if (Replica* existing = FindReplica(request.replica_id)) {
    return ReplyWhenDurable(existing->GetCore().log, client);
  }
  ReplicaMetadata metadata{.layout = request.layout};
  if (request.needs_resync) metadata.resync.emplace();
  metadata.has_audited_holes = context_.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
  const Result<ReplicaLog*> log = context_.GetStore().CreateReplica(
      request.replica_id, metadata.layout.GetBlockCount(), Encode(metadata));
  if (!log && log.error().code == ErrorCode::kNoSpace && request.needs_resync &&
      request.may_reuse_blocks && seeder_.TrySeed(request, client)) {
    return;
  }
  if (!log) return client.SendError(log.error());
  replicas_[request.replica_id] = std::make_unique<Replica>(context_, **log, std::move(metadata));
  if (witness_ != nullptr && !request.needs_resync) {
    witness_->AddCreation(request.replica_id, request.layout);
  }
  ReplyWhenDurable(**log, client);
}

void ReplicaSet::Handle(PrepareDeletionRequest& request, const ReplyAddress& client) {
  Replica* replica = FindReplica(request.replica_id);
  if (replica == nullptr) return client.Send(DoneReply());
  const Status status = replica->RefuseWriters(request);
  status ? ReplyWhenDurable(replica->GetCore().log, client) : client.SendError(status.error());
}

void ReplicaSet::Handle(DeleteReplicaRequest& request, const ReplyAddress& client) {
  if (witness_ != nullptr) witness_->RemoveCreation(request.replica_id);
  Replica* replica = FindReplica(request.replica_id);
  if (replica == nullptr) return client.Send(DoneReply());
  if (Status allowed = replica->PrepareDeletion(request); !allowed) {
    return client.SendError(allowed.error());
  }
  const uint64_t log_id = replica->GetCore().log.GetReplicaId();
  replicas_.erase(request.replica_id);
  context_.GetStore().DeleteReplica(log_id, [client] { client.Send(DoneReply()); });
  scrubber_.OnReplicaDeleted(request.replica_id);
}

void ReplicaSet::Handle(SetLayoutRequest& request, const ReplyAddress& client) {
  Replica* replica = RequireReplica(request.replica_id, client);
  if (replica == nullptr) return;
  Status status = request.layout.ValidateForReplica();
  if (status) status = replica->SetLayout(request);
  if (status && request.next_size_bytes) {
    status = replica->ReserveNextSize(request.layout.generation, *request.next_size_bytes);
  }
  confined_links_.ReleaseUngrantedClaim(*replica);
  status ? ReplyWhenDurable(replica->GetCore().log, client) : client.SendError(status.error());
}

void ReplicaSet::Handle(MergeCertificatesRequest& request, const ReplyAddress& client) const {
  if (merge_certificates_) merge_certificates_(request.list_text);
  client.Send(DoneReply());
}

void ReplicaSet::Handle(GetWitnessRequest& /*request*/, const ReplyAddress& client) const {
  client.Send(witness_ != nullptr ? witness_->GetRecord() : GetWitnessReply());
}

void ReplicaSet::Handle(SaveTombstoneRequest& request, const ReplyAddress& client) const {
  if (witness_ == nullptr) {
    return client.SendError({ErrorCode::kUnsupported, "the store keeps no tombstones"});
  }
  witness_->SaveTombstone(request.tombstone, [client](const Status& saved) {
    saved ? client.Send(DoneReply()) : client.SendError(saved.error());
  });
}

void ReplicaSet::Handle(GetLayoutRequest& request, const ReplyAddress& client) {
  if (Replica* replica = RequireReplica(request.replica_id, client)) {
    client.Send(GetLayoutReply{replica->GetCore().metadata.layout});
  }
}

void ReplicaSet::Handle(GetStatusRequest& request, const ReplyAddress& client) {
  GetStatusReply reply{.statistics = context_.GetStore().GetStatistics()};
  const TimePoint now = context_.GetLoop().GetTime();
  reply.recent_blocks_per_second =
      load_meter_.UpdateRate(now, reply.statistics.appended_blocks + reply.statistics.read_blocks);
  reply.recent_busy_per_mille = static_cast<uint32_t>(
      std::max(thread_meter_.UpdateRate(now, context_.GetLoop().GetBusyTime() / 1ms),
               flusher_meter_.UpdateRate(now, Duration(reply.statistics.flusher_busy_ns) / 1ms)));
  reply.device_fault = context_.GetStore().DescribeDeviceFault();
  reply.is_device_write_only = context_.GetStore().IsDeviceWriteOnly();
  reply.space_shortage = context_.GetStore().DescribeSpaceShortage();
  reply.scrub_age_seconds =
      context_.GetScrubProgress().GetPassAgeSeconds(context_.GetLoop().GetUnixTime());
  if (context_.GetStore().GetShardIndex() == 0) {
    reply.certificate_digest =
        ComputeCrc32c(context_.GetStore().GetProperty(StoreProperty::kRevocations));
  }
  if (witness_ != nullptr && !client.link->peer.is_confined) {
    reply.witnessed_volume_ids = witness_->GetRecord().history.volume_ids;
  }
  if (request.replica_ids) std::ranges::sort(*request.replica_ids);
  for (const auto& [id, replica] : replicas_) {
    if (request.volume_id && request.volume_id != replica->GetCore().metadata.layout.volume_id)
      continue;
    if ((!request.replica_ids || std::ranges::binary_search(*request.replica_ids, id)) &&
        MayUseReplica(client.link->peer, replica->GetCore())) {
      ReplicaStatus& status = reply.replicas.emplace_back(replica->GetStatus());
      if (request.lists_only_faulty && !status.IsFaulty()) {
        reply.replicas.pop_back();
        continue;
      }
      status.recent_blocks_per_second = replica->UpdateBlockRate();
      if (!status.has_client_owner) status.owner_name = replica->GetDisconnectedOwnerName();
    }
  }
  client.Send(reply);
}

}  // namespace walbd
