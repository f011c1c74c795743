#include "gateway/memory_budget.h"

#include <gmock/gmock.h>

#include <deque>

#include "gateway/nbd/connection.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

constexpr uint64_t kLargeVolumeSize = 8 * kMiB;

std::string GenerateBytes(size_t size) {
  sim::Random random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.Generate());
  return bytes;
}

using MemoryBudgetTest = GatewayFixture;

TEST_F(MemoryBudgetTest, VolumesWithoutAQuorumShareOneLimitAndBlockNoOtherVolume) {
  constexpr size_t kVolumeCount = 4;
  constexpr size_t kWriteCount = 48;
  const std::string data = GenerateBytes(kMiB);
  std::vector<MemoryVolume*> blocked_volumes;
  std::vector<std::unique_ptr<TestClient>> clients;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    const std::string name = fmt::format("blocked{}", index);
    blocked_volumes.push_back(&CreateVolume(name));
    clients.push_back(Attach(name));
    blocked_volumes.back()->has_quorum = false;
    for (size_t count = 0; count < kWriteCount; ++count) clients.back()->SendWrite(0, data);
  }
  simulation.RunFor(10s);
  size_t pending_count = 0;
  for (MemoryVolume* volume : blocked_volumes) pending_count += volume->writer->GetPendingCount();
  EXPECT_GE(pending_count * kMiB, MemoryBudget::kPoolBytes);
  EXPECT_LE(pending_count * kMiB,
            MemoryBudget::kPoolBytes + kVolumeCount * MemoryBudget::kReserveBytes);

  CreateVolume("large", kMaxRequestSize);
  const auto client = Attach("large");
  const std::string large_data = GenerateBytes(kMaxRequestSize);
  EXPECT_EQ(client->Write(0, large_data), ReplyError::kNone);
  EXPECT_TRUE(client->Read(0, kMaxRequestSize) == large_data);

  for (MemoryVolume* volume : blocked_volumes) volume->has_quorum = true;
  for (const auto& blocked_client : clients) {
    for (size_t count = 0; count < kWriteCount; ++count) {
      ASSERT_EQ(blocked_client->ReceiveReply().error, ReplyError::kNone);
    }
  }
  EXPECT_EQ(memory_budget.GetUsedPoolBytes(), 0);
}

TEST_F(MemoryBudgetTest, UnsentRepliesAndIncompleteWritesAreChargedUntilTheClose) {
  CreateVolume("large", kLargeVolumeSize);
  const auto bystander = Attach("large");
  auto reader = Attach("large");
  reader->GetStream().SetReceivePaused(true);
  for (int count = 0; count < 4; ++count)
    reader->SendRequest({Command::kRead, 0, kLargeVolumeSize});
  simulation.RunFor(1s);
  const uint64_t reply_bytes = memory_budget.GetUsedPoolBytes();
  EXPECT_GT(reply_bytes, 2 * kLargeVolumeSize);
  auto writer = Attach("large");
  writer->SendRequest({Command::kWrite, 0, kLargeVolumeSize});
  simulation.RunFor(10ms);
  EXPECT_GE(memory_budget.GetUsedPoolBytes(), reply_bytes + kLargeVolumeSize);
  reader.reset();
  writer.reset();
  simulation.RunFor(3s);
  EXPECT_EQ(memory_budget.GetUsedPoolBytes(), 0);
}

TEST_F(MemoryBudgetTest, EndedSessionReleasesItsOutstandingRequests) {
  const auto client = Attach();
  disk.has_quorum = false;
  for (int count = 0; count < 8; ++count) client->SendRequest({Command::kRead, 0, kVolumeSize});
  simulation.RunFor(10ms);
  EXPECT_GT(memory_budget.GetUsedPoolBytes(), 0);
  disk.writer->Stop({ErrorCode::kConflict, "taken over"});
  EXPECT_EQ(memory_budget.GetUsedPoolBytes(), 0);
}

TEST(MemoryAccountTest, RequestsOfAnyNumberOfSessionsStayWithinTheLimit) {
  MemoryBudget budget(MemoryBudget::kMinLimitBytes);
  std::deque<MemoryAccount> accounts;
  uint64_t charged_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    MemoryAccount& account = accounts.emplace_back(budget);
    ASSERT_TRUE(account.TryCharge(MemoryBudget::kUnchargedRequestBytes));
    while (account.TryCharge(kBlockSize)) charged_bytes += kBlockSize;
  }
  EXPECT_GT(charged_bytes, 96 * kMiB);
  EXPECT_LT(charged_bytes, 128 * kMiB);
}

TEST(MemoryAccountTest, LaggingVolumesShareTheRetainedBytesAndLeaveRoomForRequests) {
  MemoryBudget budget;
  std::deque<MemoryAccount> accounts;
  EXPECT_GE(accounts.emplace_back(budget).GetLimitBytes(), 16 * kMiB);
  while (accounts.size() < 200) accounts.emplace_back(budget);
  for (int round = 0; round < 100; ++round) {
    for (MemoryAccount& account : accounts) account.SetRetainedBytes(account.GetLimitBytes());
  }
  EXPECT_LE(budget.GetUsedSharedBytes(), 400 * kMiB);
  MemoryAccount healthy(budget);
  EXPECT_GE(healthy.GetLimitBytes(), 512 * kKiB);
  ASSERT_TRUE(healthy.TryCharge(64 * kMiB));
  healthy.Release(64 * kMiB);
  for (MemoryAccount& account : accounts) account.SetRetainedBytes(0);
  EXPECT_EQ(budget.GetUsedSharedBytes(), 0);
}

