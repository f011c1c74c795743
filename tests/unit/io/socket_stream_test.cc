#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <random>

#include "io/loop_thread.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/recording_handler.h"

namespace walbd {
namespace {

using Consumption = StreamHandler::Consumption;

class SocketStreamTest : public LoopFixture, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    const auto on_accept = [this](std::unique_ptr<Stream> stream) {
      accepted_ = std::move(stream);
    };
    if (GetParam() == std::string_view("Tcp")) {
      listener_ = ListenOnFreePort("127.0.0.1", address_, on_accept);
    } else {
      address_ = "unix:" + directory_.GetPath("socket");
      listener_ = loop_->Listen(address_, on_accept).value();
    }
    ConnectPair(client_, server_);
  }

  void ConnectPair(RecordingHandler& client, RecordingHandler& server) {
    client.Attach(loop_->Connect(address_));
    ASSERT_TRUE(RunUntil([&] { return accepted_ != nullptr; }));
    server.Attach(std::move(accepted_));
  }

  [[nodiscard]] bool WaitForBytes(const RecordingHandler& handler, size_t size) {
    return RunUntil([&] { return handler.bytes.size() >= size; });
  }

  std::string address_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> accepted_;
  RecordingHandler client_;
  RecordingHandler server_;
};

INSTANTIATE_TEST_SUITE_P(, SocketStreamTest, testing::Values("Tcp", "Unix"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(SocketStreamTest, SendsOneIterationsBytesTogether) {
  for (uint8_t value = 0; value < 100; ++value) *client_.stream->AllocateSendBytes(1) = value;
  client_.stream->Send(MakePattern(10, 0));
  EXPECT_EQ(client_.stream->GetQueuedBytes(), 110);
  ASSERT_TRUE(WaitForBytes(server_, 110));
  EXPECT_EQ(server_.bytes[99], 99);
  EXPECT_EQ(server_.receive_count, 1);
  EXPECT_EQ(client_.empty_queue_count, 1);
  EXPECT_EQ(client_.stream->GetQueuedBytes(), 0);
}

TEST_P(SocketStreamTest, SendsBeforeItRunsATimerThatIsDue) {
  std::optional<size_t> queued_bytes;
  Timer timer(*loop_, [&] { queued_bytes = client_.stream->GetQueuedBytes(); });
  client_.stream->Send(MakePattern(10, 0));
  ASSERT_TRUE(WaitForBytes(server_, 10));
  loop_->Post([&] { client_.stream->Send(MakePattern(10, 0)); });
  timer.Start(Duration::zero());
  ASSERT_TRUE(WaitForBytes(server_, 20));
  EXPECT_EQ(queued_bytes, 0);
}

// Messages have a 4-byte size. Receivers keep their slices until all streams have finished.
TEST_P(SocketStreamTest, InterleavedStreamsKeepRetainedSlicesIntact) {
  struct Connection {
    RecordingHandler client;
    RecordingHandler server;
    std::vector<Buffer> sent;
    std::vector<Buffer> received;
  };
  constexpr size_t kMessageCount = 300;
  std::mt19937 random(1);
  std::deque<Connection> connections(4);
  for (Connection& connection : connections) {
    ConnectPair(connection.client, connection.server);
    connection.server.on_receive = [&connection](const Buffer& data) -> Consumption {
      for (size_t offset = 0;;) {
        uint32_t size = 0;
        if (data.size() - offset >= 4) std::memcpy(&size, data.data() + offset, 4);
        if (data.size() - offset < size + 4) return {offset, size + 4};
        connection.received.push_back(data.Slice(offset + 4, size));
        offset += size + 4;
      }
    };
  }
  for (size_t index = 0; index < kMessageCount; ++index) {
    for (Connection& connection : connections) {
      const uint32_t size = random() % (2U << (random() % 20));
      const Buffer& message = connection.sent.emplace_back(MakePattern(size, random()));
      Stream& stream = *connection.client.stream;
      std::memcpy(stream.AllocateSendBytes(4), &size, 4);
      if (random() % 2 == 0) {
        stream.Send(message);
      } else {
        std::ranges::copy(message.span(), stream.AllocateSendBytes(size));
      }
    }
    if (random() % 8 == 0) RunFor(Duration::zero());
  }
  for (Connection& connection : connections) {
    ASSERT_TRUE(RunUntil([&] { return connection.received.size() == kMessageCount; }));
  }
  for (Connection& connection : connections) {
    EXPECT_TRUE(
        std::ranges::equal(connection.sent, connection.received, {}, CopyToVector, CopyToVector));
  }
}

TEST_P(SocketStreamTest, DeliversLargeMessageInOneCallWithAlignedPayload) {
  constexpr size_t kHeaderSize = 28;
  const Buffer message = MakePattern(kHeaderSize + 32 * kMiB, 1);
  server_.on_receive = [&](const Buffer& data) -> Consumption {
    if (data.size() < message.size()) return {0, message.size()};
    EXPECT_EQ(reinterpret_cast<uintptr_t>(data.data() + kHeaderSize) % kBlockSize, 0);
    return {data.size(), 0};
  };
  client_.stream->Send(message);
  ASSERT_TRUE(WaitForBytes(server_, message.size()));
  EXPECT_TRUE(server_.bytes == CopyToVector(message));
  EXPECT_EQ(server_.receive_count, 2);
}

TEST_P(SocketStreamTest, HandlerThatConsumesNothingCausesFewReallocations) {
  const Buffer message = MakePattern(16 * kMiB, 2);
  const uint8_t* previous_start = nullptr;
  size_t copied_size = 0;
  server_.on_receive = [&](const Buffer& data) -> Consumption {
    if (std::exchange(previous_start, data.data()) != data.data()) copied_size += data.size();
    return {data.size() == message.size() ? data.size() : 0, 0};
  };
  client_.stream->Send(message);
  ASSERT_TRUE(WaitForBytes(server_, message.size()));
  EXPECT_TRUE(server_.bytes == CopyToVector(message));
  EXPECT_LT(copied_size, 5 * message.size());
}

TEST_P(SocketStreamTest, SendsMoreBuffersThanOneSystemCallAccepts) {
  const Buffer pattern = MakePattern(5000, 3);
  for (size_t index = 0; index < pattern.size(); ++index) {
    client_.stream->Send(pattern.Slice(index, 1));
  }
  ASSERT_TRUE(WaitForBytes(server_, pattern.size()));
  EXPECT_EQ(server_.bytes, CopyToVector(pattern));
  EXPECT_TRUE(pattern.IsUnique());
}

TEST_P(SocketStreamTest, PausingBlocksThePeer) {
  server_.stream->SetReceivePaused(true);
  client_.stream->Send(Buffer::AllocateZeroed(64 * kMiB));
  RunFor(50ms);
  EXPECT_EQ(server_.receive_count, 0);
  EXPECT_GT(client_.stream->GetQueuedBytes(), 0);
  EXPECT_EQ(client_.empty_queue_count, 0);
  server_.stream->SetReceivePaused(false);
  ASSERT_TRUE(WaitForBytes(server_, 64 * kMiB));
  EXPECT_EQ(client_.empty_queue_count, 1);
}

TEST_P(SocketStreamTest, ResumingDeliversBufferedBytesWithoutNewInput) {
  server_.on_receive = [&](const Buffer& /*data*/) {
    server_.stream->SetReceivePaused(true);
    return Consumption{1, 0};
  };
  client_.stream->Send(MakePattern(2, 0));
  ASSERT_TRUE(WaitForBytes(server_, 1));
  RunFor(2ms);
  server_.stream->SetReceivePaused(false);
  EXPECT_EQ(server_.bytes.size(), 1);
  EXPECT_TRUE(WaitForBytes(server_, 2));
}

TEST_P(SocketStreamTest, ReportsPeerCloseAtOnceAndOnClosedAfterTheBytes) {
  server_.stream->SetReceivePaused(true);
  client_.stream->Send(MakePattern(100, 0));
  ASSERT_TRUE(RunUntil([&] { return client_.empty_queue_count == 1; }));
  EXPECT_FALSE(server_.stream->HasPeerClosed());
  client_.stream.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.stream->HasPeerClosed(); }));
  RunFor(2ms);
  EXPECT_FALSE(server_.error);
  server_.stream->SetReceivePaused(false);
  ASSERT_TRUE(RunUntil([&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.error->code, ErrorCode::kUnavailable);
  EXPECT_EQ(server_.bytes.size(), 100);
}

TEST_P(SocketStreamTest, R11CloseIsVisibleBehindFullSocketBuffers) {
  server_.stream->SetReceivePaused(true);
  client_.stream->Send(Buffer::AllocateZeroed(64 * kMiB));
  RunFor(50ms);
  ASSERT_GT(client_.stream->GetQueuedBytes(), 0);
  EXPECT_FALSE(server_.stream->HasPeerClosed());
  client_.stream.reset();
  EXPECT_TRUE(server_.stream->HasPeerClosed());
}

TEST_P(SocketStreamTest, FailedSendRaisesNoSignalAndReachesAPausedHandler) {
  server_.stream->SetReceivePaused(true);
  client_.stream.reset();
  ASSERT_TRUE(RunUntil([&] {
    server_.stream->Send(MakePattern(100, 0));
    return server_.error.has_value();
  }));
  EXPECT_EQ(server_.stream->GetQueuedBytes(), 0);
}

TEST_P(SocketStreamTest, FailedSendStillDeliversThePeersLastBytes) {
  server_.on_send_queue_empty = [&] {
    server_.stream.reset();
    client_.stream->Send(MakePattern(100, 0));
  };
  server_.stream->Send(MakePattern(10, 0));
  client_.stream->Send({});  // Its flush follows the server's in the same iteration.
  ASSERT_TRUE(RunUntil([&] { return client_.error.has_value(); }));
  EXPECT_EQ(client_.bytes.size(), 10);
}

TEST_P(SocketStreamTest, ReceiveCallbackMayDestroyBothStreams) {
  client_.on_receive = server_.on_receive = [&](const Buffer& data) {
    server_.stream->Send(data);
    client_.stream.reset();
    server_.stream.reset();
    return Consumption{data.size(), 0};
  };
  client_.stream->Send(MakePattern(10, 0));
  server_.stream->Send(MakePattern(10, 0));
  ASSERT_TRUE(RunUntil([&] { return !client_.stream; }));
  RunFor(2ms);
  EXPECT_EQ(client_.receive_count + server_.receive_count, 1);
}

TEST_P(SocketStreamTest, NewHandlerReceivesUnconsumedBytes) {
  RecordingHandler next;
  server_.on_receive = [&](const Buffer& /*data*/) {
    server_.stream->SetHandler(&next);
    return Consumption{4, 1000};
  };
  client_.stream->Send(MakePattern(10, 0));
  ASSERT_TRUE(WaitForBytes(next, 6));
  EXPECT_EQ(next.bytes, CopyToVector(MakePattern(10, 0).Slice(4, 6)));
}

TEST_P(SocketStreamTest, BusyStreamDoesNotStarveAnother) {
  RecordingHandler quiet_client;
  RecordingHandler quiet_server;
  ConnectPair(quiet_client, quiet_server);
  const Buffer bulk = Buffer::AllocateZeroed(kMiB);
  for (int index = 0; index < 1024; ++index) client_.stream->Send(bulk);
  quiet_client.stream->Send(MakePattern(1, 0));
  ASSERT_TRUE(WaitForBytes(quiet_server, 1));
  EXPECT_GT(client_.stream->GetQueuedBytes(), 900 * kMiB);
}

TEST_P(SocketStreamTest, MovesToAnotherThreadWithUnconsumedAndUnsentBytes) {
  const Buffer request = MakePattern(10, 0);
  const Buffer greeting = MakePattern(3, 1);
  server_.on_receive = [](const Buffer& /*data*/) { return Consumption{4, 1000}; };
  client_.stream->Send(request);
  ASSERT_TRUE(WaitForBytes(server_, 4));
  server_.stream->Send(greeting);
  DetachedStream detached = loop_->DetachStream(std::move(server_.stream)).value();

  const std::unique_ptr<LoopThread> thread = LoopThread::Start("echo").value();
  thread->Call([&] {
    RecordingHandler& echo = thread->Own(std::make_unique<RecordingHandler>());
    echo.on_receive = [&echo](const Buffer& data) {
      echo.stream->Send(data);
      return Consumption{data.size(), 0};
    };
    echo.Attach(thread->GetLoop().AdoptStream(std::move(detached)));
  });
  ASSERT_TRUE(WaitForBytes(client_, 9));
  client_.stream->Send(request);
  ASSERT_TRUE(WaitForBytes(client_, 19));
  std::vector<uint8_t> expected = CopyToVector(greeting);
  std::ranges::copy(request.span().subspan(4), std::back_inserter(expected));
  std::ranges::copy(request.span(), std::back_inserter(expected));
  EXPECT_EQ(client_.bytes, expected);
}

TEST_P(SocketStreamTest, ClosedStreamCannotBeDetached) {
  client_.stream.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.error.has_value(); }));
  EXPECT_FALSE(loop_->DetachStream(std::move(server_.stream)));
}

TEST_P(SocketStreamTest, ReportsRefusedConnectionFromTheLoop) {
  listener_.reset();
  RecordingHandler refused;
  refused.Attach(loop_->Connect(address_));
  refused.stream->Send(MakePattern(10, 0));
  EXPECT_FALSE(refused.error);
  ASSERT_TRUE(RunUntil([&] { return refused.error.has_value(); }));
  EXPECT_EQ(refused.error->code, ErrorCode::kUnavailable);
  EXPECT_THAT(refused.error->message, testing::HasSubstr(address_));
}

}  // namespace
}  // namespace walbd
