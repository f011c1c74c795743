#include "controller/volume_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/assessment.h"
#include "controller/current_record.h"
#include "controller/grant_settlement.h"
#include "controller/layout_conflict.h"
#include "controller/member_requests.h"
#include "controller/move_planner.h"
#include "controller/record_check.h"
#include "controller/volume_resize.h"

namespace walbd {
namespace {

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
// A repair that shows no progress for this long gives its slots to other volumes.
constexpr Duration kProgressTimeout = 60s;

// Changes whenever a repair advances. A client's writes do not count.
std::vector<uint64_t> GetProgressIndicators(const VolumeStatus& volume) {
  std::vector<uint64_t> indicators{volume.resync_total_blocks - volume.resync_remaining_blocks};
  for (const MemberStatus& member : volume.members) {
    indicators.push_back(std::to_underlying(member.condition));
    if (member.replica) indicators.push_back(member.replica->resync_step_count);
    if (member.condition == MemberCondition::kBehind) {
      indicators.push_back(member.replica->last_position.seq);
    }
  }
  return indicators;
}

// Overwriting an old copy is safe only while it cannot be the best one. A missing member may have
// left its blocks to a learner that was dropped.
bool MayReuseBlocks(const VolumeStatus& volume, const MemberStatus& replaced) {
  const auto is_intact = [&](const MemberStatus& member) {
    return &member == &replaced || IsIntact(member);
  };
  return (replaced.condition == MemberCondition::kSuspect ||
          replaced.condition == MemberCondition::kMissing) &&
         std::ranges::all_of(volume.members, is_intact);
}

// Returns the event that counts a change of members. It also names the change in the log.
std::string_view GetEventName(RepairAction action) {
  if (action == RepairAction::kUpdateAddresses) return "controller.addresses_updated";
  if (action == RepairAction::kUndoDeletion) return "controller.deletion_undone";
  if (action == RepairAction::kDropLearner) return "controller.learner_dropped";
  if (action == RepairAction::kEnterJoint) return "controller.joint_entered";
  if (action == RepairAction::kReverseJoint) return "controller.joint_reversed";
  WALBD_CHECK(action == RepairAction::kLeaveJoint);
  return "controller.replica_replaced";
}

std::string_view GetEventName(MoveReason reason) {
  if (reason == MoveReason::kDrain) return "controller.drain_move_started";
  if (reason == MoveReason::kClass) return "controller.class_move_started";
  if (reason == MoveReason::kSeparate) return "controller.separation_move_started";
  return "controller.balance_move_started";
}

}  // namespace

VolumeRepair::VolumeRepair(const RepairContext& context, VolumeRecord record, RepairSlots& slots,
                           const std::vector<std::string>& node_names, Replacement replacement)
    : context_(context),
      loop_(context.cluster.stores.GetLoop()),
      record_(std::move(record)),
      cache_load_count_(context.cache.GetLoadCount()),
      claim_(slots),
      replacement_(std::move(replacement)) {
  for (const std::string& node_name : node_names) claim_.AddNode(node_name);
}

Task<Status> VolumeRepair::Run(bool updates_layout_only) {
  Duration poll_interval = kMinPollInterval;
  std::vector<uint64_t> indicators;
  TimePoint progress_time = loop_.GetTime();
  while (RefreshRecord()) {
    SurveyRequests requests = RequestMembers(record_.layout);
    // Waiting for a store that is known to be down would delay every step by a timeout. The
    // leader's survey notices when it returns.
    absl::erase_if(requests, [this](const auto& request) {
      return context_.outages.IsDown(request.first) &&
             !context_.write_only_store_ids.contains(request.first);
    });
    const Survey survey = co_await SurveyStores(context_.cluster.stores,
                                                context_.cache.GetTopology(), std::move(requests));
    // The topology may change at any co_await, and PlanRepair needs the one that was assessed.
    const Topology& topology = context_.cache.GetTopology();
    VolumeStatus volume = AssessVolume(record_, topology, survey);
    for (MemberStatus& member : volume.members) {
      if (full_replica_ids_.contains(member.member.replica_id) ||
          member.member == stalled_learner_) {
        member.condition = MemberCondition::kStoreFailed;
      }
    }
    RepairPlan plan =
        PlanRepair(volume, topology, context_.outages, context_.slow_nodes, context_.is_rebuilding);
    const Member* moved_member = record_.layout.FindMember(replacement_.replica_id);
    if (replacement_.move_reason && moved_member != nullptr && IsMovable(volume, plan)) {
      plan = {.action = RepairAction::kAddLearner, .member = *moved_member};
    } else if (replacement_.move_reason) {
      replacement_ = {};
    }
    if (updates_layout_only) {
      if (!IsLayoutUpdate(plan)) break;
      plan.needs_writer = plan.is_replacing = false;
    }
    if (!plan.HasWork()) break;
    UpdateWriter(plan.needs_writer);

    const Revision revision = record_.revision;
    const bool has_other_work = plan.needs_writer || plan.is_replacing;
    const Status step = co_await TakeStep(std::move(plan), volume);
    replacement_ = {};
    if (!step && !has_other_work) co_return step;
    if (record_.revision != revision) {
      poll_interval = kMinPollInterval;
      progress_time = loop_.GetTime();
    }
    if (std::vector<uint64_t> observed = GetProgressIndicators(volume); observed != indicators) {
      indicators = std::move(observed);
      progress_time = loop_.GetTime();
    }
    if (loop_.GetTime() - progress_time > kProgressTimeout) {
      loop_.CountEvent("controller.repair_stalled");
      const bool is_abandoned = co_await AbandonStalledLearner(volume);
      if (is_abandoned) continue;
      // The learner of a move is no problem of the volume's health.
      const std::string problem =
          volume.problem.empty() ? DescribeMember(volume.members.back()) : volume.problem;
      co_return MakeError(ErrorCode::kTimeout, "no progress for {} s: {}", kProgressTimeout / 1s,
                          step ? problem : step.error().message);
    }
    co_await Sleep(loop_, poll_interval);
    poll_interval = std::min(poll_interval * 3 / 2, kMaxPollInterval);
  }
  co_return Status{};
}

// The learner stays if the cause may be its sources, if it may have the only good copy of a block,
// or if no other store can take it.
Task<bool> VolumeRepair::AbandonStalledLearner(const VolumeStatus& volume) {
  const MemberStatus* learner = FindMember(volume, [](const MemberStatus& member) {
    return member.member.role == MemberRole::kLearner && CanVote(member) && !IsIntact(member);
  });
  if (learner == nullptr || !HasQuorum(volume, IsIntact)) co_return false;
  const StoreAddress store = context_.cache.GetTopology().ResolveAddress(learner->member).store;
  if (learner->replica->owner_session_id != 0 && learner->replica->resync_total_blocks == 0) {
    // It may be queued behind the store's other resyncs.
    const GetStatusRequest request;
    const Result<GetStatusReply> reply =
        co_await CallIdempotent(context_.cluster.stores, store, request, kMutationTimeout);
    const auto is_copying = [](const ReplicaStatus& replica) {
      return replica.resync_remaining_blocks > 0;
    };
    if (!reply || std::ranges::any_of(reply->replicas, is_copying)) co_return false;
  }
  const MemberStatus* replaced = FindMember(
      volume, [&](const MemberStatus& member) { return &member != learner && !IsIntact(member); });
  const std::optional<ReplicaMove>& move = volume.record.move;
  // The request has the learner among the peers, which excludes its node.
  const PlacementRequest alternative = MakeReplacementRequest(
      volume.record.layout,
      replaced != nullptr ? replaced->member.replica_id : move.value_or(ReplicaMove()).replica_id,
      replaced != nullptr ? PlacementPurpose::kRepair : PlacementPurpose::kMove);
  if (!context_.placer.CanPlaceReplica(alternative)) co_return false;
  context_.placer.RecordStall(store.store_id, alternative.volume_id, loop_.GetTime());
  stalled_learner_ = learner->member;
  spdlog::warn("volume {}: the copy to {} has made no progress for {} s; choosing another store",
               record_.layout.name, learner->node_name, kProgressTimeout / 1s);
  co_return true;
}

bool VolumeRepair::RefreshRecord() {
  const VolumeRecord* cached = context_.cache.FindVolume(record_.layout.name);
  if (cached == nullptr || cached->layout.volume_id != record_.layout.volume_id) return false;
  const uint64_t load_count = context_.cache.GetLoadCount();
  if (std::exchange(cache_load_count_, load_count) != load_count ||
      cached->revision > record_.revision) {
    record_ = *cached;
    replacement_ = {};
  }
  return record_.state == VolumeState::kActive;
}

void VolumeRepair::UpdateWriter(bool needs_writer) {
  if (!needs_writer) {
    writer_.reset();
  } else if (writer_) {
    writer_->UpdateLayout(record_.layout);
  } else {
    loop_.CountEvent("controller.maintenance_writer_started");
    writer_ = Writer::Create(context_.cluster.stores,
                             {.layout = record_.layout,
                              .mode = AttachMode::kMaintenance,
                              .owner_name = context_.controller_name,
                              .on_attached = [] {},
                              .on_stopped = [this](const Error& /*error*/) { writer_.reset(); }});
  }
}

Task<Status> VolumeRepair::TakeStep(RepairPlan plan, const VolumeStatus& volume) {
  if (plan.action == RepairAction::kNone) co_return Status{};
  if (plan.action == RepairAction::kAdoptLayout) co_return co_await AdoptLayout(plan.member);
  if (plan.action == RepairAction::kAdoptSize) co_return co_await AdoptSize(plan.member, volume);
  if (plan.action == RepairAction::kResolveConflict) co_return co_await ResolveConflict(volume);
  if (plan.action == RepairAction::kAddLearner)
    co_return co_await AddLearner(plan.member, plan.purpose, volume);
  if (plan.action == RepairAction::kSettleGrants) co_return co_await CommitSettledGrants(volume);
  if (plan.action == RepairAction::kSendLayout) {
    plan.members = co_await SelectLayoutRecipients(context_.cluster.stores, volume, plan.members);
    if (plan.members.empty()) {
      co_return MakeError(ErrorCode::kUnavailable, "layout generation {} waits for a quorum",
                          record_.layout.generation);
    }
    co_return co_await ResendLayout(plan.members);
  }
  const Status changed = co_await ChangeMembers(std::move(plan.members), record_.move);
  if (!changed) co_return changed;
  const std::string_view event_name = GetEventName(plan.action);
  loop_.CountEvent(event_name);
  spdlog::info("volume {}: {} in generation {}", record_.layout.name, event_name,
               record_.layout.generation);
  co_await DistributeLayout(volume);
  co_return Status{};
}

Task<Status> VolumeRepair::ResendLayout(std::vector<Member> members) {
  const MemberResults results =
      co_await SendLayout(context_.cluster.stores, members, record_.layout);
  for (size_t index = 0; index < members.size(); ++index) {
    if (results[index] || results[index].error().code != ErrorCode::kNoSpace) continue;
    loop_.CountEvent("controller.member_cannot_grow");
    full_replica_ids_.insert(members[index].replica_id);
    co_return Status{};
  }
  co_return GetFirstError(results);
}

Result<Member> VolumeRepair::PlaceLearner(uint64_t replaced_replica_id, PlacementPurpose purpose,
                                          bool may_reuse_blocks) {
  if (replacement_.learner && replacement_.replica_id == replaced_replica_id) {
    return *replacement_.learner;
  }
  PlacementRequest request = MakeReplacementRequest(record_.layout, replaced_replica_id, purpose);
  request.get_node_activity = [this](const std::string& name) -> uint32_t {
    return claim_.CanAddNode(name) ? 0 : 1;
  };
  Result<std::vector<Member>> learners = context_.placer.PlaceReplicas(loop_, request);
  if (!learners && may_reuse_blocks) {
    request.required_store_id = request.replaced_store_id;
    request.reuses_space = true;
    if (auto in_place = context_.placer.PlaceReplicas(loop_, request))
      learners = std::move(in_place);
  }
  if (!learners) return std::unexpected(learners.error());
  const StoreLocation* location =
      context_.cache.GetTopology().FindStore(learners->front().store.store_id);
  if (location == nullptr || !claim_.CanAddNode(location->node_name)) {
    context_.placer.ReleaseReplicas(*learners, request.size_bytes);
    return MakeError(ErrorCode::kConflict, "every eligible node is busy");
  }
  claim_.AddNode(location->node_name);
  return learners->front();
}

Task<Status> VolumeRepair::AddLearner(Member replaced, PlacementPurpose purpose,
                                      const VolumeStatus& volume) {
  const MemberStatus& status = *std::ranges::find(volume.members, replaced, &MemberStatus::member);
  const std::string reason = DescribeMember(status);
  const bool may_reuse_blocks = MayReuseBlocks(volume, status);
  Result<Member> placed = PlaceLearner(replaced.replica_id, purpose, may_reuse_blocks);
  if (!placed) {
    co_return MakeError(placed.error().code, "{}, and no store can replace it: {}", reason,
                        placed.error().message);
  }
  Member& learner = *placed;
  learner.role = MemberRole::kLearner;
  // The replica of a draining node that is down also leaves if that node returns.
  std::optional<ReplicaMove> move;
  const StoreLocation* location = context_.cache.GetTopology().FindStore(replaced.store.store_id);
  if (!IsLost(status) &&
      (replacement_.move_reason || (location != nullptr && location->node_mode.is_draining))) {
    move = {replaced.replica_id, replacement_.move_reason.value_or(MoveReason::kDrain)};
  }

  std::vector<Member> members = record_.layout.members;
  members.push_back(learner);
  const Status changed = co_await ChangeMembers(std::move(members), move);
  if (!changed) co_return changed;
  loop_.CountEvent("controller.learner_added");
  if (move) loop_.CountEvent(GetEventName(move->reason));
  spdlog::info("volume {}: {}; copying to {}", record_.layout.name,
               move ? fmt::format("moving the replica on {} to {}", status.node_name,
                                  GetMoveReasonName(move->reason))
                    : reason,
               learner.store.address);
  std::vector<Member> learners(1, learner);
  // If this fails, the next plan finds the learner missing and drops it.
  const MemberResults results =
      co_await CreateReplicas(context_.cluster.stores, std::move(learners), record_.layout,
                              /*needs_resync=*/true, may_reuse_blocks);
  if (!results.front() && results.front().error().code == ErrorCode::kNoSpace) {
    context_.placer.RecordRefusal(learner.store.store_id, record_.layout.size_bytes,
                                  loop_.GetTime());
  } else if (!results.front()) {
    context_.placer.ExcludeStore(learner.store.store_id);
  }
  co_await DistributeLayout(volume);
  co_return GetFirstError(results);
}

// Usually the cache is merely behind, and the compare-and-swap fails.
Task<Status> VolumeRepair::AdoptLayout(Member source) {
  source = context_.cache.GetTopology().ResolveAddress(source);
  Result<VolumeRecord> newer = co_await AdoptNewerLayout(context_.cluster, record_, source);
  if (!newer) co_return std::unexpected(newer.error());
  record_ = std::move(*newer);
  loop_.CountEvent("controller.layout_adopted");
  spdlog::warn("volume {}: etcd had an outdated record; restored generation {} from a replica",
               record_.layout.name, record_.layout.generation);
  co_return Status{};
}

Task<Status> VolumeRepair::AdoptSize(Member source, const VolumeStatus& volume) {
  VolumeLayout layout = record_.layout;
  layout.size_bytes =
      std::ranges::find(volume.members, source, &MemberStatus::member)->replica->size_bytes;
  layout.AdvanceMembership();
  if (Status valid = layout.Validate(); !valid) co_return valid;
  // A quorum with the smaller size shows that no write beyond it was acknowledged.
  if (IsRecordAccepted(volume)) {
    const Status reserved = co_await ReserveSize(context_.cluster, context_.cache.GetTopology(),
                                                 volume, layout.size_bytes);
    if (!reserved && reserved.error().code != ErrorCode::kNoSpace) co_return reserved;
    if (!reserved) {
      full_replica_ids_.insert(source.replica_id);
      co_return Status{};
    }
  }
  const Status adopted = co_await CommitLayout(std::move(layout), record_.move);
  if (!adopted) co_return adopted;
  loop_.CountEvent("controller.size_adopted");
  spdlog::warn("volume {}: etcd had lost a resize; restored the size of {} bytes from a replica",
               record_.layout.name, record_.layout.size_bytes);
  co_await DistributeLayout(volume);
  co_return Status{};
}

Task<Status> VolumeRepair::ResolveConflict(const VolumeStatus& volume) {
  const uint64_t generation = record_.layout.generation;
  VolumeLayout resolved_layout = context_.cache.GetTopology().ResolveAddresses(record_.layout);
  Result<VolumeLayout> successor =
      co_await FetchConflictResolution(context_.cluster.stores, volume, std::move(resolved_layout));
  if (!successor) {
    co_await DistributeLayout(volume);  // A member with an older layout may decide.
    co_return std::unexpected(successor.error());
  }
  const Status resolved = co_await CommitLayout(std::move(*successor), std::nullopt);
  if (!resolved) co_return resolved;
  loop_.CountEvent("controller.layout_conflict_resolved");
  spdlog::warn(
      "volume {}: etcd had an outdated record; superseded the conflicting layouts of generation {}",
      record_.layout.name, generation);
  co_await DistributeLayout(volume);
  co_return Status{};
}

Task<Status> VolumeRepair::CommitSettledGrants(const VolumeStatus& volume) {
  VolumeLayout layout = record_.layout;
  SettleGrants(volume, layout.settings);
  layout.AdvanceSettings();
  const Status settled = co_await CommitLayout(std::move(layout), record_.move);
  if (!settled) co_return settled;
  loop_.CountEvent("controller.grants_settled");
  spdlog::info("volume {}: after its handover or detach, it is granted to [{}]",
               record_.layout.name, fmt::join(record_.layout.settings.granted_gateways, ", "));
  co_await DistributeLayout(volume);
  co_return Status{};
}

Task<Status> VolumeRepair::ChangeMembers(std::vector<Member> members,
                                         std::optional<ReplicaMove> move) {
  if (members.size() == kReplicaCount) move.reset();
  VolumeLayout layout = record_.layout;
  layout.members = std::move(members);
  layout.AdvanceMembership();
  return CommitLayout(std::move(layout), move);
}

Task<Status> VolumeRepair::CommitLayout(VolumeLayout layout, std::optional<ReplicaMove> move) {
  VolumeRecord proposal = record_;
  proposal.layout = std::move(layout);
  proposal.move = move;
  Result<VolumeRecord> updated = co_await CommitVolumeRecord(context_.cluster, std::move(proposal));
  if (!updated) co_return std::unexpected(updated.error());
  record_ = std::move(*updated);
  co_return Status{};
}

// A member that misses the layout shows an older generation, and the next plan sends it again.
Task<> VolumeRepair::DistributeLayout(const VolumeStatus& volume) {
  std::vector<Member> recipients;
  for (const MemberStatus& status : volume.members) {
    const Member* member = record_.layout.FindMember(status.member.replica_id);
    if (member != nullptr && CanVote(status))
      recipients.push_back(context_.cache.GetTopology().ResolveAddress(*member));
  }
  co_await SendLayout(context_.cluster.stores, std::move(recipients), record_.layout);
}

}  // namespace walbd
