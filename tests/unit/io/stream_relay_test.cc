#include "io/stream_relay.h"

#include <array>
#include <deque>

#include "tests/unit/io/message_recorder.h"
#include "tests/unit/io/relay_fixture.h"
#include "tests/unit/io/test_authority.h"

namespace walbd {
namespace {

constexpr AuthenticationOptions kClientOptions = {.accepted_roles = {Role::kGateway, Role::kNode},
                                                  .protocol = "test"};
constexpr AuthenticationOptions kServerOptions = {
    .is_server = true, .accepted_roles = {Role::kGateway}, .protocol = "test"};

class StreamRelayTest : public ThreadCountFixture {
 protected:
  struct Connection {
    MessageRecorder client;  // On `peer_loop_`.
    MessageRecorder server;  // On `loop_`, with its socket on `remote_loop_`.
  };

  // With `role`, the connection is encrypted and both sides have a certificate of that role.
  Connection& Connect(std::optional<Role> role = std::nullopt) {
    Connection& connection = connections_.emplace_back();
    connection.client.Attach(peer_loop_->Connect(address_));
    WALBD_CHECK(RunLoopsUntil([this] { return accepted_ != nullptr; }));
    std::unique_ptr<ByteStream> relayed = relay_.Relay(std::move(accepted_));
    if (role) {
      authority_.AssumeRole(*role);
      connection.client.stream->Authenticate(kClientOptions);
      relayed->Authenticate(kServerOptions);
    }
    connection.server.Attach(std::move(relayed));
    return connection;
  }

  void ExpectMessages(MessageRecorder& receiver, const std::vector<Buffer>& expected) {
    ASSERT_TRUE(RunLoopsUntil([&] { return receiver.messages.size() >= expected.size(); }));
    EXPECT_TRUE(std::ranges::equal(std::exchange(receiver.messages, {}), expected, HaveSameBytes));
  }

  void ExpectTransfer(MessageRecorder& sender, MessageRecorder& receiver,
                      const std::vector<Buffer>& messages) {
    for (const Buffer& message : messages) sender.stream->Send(message);
    ExpectMessages(receiver, messages);
  }

  static void SetReceivePaused(MessageRecorder& client, bool paused) {
    dynamic_cast<Stream&>(*client.stream).SetReceivePaused(paused);
  }

