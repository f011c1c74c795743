// Checks the record layer against OpenSSL's, and against damaged records.

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>

#include "base/codec.h"
#include "io/tls/handshake.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/test_authority.h"

namespace walbd::tls {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    socket_ = FileDescriptor(sockets[0]);
    peer_socket_ = FileDescriptor(sockets[1]);
  }

  // The peer is OpenSSL, which pads its records. As a server it sends session tickets. As a client
  // it asks for records of at most 512 bytes.
  void ConnectToOpenSsl(bool is_server = false) {
    TestAuthority authority;
    peer_ = Credentials::Load(authority.Issue(Role::kEtcd)).value()->CreateConnection();
    SSL_set_fd(peer_.get(), peer_socket_.Get());
    SSL_set_block_padding(peer_.get(), 512);
    if (is_server) {
      SSL_set_connect_state(peer_.get());
      SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
    } else {
      SSL_set_accept_state(peer_.get());
      SSL_set_num_tickets(peer_.get(), 2);
    }
    Handshake handshake(
        *Credentials::Load(authority.Issue(Role::kNode)).value(),
        {.is_server = is_server, .accepted_roles = {Role::kEtcd}, .protocol = "test"}, socket_);
    while (!handshake.Advance().value()) SSL_do_handshake(peer_.get());
    ASSERT_EQ(SSL_do_handshake(peer_.get()), 1);
    session_ = handshake.CreateSession();
  }

  static void Send(Session& session, const FileDescriptor& socket, const Buffer& data) {
    const size_t half = data.size() / 2 + 1;
    const std::array<iovec, 2> vectors = {
        {{data.data(), half}, {data.data() + half, data.size() - half}}};
    ASSERT_EQ(session.Send(socket, vectors), data.size());
  }

  Status Receive() {
    return session_->Receive(socket_, plaintext_, plaintext_.GetSize() + 64 * kKiB);
  }

  std::vector<uint8_t> TakePlaintext() {
    std::vector<uint8_t> bytes = CopyToVector(plaintext_.GetBytes());
    plaintext_.Consume(bytes.size());
    return bytes;
  }

  void ExpectRoundTripWithOpenSsl(size_t size) {
    const Buffer data = MakePattern(size, size);
    ASSERT_EQ(SSL_write(peer_.get(), data.data(), size), size);
    ASSERT_TRUE(Receive());
    EXPECT_EQ(TakePlaintext(), CopyToVector(data));
    Send(*session_, socket_, data);
    std::vector<uint8_t> echo(size);
    for (size_t offset = 0, count = 0; offset < size; offset += count) {
      ASSERT_EQ(SSL_read_ex(peer_.get(), &echo[offset], size - offset, &count), 1);
    }
    EXPECT_EQ(echo, CopyToVector(data));
  }

  // Returns the records of `data` as a new session sends them, and prepares `session_` for them.
  std::vector<uint8_t> SealRecords(const Buffer& data, const SessionOptions& options = {}) {
    session_ = std::make_unique<Session>(TrafficSecret{1}, TrafficSecret{2});
    Session sender({2}, {1}, options);
    for (size_t offset = 0; offset < data.size(); offset += 10) {
      Send(sender, socket_, data.Slice(offset, 10));
    }
    std::vector<uint8_t> records(4 * kKiB);
    records.resize(::read(peer_socket_.Get(), records.data(), records.size()));
    return records;
  }

  void Deliver(ByteSpan bytes) {
    ASSERT_EQ(::write(peer_socket_.Get(), bytes.data(), bytes.size()), bytes.size());
  }

  // Delivers `record` to a new server's session, and returns the alert with which that closes.
  std::vector<uint8_t> GetClosingAlert(ByteSpan record) {
    session_ = std::make_unique<Session>(TrafficSecret{1}, TrafficSecret{2},
                                         SessionOptions{.is_server = true});
    Deliver(record);
    EXPECT_FALSE(Receive());
    session_->SendClosingAlert(socket_);
    std::array<uint8_t, 2 + kRecordOverhead> reply{};
    if (::read(peer_socket_.Get(), reply.data(), reply.size()) < 0) return {};
    std::array<uint8_t, sizeof(reply)> alert{};
    const auto content = RecordCipher(TrafficSecret{1}).Open(reply, alert.data());
    EXPECT_TRUE(content && content->type == ContentType::kAlert);
    return {alert[0], alert[1]};
  }

  FileDescriptor socket_;
  FileDescriptor peer_socket_;
  SslPointer peer_;
  std::unique_ptr<Session> session_;
  BufferArena arena_;
  ReceiveBuffer plaintext_{arena_};
};

