// An exhaustive search over one volume's layout changes, with the production planner and a model of
// the replicas. It covers orders of events that random runs do not reach: any layout that was ever
// recorded may reach any replica or writer at any time, and etcd may return to any earlier record.
// A writer keeps its epoch on the replicas that have since taken a change of settings.
//
// The invariant is P1: every quorum that would promise an epoch has the last committed write.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <deque>
#include <map>
#include <set>

#include "controller/assessment.h"
#include "controller/layout_conflict.h"
#include "controller/repair_plan.h"

namespace walbd {
namespace {

// Replica `index` has the id `index + 1`, as has its store. A set of replicas is a bit mask.
constexpr size_t kModelReplicaCount = 4;
constexpr uint32_t kReplicaSetCount = 1U << kModelReplicaCount;
constexpr size_t kMaxLayoutCount = 8;
constexpr Duration kTimeout = 600s;

using LayoutId = uint16_t;  // 0 is none.

struct Bounds {
  size_t layout_count = 0;
  uint8_t restore_count = 0;
  uint8_t loss_count = 0;
  bool changes_settings = false;
};

struct ModelReplica {
  LayoutId layout_id = 0;
  uint8_t committed_generation = 0;
  bool has_last_write = true;
};

struct State {
  std::array<LayoutId, kMaxLayoutCount> recorded_ids{};     // In descending order.
  std::array<ModelReplica, kModelReplicaCount> replicas{};  // A lost one has no layout.
  LayoutId record_id = 0;
  uint8_t restore_count = 0;
  uint8_t loss_count = 0;
};

// What the controller sees: the record, and each replica's layout and committed generation.
using Answer = std::pair<LayoutId, uint8_t>;
using Observation = std::pair<LayoutId, std::array<Answer, kModelReplicaCount>>;
constexpr Answer kNoAnswer{UINT16_MAX, 0};

bool Contains(uint32_t replica_set, size_t index) { return ((replica_set >> index) & 1U) != 0; }

class MembershipModel {
 public:
  explicit MembershipModel(Bounds bounds) : bounds_(bounds) {
    VolumeLayout layout{.volume_id = 1, .generation = 2, .name = "vm", .size_bytes = kGiB};
    std::vector<Registered<NodeRecord>> nodes;
    for (uint64_t id = 1; id <= kModelReplicaCount; ++id) {
      const StoreAddress store{id, std::string(1, static_cast<char>('A' + id - 1))};
      layout.members.push_back({id, store});
      nodes.push_back({{.name = store.address, .stores = {{store}}}, true});
    }
    layout.members.back().role = MemberRole::kLearner;
    topology_ = Topology(nodes);
    // A store that does not answer has timed out.
    for (const TimePoint time : {TimePoint(), TimePoint(kTimeout)})
      outages_.Update(time, {1, 2, 3, 4}, 1, 10);
    State state{.recorded_ids = {InternLayout(layout)}, .record_id = InternLayout(layout)};
    state.replicas.fill({.layout_id = state.record_id, .committed_generation = 2});
    AddState(state);
  }

  // Returns a shortest sequence of states that violates the invariant, or an empty string.
  std::string FindViolation() {
    for (; node_index_ < nodes_.size(); ++node_index_) {
      const State& state = nodes_[node_index_].state;
      for (uint32_t replica_set = 1; replica_set < kReplicaSetCount; ++replica_set) {
        AddRecordChanges(state, replica_set);
        for (const LayoutId id : state.recorded_ids) {
          if (id != 0 && !AddWrite(state, id, replica_set)) return DescribePath(id, replica_set);
        }
      }
      AddDeliveries(state);
      AddFaults(state);
    }
    return "";
  }

  size_t GetStateCount() const { return nodes_.size(); }
  const std::set<RepairAction>& GetActions() const { return actions_; }

 private:
  struct SearchNode {
    State state;
    size_t parent_index = 0;
  };

  LayoutId InternLayout(const VolumeLayout& layout) {
    const auto [entry, is_new] = layout_ids_.try_emplace(layout.ComputeHash(), layouts_.size());
    if (is_new) layouts_.push_back(layout);
    return entry->second;
  }

  void AddState(const State& state) {
    if (visited_states_.insert(std::bit_cast<StateBytes>(state)).second) {
      nodes_.push_back({state, node_index_});
    }
  }

  void AddRecord(State state, LayoutId id) {
    state.record_id = id;
    if (std::ranges::count(state.recorded_ids, state.record_id) == 0) {
      if (std::exchange(state.recorded_ids.at(bounds_.layout_count - 1), state.record_id) != 0)
        return;
      std::ranges::sort(state.recorded_ids, std::greater());
    }
    AddState(state);
  }

