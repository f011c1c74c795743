#include "admin/replica_move.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "controller/move_planner.h"
#include "controller/volume_resize.h"
#include "metadata/format_status.h"

namespace walbd {
namespace {

constexpr Duration kMovePollInterval = 200ms;
// A controller drops a learner that it finds before its store has created it.
constexpr int kMaxMoveAttempts = 3;

struct MoveContext {
  VolumeInspection inspection;
  Placer placer;
};

Status CheckMovable(const VolumeInspection& inspection) {
  const VolumeStatus& volume = inspection.status;
  std::string obstacle;
  for (const MemberStatus& member : volume.members) {
    if (!IsIntact(member)) {
      obstacle = DescribeMember(member);
    } else if (inspection.topology.FindStore(member.member.store.store_id)
                   ->node_mode.is_in_maintenance) {
      obstacle = member.node_name + " is in maintenance";
    }
  }
  if (volume.members.size() != kReplicaCount || !IsLayoutCommitted(volume)) {
    obstacle = "its layout is changing";
  }
  if (obstacle.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "cannot move a replica of volume {} while {}",
                   volume.record.layout.name, obstacle);
}

Task<Result<MoveContext>> PrepareMove(ClusterAccess cluster, std::string name) {
  Catalog catalog(cluster.metadata);
  Status status = co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "a manual move");
  if (!status) co_return std::unexpected(status.error());
  const Result<KeyValue> leader = co_await ReadLeaderEntry(cluster.metadata);
  if (!leader) co_return std::unexpected(leader.error());
  if (leader->revision == 0) {
    co_return MakeError(ErrorCode::kUnavailable, "a move needs a controller, and none is running");
  }
  Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, std::move(name));
  if (!inspection) co_return std::unexpected(inspection.error());
  if (status = CheckMovable(*inspection); !status) co_return std::unexpected(status.error());
  Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  inspection->topology = std::move(*topology);
  SurveyRequests requests = RequestAllReplicas(inspection->topology);
  const Survey survey =
      co_await SurveyStores(cluster.stores, inspection->topology, std::move(requests));
  Placer placer(inspection->topology, survey);
  co_return MoveContext{std::move(*inspection), std::move(placer)};
}

// Chooses a store with `size_bytes` unreserved for the successor of `moved`, a member of `layout`.
Result<Member> PlaceSuccessor(EventLoop& loop, MoveContext& context, const VolumeLayout& layout,
                              const Member& moved, uint64_t size_bytes, bool may_share_rack) {
  const Topology& topology = context.inspection.topology;
  PlacementRequest request =
      MakeReplacementRequest(layout, moved.replica_id, PlacementPurpose::kMove);
  request.size_bytes = size_bytes;
  context.placer.ExcludeStore(moved.store.store_id);
  const Result<std::vector<Member>> placed = context.placer.PlaceReplicas(loop, request);
  if (!placed) return std::unexpected(placed.error());
  VolumeLayout successor = layout;
  *std::ranges::find(successor.members, moved) = placed->front();
  if (!may_share_rack && topology.CountRacks(successor) < topology.CountRacks(layout)) {
    return MakeError(ErrorCode::kConflict, "it could move only to a rack that has another replica");
  }
  return placed->front();
}

Result<Member> FindSourceMember(const VolumeInspection& inspection, const std::string& source) {
  const VolumeLayout& layout = inspection.status.record.layout;
  const auto is_source = [&](const Member& member) {
    return inspection.topology.FindStore(member.store.store_id)->HasName(source);
  };
  const auto count = std::ranges::count_if(layout.members, is_source);
  if (count == 1) return *std::ranges::find_if(layout.members, is_source);
  return MakeError(count == 0 ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument,
                   "volume {} has {} replicas on {}, not one", layout.name, count, source);
}

// Leaves only the stores that `target` names, apart from those that cannot take the replica anyway.
Status RestrictTargets(MoveContext& context, const Member& moved, const std::string& target) {
  const VolumeStatus& volume = context.inspection.status;
  bool has_other_store = false;
  for (const auto& [store_id, location] : context.inspection.topology.GetStores()) {
    if (!location.HasName(target)) {
      context.placer.ExcludeStore(store_id);
      continue;
    }
    has_other_store = has_other_store || store_id != moved.store.store_id;
    const MemberStatus* neighbor = FindMember(volume, [&](const MemberStatus& member) {
      return member.member != moved && member.node_name == location.node_name;
    });
    if (neighbor == nullptr) continue;
    return MakeError(ErrorCode::kConflict, "{} has another replica of volume {}",
                     location.node_name, volume.record.layout.name);
  }
  if (has_other_store) return {};
  return MakeError(ErrorCode::kNotFound, "{} names no node or store, or only the replica's own",
                   target);
}

Task<Status> AddLearner(ClusterAccess cluster, const VolumeInspection& inspection, Member moved,
                        Member learner) {
  VolumeRecord proposal = inspection.status.record;
  proposal.layout.members.push_back(learner);
  proposal.layout.AdvanceMembership();
  proposal.move = {moved.replica_id, MoveReason::kManual};
  const Result<VolumeRecord> record = co_await CommitVolumeRecord(cluster, std::move(proposal));
  if (!record) co_return std::unexpected(record.error());
  std::vector<Member> learners(1, learner);
  const MemberResults results = co_await CreateReplicas(cluster.stores, std::move(learners),
                                                        record->layout, /*needs_resync=*/true);
  if (Status created = GetFirstError(results); !created) co_return created;
  // The controller sends it to a member that misses it.
  VolumeLayout resolved = inspection.topology.ResolveAddresses(record->layout);
  co_await SendLayout(cluster.stores, std::move(resolved.members), record->layout);
  co_return Status();
}

