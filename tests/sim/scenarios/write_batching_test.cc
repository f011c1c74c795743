// The messages of a write: which ones an overloaded cluster combines, and which it omits.

#include <deque>
#include <optional>
#include <vector>

#include "tests/sim/scenarios/measured_load.h"
#include "tests/sim/scenarios/recorded_exchange.h"
#include "writer/send_batcher.h"

namespace walbd::sim {
namespace {

TEST(OverloadDelayMeterTest, ConstantLatencyIsNoOverload) {
  OverloadDelayMeter meter;
  for (int count = 0; count < 50; ++count) meter.RecordLatency(300ms);
  EXPECT_EQ(meter.GetDelay(), Duration::zero());
}

TEST(OverloadDelayMeterTest, DelayIsBoundedAndEndsWithTheFirstPromptAnswer) {
  OverloadDelayMeter meter;
  meter.RecordLatency(1ms);
  for (int count = 0; count < 50; ++count) meter.RecordLatency(1h);
  EXPECT_GT(meter.GetDelay(), OverloadDelayMeter::kMaxDelay / 2);
  EXPECT_LE(meter.GetDelay(), OverloadDelayMeter::kMaxDelay);
  meter.RecordLatency(1ms + OverloadDelayMeter::kTolerance);
  EXPECT_EQ(meter.GetDelay(), Duration::zero());
}

// Each volume has a gateway of its own.
class WriteBatchingTest : public ScenarioTest {
 protected:
  static constexpr size_t kVolumeCount = 16;
  static constexpr uint64_t kLinkBytesPerSecond = 2 * kMiB;

  struct Report {
    LoadReport load;
    double blocks_per_journal_write = 0;
  };

  void LimitLinks(uint64_t bytes_per_second) {
    for (const NodeHost& node : scenario_.GetNodes())
      scenario_.GetNetwork().SetIngressBandwidth(node.GetName(), bytes_per_second);
  }

  Report Measure(MeasuredLoad& load) {
    scenario_.RunFor(3s);
    const StoreStatistics before = scenario_.FetchStatistics(kA);
    const LoadReport report = load.Measure(5s);
    const StoreStatistics after = scenario_.FetchStatistics(kA);
    return {report,
            static_cast<double>(after.appended_blocks - before.appended_blocks) /
                static_cast<double>(after.journal_batch_count - before.journal_batch_count)};
  }

  // It outlives the scenario's last run.
  std::optional<MeasuredLoad> load_;
  Scenario scenario_{GetParam(),
                     {.gateway_count = kVolumeCount,
                      .volume_block_counts = std::vector<uint64_t>(kVolumeCount, 1024),
                      .node = {.journal_size = 32 * kMiB, .disk = {.long_delay_probability = 0}},
                      .network = {.split_probability = 0}}};
};

INSTANTIATE_TEST_SUITE_P(, WriteBatchingTest, ScenarioTest::GetSeeds());

TEST_P(WriteBatchingTest, WritesOfAnOverloadedClusterArriveTogetherAndKeepItBusy) {
  load_
      .emplace(LoadOptions{.volume_count = kVolumeCount,
                           .queue_depth = 8,
                           .read_probability = 0.3,
                           .requests_per_second = 100})
      .Start(scenario_);
  LimitLinks(kLinkBytesPerSecond);
  const Report report = Measure(*load_);
  load_->Stop();
  EXPECT_GT(report.blocks_per_journal_write, 2);
  EXPECT_GT(report.load.requests_per_second * 0.7, 0.9 * kLinkBytesPerSecond / kBlockSize);
}

TEST_P(WriteBatchingTest, RequestsDoNotWaitOnALongPathOrAfterAnOverload) {
  constexpr Duration kOneWayLatency = 25ms;
  scenario_.GetNetwork().GetOptions().min_latency = kOneWayLatency;
  scenario_.GetNetwork().GetOptions().max_latency = kOneWayLatency;
  load_
      .emplace(LoadOptions{.volume_count = kVolumeCount,
                           .queue_depth = 16,
                           .read_probability = 0.3,
                           .requests_per_second = 60})
      .Start(scenario_);
  EXPECT_LT(Measure(*load_).load.p99_latency, 2 * kOneWayLatency + 5ms);
  LimitLinks(kLinkBytesPerSecond);
  EXPECT_GT(load_->Measure(2s).p99_latency, 4 * kOneWayLatency);
  LimitLinks(kGiB);
  EXPECT_LT(Measure(*load_).load.p99_latency, 2 * kOneWayLatency + 5ms);
  load_->Stop();
}

TEST(CommitMarkTest, StableSeqWaitsForTheNextAcknowledgementOrOneSecond) {
  constexpr uint64_t kMarkEpoch = 100;
  Scenario scenario(0);
  scenario.GetControllers().front().Kill();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  std::deque<RecordedExchange> members;
  const auto send = [&](const auto& message) {
    for (RecordedExchange& member : members) member.exchange.Send(message);
    scenario.RunFor(100ms);
  };
  const auto append_zeros = [&](uint64_t seq) {
    send(AppendRequest{
        .entry = {.position = {kMarkEpoch, seq}, .kind = EntryKind::kZero, .blocks = {0, 1}}});
  };
  const auto get_stable_seq = [&] {
    return members.front().ListReplies<Progress>().back().stable_seq;
  };
  for (const Member& member : layout.members) {
    members.emplace_back(gateway.GetStoreClient(), member.store)
        .exchange.Send(AttachRequest{.request_id = 1,
                                     .replica_id = member.replica_id,
                                     .epoch = kMarkEpoch,
                                     .session_id = 1,
                                     .owner_name = gateway.GetName(),
                                     .layout = layout});
  }
  scenario.RunFor(100ms);
  send(FollowRequest{.epochs = {{.epoch = kMarkEpoch, .first_seq = 1}}, .last_resent_seq = 1});
  send(AppendRequest{.entry = {.position = {kMarkEpoch, 1}, .kind = EntryKind::kEpochStart}});
  send(MarkRequest{.marks = {.commit_seq = 1}});
  EXPECT_EQ(get_stable_seq(), 1);

  append_zeros(2);
  send(MarkRequest{.marks = {.commit_seq = 2}});
  EXPECT_EQ(get_stable_seq(), 1);
  append_zeros(3);
  EXPECT_EQ(get_stable_seq(), 2);

  send(MarkRequest{.marks = {.commit_seq = 3}});
  scenario.RunFor(1s);
  EXPECT_EQ(get_stable_seq(), 3);
  send(DetachRequest{.marks = {.commit_seq = 3, .released_seq = 3}});
}

}  // namespace
}  // namespace walbd::sim