  // The rule of Replica::FindRejectionReason.
  bool AcceptsLayout(const State& state, size_t index, LayoutId id) const {
    const LayoutId held_id = state.replicas[index].layout_id;
    return held_id != 0 && layouts_[id].FindMember(index + 1) != nullptr &&
           (id == held_id || layouts_[id].generation > layouts_[held_id].generation);
  }

  VolumeStatus AssessObservation(const Observation& observation) const {
    const auto& [record_id, answers] = observation;
    Survey survey;
    for (size_t index = 0; index < kModelReplicaCount; ++index) {
      if (answers[index] == kNoAnswer) continue;
      GetStatusReply& reply = *survey.replies[index + 1];
      const auto [layout_id, committed_generation] = answers[index];
      if (layout_id == 0) continue;
      const VolumeLayout& layout = layouts_[layout_id];
      reply.replicas.push_back({.replica_id = index + 1,
                                .generation = layout.generation,
                                .committed_generation = committed_generation,
                                .layout_hash = layout.ComputeHash()});
    }
    // Every replica that answers counts as current, since a write may follow the survey.
    return AssessVolume({.layout = layouts_[record_id],
                         .state = VolumeState::kActive,
                         .move = ReplicaMove{kReplicaCount, MoveReason::kBalance}},
                        topology_, survey);
  }

  // Returns the layouts of the controller's next step, and of an operator's change of settings or
  // of size.
  std::vector<LayoutId> PlanSuccessors(const Observation& observation) {
    const VolumeStatus volume = AssessObservation(observation);
    const RepairPlan plan = PlanRepair(volume, topology_, outages_, slow_nodes_);
    actions_.insert(plan.action);
    VolumeLayout layout = volume.record.layout;
    const auto get_layout_id = [&](const Member& member) {
      return observation.second[member.replica_id - 1].first;
    };
    if (plan.action == RepairAction::kAdoptLayout) return {get_layout_id(plan.member)};
    if (plan.action == RepairAction::kResolveConflict) {
      std::vector<VolumeLayout> layouts;
      for (const MemberStatus& member : volume.members) {
        if (member.has_conflicting_layout)
          layouts.push_back(layouts_[get_layout_id(member.member)]);
      }
      return {InternLayout(ResolveLayoutConflict(volume, layouts).value_or(layout))};
    }
    std::vector<LayoutId> ids;
    if (bounds_.changes_settings && IsRecordAccepted(volume)) {
      VolumeLayout with_new_settings = layout;
      with_new_settings.AdvanceSettings();
      ids.push_back(InternLayout(with_new_settings));
    }
    layout.AdvanceMembership();
    // A further learner would not vote, so the model omits it.
    if (IsRecordAccepted(volume) || plan.action == RepairAction::kAddLearner) {
      ids.push_back(InternLayout(layout));
    }
    if (plan.members.empty() || plan.action == RepairAction::kSendLayout) return ids;
    layout.members = plan.members;
    ids.push_back(InternLayout(layout));
    return ids;
  }

  void AddRecordChanges(const State& state, uint32_t answering_set) {
    Observation observation{state.record_id, {}};
    for (size_t index = 0; index < kModelReplicaCount; ++index) {
      const ModelReplica& replica = state.replicas[index];
      observation.second[index] = Contains(answering_set, index)
                                      ? Answer(replica.layout_id, replica.committed_generation)
                                      : kNoAnswer;
    }
    const auto [entry, is_new] = successor_ids_.try_emplace(observation);
    if (is_new) entry->second = PlanSuccessors(observation);
    for (const LayoutId id : entry->second) AddRecord(state, id);
  }

  // A writer of layout `id` commits a write on `replica_set`. Returns false if that loses one. It
  // counts as attached to every replica that would keep it, whether or not it ever was.
  bool AddWrite(State state, LayoutId id, uint32_t replica_set) {
    const VolumeLayout& layout = layouts_[id];
    const auto is_included = [&](size_t member_index) {
      return Contains(replica_set, layout.members[member_index].replica_id - 1);
    };
    if (!layout.HasQuorum(is_included)) return true;
    bool has_last_write = false;
    for (size_t index = 0; index < kModelReplicaCount; ++index) {
      ModelReplica& replica = state.replicas[index];
      if (Contains(replica_set, index)) {
        if (AcceptsLayout(state, index, id)) {
          replica.layout_id = id;
        } else if (!layouts_[replica.layout_id].ContinuesEpochOf(layout)) {
          return true;
        }
        has_last_write |= std::exchange(replica.has_last_write, true);
        replica.committed_generation = layout.generation;
      } else {
        replica.has_last_write = false;
      }
    }
    AddState(state);
    return has_last_write;
  }

