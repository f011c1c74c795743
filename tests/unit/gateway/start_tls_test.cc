#include <gmock/gmock.h>

#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

constexpr const char* kRemoteAddress = "gateway:10809";

class StartTlsTest : public GatewayFixture {
 protected:
  StartTlsTest() { EXPECT_TRUE(server->Listen(kRemoteAddress)); }

  std::unique_ptr<TestClient> ConnectRemotely() {
    auto client = std::make_unique<TestClient>(client_process, kRemoteAddress);
    client->Greet();
    return client;
  }

  static OptionReply CallOption(TestClient& client, Option option, std::string_view data = "") {
    return client.CallOption(option, data).back().type;
  }
};

TEST_F(StartTlsTest, RemoteClientLearnsNothingBeforeTls) {
  const auto client = ConnectRemotely();
  EXPECT_EQ(CallOption(*client, Option::kList), OptionReply::kErrorTlsRequired);
  EXPECT_EQ(client->Go("disk").type, OptionReply::kErrorTlsRequired);
  EXPECT_EQ(CallOption(*client, Option::kStartTls, "data"), OptionReply::kErrorInvalid);
  EXPECT_EQ(CallOption(*client, Option::kStartTls), OptionReply::kAck);
  EXPECT_EQ(CallOption(*client, Option::kStartTls), OptionReply::kErrorInvalid);
  EXPECT_EQ(client->Go("disk").type, OptionReply::kAck);
}

TEST_F(StartTlsTest, ExportNameBeforeTlsClosesTheConnection) {
  const auto client = ConnectRemotely();
  client->SendOption(Option::kExportName, "disk");
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(client->GetReceivedSize(), 0U);
}

TEST_F(StartTlsTest, TlsRequiresFixedNewstyle) {
  const auto local_client = Connect();
  local_client->Greet(0);
  EXPECT_EQ(CallOption(*local_client, Option::kStartTls), OptionReply::kErrorPolicy);
  EXPECT_EQ(local_client->Go("disk").type, OptionReply::kAck);
  TestClient remote_client(client_process, kRemoteAddress);
  remote_client.Greet(0);
  EXPECT_TRUE(remote_client.WaitUntilClosed());
}

TEST_F(StartTlsTest, OptionsNegotiatedInPlaintextAreDiscarded) {
  const auto client = ConnectAndGreet();
  const std::string query = EncodeFields(EncodeString("disk"), 1U, EncodeString("base:allocation"));
  EXPECT_EQ(CallOption(*client, Option::kStructuredReply), OptionReply::kAck);
  EXPECT_EQ(CallOption(*client, Option::kSetMetaContext, query), OptionReply::kAck);
  EXPECT_EQ(CallOption(*client, Option::kStartTls), OptionReply::kAck);
  const auto replies = client->CallOption(Option::kInfo, TestClient::EncodeExportRequest("disk"));
  EXPECT_EQ(replies.at(0).data.back() & kExportSendDontFragment, 0);
  EXPECT_EQ(CallOption(*client, Option::kStructuredReply), OptionReply::kAck);
  ASSERT_EQ(client->Go("disk").type, OptionReply::kAck);
  EXPECT_EQ(client->Call({Command::kBlockStatus, 0, 1}).error, ReplyError::kInvalid);
}

TEST_F(StartTlsTest, PlaintextAfterTheOptionClosesTheConnection) {
  const auto client = ConnectRemotely();
  client->SendOption(Option::kStartTls);
  client->SendOption(Option::kList);
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(client->GetReceivedSize(), 0U);
}

TEST_F(StartTlsTest, RefusedOptionsDoNotExtendTheTimeout) {
  const auto client = ConnectRemotely();
  EXPECT_FALSE(client->WaitUntilClosed(Negotiation::kClientTimeout - 1s));
  EXPECT_EQ(CallOption(*client, Option::kList), OptionReply::kErrorTlsRequired);
  EXPECT_TRUE(client->WaitUntilClosed(2s));
}

TEST_F(StartTlsTest, OldestClientWithoutTlsIsClosedAtTheLimit) {
  const auto secured = ConnectRemotely();
  ASSERT_EQ(CallOption(*secured, Option::kStartTls), OptionReply::kAck);
  std::vector<std::unique_ptr<TestClient>> clients;
  while (clients.size() <= Server::kMaxAwaitingTlsCount) clients.push_back(ConnectRemotely());
  EXPECT_TRUE(clients[0]->WaitUntilClosed());
  EXPECT_FALSE(clients[1]->IsClosed());
  EXPECT_FALSE(secured->IsClosed());
}

}  // namespace
}  // namespace walbd::nbd
