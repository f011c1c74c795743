#include "protocol/channel.h"

#include <gtest/gtest.h>

#include "tests/sim/runtime/simulation.h"
#include "tests/unit/protocol/frame_bytes.h"
#include "tests/unit/protocol/recording_channel.h"

namespace walbd {
namespace {

class ChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    simulation_.GetNetwork().GetOptions().split_probability = 0.9;
    std::unique_ptr<Stream> stream = client_process_.Connect("server:1");
    client_stream_ = stream.get();
    client_.emplace(client_process_, std::move(stream));
    ASSERT_TRUE(simulation_.RunUntil([&] { return server_.has_value(); }));
  }

  [[nodiscard]] bool WaitForFailure(const RecordingChannel& side) {
    return simulation_.RunUntil([&] { return side.error.has_value(); }, 10s);
  }

  sim::Simulation simulation_;
  sim::Process& server_process_ = simulation_.CreateProcess("server");
  sim::Process& client_process_ = simulation_.CreateProcess("client");
  std::optional<RecordingChannel> server_;
  std::optional<RecordingChannel> client_;
  Stream* client_stream_ = nullptr;
  std::unique_ptr<Listener> listener_ =
      server_process_
          .Listen("server:1",
                  [this](auto stream) { server_.emplace(server_process_, std::move(stream)); })
          .value();
};

TEST_F(ChannelTest, DeliversSplitFramesInOrder) {
  constexpr uint64_t kMessageCount = 200;
  for (uint64_t tag = 0; tag < kMessageCount; ++tag) {
    DataReply reply{.read_id = tag, .data = {.payload = Buffer::Allocate(tag * 100)}};
    std::ranges::fill(reply.data.payload.span(), tag);
    client_->channel->Send(tag, reply);
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return server_->messages.size() == kMessageCount; }));
  for (uint64_t tag = 0; tag < kMessageCount; ++tag) {
    EXPECT_EQ(server_->messages[tag].first, tag);
    const auto& reply = std::get<DataReply>(server_->messages[tag].second);
    EXPECT_EQ(std::ranges::count(reply.data.payload.span(), tag), tag * 100);
  }
}

TEST_F(ChannelTest, HeartbeatsKeepAnIdleChannelOpenAndAreNotDelivered) {
  simulation_.RunFor(60s);
  EXPECT_FALSE(client_->error || server_->error);
  EXPECT_TRUE(server_->messages.empty());
}

TEST_F(ChannelTest, AClientAndItsServerKeepAnIdleChannelOpen) {
  client_->channel->Send(0, Hello());
  simulation_.RunFor(60s);
  EXPECT_FALSE(client_->error || server_->error);
}

TEST_F(ChannelTest, AServerThatAnswersNoMessageStillSendsHeartbeats) {
  client_->channel->Send(0, Hello());
  for (int index = 0; index < 100; ++index) {
    simulation_.RunFor(Channel::kHeartbeatInterval / 2);
    ASSERT_FALSE(client_->error || server_->error);
    client_->channel->Send(1, DoneReply());
  }
}

TEST_F(ChannelTest, FailsWhenThePeerIsSilent) {
  simulation_.GetNetwork().PartitionOneWay("server", "client");
  simulation_.RunFor(Channel::kHeartbeatInterval * (Channel::kMaxSilentIntervals - 1));
  EXPECT_FALSE(client_->error);
  ASSERT_TRUE(WaitForFailure(*client_));
  EXPECT_EQ(client_->error->code, ErrorCode::kTimeout);
}

TEST_F(ChannelTest, SurvivesAPauseOfBothProcesses) {
  client_process_.Pause();
  server_process_.Pause();
  simulation_.RunFor(60s);
  client_process_.Resume();
  server_process_.Resume();
  simulation_.RunFor(60s);
  EXPECT_FALSE(client_->error || server_->error);
}

TEST_F(ChannelTest, FailSendsQueuedMessagesAndDeliversNoMore) {
  // A segment that arrived after the close would reset the connection and drop the reply.
  simulation_.GetNetwork().GetOptions().split_probability = 0;
  server_->on_message = [&](uint64_t tag, Message& /*message*/) {
    server_->channel->Send(tag, DoneReply());
    server_->channel->Fail({ErrorCode::kConflict, "test"});
    server_->channel->Send(tag, DoneReply());
  };
  client_->channel->Send(1, Hello());
  client_->channel->Send(2, Hello());
  ASSERT_TRUE(WaitForFailure(*client_));
  EXPECT_EQ(server_->error->code, ErrorCode::kConflict);
  EXPECT_EQ(server_->messages.size(), 1);
  EXPECT_EQ(client_->messages.size(), 1);
}

TEST_F(ChannelTest, FailsAtADamagedFrame) {
  client_->channel->Send(1, Hello());
  const Buffer damaged = EncodeFrame(2, Hello());
  damaged.span().back() ^= 1;
  client_stream_->Send(damaged);
  client_->channel->Send(3, Hello());
  ASSERT_TRUE(WaitForFailure(*server_));
  EXPECT_EQ(server_->error->code, ErrorCode::kCorruption);
  EXPECT_EQ(server_->messages.size(), 1);
}

}  // namespace
}  // namespace walbd