TEST_F(SessionTest, SavedSessionContinuesWithOpenSslAfterAKeyUpdate) {
  ConnectToOpenSsl();
  ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ExpectRoundTripWithOpenSsl(100);
  SavedClientSession saved;
  ASSERT_TRUE(Decode(Encode(Session::SaveClient(std::move(session_)).value()), saved));
  session_ = std::make_unique<Session>(std::move(saved));
  ExpectRoundTripWithOpenSsl(200);
}

TEST_F(SessionTest, SavedSessionKeepsAPartialRecord) {
  const Buffer data = MakePattern(20, 1);
  const std::vector<uint8_t> records = SealRecords(data);
  const size_t first_size = records.size() - 7;
  Deliver(ByteSpan(records).first(first_size));
  ASSERT_TRUE(Receive());
  session_ = std::make_unique<Session>(Session::SaveClient(std::move(session_)).value());
  Deliver(ByteSpan(records).subspan(first_size));
  ASSERT_TRUE(Receive());
  EXPECT_EQ(TakePlaintext(), CopyToVector(data));
}

TEST_F(SessionTest, SessionWithUnsentRecordsIsNotSaved) {
  session_ = std::make_unique<Session>(TrafficSecret{1}, TrafficSecret{2});
  const Buffer data = MakePattern(64 * kKiB, 1);
  const iovec vector{data.data(), data.size()};
  while (session_->Send(socket_, {&vector, 1}) > 0) {
  }
  EXPECT_FALSE(Session::SaveClient(std::move(session_)));
}

TEST_F(SessionTest, AgreesWithOpenSslAcrossSizesAndKeyUpdates) {
  ConnectToOpenSsl();
  for (const int update : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED,
                           SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
    for (const size_t size : {3, 15, 16, 17, 4096, 16383, 16384, 16385, 50000}) {
      ExpectRoundTripWithOpenSsl(size);
    }
    for (size_t size = 3; size < 300; ++size) ExpectRoundTripWithOpenSsl(size);
    ASSERT_EQ(SSL_key_update(peer_.get(), update), 1);
  }
}

TEST_F(SessionTest, DataBeforeCloseNotifyIsDelivered) {
  ConnectToOpenSsl();
  ASSERT_EQ(SSL_write(peer_.get(), "last", 4), 4);
  SSL_shutdown(peer_.get());
  EXPECT_THAT(Receive().error().message, HasSubstr("closed"));
  EXPECT_EQ(plaintext_.GetSize(), 4U);
}

TEST_F(SessionTest, KeysChangeAtTheLimitAndRecordsMayArriveByteByByte) {
  const Buffer data = MakePattern(70, 1);
  const std::vector<uint8_t> records = SealRecords(data, {.records_per_key = 2});
  constexpr size_t kKeyUpdateSize = 5 + kRecordOverhead;
  EXPECT_EQ(records.size(), data.size() + 7 * kRecordOverhead + 3 * kKeyUpdateSize);
  for (const uint8_t& byte : records) {
    Deliver({&byte, 1});
    ASSERT_TRUE(Receive());
  }
  EXPECT_EQ(TakePlaintext(), CopyToVector(data));
}

TEST_F(SessionTest, ChangedBitDeliversNothing) {
  for (size_t bit = 0; bit < 8 * (10 + kRecordOverhead); ++bit) {
    std::vector<uint8_t> records = SealRecords(MakePattern(10, 1));
    records[bit / 8] ^= 1 << bit % 8;
    records.resize(2 * kMaxRecordSize);  // Completes a record whose size has grown.
    Deliver(records);
    EXPECT_THAT(Receive().error().message, HasSubstr("TLS failed")) << bit;
    EXPECT_EQ(plaintext_.GetSize(), 0U) << bit;
  }
}

TEST_F(SessionTest, RepeatedRecordIsRefused) {
  const std::vector<uint8_t> record = SealRecords(MakePattern(10, 1));
  Deliver(record);
  Deliver(record);
  EXPECT_THAT(Receive().error().message, HasSubstr("not authentic"));
  EXPECT_EQ(plaintext_.GetSize(), 10U);
}

