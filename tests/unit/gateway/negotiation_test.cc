#include "gateway/nbd/negotiation.h"

#include <gmock/gmock.h>

#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using NegotiationTest = GatewayFixture;

const OptionReplyMessage kAckReply{OptionReply::kAck, ""};
constexpr uint16_t kSimpleTransmissionFlags = 0b1101'0110'1101;

std::string EncodeQuery(std::string_view name, std::string_view query) {
  return EncodeFields(EncodeString(name), 1U, EncodeString(query));
}

TEST_F(NegotiationTest, InfoReportsSizesAndFlagsWithoutAttaching) {
  EXPECT_THAT(
      ConnectAndGreet()->CallOption(Option::kInfo, TestClient::EncodeExportRequest("disk")),
      ElementsAre(
          OptionReplyMessage{OptionReply::kInfo,
                             EncodeFields(uint16_t{0}, kVolumeSize, kSimpleTransmissionFlags)},
          OptionReplyMessage{OptionReply::kInfo, EncodeFields(uint16_t{3}, 1U, 4096U, 1U << 25)},
          kAckReply));
  EXPECT_EQ(disk.created_writer_count, 0);
}

TEST_F(NegotiationTest, ListOmitsVolumesThatAreNotActive) {
  CreateVolume("other");
  CreateVolume("deleting");
  VolumeRecord record = GetRecord("deleting");
  record.state = VolumeState::kDeleting;
  UpdateRecord(record);
  EXPECT_THAT(
      ConnectAndGreet()->CallOption(Option::kList),
      ElementsAre(OptionReplyMessage{OptionReply::kServer, EncodeString("disk")},
                  OptionReplyMessage{OptionReply::kServer, EncodeString("other")}, kAckReply));
  EXPECT_EQ(disk.created_writer_count, 0);
}

TEST_F(NegotiationTest, UnknownVolumeIsNamedAndCanBeOpenedOnceCreated) {
  const auto client = ConnectAndGreet();
  const OptionReplyMessage reply = client->Go("later");
  EXPECT_EQ(reply.type, OptionReply::kErrorUnknown);
  EXPECT_THAT(reply.data, HasSubstr("later"));
  CreateVolume("later");
  EXPECT_EQ(client->Go("later"), kAckReply);
  EXPECT_EQ(client->Write(0, "data"), ReplyError::kNone);
}

TEST_F(NegotiationTest, InvalidNameGetsAPrintableBoundedMessage) {
  const auto client = ConnectAndGreet();
  for (const std::string& name :
       {std::string(), std::string("a\0\n\xff", 4), std::string(60000, 'a')}) {
    const OptionReplyMessage reply = client->Go(name);
    EXPECT_EQ(reply.type, OptionReply::kErrorUnknown);
    EXPECT_LE(reply.data.size(), kMaxStringSize);
    EXPECT_THAT(reply.data, testing::Each(testing::AllOf(testing::Ge(' '), testing::Le('~'))));
  }
}

TEST_F(NegotiationTest, ExportNamePadsUnlessTheClientDeclines) {
  for (const size_t padding_size : {0, 124}) {
    const auto client = Connect();
    client->Greet(padding_size == 0 ? kHandshakeNoZeroes : 0);
    client->SendOption(Option::kExportName, "disk");
    EXPECT_EQ(client->ReceiveBytes(10 + padding_size),
              EncodeFields(kVolumeSize, kSimpleTransmissionFlags, std::string(padding_size, 0)));
    EXPECT_EQ(client->Write(0, "data"), ReplyError::kNone);
  }
}

TEST_F(NegotiationTest, ExportNameOfUnknownVolumeCloses) {
  const auto client = ConnectAndGreet();
  client->SendOption(Option::kExportName, "absent");
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(client->GetReceivedSize(), 0);
}

TEST_F(NegotiationTest, PipelinedOptionsAndRequestsAreHandledInOrder) {
  const auto client = ConnectAndGreet();
  client->SendOption(Option::kList);
  client->SendOption(Option::kStructuredReply);
  client->SendOption(Option::kGo, TestClient::EncodeExportRequest("disk"));
  client->SendWrite(0, "data");
  for (const Option option : {Option::kList, Option::kStructuredReply, Option::kGo}) {
    EXPECT_EQ(client->ReceiveOptionReplies(option).back(), kAckReply);
  }
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  EXPECT_EQ(client->Read(0, 4), "data");
}

TEST_F(NegotiationTest, AbortIsAcknowledgedAndCloses) {
  const auto client = ConnectAndGreet();
  EXPECT_THAT(client->CallOption(Option::kAbort), ElementsAre(kAckReply));
  EXPECT_TRUE(client->WaitUntilClosed());
}

TEST_F(NegotiationTest, UnsupportedOptionLeavesTheConnectionUsable) {
  const auto client = ConnectAndGreet();
  for (const uint32_t option : {0U, 11U, 0xffffffffU}) {
    EXPECT_EQ(client->CallOption(static_cast<Option>(option), "data").back().type,
              OptionReply::kErrorUnsupported);
  }
  EXPECT_EQ(client->Go("disk"), kAckReply);
}

