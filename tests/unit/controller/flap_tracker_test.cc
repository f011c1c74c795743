#include "controller/flap_tracker.h"

#include <gtest/gtest.h>

#include "controller/outage_tracker.h"

namespace walbd {
namespace {

using enum MemberCondition;

// Ten nodes, and a timeout of 10 s. Replica i is on store i of node i.
class FlapTrackerTest : public ::testing::Test {
 protected:
  FlapTrackerTest() {
    std::vector<Registered<NodeRecord>> nodes;
    for (uint64_t id = 1; id <= kNodeCount; ++id) {
      const StoreAddress store{id, std::to_string(id)};
      nodes.push_back({{.name = store.address, .stores = {{store, kTiB}}}, true});
    }
    topology_ = Topology(nodes);
  }

  // Surveys each second. The first `replica_count` replicas are in `condition`.
  void Observe(MemberCondition condition, Duration duration, uint64_t replica_count = 1) {
    VolumeStatus volume;
    for (uint64_t id = 1; id <= replica_count; ++id) {
      volume.members.push_back(
          {.member = {id, {id, ""}}, .node_name = std::to_string(id), .condition = condition});
    }
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      flaps_.BeginSurvey(now_);
      flaps_.AddVolume(volume, topology_);
      flaps_.EndSurvey(kNodeCount);
    }
  }

  static constexpr size_t kNodeCount = 10;
  Topology topology_;
  OutageTracker outages_{10s};
  FlapTracker& flaps_ = outages_.GetFlaps();
  TimePoint now_;
};

TEST_F(FlapTrackerTest, OneOutageAndALongResyncAreReliable) {
  Observe(kUnreachable, 60s);
  Observe(kResyncing, 600s);
  EXPECT_FALSE(flaps_.IsUnreliable(1));
}

TEST_F(FlapTrackerTest, BriefReturnDoesNotRestartTheTimeout) {
  Observe(kUnreachable, 7s);
  Observe(kCurrent, 1s);
  Observe(kUnreachable, 4s);
  EXPECT_EQ(flaps_.GetRemainingTimeouts().at("1"), 1s);
  EXPECT_FALSE(flaps_.IsUnreliable(1));
  Observe(kUnreachable, 1s);
  Observe(kCurrent, 9s);
  EXPECT_TRUE(flaps_.IsUnreliable(1));
  Observe(kCurrent, 2s);
  EXPECT_FALSE(flaps_.HasDeficit(1));
  EXPECT_TRUE(flaps_.ListUnreliableNodeNames().contains("1"));
  Observe(kCurrent, 60s);
  EXPECT_TRUE(flaps_.ListUnreliableNodeNames().empty());
}

TEST_F(FlapTrackerTest, TimeOfAResyncCounts) {
  Observe(kUnreachable, 3s);
  Observe(kResyncing, 7s);
  Observe(kUnreachable, 1s);
  EXPECT_TRUE(flaps_.IsUnreliable(1));
}

TEST_F(FlapTrackerTest, ManyFlappingNodesExtendTheTimeout) {
  for (int cycle = 0; cycle < 11; ++cycle) {
    EXPECT_EQ(flaps_.IsUnreliable(1), cycle == 10);
    Observe(kUnreachable, 7s, 3);
    Observe(kCurrent, 1s, 3);
  }
}

TEST_F(FlapTrackerTest, MassOutageClearsTheDeficits) {
  Observe(kUnreachable, 9s);
  outages_.Update(now_, {1, 2, 3}, 3, kNodeCount);
  EXPECT_FALSE(flaps_.HasDeficit(1));
}

}  // namespace
}  // namespace walbd
