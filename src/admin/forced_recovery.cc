// The record stays in state kRecovering until the survivor has the new layout and the new replicas
// exist. Otherwise the controller or a writer could deliver that layout first, and the survivor
// would ignore the request that clears its suspect mark.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/attachment_admin.h"
#include "controller/clone_admin.h"
#include "controller/kept_replicas.h"
#include "controller/member_requests.h"
#include "controller/placement.h"
#include "controller/record_check.h"
#include "metadata/catalog_epoch.h"
#include "metadata/keys.h"
#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

constexpr Duration kResyncEndTimeout = 60s;
constexpr Duration kResyncPollInterval = 50ms;

// The discarded replicas may have skipped generations too, in a `catalog rebuild` or a recovery
// that etcd has lost, and only the clock is known to be ahead of those.
uint64_t GetGenerationStep(uint64_t generation, std::chrono::milliseconds unix_time) {
  const auto clock_generation =
      static_cast<uint64_t>(std::clamp<int64_t>(unix_time.count(), 0, kMaxClockGeneration));
  return std::max(generation + kGenerationGap, clock_generation) - generation;
}

// Until then the survivor votes with the log from before its resync, which no writer may adopt.
Task<Status> WaitUntilResyncEnds(StoreClient& client, Member survivor) {
  EventLoop& loop = client.GetLoop();
  GetStatusRequest request;
  request.replica_ids.emplace(1, survivor.replica_id);
  for (const TimePoint deadline = loop.GetTime() + kResyncEndTimeout; loop.GetTime() < deadline;) {
    const Result<GetStatusReply> reply =
        co_await CallIdempotent(client, survivor.store, request, kMutationTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    if (std::ranges::any_of(reply->replicas, HasCompleteCopy)) co_return Status();
    co_await Sleep(loop, kResyncPollInterval);
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "the replica at {} has not ended its resync; run force-recover again",
                      survivor.store.address);
}

// Returns the record in state kRecovering, once its members have its layout.
Task<Result<VolumeRecord>> ReplaceMembers(ClusterAccess cluster, RecoveryPlan plan,
                                          std::chrono::milliseconds unix_time) {
  Catalog catalog(cluster.metadata);
  const uint64_t generation_step = GetGenerationStep(plan.record.layout.generation, unix_time);
  EventLoop& loop = cluster.stores.GetLoop();
  std::vector<Member> new_members;
  new_members.reserve(plan.new_stores.size());
  for (StoreAddress& store : plan.new_stores) {
    new_members.push_back({GenerateId(loop), std::move(store)});
  }
  const DeleteReplicaRequest deletion{.generation = plan.record.layout.generation, .force = true};
  plan.record.layout.members = new_members;
  plan.record.layout.members.insert(plan.record.layout.members.begin(), plan.survivor);
  plan.record.layout.AdvanceMembership(generation_step);
  const Result<bool> keeps_replicas = co_await catalog.HasFormatVersion(kFeatureFormatVersion);
  if (!keeps_replicas) co_return std::unexpected(keeps_replicas.error());
  if (*keeps_replicas) {
    plan.record.layout.recovery_generation = plan.record.layout.generation;
    for (const uint64_t id : plan.listed_replica_ids) MarkReplicaDiscarded(id, plan.record);
  }
  plan.record.state = VolumeState::kRecovering;
  Result<VolumeRecord> record = co_await CommitVolumeRecord(cluster, plan.record);
  if (!record) co_return record;
  loop.CountEvent("controller.forced_recovery");
  if (plan.restores_ancestors) {
    ParentConfirmer confirmer(cluster);
    const Status confirmed = co_await confirmer.ConfirmParent(record->layout, record->revision);
    if (!confirmed) co_return std::unexpected(confirmed.error());
  }

  // The survivor goes first, because it refuses if it has begun a resync since the plan.
  const SetLayoutRequest request{.replica_id = plan.survivor.replica_id,
                                 .layout = record->layout,
                                 .clear_suspect = true,
                                 .accepts_mixed_blocks = plan.has_mixed_blocks};
  const Result<DoneReply> reply =
      co_await CallIdempotent(cluster.stores, plan.survivor.store, request, kMutationTimeout);
  if (!reply) co_return std::unexpected(reply.error());
  const Status ended = co_await WaitUntilResyncEnds(cluster.stores, plan.survivor);
  if (!ended) co_return std::unexpected(ended.error());
  co_await DeleteReplicas(cluster.stores, plan.incomplete_replicas, deletion);
  const MemberResults results =
      co_await CreateReplicas(cluster.stores, new_members, record->layout, /*needs_resync=*/true);
  if (Status created = GetFirstError(results); !created) co_return std::unexpected(created.error());
  co_return record;
}

}  // namespace

