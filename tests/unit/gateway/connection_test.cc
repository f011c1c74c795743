#include "gateway/nbd/connection.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

using testing::HasSubstr;
using ConnectionTest = GatewayFixture;

std::string GenerateBytes(sim::Random& random, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.Generate());
  return bytes;
}

// The parameter enables structured replies and the allocation context.
class ReplyFormatTest : public GatewayFixture, public testing::WithParamInterface<bool> {
 protected:
  std::unique_ptr<TestClient> client = Attach("disk", GetParam());
};

INSTANTIATE_TEST_SUITE_P(SimpleAndStructured, ReplyFormatTest, testing::Bool());

TEST_P(ReplyFormatTest, UnalignedRequestsMatchAModel) {
  sim::Random random(7);
  std::string expected(kVolumeSize, '\0');
  for (int step = 0; step < 300; ++step) {
    const auto size = static_cast<uint32_t>(random.GenerateBetween(1, 20'000));
    const uint64_t offset = random.GenerateBetween(0, kVolumeSize - size);
    if (step % 3 == 0) {
      const std::string data = GenerateBytes(random, size);
      ASSERT_EQ(client->Write(offset, data), ReplyError::kNone);
      expected.replace(offset, size, data);
    } else if (step % 9 == 1) {
      const Command command = step % 2 == 0 ? Command::kTrim : Command::kWriteZeroes;
      ASSERT_EQ(client->Call({command, offset, size}).error, ReplyError::kNone);
      expected.replace(offset, size, size, '\0');
    } else {
      ASSERT_TRUE(client->Read(offset, size) == expected.substr(offset, size)) << step;
    }
  }
  EXPECT_TRUE(client->Read(0, kVolumeSize) == expected);
}

TEST_P(ReplyFormatTest, OutOfRangeRequestsGetTheSpecifiedErrors) {
  for (const uint64_t offset : {kVolumeSize - 1, kVolumeSize, ~uint64_t{0}}) {
    EXPECT_EQ(client->Write(offset, "ab"), ReplyError::kNoSpace);
    EXPECT_EQ(client->Call({Command::kWriteZeroes, offset, 2}).error, ReplyError::kNoSpace);
    for (const Command command :
         {Command::kRead, Command::kTrim, Command::kCache, Command::kBlockStatus}) {
      EXPECT_EQ(client->Call({command, offset, 2}).error, ReplyError::kInvalid);
    }
  }
  EXPECT_EQ(client->Read(kVolumeSize - 1, 1), std::string(1, '\0'));
}

TEST_P(ReplyFormatTest, InvalidRequestsLeaveTheConnectionUsable) {
  EXPECT_EQ(client->Call({static_cast<Command>(99), 0, 1}).error, ReplyError::kInvalid);
  EXPECT_EQ(client->Call({Command::kRead, 0, 0}).error, ReplyError::kInvalid);
  EXPECT_EQ(client->Write(0, ""), ReplyError::kInvalid);
  EXPECT_EQ(client->Call({Command::kRead, 0, 1, 0x8000}).error, ReplyError::kInvalid);
  EXPECT_EQ(client->Write(0, "data", kCommandNoHole), ReplyError::kInvalid);
  EXPECT_EQ(client->Read(0, 4), std::string(4, '\0'));
}

TEST_P(ReplyFormatTest, DocumentedFlagsAreAccepted) {
  EXPECT_EQ(client->Write(0, "data", kCommandFua), ReplyError::kNone);
  for (const TestRequest& request : std::vector<TestRequest>{
           {Command::kFlush},
           {Command::kCache, 0, 1},
           {Command::kRead, 0, 1, kCommandFua},
           {Command::kTrim, 0, 1, kCommandFua},
           {Command::kWriteZeroes, 1, 1, kCommandNoHole | kCommandFastZero},
       }) {
    EXPECT_EQ(client->Call(request).error, ReplyError::kNone);
  }
  const Reply reply = client->Call({Command::kRead, 0, 4, kCommandDontFragment});
  EXPECT_EQ(reply.error, GetParam() ? ReplyError::kNone : ReplyError::kInvalid);
  EXPECT_EQ(reply.data, GetParam() ? std::string("\0\0ta", 4) : "");
}

TEST_P(ReplyFormatTest, DamagedBlockIsAnIoError) {
  disk.io_error = {ErrorCode::kCorruption, "all copies are damaged"};
  const Reply reply = client->Call({Command::kRead, 0, 4096});
  EXPECT_EQ(reply.error, ReplyError::kIo);
  EXPECT_EQ(reply.data, GetParam() ? "all copies are damaged" : "");
  EXPECT_EQ(client->Write(1, "a"), ReplyError::kIo);
}

// The test makes one block of the write visible, as a commit of its first entries would.
TEST_F(ConnectionTest, ReplyToAReadThatShowsAPartOfAWriteFollowsTheReplyToThatWrite) {
  const auto client = Attach();
  disk.is_newest_first = true;
  for (const uint32_t write_size : {2 * kBlockSize + 1, (kBulkBlocks + 1) * kBlockSize}) {
    std::ranges::fill(disk.bytes, 0);
    disk.has_quorum = false;
    const uint64_t write_cookie = client->SendWrite(0, std::string(write_size, 'a'));
    const uint64_t unchanged_cookie = client->SendRequest({Command::kRead, kBlockSize, kBlockSize});
    const uint64_t changed_cookie = client->SendRequest({Command::kRead, 0, 2 * kBlockSize});
    ASSERT_TRUE(simulation.RunUntil([&] { return disk.writer->GetPendingCount() == 3; }, 1s));
    std::fill_n(disk.bytes.begin(), kBlockSize, 'a');
    disk.has_quorum = true;
    for (const uint64_t cookie : {unchanged_cookie, write_cookie, changed_cookie}) {
      EXPECT_EQ(client->ReceiveReply().cookie, cookie) << write_size;
    }
  }
}

TEST_F(ConnectionTest, MaximumRequestSizeIsExact) {
  CreateVolume("large", 2 * kMaxRequestSize);
  const auto client = Attach("large");
  std::string data(kMaxRequestSize, 'a');
  data.back() = 'z';
  EXPECT_EQ(client->Write(1, data), ReplyError::kNone);
  EXPECT_TRUE(client->Read(1, kMaxRequestSize) == data);
  const Reply reply = client->Call({Command::kRead, 0, kMaxRequestSize + 1});
  EXPECT_EQ(reply.error, ReplyError::kOverflow);
  EXPECT_THAT(reply.data, HasSubstr("maximum"));
  EXPECT_EQ(Attach("large", false)->Call({Command::kRead, 0, kMaxRequestSize + 1}).error,
            ReplyError::kInvalid);
  EXPECT_EQ(client->Call({Command::kWriteZeroes, 0, 2 * kMaxRequestSize}).error, ReplyError::kNone);
  client->SendRequest({Command::kWrite, 0, kMaxRequestSize + 1});
  EXPECT_TRUE(client->WaitUntilClosed());
}

TEST_F(ConnectionTest, BlockStatusReportsHolesAsZeros) {
  const auto client = Attach();
  client->Write(8192, std::string(4096, 'a'));
  EXPECT_EQ(client->Call({Command::kBlockStatus, 100, 20'000}).data,
            EncodeFields(kAllocationContextId, 8092U, 3U, 4096U, 0U, 7812U, 3U));
  EXPECT_EQ(client->Call({Command::kBlockStatus, 8192, 20'000, kCommandRequestOne}).data,
            EncodeFields(kAllocationContextId, 4096U, 0U));
}

TEST_F(ConnectionTest, BadMagicClosesOnlyItsConnection) {
  const auto client = Attach();
  const auto bystander = Attach();
  client->SendBytes(std::string(kRequestHeaderSize, 'x'));
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(bystander->Write(0, "data"), ReplyError::kNone);
}

TEST_F(ConnectionTest, TruncatedWriteHasNoEffect) {
  auto client = Attach();
  client->SendRequest({Command::kWrite, 0, 8});
  client->SendBytes("1234567");
  simulation.RunFor(10ms);
  client.reset();
  EXPECT_EQ(Attach()->Read(0, 8), std::string(8, '\0'));
}

TEST_F(ConnectionTest, LostQuorumDelaysRepliesAndIsLogged) {
  const auto client = Attach();
  client->Write(0, "fast");
  simulation.RunFor(5s);
  EXPECT_EQ(simulation.GetEventCount("gateway.slow_request"), 0);
  disk.has_quorum = false;
  client->SendWrite(0, "slow");
  simulation.RunFor(55s);
  EXPECT_EQ(client->GetReceivedSize(), 0);
  EXPECT_EQ(simulation.GetEventCount("gateway.slow_request"), 6);
  disk.has_quorum = true;
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
}

TEST_F(ConnectionTest, DisconnectWaitsForOutstandingRequestsAndTheirReplies) {
  const auto client = Attach();
  disk.has_quorum = false;
  client->SendWrite(0, "data");
  client->SendRequest({Command::kRead, 0, kVolumeSize});
  client->SendRequest({Command::kDisconnect});
  client->SendWrite(0, "late");
  EXPECT_FALSE(client->WaitUntilClosed(60s));
  disk.has_quorum = true;
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  EXPECT_EQ(client->ReceiveReply().data.size(), kVolumeSize);
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(Attach()->Read(0, 4), "data");
}

TEST_F(ConnectionTest, OutstandingRequestCountIsBounded) {
  constexpr size_t kRequestCount = 3 * Connection::kMaxOutstandingCount;
  const auto client = Attach();
  disk.has_quorum = false;
  disk.is_newest_first = true;
  for (size_t index = 0; index < kRequestCount; ++index) client->SendWrite(index, "a");
  simulation.RunFor(100ms);
  EXPECT_EQ(disk.writer->GetPendingCount(), Connection::kMaxOutstandingCount);
  disk.has_quorum = true;
  std::set<uint64_t> cookies;
  for (size_t index = 0; index < kRequestCount; ++index) {
    cookies.insert(client->ReceiveReply().cookie);
  }
  EXPECT_EQ(cookies.size(), kRequestCount);
  EXPECT_EQ(client->Read(0, kRequestCount), std::string(kRequestCount, 'a'));
}

// A client that has requested more data than the limit, then a write, and reads no replies.
class UnreadRepliesTest : public GatewayFixture {
 protected:
  static constexpr size_t kReadLimit = Connection::kMaxBufferedBytes / kVolumeSize;
  static constexpr size_t kReadCount = kReadLimit + 4;

  UnreadRepliesTest() {
    client->GetStream().SetReceivePaused(true);
    disk.has_quorum = false;
    for (size_t index = 0; index < kReadCount; ++index) {
      client->SendRequest({Command::kRead, 0, kVolumeSize});
    }
    client->SendWrite(0, "w");
    simulation.RunFor(100ms);
    EXPECT_EQ(disk.writer->GetPendingCount(), kReadLimit);
    disk.has_quorum = true;
    simulation.RunFor(5s);
  }

  std::unique_ptr<TestClient> client = Attach();
};

TEST_F(UnreadRepliesTest, ReceiveIsPausedUntilTheClientReads) {
  EXPECT_EQ(disk.bytes[0], 0);
  client->GetStream().SetReceivePaused(false);
  for (size_t index = 0; index <= kReadCount; ++index) {
    EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  }
  EXPECT_EQ(disk.bytes[0], 'w');
}

TEST_F(UnreadRepliesTest, CloseIsDetectedWhilePaused) {
  client.reset();
  simulation.RunFor(3s);
  EXPECT_EQ(disk.writer, nullptr);
}

}  // namespace
}  // namespace walbd::nbd
