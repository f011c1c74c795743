#include "io/loop_queue.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <bit>
#include <numeric>

#include "tests/unit/io/relay_fixture.h"

namespace walbd {
namespace {

using testing::ElementsAre;

// The remote loop returns every message. It has no timer, so only a wake-up ends its sleep.
class LoopQueueEchoTest : public ThreadCountFixture {
 protected:
  std::vector<int> echoed_;
  LoopQueue<int> replies_{*remote_loop_, *loop_, [this](std::span<int> messages) {
                            echoed_.insert(echoed_.end(), messages.begin(), messages.end());
                          }};
  LoopQueue<int> requests_{*loop_, *remote_loop_, [this](std::span<int> messages) {
                             for (const int message : messages) replies_.Push(message);
                           }};
};

INSTANTIATE_TEST_SUITE_P(, LoopQueueEchoTest, testing::Bool(), ThreadCountFixture::FormatParameter);

TEST_P(LoopQueueEchoTest, KeepsOrderWhileItGrows) {
  std::vector<int> expected(100'000);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int message : expected) {
    requests_.Push(message);
    if (std::has_single_bit(static_cast<unsigned>(message))) loop_->HandleEvents();
  }
  ASSERT_TRUE(RunLoopsUntil([&] { return echoed_.size() >= expected.size(); }));
  EXPECT_TRUE(echoed_ == expected);
}

// The delays make messages arrive while the consumer polls, begins to sleep, and sleeps.
TEST_P(LoopQueueEchoTest, WakesTheConsumerAfterAnyDelay) {
  for (int index = 0; index < 1000; ++index) {
    const TimePoint send_time = ReadClock() + index * 500ns;
    while (ReadClock() < send_time) continue;
    requests_.Push(index);
    ASSERT_TRUE(RunLoopsUntil([&] { return std::ssize(echoed_) > index; }));
  }
}

// The tests run single iterations.
class LoopQueueTest : public RelayFixture {
 protected:
  void Publish(int message) {
    queue_.Push(message);
    loop_->HandleEvents();
  }

  bool IsConsumerSignaled() const {
    pollfd request{.fd = remote_loop_->GetDescriptor(), .events = POLLIN};
    return ::poll(&request, 1, 0) == 1;
  }

  std::vector<std::vector<int>> batches_;
  LoopQueue<int> queue_{*loop_, *remote_loop_, [this](std::span<int> messages) {
                          batches_.emplace_back(messages.begin(), messages.end());
                        }};
};

TEST_F(LoopQueueTest, MessageCanChangeUntilTheProducersIterationEnds) {
  queue_.Push(1);
  queue_.Push(2);
  remote_loop_->HandleEvents();
  *queue_.GetUnpublished() = 3;
  loop_->HandleEvents();
  EXPECT_EQ(queue_.GetUnpublished(), nullptr);
  remote_loop_->HandleEvents();
  remote_loop_->HandleEvents();
  EXPECT_THAT(batches_, ElementsAre(ElementsAre(1, 3)));
}

TEST_F(LoopQueueTest, SignalsOnlyASleepingConsumer) {
  remote_loop_->BeginSleep();
  remote_loop_->EndSleep();
  Publish(1);
  EXPECT_FALSE(IsConsumerSignaled());
  remote_loop_->HandleEvents();
  remote_loop_->BeginSleep();
  Publish(2);
  EXPECT_TRUE(IsConsumerSignaled());
}

TEST_F(LoopQueueTest, MessageBeforeTheSleepPreventsIt) {
  EXPECT_EQ(remote_loop_->GetWorkDeadline(), TimePoint::max());
  Publish(1);
  remote_loop_->BeginSleep();
  EXPECT_LE(remote_loop_->GetWorkDeadline(), ReadClock());
}

TEST_F(LoopQueueTest, DestructionReleasesUndeliveredMessages) {
  const Buffer message = Buffer::Allocate(1);
  {
    LoopQueue<Buffer> queue(*loop_, *remote_loop_, [](std::span<Buffer>) { ADD_FAILURE(); });
    queue.Push(message);
    loop_->HandleEvents();
    queue.Push(message);
  }
  RunLoopsFor(1ms);
  EXPECT_TRUE(message.IsUnique());
}

}  // namespace
}  // namespace walbd