Status CheckClientIsStopped(const RecoveryPlan& plan, const RecoveryOptions& options) {
  if (options.is_client_stopped) return {};
  // A running writer compares only the logs, and keeps its ancestors.
  if (plan.has_mixed_blocks || plan.restores_ancestors) {
    return MakeError(
        ErrorCode::kUnavailable,
        "a running client of volume {} might not notice that its content changes. Stop "
        "the volume's client or power off its host, then pass --client-stopped",
        plan.record.layout.name);
  }
  if (plan.unfenced_client_reason.empty()) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "a client could keep writing to the discarded replicas of volume {}, because {}. "
      "Stop the volume's client or power off its host, then pass --client-stopped",
      plan.record.layout.name, plan.unfenced_client_reason);
}

Task<Result<VolumeLayout>> ForceRecovery(ClusterAccess cluster, RecoveryPlan plan,
                                         RecoveryOptions options) {
  // The operator may have taken minutes to confirm, and the quorum may have returned meanwhile.
  Result<RecoveryPlan> fresh_plan =
      co_await PlanForcedRecoveryFrom(cluster, plan.record.layout.name, plan.source);
  if (!fresh_plan) co_return std::unexpected(fresh_plan.error());
  if (fresh_plan->record != plan.record || fresh_plan->survivor != plan.survivor ||
      fresh_plan->survivor_position < plan.survivor_position ||
      fresh_plan->has_mixed_blocks != plan.has_mixed_blocks ||
      fresh_plan->lost_snapshot_ids != plan.lost_snapshot_ids ||
      fresh_plan->incomplete_replicas.size() > plan.incomplete_replicas.size()) {
    co_return MakeError(ErrorCode::kConflict,
                        "the replicas of volume {} have changed; run force-recover again",
                        plan.record.layout.name);
  }
  const Status is_stopped = CheckClientIsStopped(*fresh_plan, options);
  if (!is_stopped) co_return std::unexpected(is_stopped.error());
  Result<VolumeRecord> record = plan.record;
  if (!plan.new_stores.empty()) {
    fresh_plan->listed_replica_ids = plan.listed_replica_ids;  // Those that the operator has seen.
    record = co_await ReplaceMembers(cluster, std::move(*fresh_plan), options.unix_time);
  }
  if (!record) co_return std::unexpected(record.error());
  // The plan of a recovery that only has to be finished has no survivor.
  const Member* survivor = plan.record.layout.FindMember(plan.survivor.replica_id);
  const bool is_from_voter = plan.record.state != VolumeState::kRecovering && survivor != nullptr &&
                             survivor->role != MemberRole::kLearner;
  // A backup that lacks this epoch has the earlier record, or one that permits no attach.
  const Status advanced =
      co_await AdvanceCatalogEpoch(cluster.metadata, std::nullopt, !is_from_voter);
  if (!advanced) co_return std::unexpected(advanced.error());
  record->state = VolumeState::kActive;
  record = co_await CommitVolumeRecord(cluster, *record);
  if (!record) co_return std::unexpected(record.error());
  co_return record->layout;
}

}  // namespace walbd
