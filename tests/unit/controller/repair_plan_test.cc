#include "controller/repair_plan.h"

#include <gtest/gtest.h>

#include <sstream>

#include "controller/assessment.h"
#include "tests/unit/controller/role_letters.h"

namespace walbd {
namespace {

constexpr Duration kPlanTimeout = 600s;

// `members` has one word per member: its role (Voter, Learner, Outgoing, Joining), its node, and
// its state (current, behind, resyncing, suspect, missing, unreachable, timed out, overrun for
// longer than the timeout).
struct PlanCase {
  const char* name;
  const char* members;
  bool is_committed;
  RepairAction action;
  const char* new_members;  // The role and node of each.
  bool needs_writer;
};

class PlanBuilder {
 public:
  PlanBuilder(const std::string& members, bool is_committed) {
    record.layout = {.volume_id = 1, .generation = 5, .name = "vm", .size_bytes = kGiB};
    record.state = VolumeState::kActive;
    std::istringstream words(members);
    for (std::string word; words >> word;) AddMember(word, is_committed);
    for (auto& [store_id, reply] : survey.replies) {
      for (ReplicaStatus& replica : reply->replicas)
        replica.layout_hash = record.layout.ComputeHash();
    }
  }

  RepairPlan Plan(bool is_cluster_rebuilding = false) const {
    const Topology topology(nodes);
    OutageTracker outages(kPlanTimeout);
    outages.Update(TimePoint(), timed_out_store_ids, 1, 10);
    outages.Update(TimePoint(kPlanTimeout), timed_out_store_ids, 1, 10);
    SlowNodeTracker slow_nodes(kPlanTimeout);
    slow_nodes.Update(TimePoint(), topology, survey);
    return PlanRepair(AssessVolume(record, topology, survey), topology, outages, slow_nodes,
                      is_cluster_rebuilding);
  }

  // Adds a node with a replica of another volume.
  NodeRecord& AddNode(Duration overrun_duration = {}) {
    const StoreAddress store{nodes.size() + 1, std::to_string(nodes.size())};
    survey.replies[store.store_id]->replicas.emplace_back().overrun_duration_ms =
        overrun_duration / 1ms;
    nodes.push_back({{.name = store.address, .stores = {{store, kTiB}}}, true});
    return nodes.back().record;
  }

  ReplicaStatus& GetReplica(uint64_t store_id) { return survey.replies.at(store_id)->replicas[0]; }

  VolumeRecord record;
  std::vector<Registered<NodeRecord>> nodes;
  Survey survey;
  std::set<uint64_t> timed_out_store_ids;