// Returns false once the volume has dropped `learner`, and has settled.
Task<Result<bool>> WaitForMove(ClusterAccess cluster, std::string name, Member learner,
                               MoveOptions options) {
  EventLoop& loop = cluster.stores.GetLoop();
  for (const TimePoint start_time = loop.GetTime();; co_await Sleep(loop, kMovePollInterval)) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection && !IsTransient(inspection.error())) {
      co_return std::unexpected(inspection.error());
    }
    if (inspection) {
      const VolumeStatus& volume = inspection->status;
      const bool is_member = volume.record.layout.FindMember(learner.replica_id) != nullptr;
      if (is_member && !options.waits) co_return true;
      if (volume.members.size() == kReplicaCount && CheckMovable(*inspection)) co_return is_member;
    }
    if (options.timeout && loop.GetTime() - start_time >= *options.timeout) {
      co_return MakeError(ErrorCode::kTimeout,
                          "the move has not finished after {} s, and continues",
                          *options.timeout / 1s);
    }
  }
}

// The target must have room for `size_bytes`, or for the volume's size if that is larger.
Task<Result<Member>> MoveReplicaForSize(ClusterAccess cluster, std::string name,
                                        MoveOptions options, uint64_t size_bytes) {
  for (int attempt = 0; attempt < kMaxMoveAttempts; ++attempt) {
    Result<MoveContext> context = co_await PrepareMove(cluster, name);
    if (!context) co_return std::unexpected(context.error());
    const VolumeLayout& layout = context->inspection.status.record.layout;
    const Result<Member> moved = FindSourceMember(context->inspection, options.source);
    if (!moved) co_return moved;
    if (!options.target.empty()) {
      const Status restricted = RestrictTargets(*context, *moved, options.target);
      if (!restricted) co_return std::unexpected(restricted.error());
    }
    Result<Member> learner =
        PlaceSuccessor(cluster.stores.GetLoop(), *context, layout, *moved,
                       std::max(size_bytes, layout.size_bytes), options.may_share_rack);
    if (!learner) {
      co_return MakeError(learner.error().code, "cannot move the replica of volume {} on {}: {}",
                          name, options.source, learner.error().message);
    }
    learner->role = MemberRole::kLearner;
    const Status added = co_await AddLearner(cluster, context->inspection, *moved, *learner);
    if (!added) co_return std::unexpected(added.error());
    const Result<bool> is_member = co_await WaitForMove(cluster, name, *learner, options);
    if (!is_member) co_return std::unexpected(is_member.error());
    if (*is_member) co_return learner;
  }
  co_return MakeError(ErrorCode::kConflict,
                      "the controller has abandoned the move of volume {} {} times; see its log",
                      name, kMaxMoveAttempts);
}

// Returns a move for each member whose store cannot hold `size_bytes`.
Result<std::vector<MoveOptions>> PlanResizeMoves(EventLoop& loop, MoveContext& context,
                                                 uint64_t size_bytes) {
  std::vector<MoveOptions> moves;
  VolumeLayout layout = context.inspection.status.record.layout;
  for (const MemberStatus& member : context.inspection.status.members) {
    if (HasSpaceToGrow(context.inspection, member, size_bytes)) continue;
    const Result<Member> successor =
        PlaceSuccessor(loop, context, layout, member.member, size_bytes, /*may_share_rack=*/false);
    if (!successor) return std::unexpected(successor.error());
    *std::ranges::find(layout.members, member.member) = *successor;
    const uint64_t store_id = member.member.store.store_id;
    moves.push_back(
        {.source = context.inspection.topology.FindStore(store_id)->record.store.address,
         .target = successor->store.address,
         .waits = true});
  }
  return moves;
}

}  // namespace

Task<Result<Member>> MoveReplica(ClusterAccess cluster, std::string name, MoveOptions options) {
  return MoveReplicaForSize(cluster, std::move(name), std::move(options), 0);
}

Task<Result<VolumeLayout>> ResizeVolumeWithMoves(ClusterAccess cluster, std::string name,
                                                 uint64_t size_bytes,
                                                 std::function<void(const std::string&)> on_move) {
  Result<VolumeLayout> resized = co_await ResizeVolume(cluster, name, size_bytes);
  if (resized || resized.error().code != ErrorCode::kNoSpace) co_return resized;
  Result<MoveContext> context = co_await PrepareMove(cluster, name);
  const Result<std::vector<MoveOptions>> moves =
      context ? PlanResizeMoves(cluster.stores.GetLoop(), *context, size_bytes)
              : std::unexpected(context.error());
  if (!moves) {
    co_return MakeError(ErrorCode::kNoSpace, "{}, and its replica cannot move: {}",
                        resized.error().message, moves.error().message);
  }
  for (const MoveOptions& move : *moves) {
    if (on_move) on_move(fmt::format("Moving the replica at {} to {}", move.source, move.target));
    const Result<Member> moved = co_await MoveReplicaForSize(cluster, name, move, size_bytes);
    if (!moved) co_return std::unexpected(moved.error());
  }
  co_return co_await ResizeVolume(cluster, std::move(name), size_bytes);
}

}  // namespace walbd