// The pool is exhausted. The parameter enables structured replies.
class SplitRequestTest : public GatewayFixture, public testing::WithParamInterface<bool> {
 protected:
  SplitRequestTest() {
    other_session.Charge(MemoryBudget::kPoolBytes + MemoryBudget::kReserveBytes);
  }

  MemoryAccount other_session{memory_budget};
  MemoryVolume& volume = CreateVolume("large", kLargeVolumeSize);
  std::unique_ptr<TestClient> client = Attach("large", GetParam());
  const std::string data = GenerateBytes(5 * kMiB + 7);
};

INSTANTIATE_TEST_SUITE_P(SimpleAndStructured, SplitRequestTest, testing::Bool());

TEST_P(SplitRequestTest, PipelinedRequestsGetOneReplyEach) {
  const std::vector<uint64_t> cookies = {
      client->SendWrite(0, "abc"), client->SendWrite(3, data),
      client->SendRequest({Command::kRead, 1, static_cast<uint32_t>(data.size() + 2)}),
      client->SendRequest({Command::kFlush}), client->SendRequest({Command::kRead, 0, 3})};
  client->SendRequest({Command::kDisconnect});
  const std::vector<std::string> expected_data = {"", "", "bc" + data, "", "abc"};
  for (size_t index = 0; index < cookies.size(); ++index) {
    const Reply reply = client->ReceiveReply();
    ASSERT_EQ(reply.cookie, cookies[index]);
    EXPECT_EQ(reply.error, ReplyError::kNone);
    EXPECT_TRUE(reply.data == expected_data[index]) << index;
  }
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_EQ(simulation.GetEventCount("nbd.request_split"), 2);
}

TEST_P(SplitRequestTest, LastPartMayBeShorterThanAHeader) {
  const std::string prefix = data.substr(0, 3 * Connection::kMaxPartSize);
  client->SendRequest({Command::kWrite, 0, static_cast<uint32_t>(prefix.size() + 1)});
  client->SendBytes(prefix);
  simulation.RunFor(1s);
  EXPECT_EQ(client->GetReceivedSize(), 0);
  client->SendBytes("z");
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  EXPECT_TRUE(client->Read(0, prefix.size() + 1) == prefix + "z");
}

TEST_P(SplitRequestTest, StalledConnectionBlocksNoOtherOfItsVolume) {
  const auto stalled = Attach("large");
  stalled->SendRequest({Command::kWrite, 0, MemoryBudget::kReserveBytes - kBlockSize});
  simulation.RunFor(10ms);
  EXPECT_EQ(client->Write(1, data), ReplyError::kNone);
  EXPECT_TRUE(client->Read(1, data.size()) == data);
}

TEST_P(SplitRequestTest, ErrorsLeaveTheConnectionUsable) {
  EXPECT_EQ(client->Write(kLargeVolumeSize - 4 * kMiB, data), ReplyError::kNoSpace);
  EXPECT_EQ(std::ranges::max(volume.bytes), 0);
  EXPECT_EQ(client->Call({Command::kRead, 1, kLargeVolumeSize}).error, ReplyError::kInvalid);
  EXPECT_EQ(Attach("large@ro", false)->Write(0, data), ReplyError::kPermission);
  volume.io_error = {ErrorCode::kCorruption, "all copies are damaged"};
  EXPECT_EQ(client->Write(1, data), ReplyError::kIo);
  EXPECT_EQ(client->Call({Command::kRead, 0, kLargeVolumeSize}).error, ReplyError::kIo);
  volume.io_error.reset();
  EXPECT_EQ(client->Read(0, 1), std::string(1, '\0'));
}

TEST_P(SplitRequestTest, ErrorAfterTheStartOfAReplyClosesTheConnection) {
  client->GetStream().SetReceivePaused(true);
  client->SendRequest({Command::kRead, 0, kLargeVolumeSize});
  simulation.RunFor(1s);
  volume.io_error = {ErrorCode::kCorruption, "all copies are damaged"};
  client->GetStream().SetReceivePaused(false);
  EXPECT_TRUE(client->WaitUntilClosed());
  EXPECT_LT(client->GetReceivedSize(), kLargeVolumeSize);
}

TEST_P(SplitRequestTest, WriteContinuesAfterAnotherConnectionIsAdded) {
  volume.has_quorum = false;
  client->SendWrite(0, data);
  simulation.RunFor(1s);
  const auto second = Attach("large");
  volume.has_quorum = true;
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  EXPECT_TRUE(second->Read(0, data.size()) == data);
}

TEST_P(SplitRequestTest, R11RemainingPartsOfAClosedConnectionAreDropped) {
  volume.has_quorum = false;
  client->SendWrite(0, data.substr(0, 2 * kMiB + kBlockSize));
  simulation.RunFor(1s);
  client.reset();
  const auto successor = Attach("large");
  successor->SendWrite(kMiB, "new");
  simulation.RunFor(10ms);
  volume.has_quorum = true;
  EXPECT_EQ(successor->ReceiveReply().error, ReplyError::kNone);
  simulation.RunFor(1s);
  EXPECT_EQ(successor->Read(kMiB, 3), "new");
}

}  // namespace
}  // namespace walbd::nbd