  void AddDeliveries(const State& state) {
    for (const LayoutId id : state.recorded_ids) {
      for (size_t index = 0; index < kModelReplicaCount; ++index) {
        if (id == state.replicas[index].layout_id || !AcceptsLayout(state, index, id)) continue;
        State next = state;
        next.replicas[index].layout_id = id;
        // Only a change of settings makes an older commit matter. This merges equivalent states.
        if (!bounds_.changes_settings) next.replicas[index].committed_generation = 0;
        AddState(next);
      }
    }
  }

  void AddFaults(const State& state) {
    for (const LayoutId id : state.recorded_ids) {
      State next = state;
      next.record_id = id;
      if (id != 0 && id != state.record_id && next.restore_count++ < bounds_.restore_count) {
        AddState(next);
      }
    }
    for (size_t index = 0; index < kModelReplicaCount; ++index) {
      State next = state;
      next.replicas[index] = {.has_last_write = false};
      if (next.loss_count++ < bounds_.loss_count) AddState(next);
    }
  }

  std::string DescribeLayout(LayoutId id) const {
    std::string text = fmt::format("#{} (generation {}", id, layouts_[id].generation);
    for (const Member& member : layouts_[id].members) {
      text += fmt::format(", {} {}", GetMemberRoleName(member.role), member.store.address);
    }
    return text + ")";
  }

  std::string DescribePath(LayoutId id, uint32_t replica_set) const {
    std::string text =
        fmt::format("replicas {:04b} lack the last write in {}", replica_set, DescribeLayout(id));
    for (size_t index = node_index_; index != 0; index = nodes_[index].parent_index) {
      const State& state = nodes_[index].state;
      std::string line;
      for (const ModelReplica& replica : state.replicas) {
        line += fmt::format("#{} {:7} ", replica.layout_id,
                            replica.has_last_write ? "current" : "behind");
      }
      text.insert(0, fmt::format("{}record {}\n", line, DescribeLayout(state.record_id)));
    }
    return text;
  }

  static_assert(std::has_unique_object_representations_v<State>);
  using StateBytes = std::array<uint8_t, sizeof(State)>;

  const Bounds bounds_;
  Topology topology_;
  OutageTracker outages_{kTimeout};
  const SlowNodeTracker slow_nodes_{kTimeout};
  std::deque<VolumeLayout> layouts_{1};
  std::map<uint64_t, LayoutId> layout_ids_;  // By hash.
  std::deque<SearchNode> nodes_;             // In breadth-first order.
  size_t node_index_ = 0;                    // Of the state that is being expanded.
  absl::flat_hash_set<StateBytes> visited_states_;
  absl::flat_hash_map<Observation, std::vector<LayoutId>> successor_ids_;
  std::set<RepairAction> actions_;
};

void ExpectNoViolation(Bounds bounds) {
  MembershipModel model(bounds);
  const std::string violation = model.FindViolation();
  ASSERT_TRUE(violation.empty()) << violation;
  using enum RepairAction;
  for (const RepairAction action :
       {kAdoptLayout, kResolveConflict, kEnterJoint, kReverseJoint, kLeaveJoint}) {
    EXPECT_TRUE(model.GetActions().contains(action)) << +std::to_underlying(action);
  }
  fmt::print("{} states\n", model.GetStateCount());
}

TEST(MembershipModel, NoWriteIsLostWithARestoreAndALostDisk) {
  ExpectNoViolation(
      {.layout_count = 4, .restore_count = 1, .loss_count = 1, .changes_settings = true});
}

// These take up to 20 minutes and several GiB. Run them after a change of the planner.
TEST(MembershipModel, DISABLED_NoWriteIsLostWithFiveLayoutsAndChangesOfSettings) {
  ExpectNoViolation({.layout_count = 5, .restore_count = 1, .changes_settings = true});
}

TEST(MembershipModel, DISABLED_NoWriteIsLostWithTwoRestoresAndALostDisk) {
  ExpectNoViolation({.layout_count = 6, .restore_count = 2, .loss_count = 1});
}

TEST(MembershipModel, DISABLED_NoWriteIsLostWithFourRestores) {
  ExpectNoViolation({.layout_count = 6, .restore_count = 4});
}

}  // namespace
}  // namespace walbd