  TestAuthority authority_;
  // A Unix socket buffers little, so the bytes that it accepts have mostly reached the relay.
  const std::string address_ = "unix:" + directory_.GetPath("socket");
  StreamRelay relay_{
      *loop_, std::array{remote_loop_.get()}, {GetMessageSize, VerifyMessagePayload}};
  std::unique_ptr<Stream> accepted_;
  const std::unique_ptr<Listener> listener_ =
      loop_->Listen(address_, [this](auto stream) { accepted_ = std::move(stream); }).value();
  std::deque<Connection> connections_;
};

INSTANTIATE_TEST_SUITE_P(, StreamRelayTest, testing::Bool(), ThreadCountFixture::FormatParameter);

TEST_P(StreamRelayTest, MessagesSplitAtEveryByteArriveOnce) {
  auto& [client, server] = Connect();
  const std::vector<Buffer> messages = {MakeMessage(9, 1), MakeMessage(4, 2), MakeMessage(30, 3)};
  const Buffer bytes = Buffer::Allocate(43);
  uint8_t* end = bytes.data();
  for (const Buffer& message : messages) end = std::copy_n(message.data(), message.size(), end);
  for (size_t offset = 1; offset < bytes.size(); ++offset) {
    client.stream->Send(bytes.Slice(0, offset));
    RunLoopsFor(2ms);
    client.stream->Send(bytes.Slice(offset, bytes.size() - offset));
    ASSERT_NO_FATAL_FAILURE(ExpectMessages(server, messages));
  }
}

TEST_P(StreamRelayTest, VerifiedPayloadsAreAlignedAndKeepTheirOrderAmongOtherMessages) {
  auto& [client, server] = Connect(Role::kGateway);
  std::vector<Buffer> messages;
  for (uint32_t block_count = 1; block_count <= 64; ++block_count) {
    messages.push_back(MakeMessage(kMessageHeaderSize + block_count * kBlockSize, block_count));
    if (block_count % 3 != 0) messages.push_back(MakeMessage(100, block_count));
  }
  ExpectTransfer(client, server, messages);
  EXPECT_EQ(server.verified_payloads.size(), 64);
  EXPECT_TRUE(std::ranges::all_of(server.verified_payloads, &Buffer::IsAlignedForDirectIo));
}

TEST_P(StreamRelayTest, MessagesLargerThanTheWindowPassInBothDirections) {
  const std::vector<Buffer> messages = {MakeMessage(5, 1), MakeMessage(3 * kMiB + 1, 2),
                                        MakeMessage(100 * kKiB, 3), MakeMessage(2 * kMiB, 4)};
  for (Connection* connection : {&Connect(), &Connect(Role::kGateway)}) {
    ExpectTransfer(connection->client, connection->server, messages);
    ExpectTransfer(connection->server, connection->client, messages);
  }
}

TEST_P(StreamRelayTest, InterleavedOutputOfEverySizeKeepsItsStreamAndOrder) {
  const std::array connections = {&Connect(), &Connect()};
  std::array<std::vector<Buffer>, 2> expected;
  for (size_t index = 0; index < 600; ++index) {
    const size_t prefix_size = index / 3;
    const size_t payload_size = index % 3 == 2 && prefix_size >= kMessageHeaderSize ? 0 : 10;
    const Buffer message = MakeMessage(prefix_size + payload_size, index);
    ByteStream& stream = *connections.at(index % 2)->server.stream;
    // A stream that sends only a buffer follows one that has only allocated bytes.
    const size_t allocated_size = index % 3 == 0 ? 0 : prefix_size;
    if (allocated_size > 0) {
      std::copy_n(message.data(), allocated_size, stream.AllocateSendBytes(allocated_size));
    }
    stream.Send(message.Slice(allocated_size, message.size() - allocated_size));
    expected.at(index % 2).push_back(message);
  }
  ExpectMessages(connections[0]->client, expected[0]);
  ExpectMessages(connections[1]->client, expected[1]);
}

TEST_P(StreamRelayTest, PeerIdentityIsValidAtTheFirstMessage) {
  Connection& connection = Connect(Role::kGateway);
  std::optional<PeerIdentity> peer;
  connection.server.on_message = [&](const Buffer&) {
    peer = connection.server.stream->GetPeerIdentity();
  };
  connection.client.stream->Send(MakeMessage(8, 1));
  ASSERT_TRUE(RunLoopsUntil([&] { return peer.has_value(); }));
  EXPECT_EQ(peer->role, Role::kGateway);
  EXPECT_EQ(peer->name, "gateway");
}

TEST_P(StreamRelayTest, RefusedCertificateClosesWithoutAMessage) {
  Connection& connection = Connect(Role::kNode);
  connection.client.stream->Send(MakeMessage(8, 1));
  ASSERT_TRUE(RunLoopsUntil([&] { return connection.server.error.has_value(); }));
  EXPECT_EQ(connection.server.error->code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(connection.server.messages.empty());
}

TEST_P(StreamRelayTest, OutputOfAnEarlierIterationPrecedesTheClose) {
  Connection& connection = Connect();
  connection.server.stream->Send(MakeMessage(100, 1));
  loop_->HandleEvents();
  connection.server.stream.reset();
  loop_->HandleEvents();
  ASSERT_TRUE(RunLoopsUntil([&] { return connection.client.error.has_value(); }));
  ASSERT_EQ(connection.client.messages.size(), 1);
  ExpectMessages(connection.client, {MakeMessage(100, 1)});
}

TEST_P(StreamRelayTest, CloseReleasesOutputThatThePeerDoesNotRead) {
  Connection& connection = Connect();
  SetReceivePaused(connection.client, true);
  const Buffer message = MakeMessage(4 * kMiB, 1);
  connection.server.stream->Send(message);
  connection.server.stream.reset();
  ASSERT_TRUE(RunLoopsUntil([&] { return message.IsUnique(); }));
  SetReceivePaused(connection.client, false);
  ASSERT_TRUE(RunLoopsUntil([&] { return connection.client.error.has_value(); }));
  EXPECT_TRUE(connection.client.messages.empty());
}

TEST_P(StreamRelayTest, LastMessagePrecedesThePeersClose) {
  Connection& connection = Connect();
  connection.client.stream->Send(MakeMessage(100, 1));
  connection.client.stream->Send(MakeMessage(100, 2).Slice(0, 50));
  peer_loop_->HandleEvents();
  connection.client.stream.reset();
  ASSERT_TRUE(RunLoopsUntil([&] { return connection.server.error.has_value(); }));
  ASSERT_EQ(connection.server.messages.size(), 1);
  ExpectMessages(connection.server, {MakeMessage(100, 1)});
}

TEST_P(StreamRelayTest, PeersCloseDropsQueuedAndLaterOutput) {
  Connection& connection = Connect();
  const Buffer message = MakeMessage(4 * kMiB, 1);
  connection.server.stream->Send(message);
  connection.client.stream.reset();
  ASSERT_TRUE(RunLoopsUntil([&] { return connection.server.error.has_value(); }));
  connection.server.stream->Send(message);
  EXPECT_TRUE(RunLoopsUntil([&] { return message.IsUnique(); }));
  EXPECT_EQ(connection.server.stream->GetQueuedBytes(), 0);
}

TEST_P(StreamRelayTest, HandlerMayDestroyTheStreamWithInputQueued) {
  const Buffer message = MakeMessage(kBlockSize, 1);
  for (int connection_index = 0; connection_index < 4; ++connection_index) {
    Connection& connection = Connect();
    connection.server.on_message = [&connection](const Buffer&) {
      connection.server.stream.reset();
    };
    for (int index = 0; index < 1000; ++index) connection.client.stream->Send(message);
    loop_->HandleEvents();
    is_owner_stalled_ = true;
    RunLoopsFor(50ms);
    is_owner_stalled_ = false;
    ASSERT_TRUE(RunLoopsUntil([&] { return connection.client.error.has_value(); }));
  }
  // The dropped input has returned its share of the window.
  auto& [client, server] = Connect();
  ExpectTransfer(client, server, std::vector(1000, message));
}

TEST_P(StreamRelayTest, WindowBoundsTheInputOfAStalledOwnerAndReopens) {
  constexpr size_t kTotalBytes = 16 * kMiB;
  const std::array connections = {&Connect(), &Connect()};
  const std::vector<Buffer> messages(kTotalBytes / kBlockSize, MakeMessage(kBlockSize, 1));
  loop_->HandleEvents();
  is_owner_stalled_ = true;
  for (Connection* connection : connections) {
    const std::unique_ptr<ByteStream>& stream = connection->client.stream;
    for (const Buffer& message : messages) stream->Send(message);
    ASSERT_TRUE(RunLoopsUntil([&] { return stream->GetQueuedBytes() < kTotalBytes; }));
    RunLoopsFor(200ms);
    EXPECT_LT(kTotalBytes - stream->GetQueuedBytes(), 4 * kMiB);
  }
  is_owner_stalled_ = false;
  for (Connection* connection : connections) ExpectMessages(connection->server, messages);
}

TEST_P(StreamRelayTest, QueuedBytesCountWhatThePeerDoesNotRead) {
  auto& [client, server] = Connect();
  const ByteStream& stream = *server.stream;
  SetReceivePaused(client, true);
  const Buffer message = MakeMessage(8 * kMiB, 1);
  std::copy_n(message.data(), 10, server.stream->AllocateSendBytes(10));
  server.stream->Send(message.Slice(10, message.size() - 10));
  EXPECT_EQ(stream.GetQueuedBytes(), message.size());
  RunLoopsFor(50ms);
  EXPECT_GT(stream.GetQueuedBytes(), message.size() / 2);
  SetReceivePaused(client, false);
  ExpectMessages(client, {message});
  EXPECT_TRUE(RunLoopsUntil([&] { return stream.GetQueuedBytes() == 0; }));
}

// The tests run single iterations.
class StreamRelayStepTest : public StreamRelayTest {};

INSTANTIATE_TEST_SUITE_P(, StreamRelayStepTest, testing::Values(false),
                         ThreadCountFixture::FormatParameter);

TEST_P(StreamRelayStepTest, CloseInEveryIterationDoesNotDelayTheFirstClose) {
  for (int index = 0; index < 4; ++index) Connect();
  RunLoopsFor(1ms);
  for (Connection& connection : connections_) {
    connection.server.stream.reset();
    loop_->HandleEvents();
    remote_loop_->HandleEvents();
  }
  EXPECT_TRUE(dynamic_cast<Stream&>(*connections_.front().client.stream).HasPeerClosed());
}

TEST_P(StreamRelayStepTest, AuthenticationAfterSetHandlerAborts) {
  EXPECT_DEATH(Connect().server.stream->Authenticate(kServerOptions), "check failed");
}

}  // namespace
}  // namespace walbd
