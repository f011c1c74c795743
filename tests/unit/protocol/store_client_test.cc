#include "protocol/store_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "tests/sim/runtime/simulation.h"
#include "tests/unit/protocol/recording_channel.h"

namespace walbd {
namespace {

using testing::HasSubstr;

constexpr uint64_t kClusterId = 77;

struct CountingHandler final : Exchange::Handler {
  void OnMessage(Message& /*message*/) override { ++message_count; }
  void OnBroken(const Error& /*error*/) override {
    ++broken_count;
    if (on_broken) on_broken();
  }

  int message_count = 0;
  int broken_count = 0;
  std::function<void()> on_broken;
};

// The store is a mock that answers every request with `reply_`, if that is set.
class StoreClientTest : public testing::Test {
 protected:
  void Accept(std::unique_ptr<Stream> stream) {
    RecordingChannel& connection = connections_.emplace_back(store_process_, std::move(stream));
    connection.on_message = [this, &connection](uint64_t tag, Message& message) {
      if (std::holds_alternative<Hello>(message)) return;  // Its tag is a format version.
      if (tag != 0 && reply_) connection.channel->Send(replies_on_tag_zero_ ? 0 : tag, *reply_);
    };
  }

  Result<GetLayoutReply> CallStore() {
    return simulation_.RunTask(client_.Call(address_, GetLayoutRequest(), 2s));
  }

  const StoreAddress address_{.store_id = 5, .address = "store:1"};
  sim::Simulation simulation_;
  sim::Process& store_process_ = simulation_.CreateProcess("store");
  std::optional<Message> reply_ = GetLayoutReply{{.name = "volume"}};
  bool replies_on_tag_zero_ = false;
  std::deque<RecordingChannel> connections_;
  std::unique_ptr<Listener> listener_ =
      store_process_.Listen("store:1", std::bind_front(&StoreClientTest::Accept, this)).value();
  StoreClient client_{simulation_.CreateProcess("client"), kClusterId};
};

TEST_F(StoreClientTest, CallsShareOneConnectionThatStartsWithHello) {
  EXPECT_EQ(CallStore()->layout.name, "volume");
  EXPECT_TRUE(CallStore());
  ASSERT_EQ(connections_.size(), 1);
  const auto& hello = std::get<Hello>(connections_[0].messages[0].second);
  EXPECT_EQ(hello.cluster_id, kClusterId);
  EXPECT_EQ(hello.store_id, address_.store_id);
}

TEST_F(StoreClientTest, ReturnsTheStoresErrorAndRejectsAWrongReplyType) {
  reply_ = ErrorReply{{ErrorCode::kNotFound, "no replica"}};
  EXPECT_EQ(CallStore().error().code, ErrorCode::kNotFound);
  reply_ = DoneReply();
  EXPECT_EQ(CallStore().error().code, ErrorCode::kCorruption);
}

TEST_F(StoreClientTest, IgnoresAReplyAfterTheTimeout) {
  reply_.reset();
  EXPECT_EQ(CallStore().error().code, ErrorCode::kTimeout);
  connections_[0].channel->Send(connections_[0].messages[1].first, DoneReply());
  reply_ = GetLayoutReply();
  EXPECT_TRUE(CallStore());
}

TEST_F(StoreClientTest, ConnectionErrorNamesTheStoreAndTheNextCallReconnects) {
  reply_ = ErrorReply{{ErrorCode::kInvalidArgument, "wrong cluster"}};
  replies_on_tag_zero_ = true;
  const Error error = CallStore().error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, testing::AllOf(HasSubstr("store:1"), HasSubstr("wrong cluster")));
  reply_ = GetLayoutReply();
  replies_on_tag_zero_ = false;
  EXPECT_TRUE(CallStore());
  EXPECT_EQ(connections_.size(), 2);
}

TEST_F(StoreClientTest, RefusedConnectionIsUnavailable) {
  listener_.reset();
  EXPECT_EQ(CallStore().error().code, ErrorCode::kUnavailable);
}

TEST_F(StoreClientTest, ClosesTheConnectionOnlyWhenUnused) {
  CountingHandler handler;
  auto exchange = std::make_unique<Exchange>(client_, address_, handler);
  EXPECT_TRUE(CallStore());
  simulation_.RunFor(60s);
  EXPECT_FALSE(connections_[0].error);
  EXPECT_EQ(handler.message_count, 0);
  exchange.reset();
  simulation_.RunFor(60s);
  EXPECT_TRUE(connections_[0].error);
}

TEST_F(StoreClientTest, OnBrokenMayDestroyExchangesAndStartAnother) {
  CountingHandler first_handler;
  CountingHandler second_handler;
  CountingHandler new_handler;
  auto first = std::make_unique<Exchange>(client_, address_, first_handler);
  auto second = std::make_unique<Exchange>(client_, address_, second_handler);
  first_handler.on_broken = [&] {
    second.reset();
    first = std::make_unique<Exchange>(client_, address_, new_handler);
    first->Send(GetLayoutRequest());
  };
  simulation_.RunFor(1s);
  simulation_.GetNetwork().ResetConnections("client");
  simulation_.RunFor(1s);
  EXPECT_EQ(first_handler.broken_count, 1);
  EXPECT_EQ(second_handler.broken_count + new_handler.broken_count, 0);
  EXPECT_EQ(new_handler.message_count, 1);
}

}  // namespace
}  // namespace walbd
