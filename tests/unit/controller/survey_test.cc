#include "controller/survey.h"

#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

// Each store has a process of its own, so that it can be paused.
class SurveyTest : public StubClusterTest {
 protected:
  static constexpr size_t kStoreCount = 12;

  void SetUp() override {
    for (size_t index = 0; index < kStoreCount; ++index) {
      NodeRecord record{.name = fmt::format("node{}", index)};
      record.stores.push_back({{index + 1, record.name + ":1"}, kTiB});
      processes_.push_back(&simulation_.CreateProcess(record.name));
      stores_.emplace_back(*processes_.back(), store_metadata_, record);
    }
    simulation_.RunFor(100ms);
  }

  // Returns the number of stores that answered, and sets `duration_`.
  size_t CountReplies() {
    const Result<Topology> nodes = Await(ReadTopology(metadata_));
    const Topology& topology = nodes.value();
    const TimePoint start_time = loop_.GetTime();
    const Survey survey = Await(SurveyStores(client_, topology, RequestStatistics(topology)));
    duration_ = loop_.GetTime() - start_time;
    EXPECT_EQ(survey.replies.size(), kStoreCount);
    return std::ranges::count_if(survey.replies,
                                 [](const auto& reply) { return reply.second.has_value(); });
  }

  std::vector<sim::Process*> processes_;
  Duration duration_{};
};

TEST_F(SurveyTest, WaitsForAsLongAsRepliesKeepArriving) {
  Duration delay{};
  for (sim::Process* process : processes_) {
    process->Pause();
    simulation_.Schedule(delay += 300ms, [process] { process->Resume(); });
  }
  EXPECT_EQ(CountReplies(), kStoreCount);
  EXPECT_GT(duration_, 3s);
}

TEST_F(SurveyTest, WaitsLongerForASilentNodeWhileItHoldsALease) {
  processes_.front()->Pause();
  EXPECT_EQ(CountReplies(), kStoreCount - 1);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(duration_), 2s);
  simulation_.RunFor(kLeaseTimeToLive);
  EXPECT_EQ(CountReplies(), kStoreCount - 1);
  EXPECT_LT(duration_, 500ms);
}

TEST_F(SurveyTest, StatusReportsASilentNodeWithinOneSimulatedSecond) {
  processes_.front()->Pause();
  const TimePoint start_time = loop_.GetTime();
  const ClusterStatus status = Await(GetClusterStatus(cluster_)).value();
  EXPECT_LT(loop_.GetTime() - start_time, 1s);
  EXPECT_TRUE(status.nodes.front().is_live);
  EXPECT_FALSE(status.nodes.front().stores.front().statistics);
  EXPECT_TRUE(status.nodes.back().stores.front().statistics);
}

TEST_F(SurveyTest, ProbeOverlapsTheWaitForASilentStoreAndIncludesALateOne) {
  processes_.front()->Pause();
  processes_.back()->Pause();
  const Topology topology = Await(ReadTopology(metadata_)).value();
  const TimePoint start_time = loop_.GetTime();
  StoreProbe probe(client_, topology, 1s);
  simulation_.Schedule(550ms, [this] { processes_.back()->Resume(); });
  simulation_.RunFor(500ms);
  const Survey survey = Await(probe.SurveyAllReplicas(topology));
  EXPECT_LT(loop_.GetTime() - start_time, 1100ms);
  EXPECT_EQ(survey.replies.at(1).error().code, ErrorCode::kTimeout);
  for (uint64_t store_id = 2; store_id <= kStoreCount; ++store_id)
    EXPECT_NE(survey.FindReply(store_id), nullptr);
}

// The first store's reply to the probe arrives while the survey waits for the last store.
TEST_F(SurveyTest, ReplyToTheProbeAfterItsTimeoutIsNotTheStatusOfTheStore) {
  const Topology topology = Await(ReadTopology(metadata_)).value();
  processes_.front()->Pause();
  processes_.back()->Pause();
  StoreProbe probe(client_, topology, 2s);
  simulation_.Schedule(1s, [this] { processes_.back()->Resume(); });
  simulation_.Schedule(1500ms, [this] { processes_.back()->Pause(); });
  simulation_.Schedule(2500ms, [this] { processes_.front()->Resume(); });
  const Survey survey = Await(probe.SurveyAllReplicas(topology));
  EXPECT_EQ(survey.FindReply(1), nullptr);
}

TEST_F(SurveyTest, ControllerSurveysWhenAnOutageTimesOutHoweverLongItsInterval) {
  GetStore(Create("vm")->members.front()).Stop();
  StartController({.node_down_timeout = 50s, .survey_interval = 40s});
  simulation_.RunFor(49s);
  EXPECT_TRUE(ListReplacements().empty());
  simulation_.RunFor(3s);
  EXPECT_EQ(ListReplacements().size(), 1);
}

}  // namespace
}  // namespace walbd
