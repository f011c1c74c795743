#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "io/tls/authentication.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/io/test_authority.h"

namespace walbd {
namespace {

// There are more encrypted connections than workers.
class ParallelSendTest : public LoopFixture {
 protected:
  static constexpr size_t kLargeSize = 48 * kKiB;

  struct Link {
    void Send(size_t size) {
      const Buffer data = MakePattern(size, expected_bytes.size());
      expected_bytes.insert(expected_bytes.end(), data.span().begin(), data.span().end());
      sender.stream->Send(data);
    }

    RecordingHandler sender;
    RecordingHandler receiver;
    std::vector<uint8_t> expected_bytes;
  };

  void SetUp() override {
    for (Link& link : links_) ASSERT_NO_FATAL_FAILURE(Connect(link));
    ASSERT_TRUE(loop_->SetParallelSending(true));
  }

  void Connect(Link& link) {
    std::string address;
    const auto listener = ListenOnFreePort(
        "127.0.0.1", address,
        [&](std::unique_ptr<Stream> stream) { link.receiver.Attach(std::move(stream)); });
    link.sender.Attach(loop_->Connect(address));
    ASSERT_TRUE(RunUntil([&] { return link.receiver.stream != nullptr; }));
    authority_.AssumeRole(Role::kNode, /*encrypts=*/true);
    link.receiver.stream->Authenticate(
        {.is_server = true, .accepted_roles = {Role::kGateway}, .protocol = "test"});
    authority_.AssumeRole(Role::kGateway, /*encrypts=*/true);
    link.sender.stream->Authenticate({.accepted_roles = {Role::kNode}, .protocol = "test"});
    link.Send(100);
    ExpectDelivery(link);
  }

  void RunIteration() {
    loop_->CollectEvents(Duration::zero());
    loop_->HandleEvents();
  }

  // Returns while the stream still has its job.
  void StartJob(Link& link) {
    link.Send(kLargeSize);
    RunIteration();
    EXPECT_EQ(link.sender.stream->GetQueuedBytes(), kLargeSize);
  }

  void ExpectDelivery(const Link& link) {
    ASSERT_TRUE(RunUntil([&] { return link.receiver.bytes.size() >= link.expected_bytes.size(); }));
    EXPECT_TRUE(link.receiver.bytes == link.expected_bytes);
  }

  TestAuthority authority_;
  std::array<Link, 5> links_;
  Link& link_ = links_.front();
};

TEST_F(ParallelSendTest, WorkerSendsWithoutTheLoop) {
  DetachedStream receiver = loop_->DetachStream(std::move(link_.receiver.stream)).value();
  const int empty_queue_count = link_.sender.empty_queue_count;
  StartJob(link_);
  pollfd request{.fd = receiver.socket.Get(), .events = POLLIN};
  EXPECT_EQ(::poll(&request, 1, 60'000), 1);
  link_.receiver.Attach(loop_->AdoptStream(std::move(receiver)));
  ExpectDelivery(link_);
  ASSERT_TRUE(RunUntil([this] { return link_.sender.stream->GetQueuedBytes() == 0; }));
  EXPECT_EQ(link_.sender.empty_queue_count, empty_queue_count + 1);
}

TEST_F(ParallelSendTest, BytesKeepTheirOrderWhileTheSenderReceivesAndThePoolIsToggled) {
  constexpr size_t kRoundCount = 200;
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (Link& link : links_) {
      link.Send(round % 3 == 0 ? 1 + round : round * 997 % kLargeSize + 1);
      link.receiver.stream->Send(MakePattern(1, round));
    }
    ASSERT_TRUE(loop_->SetParallelSending(round % 16 != 0));
    RunIteration();
  }
  for (const Link& link : links_) {
    ExpectDelivery(link);
    EXPECT_TRUE(RunUntil([&] { return link.sender.bytes.size() == kRoundCount; }));
  }
}

TEST_F(ParallelSendTest, FullSocketLetsTheLoopSleepAndLosesNoBytes) {
  link_.receiver.stream->SetReceivePaused(true);
  link_.Send(32 * kMiB);
  do {
    RunIteration();
  } while (loop_->GetWorkDeadline() == TimePoint::min());
  EXPECT_GT(link_.sender.stream->GetQueuedBytes(), 0);
  link_.receiver.stream->SetReceivePaused(false);
  ExpectDelivery(link_);
}

TEST_F(ParallelSendTest, DestroyedStreamWaitsForItsJob) {
  StartJob(link_);
  link_.sender.stream.reset();
  ASSERT_TRUE(RunUntil([this] { return link_.receiver.error.has_value(); }));
  link_.expected_bytes.resize(link_.receiver.bytes.size());  // The socket may have been full.
  EXPECT_TRUE(link_.receiver.bytes == link_.expected_bytes);
}

TEST_F(ParallelSendTest, DetachedStreamRepeatsNoBytes) {
  StartJob(link_);
  link_.sender.Attach(
      loop_->AdoptStream(loop_->DetachStream(std::move(link_.sender.stream)).value()));
  link_.Send(kLargeSize);
  ExpectDelivery(link_);
}

TEST_F(ParallelSendTest, FailedSendClosesTheStream) {
  link_.sender.stream->SetReceivePaused(true);
  link_.receiver.stream.reset();
  while (!link_.sender.error) {
    if (link_.sender.stream->GetQueuedBytes() == 0) link_.Send(kLargeSize);
    RunIteration();
  }
  EXPECT_EQ(link_.sender.error->code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace walbd