TEST_F(NegotiationTest, OptionWithInconsistentLengthsIsInvalid) {
  const auto client = ConnectAndGreet();
  client->CallOption(Option::kStructuredReply);
  const std::vector<std::pair<Option, std::string>> options = {
      {Option::kList, "x"},
      {Option::kStructuredReply, "x"},
      {Option::kGo, ""},
      {Option::kGo, EncodeFields(0xffffffffU, uint16_t{0})},
      {Option::kGo, EncodeFields(EncodeString("disk"), uint16_t{1})},
      {Option::kInfo, TestClient::EncodeExportRequest("disk") + "x"},
      {Option::kListMetaContext, EncodeFields(EncodeString("disk"), 0xffffffffU)},
      {Option::kSetMetaContext, EncodeQuery("disk", "base:allocation") + "x"},
  };
  for (const auto& [option, data] : options) {
    EXPECT_EQ(client->CallOption(option, data).back().type, OptionReply::kErrorInvalid);
  }
  EXPECT_EQ(client->Go("disk"), kAckReply);
}

TEST_F(NegotiationTest, MalformedHandshakeClosesOnlyItsConnection) {
  const auto bystander = Attach();
  for (const std::string& bytes : {
           EncodeFields(4U),
           EncodeFields(3U, kOptionMagic + 1, Option::kList, 0U),
           EncodeFields(3U, kOptionMagic, Option::kGo, uint32_t{Negotiation::kMaxOptionSize + 1}),
       }) {
    const auto client = Connect();
    client->SendBytes(bytes);
    EXPECT_TRUE(client->WaitUntilClosed());
  }
  EXPECT_EQ(bystander->Write(0, "data"), ReplyError::kNone);
}

TEST_F(NegotiationTest, SilentClientTimesOut) {
  const auto client = ConnectAndGreet();
  EXPECT_FALSE(client->WaitUntilClosed(Negotiation::kClientTimeout - 1s));
  EXPECT_TRUE(client->WaitUntilClosed(2s));
}

TEST_F(NegotiationTest, ClientThatReadsNoRepliesBlocksItsOptionsAndTimesOut) {
  simulation.GetNetwork().GetOptions().socket_buffer_bytes = 1 * kKiB;
  const auto client = ConnectAndGreet();
  client->GetStream().SetReceivePaused(true);
  for (int count = 0; count < 200; ++count) client->SendOption(Option::kStructuredReply);
  client->SendOption(Option::kGo, TestClient::EncodeExportRequest("disk"));
  simulation.RunFor(Negotiation::kClientTimeout + 1s);
  EXPECT_EQ(disk.created_writer_count, 0);
  EXPECT_TRUE(client->GetStream().HasPeerClosed());
}

TEST_F(NegotiationTest, ListMetaContextMatchesWildcards) {
  const auto client = ConnectAndGreet();
  const OptionReplyMessage context{OptionReply::kMetaContext, EncodeFields(0U) + "base:allocation"};
  for (const std::string& data :
       {EncodeFields(EncodeString("disk"), 0U), EncodeQuery("disk", "base:"),
        EncodeQuery("disk", "base:allocation")}) {
    EXPECT_THAT(client->CallOption(Option::kListMetaContext, data),
                ElementsAre(context, kAckReply));
  }
  EXPECT_THAT(client->CallOption(Option::kListMetaContext, EncodeQuery("disk", "qemu:")),
              ElementsAre(kAckReply));
}

TEST_F(NegotiationTest, SetMetaContextRequiresStructuredReplies) {
  EXPECT_EQ(ConnectAndGreet()
                ->CallOption(Option::kSetMetaContext, EncodeQuery("disk", "base:allocation"))
                .back()
                .type,
            OptionReply::kErrorInvalid);
}

TEST_F(NegotiationTest, LastSetMetaContextMustSelectAllocationOfTheOpenedExport) {
  for (const std::string& last_data :
       {EncodeQuery("disk", "base:"), EncodeQuery("other", "base:allocation"), std::string("x")}) {
    const auto client = ConnectAndGreet();
    client->CallOption(Option::kStructuredReply);
    client->CallOption(Option::kSetMetaContext, EncodeQuery("disk", "base:allocation"));
    client->CallOption(Option::kSetMetaContext, last_data);
    ASSERT_EQ(client->Go("disk"), kAckReply);
    EXPECT_EQ(client->Call({Command::kBlockStatus, 0, 4096}).error, ReplyError::kInvalid);
  }
}

TEST(ListenAddressTest, OnlyLocalAddressesWorkWithoutTls) {
  for (const char* address : {"unix:/a", "127.0.0.1:10809", "[::1]:10809", "localhost:10809"}) {
    EXPECT_TRUE(ValidateListenAddress(address)) << address;
    EXPECT_FALSE(RequiresTls(address)) << address;
  }
  EXPECT_TRUE(RequiresTls("192.0.2.1:10809"));
  for (const char* address : {"0.0.0.0:10809", "[::]:10809", "10809"}) {
    const Status status = ValidateListenAddress(address);
    ASSERT_FALSE(status) << address;
    EXPECT_THAT(status.error().message, HasSubstr(address));
  }
}

}  // namespace
}  // namespace walbd::nbd
