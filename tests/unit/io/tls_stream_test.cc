#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <list>
#include <thread>

#include "io/tls/authentication.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/io/test_authority.h"

namespace walbd {
namespace {

using testing::HasSubstr;

constexpr AuthenticationOptions kStreamClientOptions = {
    .accepted_roles = {Role::kNode}, .protocol = "test", .allows_local_plaintext = true};
constexpr AuthenticationOptions kStreamServerOptions = {.is_server = true,
                                                        .accepted_roles = {Role::kGateway},
                                                        .protocol = "test",
                                                        .allows_local_plaintext = true};

class TlsStreamTest : public LoopFixture {
 protected:
  // Connects the two handlers, without a handshake.
  void SetUp() override {
    listener_ = ListenOnFreePort("127.0.0.1", address_, [this](std::unique_ptr<Stream> stream) {
      (server_.stream ? other_servers_.emplace_back() : server_).Attach(std::move(stream));
    });
    client_.Attach(loop_->Connect(address_));
    ASSERT_TRUE(RunUntil([this] { return server_.stream != nullptr; }));
  }

  void AuthenticateClient(Role role, bool encrypts = false) {
    authority_.AssumeRole(role, encrypts);
    client_.stream->Authenticate(kStreamClientOptions);
    client_.stream->Send(MakePattern(100, 1));
  }

  void AuthenticateServer(Role role, bool encrypts = false) {
    authority_.AssumeRole(role, encrypts);
    server_.stream->Authenticate(kStreamServerOptions);
    server_.stream->Send(MakePattern(100, 2));
  }

  void ExpectExchange() {
    ASSERT_TRUE(RunUntil([this] { return server_.bytes.size() + client_.bytes.size() == 200; }));
    EXPECT_EQ(std::exchange(server_.bytes, {}), CopyToVector(MakePattern(100, 1)));
    EXPECT_EQ(std::exchange(client_.bytes, {}), CopyToVector(MakePattern(100, 2)));
    EXPECT_EQ(server_.stream->GetPeerIdentity().role, Role::kGateway);
    EXPECT_EQ(client_.stream->GetPeerIdentity().role, Role::kNode);
  }

  void ExpectRefusal(const RecordingHandler& refusing_side, const std::string& reason) {
    ASSERT_TRUE(RunUntil([this] { return server_.error && client_.error; }));
    EXPECT_EQ(refusing_side.error->code, ErrorCode::kPermissionDenied);
    EXPECT_THAT(refusing_side.error->message, HasSubstr(reason));
    EXPECT_EQ(server_.receive_count + client_.receive_count, 0);
  }

  bool IsServerEncrypted() {
    return loop_->DetachStream(std::move(server_.stream)).value().tls_session != nullptr;
  }

  TestAuthority authority_;
  std::string address_;
  std::unique_ptr<Listener> listener_;
  RecordingHandler client_;
  RecordingHandler server_;
  std::list<RecordingHandler> other_servers_;
};

TEST_F(TlsStreamTest, LocalPeersContinueInPlaintext) {
  AuthenticateServer(Role::kNode);
  AuthenticateClient(Role::kGateway);
  ExpectExchange();
  EXPECT_FALSE(IsServerEncrypted());
}

TEST_F(TlsStreamTest, ClientAloneForcesEncryption) {
  AuthenticateServer(Role::kNode);
  AuthenticateClient(Role::kGateway, /*encrypts=*/true);
  ExpectExchange();
  EXPECT_TRUE(IsServerEncrypted());
}

TEST_F(TlsStreamTest, ServerAloneForcesEncryption) {
  AuthenticateServer(Role::kNode, /*encrypts=*/true);
  AuthenticateClient(Role::kGateway);
  ExpectExchange();
  EXPECT_TRUE(IsServerEncrypted());
}

TEST_F(TlsStreamTest, DestroyedStreamSendsAnAlert) {
  AuthenticateServer(Role::kNode, /*encrypts=*/true);
  AuthenticateClient(Role::kGateway);
  ExpectExchange();
  DetachedStream detached = loop_->DetachStream(std::move(client_.stream)).value();
  detached.tls_session.reset();  // The handler then receives ciphertext.
  client_.Attach(loop_->AdoptStream(std::move(detached)));
  server_.stream.reset();
  ASSERT_TRUE(RunUntil([this] { return client_.error.has_value(); }));
  EXPECT_EQ(client_.bytes.size(), 2 + tls::kRecordOverhead);
}

class OffloadedSendTest : public TlsStreamTest {
 protected:
  void SetUp() override {
    TlsStreamTest::SetUp();
    AuthenticateServer(Role::kNode, /*encrypts=*/true);
    AuthenticateClient(Role::kGateway);
    ExpectExchange();
    ASSERT_TRUE(loop_->SetOffloading(true));
  }

