#include "gateway/nbd/client_handshake.h"

#include <gtest/gtest.h>

#include <vector>

namespace walbd::nbd {
namespace {

class ClientHandshakeTest : public testing::Test {
 protected:
  static std::vector<uint8_t> EncodeFields(const auto&... fields) {
    std::vector<uint8_t> bytes(GetFieldsSize(fields...));
    uint8_t* output = bytes.data();
    ((output = WriteField(output, fields)), ...);
    return bytes;
  }
  Result<std::vector<uint8_t>> SendGreeting(uint16_t flags = kHandshakeFixedNewstyle) {
    return handshake_.Consume(EncodeFields(kGreetingMagic, kOptionMagic, flags));
  }
  Result<std::vector<uint8_t>> SendHeader(OptionReply type, uint32_t size,
                                          Option option = Option::kGo) {
    return handshake_.Consume(EncodeFields(kOptionReplyMagic, option, type, size));
  }

  ClientHandshake handshake_{"disk", Option::kGo};
};

TEST_F(ClientHandshakeTest, ReportsTheExportAfterTheAcknowledgement) {
  EXPECT_EQ(SendGreeting().value(),
            EncodeFields(uint32_t{kHandshakeFixedNewstyle}, kOptionMagic, Option::kGo, uint32_t{10},
                         uint32_t{4}, std::string_view("disk"), uint16_t{0}));
  ASSERT_TRUE(SendHeader(OptionReply::kInfo, 12));
  ASSERT_TRUE(handshake_.Consume(EncodeFields(InfoType::kExport, uint64_t{4096}, uint16_t{3})));
  EXPECT_FALSE(handshake_.IsDone());
  ASSERT_TRUE(SendHeader(OptionReply::kAck, 0));
  ASSERT_TRUE(handshake_.IsDone());
  EXPECT_FALSE(handshake_.GetRefusal());
  EXPECT_EQ(handshake_.GetExportSize(), 4096U);
  EXPECT_EQ(handshake_.GetTransmissionFlags(), 3);
}

TEST_F(ClientHandshakeTest, ReportsARefusalWithItsMessage) {
  ASSERT_TRUE(SendGreeting());
  ASSERT_TRUE(SendHeader(OptionReply::kErrorPolicy, 6));
  ASSERT_TRUE(handshake_.Consume(EncodeFields(std::string_view("in use"))));
  ASSERT_TRUE(handshake_.IsDone());
  const auto refusal = handshake_.GetRefusal().value_or(ClientHandshake::Refusal());
  EXPECT_EQ(refusal.type, OptionReply::kErrorPolicy);
  EXPECT_EQ(refusal.message, "in use");
}

TEST_F(ClientHandshakeTest, RejectsAServerWithoutFixedNewstyle) { EXPECT_FALSE(SendGreeting(0)); }

TEST_F(ClientHandshakeTest, RejectsAReplyToAnotherOption) {
  ASSERT_TRUE(SendGreeting());
  EXPECT_FALSE(SendHeader(OptionReply::kAck, 0, Option::kInfo));
}

TEST_F(ClientHandshakeTest, RejectsAnOversizedReply) {
  ASSERT_TRUE(SendGreeting());
  EXPECT_FALSE(SendHeader(OptionReply::kInfo, UINT32_MAX));
}

}  // namespace
}  // namespace walbd::nbd