 private:
  void AddMember(const std::string& word, bool is_committed) {
    const uint64_t id = record.layout.members.size() + 1;
    const StoreAddress store{id, word.substr(1, 1)};
    record.layout.members.push_back(
        {id, store, static_cast<MemberRole>(kRoleLetters.find(word[0]))});
    nodes.push_back({{.name = store.address, .stores = {{store}}}, true});
    const char state = word[2];
    if (state == 't') timed_out_store_ids.insert(id);
    if (state == 't' || state == 'u') return;
    GetStatusReply& reply = *survey.replies[id];
    if (state == 'm') return;
    const uint64_t seq = state == 'c' ? 10 : 9;
    ReplicaStatus& replica =
        reply.replicas.emplace_back(ReplicaStatus{.replica_id = id,
                                                  .generation = 5,
                                                  .committed_generation = is_committed ? 5U : 4U,
                                                  .last_position = {1, seq},
                                                  .commit_seq = seq});
    if (state == 'o') replica.overrun_duration_ms = (kPlanTimeout / 1ms) + 1;
    if (state == 'r' || state == 'o') replica.state = ReplicaState::kResyncing;
    if (state == 's') replica.state = ReplicaState::kSuspect;
  }
};

using enum RepairAction;

constexpr auto kPlanCases = std::to_array<PlanCase>({
    {"Healthy", "V0c V1c V2c", true, kNone, "", false},
    {"UncommittedLayout", "V0c V1c V2c", false, kNone, "", true},
    {"Behind", "V0c V1c V2b", true, kNone, "", true},
    {"Resyncing", "V0c V1u V2r", true, kNone, "", true},
    {"BriefOutage", "V0c V1c V2u", true, kNone, "", false},
    {"LongOutage", "V0c V1c V2t", true, kAddLearner, "", false},
    {"Suspect", "V0c V1c V2s", true, kAddLearner, "", false},
    {"Missing", "V0c V1c V2m", true, kAddLearner, "", false},
    {"NoQuorum", "V0c V1u V2m", false, kNone, "", false},
    {"LearnerResyncing", "V0c V1c V2s L3r", true, kNone, "", true},
    {"LearnerAwaitsCommit", "V0c V1c V2s L3c", false, kNone, "", true},
    {"LearnerCurrent", "V0c V1c V2s L3c", true, kEnterJoint, "V0 V1 O2 J3 ", false},
    {"LearnerOnSameNode", "V0c V1c V2s L2c", true, kEnterJoint, "V0 V1 O2 J2 ", false},
    {"LearnerOfPreviousLeader", "V0c V1u V2c L3c", true, kEnterJoint, "V0 O1 V2 J3 ", false},
    {"LearnerWouldShareANode", "V0m V1c V2c L2c", true, kDropLearner, "V0 V1 V2 ", false},
    {"LearnerUnneeded", "V0c V1c V2c L3c", true, kDropLearner, "V0 V1 V2 ", false},
    {"LearnerMissing", "V0c V1c V2s L3m", false, kDropLearner, "V0 V1 V2 ", true},
    {"LearnerTimedOut", "V0c V1c V2s L3t", true, kDropLearner, "V0 V1 V2 ", false},
    {"LearnerBrieflyDown", "V0c V1c V2s L3u", true, kNone, "", false},
    {"LearnerWithoutQuorum", "V0c V1u V2s L3c", true, kNone, "", false},
    {"JointAwaitsCommit", "V0c V1c O2s J3c", false, kNone, "", true},
    {"JointCommitted", "V0c V1c O2s J3c", true, kLeaveJoint, "V0 V1 V3 ", false},
    {"JoiningLost", "V0c V1c O2t J3s", true, kReverseJoint, "V0 V1 J2 O3 ", false},
    {"ReverseAwaitsCommit", "V0c V1c J2t O3s", false, kNone, "", true},
    {"ReverseCommitted", "V0c V1c J2t O3s", true, kLeaveJoint, "V0 V1 V2 ", false},
    // Dropping the lost member would leave a quorum without the entries that only node 1 has.
    {"OriginalVoterLostInReverse", "J0m V1c V2b O3u", false, kReverseJoint, "O0 V1 V2 J3 ", true},
    {"BothLostAwaitsCommit", "V0c V1c O2m J3m", false, kNone, "", true},
    {"BothLostCommitted", "V0c V1c O2m J3m", true, kLeaveJoint, "V0 V1 V3 ", false},
    // If etcd was restored, the members that do not answer may have left the joint layout.
    {"OnlyOldSetHasQuorum", "V0c V1u O2c J3u", false, kNone, "", false},
    {"OnlyLeavingAnswers", "V0t V1t O2c J3t", true, kNone, "", false},
    {"LearnerLostWithoutQuorum", "V0u V1u V2c L3m", true, kNone, "", false},
    {"NewSetLost", "V0c V1m O2c J3m", false, kNone, "", false},
    {"OnlyNewSetHasQuorum", "V0c V1u O2m J3c", false, kNone, "", false},
});

class RepairPlanTableTest : public testing::TestWithParam<PlanCase> {};

void ExpectPlan(const RepairPlan& plan, const PlanCase& expected) {
  std::string new_members;
  for (const Member& member : plan.members) {
    new_members += kRoleLetters[std::to_underlying(member.role)] + member.store.address + " ";
  }
  EXPECT_EQ(plan.action, expected.action);
  EXPECT_EQ(new_members, expected.new_members);
  EXPECT_EQ(plan.needs_writer, expected.needs_writer);
}

TEST_P(RepairPlanTableTest, ChoosesTheExpectedStep) {
  ExpectPlan(PlanBuilder(GetParam().members, GetParam().is_committed).Plan(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Cases, RepairPlanTableTest, testing::ValuesIn(kPlanCases),
                         [](const auto& parameter) { return parameter.param.name; });

// The first member is being moved.
constexpr auto kMoveCases = std::to_array<PlanCase>({
    {"Copying", "V0c V1c V2c L3r", true, kNone, "", true},
    {"Copied", "V0c V1c V2c L3c", true, kEnterJoint, "O0 V1 V2 J3 ", false},
    {"WithinOneNode", "V0c V1c V2c L0c", true, kEnterJoint, "O0 V1 V2 J0 ", false},
    {"SourceDown", "V0u V1c V2c L3c", true, kEnterJoint, "O0 V1 V2 J3 ", false},
    {"PeerBrieflyDown", "V0c V1u V2c L3c", true, kNone, "", false},
    {"PeerResyncing", "V0c V1r V2c L3c", true, kNone, "", true},
    {"PeerLost", "V0c V1s V2c L3c", true, kEnterJoint, "V0 O1 V2 J3 ", false},
    {"PeerTimedOut", "V0c V1t V2c L3c", true, kEnterJoint, "V0 O1 V2 J3 ", false},
    {"PeerLostDuringMoveWithinOneNode", "V0c V1s V2c L0c", true, kDropLearner, "V0 V1 V2 ", false},
    {"LearnerLost", "V0c V1c V2c L3m", true, kDropLearner, "V0 V1 V2 ", false},
    {"JointCommitted", "O0c V1c V2c J3c", true, kLeaveJoint, "V1 V2 V3 ", false},
    {"JoiningBehind", "O0c V1c V2c J3b", true, kNone, "", true},
    {"JoiningResyncing", "O0c V1c V2c J3r", true, kReverseJoint, "J0 V1 V2 O3 ", true},
    {"JoiningDown", "O0c V1c V2c J3u", true, kReverseJoint, "J0 V1 V2 O3 ", false},
});

class MovePlanTableTest : public testing::TestWithParam<PlanCase> {};

TEST_P(MovePlanTableTest, ChoosesTheExpectedStep) {
  PlanBuilder builder(GetParam().members, GetParam().is_committed);
  builder.record.move = {1, MoveReason::kBalance};
  ExpectPlan(builder.Plan(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Cases, MovePlanTableTest, testing::ValuesIn(kMoveCases),
                         [](const auto& parameter) { return parameter.param.name; });

// One more node is available.
constexpr auto kSlowReplicaCases = std::to_array<PlanCase>({
    {"VoterTooSlow", "V0c V1c V2o", true, kAddLearner, "", true},
    {"VoterResyncing", "V0c V1c V2r", true, kNone, "", true},
    {"PeerDown", "V0c V1u V2o", true, kNone, "", true},
    {"Copying", "V0c V1c V2o L3r", true, kNone, "", true},
    {"Copied", "V0c V1c V2o L3c", true, kEnterJoint, "V0 V1 O2 J3 ", true},
    {"PeerLost", "V0c V1s V2o L3c", true, kEnterJoint, "V0 O1 V2 J3 ", true},
    {"JointCommitted", "V0c V1c O2o J3c", true, kLeaveJoint, "V0 V1 V3 ", true},
    {"LearnerTooSlow", "V0c V1c V2s L3o", true, kDropLearner, "V0 V1 V2 ", true},
});

class SlowReplicaPlanTableTest : public testing::TestWithParam<PlanCase> {};

TEST_P(SlowReplicaPlanTableTest, ChoosesTheExpectedStep) {
  PlanBuilder builder(GetParam().members, GetParam().is_committed);
  builder.AddNode();
  ExpectPlan(builder.Plan(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Cases, SlowReplicaPlanTableTest, testing::ValuesIn(kSlowReplicaCases),
                         [](const auto& parameter) { return parameter.param.name; });

TEST(RepairPlan, SlowVoterStaysWithoutAnEligibleNode) {
  PlanBuilder builder("V0c V1c V2o", true);
  builder.AddNode(2 * kPlanTimeout);
  builder.AddNode().mode.is_draining = true;
  builder.AddNode().mode.is_in_maintenance = true;
  builder.AddNode().stores[0].reservable_bytes = kMiB;
  EXPECT_EQ(builder.Plan().action, kNone);
  builder.AddNode();
  EXPECT_EQ(builder.Plan().action, kAddLearner);
  EXPECT_EQ(builder.Plan().purpose, PlacementPurpose::kAutomaticMove);
}

TEST(RepairPlan, SlowVoterStaysWhileManyNodesAreTooSlow) {
  PlanBuilder builder("V0c V1c V2o", true);
  builder.AddNode();
  builder.AddNode(1s);
  EXPECT_EQ(builder.Plan().action, kAddLearner);
  builder.AddNode(1s);
  EXPECT_EQ(builder.Plan().action, kNone);
}

TEST(RepairPlan, SlowVoterWaitsForTheTimeoutUnlessItsNodeIsDraining) {
  PlanBuilder builder("V0c V1c V2r", true);
  builder.AddNode();
  builder.GetReplica(3).overrun_duration_ms = 1'000;
  EXPECT_EQ(builder.Plan().action, kNone);
  builder.nodes[2].record.mode.is_draining = true;
  EXPECT_EQ(builder.Plan().action, kAddLearner);
  builder.nodes[2].record.mode.is_in_maintenance = true;
  EXPECT_EQ(builder.Plan().action, kNone);
}

TEST(SlowNodeTracker, SlowNodesAndOverloadExpireAfterTheLastReport) {
  PlanBuilder builder("V0o V1o V2o", true);
  const Topology topology(builder.nodes);
  SlowNodeTracker tracker(kPlanTimeout);
  tracker.Update(TimePoint(), topology, builder.survey);
  tracker.Update(TimePoint(1s), topology, Survey());
  EXPECT_TRUE(tracker.IsClusterOverloaded());
  tracker.Update(TimePoint(SlowNodeTracker::kOverloadRetention), topology, Survey());
  EXPECT_FALSE(tracker.IsClusterOverloaded());
  EXPECT_EQ(tracker.GetSlowNodeNames().size(), 3);
  tracker.Update(TimePoint(SlowNodeTracker::kRetention), topology, Survey());
  EXPECT_TRUE(tracker.GetSlowNodeNames().empty());
}

TEST(RepairPlan, MoveIsAbandonedWhenItsReasonIsGoneOrARebuildNeedsTheBandwidth) {
  PlanBuilder builder("V0c V1c V2c L3r", true);
  builder.record.move = {1, MoveReason::kBalance};
  EXPECT_EQ(builder.Plan(/*is_cluster_rebuilding=*/true).action, kDropLearner);
  builder.record.move->reason = MoveReason::kDrain;
  EXPECT_EQ(builder.Plan().action, kDropLearner);
  builder.nodes[0].record.mode.is_draining = true;
  EXPECT_EQ(builder.Plan(/*is_cluster_rebuilding=*/true).action, kNone);
  builder.nodes[3].record.mode.is_draining = true;
  EXPECT_EQ(builder.Plan().action, kDropLearner);
}

TEST(RepairPlan, UncommittedTailNeedsAWriterUnlessAClientOwnsTheVolume) {
  PlanBuilder builder("V0c V1c V2c", true);
  --builder.GetReplica(2).commit_seq;
  EXPECT_TRUE(builder.Plan().needs_writer);
  builder.GetReplica(1).has_client_owner = true;
  EXPECT_FALSE(builder.Plan().HasWork());
}

TEST(RepairPlan, OlderLayoutIsResentAndNewerLayoutIsAdopted) {
  PlanBuilder builder("V0c V1c V2s", true);
  builder.GetReplica(2).generation = 4;
  EXPECT_EQ(builder.Plan().action, kSendLayout);
  EXPECT_EQ(builder.Plan().members, std::vector{builder.record.layout.members[1]});
  builder.GetReplica(1).generation = 6;
  EXPECT_EQ(builder.Plan().action, kAdoptLayout);
}

TEST(RepairPlan, LayoutChangesOnlyOnceItIsDurableOnAQuorum) {
  PlanBuilder builder("V0c V1c V2s L3m", true);
  builder.nodes[1].record.stores[0].store.address = "moved";
  builder.GetReplica(2).generation = 4;
  ExpectPlan(builder.Plan(), {.action = kSendLayout, .new_members = "Vmoved "});
  builder.GetReplica(2).generation = 5;
  builder.GetReplica(2).is_layout_durable = false;
  EXPECT_EQ(builder.Plan().action, kNone);
  EXPECT_TRUE(builder.Plan().HasWork());
  builder.GetReplica(2).is_layout_durable = true;
  EXPECT_EQ(builder.Plan().action, kUpdateAddresses);
}

TEST(RepairPlan, AddressChangesOnlyForAStoreThatAnswers) {
  PlanBuilder builder("V0c V1u V2c", false);
  builder.nodes[1].record.stores[0].store.address = "silent";
  EXPECT_EQ(builder.Plan().action, kNone);
  builder.nodes[0].record.stores[0].store.address = "moved";
  const RepairPlan plan = builder.Plan();
  ASSERT_EQ(plan.action, kUpdateAddresses);
  EXPECT_EQ(plan.members[0].store.address, "moved");
  EXPECT_EQ(plan.members[1].store.address, "1");
  builder.survey.replies.erase(3);
  EXPECT_EQ(builder.Plan().action, kNone) << "without a quorum";
}

// A writer counts an unverified replica only after that store has answered it too.
TEST(RepairPlan, AddressChangesForAStoreThatLacksItsReplica) {
  PlanBuilder builder("V0c V1m V2c", true);
  builder.nodes[1].record.stores[0].store.address = "moved";
  const RepairPlan plan = builder.Plan();
  ASSERT_EQ(plan.action, kUpdateAddresses);
  EXPECT_EQ(plan.members[1].store.address, "moved");
}

TEST(RepairPlan, FailedOrUnlistedStoreIsReplacedWithoutATimeout) {
  PlanBuilder builder("V0c V1c V2u", true);
  builder.nodes[2].record.stores[0].failure = "sync failed";
  EXPECT_EQ(builder.Plan().action, kAddLearner);
  builder.nodes.pop_back();
  EXPECT_EQ(builder.Plan().action, kAddLearner);
  EXPECT_EQ(builder.Plan().member.replica_id, 3);
}

TEST(OutageTracker, TimeoutRestartsWhenTheStoreAnswers) {
  OutageTracker outages(kPlanTimeout);
  outages.Update(TimePoint(), {1, 2}, 2, 100);
  outages.Update(TimePoint(1s), {1}, 1, 100);
  outages.Update(TimePoint(kPlanTimeout), {1, 2}, 2, 100);
  EXPECT_TRUE(outages.HasTimedOut(1));
  EXPECT_FALSE(outages.HasTimedOut(2));
}

constexpr Duration kMassOutageTimeout = OutageTracker::kMassOutageTimeoutFactor * kPlanTimeout;

TEST(OutageTracker, MassOutageExtendsTheTimeoutWhichThenStaysExpired) {
  OutageTracker outages(kPlanTimeout);
  outages.Update(TimePoint(), {1, 2}, 50, 100);
  outages.Update(TimePoint(kMassOutageTimeout - 1s), {1, 2}, 50, 100);
  EXPECT_FALSE(outages.HasTimedOut(1));
  outages.Update(TimePoint(kMassOutageTimeout), {1, 2}, 50, 100);
  EXPECT_TRUE(outages.HasTimedOut(1));
  outages.RecordAnswer(TimePoint(kMassOutageTimeout + 1s), 2);
  outages.Update(TimePoint(kMassOutageTimeout + 1s), {1}, 49, 100);
  EXPECT_TRUE(outages.HasTimedOut(1));
}

TEST(OutageTracker, RecoveryFromAMassOutageRestartsTheTimeout) {
  OutageTracker outages(kPlanTimeout);
  outages.Update(TimePoint(), {1, 2}, 50, 100);
  const TimePoint recovery_time(kMassOutageTimeout - 1s);
  outages.RecordAnswer(recovery_time, 2);
  outages.Update(recovery_time, {1}, 1, 100);
  outages.Update(recovery_time + kPlanTimeout - 1s, {1}, 1, 100);
  EXPECT_FALSE(outages.HasTimedOut(1));
  outages.Update(recovery_time + kPlanTimeout, {1}, 1, 100);
  EXPECT_TRUE(outages.HasTimedOut(1));
}

TEST(OutageTracker, NeitherASecondReturnNorARebuiltNodeRestartsTheTimeout) {
  OutageTracker outages(kPlanTimeout);
  for (const TimePoint time : {TimePoint(), TimePoint(kPlanTimeout)}) {
    outages.Update(time, {1, 2, 3}, 50, 100);
    outages.RecordAnswer(time, 2);
    outages.Update(time, {1, 3}, 49, 100);
  }
  outages.Update(TimePoint(kMassOutageTimeout), {1}, 48, 100);
  EXPECT_TRUE(outages.HasTimedOut(1));
}

}  // namespace
}  // namespace walbd