TEST_F(SessionTest, RecordsRespectTheClientsMaxFragmentLength) {
  ConnectToOpenSsl(/*is_server=*/true);
  for (const size_t size : {512, 513, 4096}) ExpectRoundTripWithOpenSsl(size);
}

TEST_F(SessionTest, OpenSslAcceptsCloseNotify) {
  ConnectToOpenSsl();
  session_->SendClosingAlert(socket_);
  uint8_t byte = 0;
  EXPECT_EQ(SSL_get_error(peer_.get(), SSL_read(peer_.get(), &byte, 1)), SSL_ERROR_ZERO_RETURN);
}

TEST_F(SessionTest, NoAlertIsSentWithinAPartlySentBatch) {
  Session session({1}, {2});
  const Buffer data = MakePattern(kMiB, 1);
  const iovec vector{data.data(), data.size()};
  while (session.Send(socket_, {&vector, 1}) > 0) {
  }
  while (::read(peer_socket_.Get(), data.data(), data.size()) > 0) {
  }
  session.SendClosingAlert(socket_);
  EXPECT_EQ(::read(peer_socket_.Get(), data.data(), data.size()), -1);
}

TEST_F(SessionTest, InvalidRecordGetsTheSpecifiedAlert) {
  using Record = std::array<uint8_t, kRecordOverhead>;
  EXPECT_THAT(GetClosingAlert(Record{20, 3, 3, 0, 1, 1}),
              ElementsAre(2, SSL_AD_UNEXPECTED_MESSAGE));
  EXPECT_THAT(GetClosingAlert(Record{23, 3, 3, 64, 18}), ElementsAre(2, SSL_AD_RECORD_OVERFLOW));
  EXPECT_THAT(GetClosingAlert(Record{23, 3, 3, 0, 16}), ElementsAre(2, SSL_AD_BAD_RECORD_MAC));
  EXPECT_THAT(GetClosingAlert(Record{23, 3, 3, 0, 17}), ElementsAre(2, SSL_AD_BAD_RECORD_MAC));
}

TEST_F(SessionTest, AuthenticRecordThatEndsTheConnectionGetsTheSpecifiedAlert) {
  struct Case {
    ContentType type;
    std::vector<uint8_t> content;
    std::vector<uint8_t> expected_alert;
  };
  using enum ContentType;
  const std::vector<uint8_t> unexpected_message = {2, SSL_AD_UNEXPECTED_MESSAGE};
  std::vector<Case> cases = {
      {kInvalid, {0, 0}, unexpected_message},
      {kHandshake, {}, unexpected_message},
      {kHandshake, {SSL3_MT_NEWSESSION_TICKET, 0, 0, 0}, unexpected_message},
      {kHandshake, {SSL3_MT_CLIENT_HELLO, 0, 0, 0}, unexpected_message},
      {kHandshake, {SSL3_MT_KEY_UPDATE, 0, 0, 1, 0, SSL3_MT_KEY_UPDATE}, unexpected_message},
      {kHandshake, {SSL3_MT_KEY_UPDATE, 0, 0, 1, 2}, {2, SSL_AD_ILLEGAL_PARAMETER}},
      {kHandshake, {SSL3_MT_KEY_UPDATE, 0, 0, 0}, {2, SSL_AD_DECODE_ERROR}},
      {kAlert, {}, unexpected_message},
      {kAlert, {2}, {2, SSL_AD_DECODE_ERROR}},
      {kAlert, {1, SSL_AD_USER_CANCELLED}, {1, SSL_AD_CLOSE_NOTIFY}},
      {kAlert, {2, SSL_AD_INTERNAL_ERROR}, {}},
  };
  for (auto& [type, content, expected_alert] : cases) {
    const iovec vector{content.data(), content.size()};
    GatherReader reader({&vector, 1});
    std::vector<uint8_t> record(content.size() + kRecordOverhead);
    RecordCipher(TrafficSecret{2}).Seal(type, reader, content.size(), record.data());
    EXPECT_EQ(GetClosingAlert(record), expected_alert) << testing::PrintToString(content);
  }
}

TEST(CpuFeaturesTest, ErrorNamesTheMissingInstructions) {
  EXPECT_TRUE(tls::CheckCpuFeatures(tls::DetectCpuFeatures()));
  const Status status = tls::CheckCpuFeatures({.has_sse4_2 = true});
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("needs: AES-NI PCLMULQDQ;"));
}

}  // namespace
}  // namespace walbd::tls
