// Checks the record layer against OpenSSL's, and against damaged records.

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>

#include "io/tls/handshake.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/test_authority.h"

namespace walbd::tls {
namespace {

using testing::HasSubstr;

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    socket_ = FileDescriptor(sockets[0]);
    peer_socket_ = FileDescriptor(sockets[1]);
  }

  // The peer is an OpenSSL server that pads its records and sends session tickets.
  void ConnectToOpenSsl() {
    TestAuthority authority;
    peer_ = Credentials::Load(authority.Issue(Role::kEtcd)).value()->CreateConnection();
    SSL_set_fd(peer_.get(), peer_socket_.Get());
    SSL_set_num_tickets(peer_.get(), 2);
    SSL_set_block_padding(peer_.get(), 512);
    Handshake handshake(*Credentials::Load(authority.Issue(Role::kNode)).value(),
                        {.accepted_roles = {Role::kEtcd}, .protocol = "test"}, socket_);
    while (!handshake.Advance().value()) SSL_accept(peer_.get());
    ASSERT_EQ(SSL_accept(peer_.get()), 1);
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
  std::vector<uint8_t> SealRecords(const Buffer& data, uint64_t records_per_key) {
    session_ = std::make_unique<Session>(TrafficSecret{1}, TrafficSecret{2});
    Session sender({2}, {1}, records_per_key);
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

  FileDescriptor socket_;
  FileDescriptor peer_socket_;
  SslPointer peer_;
  std::unique_ptr<Session> session_;
  ReceiveArena arena_;
  ReceiveBuffer plaintext_{arena_};
};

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
  const std::vector<uint8_t> records = SealRecords(data, /*records_per_key=*/2);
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
    std::vector<uint8_t> records = SealRecords(MakePattern(10, 1), Session::kRecordsPerKey);
    records[bit / 8] ^= 1 << bit % 8;
    records.resize(2 * kMaxRecordSize);  // Completes a record whose size has grown.
    Deliver(records);
    EXPECT_THAT(Receive().error().message, HasSubstr("TLS failed")) << bit;
    EXPECT_EQ(plaintext_.GetSize(), 0U) << bit;
  }
}

TEST_F(SessionTest, RepeatedRecordIsRefused) {
  const std::vector<uint8_t> record = SealRecords(MakePattern(10, 1), Session::kRecordsPerKey);
  Deliver(record);
  Deliver(record);
  EXPECT_THAT(Receive().error().message, HasSubstr("not authentic"));
  EXPECT_EQ(plaintext_.GetSize(), 10U);
}

TEST_F(SessionTest, RefusesAnEmptyHandshakeRecord) {
  session_ = std::make_unique<Session>(TrafficSecret{1}, TrafficSecret{2});
  std::array<uint8_t, kRecordOverhead> record{};
  GatherReader no_content({});
  RecordCipher(TrafficSecret{2}).Seal(ContentType::kHandshake, no_content, 0, record.data());
  Deliver(record);
  const Status status = Receive();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("a handshake record is empty"));
}

}  // namespace
}  // namespace walbd::tls