  void Send(size_t size) {
    const Buffer data = MakePattern(size, expected_bytes_.size());
    expected_bytes_.insert(expected_bytes_.end(), data.span().begin(), data.span().end());
    server_.stream->Send(data);
  }

  // Returns after the iteration that has called Send, while the stream still has its job.
  void SendFromSaturatedLoop(size_t size) {
    for (bool is_sent = false; !is_sent;) {
      loop_->Post([&] {
        is_sent = loop_->GetQueueingDelay() >= 1ms;
        if (is_sent) Send(size);
        std::this_thread::sleep_for(1ms);
      });
      loop_->CollectEvents(Duration::zero());
      loop_->HandleEvents();
    }
    EXPECT_GE(server_.stream->GetQueuedBytes(), size);
  }

  void ExpectDelivery() {
    ASSERT_TRUE(RunUntil([this] { return client_.bytes.size() >= expected_bytes_.size(); }));
    EXPECT_TRUE(client_.bytes == expected_bytes_);
  }

  std::vector<uint8_t> expected_bytes_;
};

TEST_F(OffloadedSendTest, WorkerSendsWhileTheLoopIsBusy) {
  DetachedStream client = loop_->DetachStream(std::move(client_.stream)).value();
  const int empty_queue_count = server_.empty_queue_count;
  SendFromSaturatedLoop(100);
  pollfd request{.fd = client.socket.Get(), .events = POLLIN};
  EXPECT_EQ(::poll(&request, 1, 60'000), 1);
  client_.Attach(loop_->AdoptStream(std::move(client)));
  ExpectDelivery();
  ASSERT_TRUE(RunUntil([this] { return server_.stream->GetQueuedBytes() == 0; }));
  EXPECT_EQ(server_.empty_queue_count, empty_queue_count + 1);
}

TEST_F(OffloadedSendTest, LaterBytesKeepTheirOrder) {
  for (size_t index = 1; index <= 50; ++index) {
    SendFromSaturatedLoop(index * 100);
    if (index % 2 == 0) Send(index * 7);
  }
  Send(kMiB);
  ExpectDelivery();
}

TEST_F(OffloadedSendTest, FullSocketLosesNoBytes) {
  constexpr size_t kSize = 16 * kKiB;
  client_.stream->SetReceivePaused(true);
  while (server_.stream->GetQueuedBytes() <= 4 * kSize) SendFromSaturatedLoop(kSize);
  client_.stream->SetReceivePaused(false);
  ExpectDelivery();
}

TEST_F(OffloadedSendTest, DestroyedStreamSendsItsJobBeforeTheAlert) {
  SendFromSaturatedLoop(100);
  server_.stream.reset();
  ASSERT_TRUE(RunUntil([this] { return client_.error.has_value(); }));
  EXPECT_EQ(client_.bytes, expected_bytes_);
}

TEST_F(OffloadedSendTest, DetachedStreamRepeatsNoBytes) {
  SendFromSaturatedLoop(100);
  server_.Attach(loop_->AdoptStream(loop_->DetachStream(std::move(server_.stream)).value()));
  Send(200);
  ExpectDelivery();
}

TEST_F(OffloadedSendTest, JobOutlivesItsWorker) {
  SendFromSaturatedLoop(100);
  ASSERT_TRUE(loop_->SetOffloading(false));
  Send(200);
  ExpectDelivery();
}

TEST_F(OffloadedSendTest, FailedSendClosesTheStream) {
  server_.stream->SetReceivePaused(true);
  client_.stream.reset();
  SendFromSaturatedLoop(100);  // The peer's kernel answers it with a reset.
  while (!server_.error) {
    loop_->Post([this] {
      Send(100);
      std::this_thread::sleep_for(1ms);
    });
    loop_->CollectEvents(Duration::zero());
    loop_->HandleEvents();
  }
  EXPECT_EQ(server_.error->code, ErrorCode::kUnavailable);
}

TEST_F(TlsStreamTest, ClientRefusesAServerOfAnotherRole) {
  AuthenticateServer(Role::kGateway);
  AuthenticateClient(Role::kGateway);
  ExpectRefusal(client_, "role 'gateway'");
}

TEST_F(TlsStreamTest, ServerRefusesAClientOfAnotherRoleAndTellsIt) {
  AuthenticateServer(Role::kNode);
  AuthenticateClient(Role::kNbdClient);
  ExpectRefusal(server_, "role 'nbd-client'");
  EXPECT_THAT(client_.error->message, HasSubstr("refused this side's certificate"));
}

TEST_F(TlsStreamTest, CertificateOfAnotherAuthorityIsRefused) {
  TestAuthority().AssumeRole(Role::kNode);
  server_.stream->Authenticate(kStreamServerOptions);
  AuthenticateClient(Role::kGateway);
  ExpectRefusal(client_, "not valid");
}

TEST_F(TlsStreamTest, SilentPeerTimesOut) {
  AuthenticateServer(Role::kNode);
  ASSERT_TRUE(RunUntil([this] { return client_.error.has_value(); }));
  EXPECT_EQ(server_.error->code, ErrorCode::kTimeout);
}

TEST_F(TlsStreamTest, DestroyedStreamEndsItsHandshake) {
  AuthenticateClient(Role::kGateway);
  ASSERT_TRUE(RunUntil([this] { return !server_.bytes.empty(); }));
  client_.stream.reset();
  EXPECT_TRUE(RunUntil([this] { return server_.error.has_value(); }));
}

TEST_F(TlsStreamTest, OldestHandshakeEndsAtTheLimit) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<std::unique_ptr<Stream>> clients;
  while (clients.size() < tls::kMaxServerHandshakeCount)
    clients.push_back(loop_->Connect(address_));
  ASSERT_TRUE(RunUntil([&] { return other_servers_.size() == clients.size(); }));
  AuthenticateServer(Role::kNode);
  for (const RecordingHandler& other : other_servers_)
    other.stream->Authenticate(kStreamServerOptions);
  ASSERT_TRUE(RunUntil([this] { return server_.error.has_value(); }));
  EXPECT_THAT(server_.error->message, HasSubstr("handshakes are in progress"));
}

// The sender is blocked within a batch of records, and the receiver within a record.
TEST_F(TlsStreamTest, EncryptedStreamsAreDetachedInTheMiddleOfATransfer) {
  AuthenticateServer(Role::kNode, /*encrypts=*/true);
  AuthenticateClient(Role::kGateway);
  ExpectExchange();
  const Buffer data = MakePattern(32 * kMiB, 3);
  for (size_t offset = 0, size = 1; offset < data.size();
       offset += size, size = size * 7 % 300'007) {
    client_.stream->Send(data.Slice(offset, std::min(size, data.size() - offset)));
  }
  server_.on_receive = [this](const Buffer& received) -> StreamHandler::Consumption {
    if (server_.receive_count % 8 == 0) server_.stream->SetReceivePaused(true);
    const size_t remaining_size = 32 * kMiB - server_.bytes.size() - received.size();
    return {received.size(), std::min(remaining_size, server_.receive_count * size_t{9973} % kMiB)};
  };
  while (server_.bytes.size() < data.size() && !server_.error) {
    RunFor(5ms);
    for (RecordingHandler* side : {&client_, &server_}) {
      side->Attach(loop_->AdoptStream(loop_->DetachStream(std::move(side->stream)).value()));
    }
  }
  EXPECT_TRUE(server_.bytes == CopyToVector(data));
}

TEST(CredentialsTest, InvalidFilesAreNamedWithTheCause) {
  TestAuthority authority;
  TestAuthority other_authority;
  const auto get_error = [](const tls::CredentialOptions& options) {
    const auto credentials = tls::Credentials::Load(options);
    return credentials ? "" : credentials.error().message;
  };
  const auto [ca, certificate, key, encrypts] = authority.Issue(Role::kNode);
  const tls::CredentialOptions other = other_authority.Issue(Role::kNode);
  EXPECT_THAT(get_error(authority.Issue(Role::kAdmin, std::chrono::days(-1))),
              HasSubstr("expired"));
  EXPECT_THAT(get_error({other.ca_file, certificate, key}), HasSubstr("not valid under the CA"));
  EXPECT_THAT(get_error({ca, certificate, other.key_file}), HasSubstr("cannot use"));
  EXPECT_THAT(get_error({key, certificate, key}), HasSubstr("cannot read CA certificates"));
  EXPECT_THAT(get_error({ca, key, key}), HasSubstr("no PEM certificate"));
  EXPECT_THAT(get_error({ca, certificate, ca}), HasSubstr("no unencrypted PEM private key"));
  EXPECT_THAT(get_error({ca, certificate, key + "x"}), HasSubstr("No such file"));
}

TEST(CredentialsTest, ChangedFilesAreLoadedUnlessTheyAreInvalid) {
  TestAuthority authority;
  const tls::CredentialOptions options = authority.Issue(Role::kNode, std::chrono::days(100));
  std::filesystem::last_write_time(options.certificate_file, {});
  const auto credentials = tls::Credentials::Load(options).value();
  const auto first_expiry_time = credentials->GetExpiryTime();
  authority.Issue(Role::kNode, std::chrono::days(200));
  const auto second_expiry_time = credentials->GetExpiryTime();
  EXPECT_GE(second_expiry_time - first_expiry_time, std::chrono::days(100));
  std::filesystem::remove(options.key_file);
  EXPECT_EQ(credentials->GetExpiryTime(), second_expiry_time);
}

}  // namespace
}  // namespace walbd
