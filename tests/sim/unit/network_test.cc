#include <gtest/gtest.h>

#include <vector>

#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {
namespace {

// Consumes whole records of kRecordSize bytes.
class Receiver : public StreamHandler {
 public:
  static constexpr size_t kRecordSize = 1000;

  Consumption OnReceive(const Buffer& data) override {
    const size_t size = data.size() / kRecordSize * kRecordSize;
    bytes.insert(bytes.end(), data.data(), data.data() + size);
    return {size, kRecordSize};
  }
  void OnSendQueueEmpty() override { ++empty_queue_count; }
  void OnClosed(const Error& /*error*/) override { is_closed = true; }

  std::vector<uint8_t> bytes;
  int empty_queue_count = 0;
  bool is_closed = false;
};

class NetworkTest : public ::testing::Test {
 protected:
  void SetUp() override {
    auto listener = server_.Listen("server:1", [this](std::unique_ptr<Stream> stream) {
      server_stream_ = std::move(stream);
      server_stream_->SetHandler(&server_receiver_);
    });
    ASSERT_TRUE(listener);
    listener_ = std::move(*listener);
    ConnectClient("server:1");
    ASSERT_NE(server_stream_, nullptr);
  }

  void ConnectClient(const std::string& address) {
    client_stream_ = client_.Connect(address);
    client_stream_->SetHandler(&client_receiver_);
    simulation_.RunFor(1s);
  }

  std::vector<uint8_t> SendRecords(Stream& stream, size_t record_count) {
    std::vector<uint8_t> bytes(record_count * Receiver::kRecordSize);
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(simulation_.GetRandom().Generate());
    stream.Send(Buffer::CopyFrom(bytes));
    simulation_.RunFor(1s);
    return bytes;
  }

  Simulation simulation_;
  Network& network_ = simulation_.GetNetwork();
  Process& client_ = simulation_.CreateProcess("client");
  Process& server_ = simulation_.CreateProcess("server");
  Receiver client_receiver_;
  Receiver server_receiver_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_stream_;
  std::unique_ptr<Stream> server_stream_;
};

TEST_F(NetworkTest, PausedProcessBlocksSenderAndThenReceivesEverything) {
  server_.Pause();
  const std::vector<uint8_t> sent = SendRecords(*client_stream_, 2000);
  EXPECT_EQ(client_stream_->GetQueuedBytes(),
            sent.size() - network_.GetOptions().socket_buffer_bytes);
  EXPECT_EQ(client_receiver_.empty_queue_count, 0);
  server_.Resume();
  simulation_.RunFor(1s);
  EXPECT_EQ(server_receiver_.bytes, sent);
  EXPECT_EQ(client_receiver_.empty_queue_count, 1);
}

TEST_F(NetworkTest, OneWayPartitionHoldsBytesUntilHealed) {
  network_.PartitionOneWay("client", "server");
  const std::vector<uint8_t> request = SendRecords(*client_stream_, 3);
  const std::vector<uint8_t> reply = SendRecords(*server_stream_, 3);
  EXPECT_TRUE(server_receiver_.bytes.empty());
  EXPECT_EQ(client_receiver_.bytes, reply);
  network_.HealAll();
  simulation_.RunFor(1s);
  EXPECT_EQ(server_receiver_.bytes, request);
}

TEST_F(NetworkTest, CloseIsVisibleBeforeUnreadBytesAndReportedAfterThem) {
  server_stream_->SetReceivePaused(true);
  const std::vector<uint8_t> sent = SendRecords(*client_stream_, 3);
  client_stream_.reset();
  simulation_.RunFor(1s);
  EXPECT_TRUE(server_stream_->HasPeerClosed());
  EXPECT_FALSE(server_receiver_.is_closed);
  server_stream_->SetReceivePaused(false);
  simulation_.RunFor(1s);
  EXPECT_EQ(server_receiver_.bytes, sent);
  EXPECT_TRUE(server_receiver_.is_closed);
}

TEST_F(NetworkTest, CrashClosesConnections) {
  server_.Kill(KillMode::kCrash);
  simulation_.RunFor(1s);
  EXPECT_TRUE(client_receiver_.is_closed);
  EXPECT_FALSE(server_receiver_.is_closed);
}

TEST_F(NetworkTest, PowerCutIsSilentUntilTheHostRestarts) {
  server_.Kill(KillMode::kPowerCut);
  server_stream_.reset();
  SendRecords(*client_stream_, 1);
  EXPECT_FALSE(client_receiver_.is_closed);
  simulation_.CreateProcess("server");
  for (int count = 0; count < 50; ++count) SendRecords(*client_stream_, 1);
  EXPECT_TRUE(client_receiver_.is_closed);
}

TEST_F(NetworkTest, ResetClosesBothEnds) {
  network_.ResetConnections("client", "server");
  simulation_.RunFor(1s);
  EXPECT_TRUE(client_receiver_.is_closed);
  EXPECT_TRUE(server_receiver_.is_closed);
}

TEST_F(NetworkTest, RefusesUnknownAddressAndSecondListener) {
  ConnectClient("server:2");
  EXPECT_TRUE(client_receiver_.is_closed);
  EXPECT_FALSE(server_.Listen("server:1", [](std::unique_ptr<Stream>) {}));
}

TEST_F(NetworkTest, TimersOfPausedProcessRunAfterResume) {
  bool has_expired = false;
  Timer timer(server_, [&has_expired] { has_expired = true; });
  timer.Start(1ms);
  server_.Pause();
  EXPECT_FALSE(simulation_.RunUntil([&has_expired] { return has_expired; }, 1s));
  server_.Resume();
  simulation_.RunTask(Sleep(client_, 1ms));
  EXPECT_TRUE(has_expired);
}

}  // namespace
}  // namespace walbd::sim
