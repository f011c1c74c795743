#include "io/uring_loop.h"

#include <gmock/gmock.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <numeric>
#include <set>
#include <thread>

#include "io/loop_thread.h"
#include "tests/unit/io/loop_fixture.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::Pair;
using UringLoopTest = LoopFixture;

Task<int> ReturnAfterDelay(EventLoop& loop, int value) {
  co_await Sleep(loop, 1ms);
  co_return value;
}

TEST_F(UringLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  std::vector<int> order;
  Timer later(*loop_, [&] {
    order.push_back(2);
    loop_->Stop();
  });
  Timer earlier(*loop_, [&] { order.push_back(1); });
  Timer stopped(*loop_, [&] { order.push_back(3); });
  const TimePoint start = loop_->GetTime();
  loop_->Post([&] {
    later.Start(20ms);
    earlier.Start(5ms);
    stopped.Start(1ms);
    stopped.Stop();
  });
  loop_->Run();
  EXPECT_THAT(order, ElementsAre(1, 2));
  EXPECT_GE(loop_->GetTime() - start, 20ms);
}

TEST_F(UringLoopTest, ReadyDescriptorsBeyondOneIterationTakeTurnsUnlessTheirWatchIsDestroyed) {
  constexpr size_t kDescriptorCount = 40;
  std::vector<FileDescriptor> events;
  std::vector<std::unique_ptr<Watch>> watches;
  std::vector<size_t> handled_indexes;
  for (size_t index = 0; index < kDescriptorCount; ++index) {
    events.emplace_back(::eventfd(1, EFD_NONBLOCK));  // It stays readable.
    watches.push_back(
        loop_->WatchReadable(events.back().Get(), [&, index] { handled_indexes.push_back(index); })
            .value());
  }
  const auto run_iteration = [this] {
    ASSERT_TRUE(loop_->CollectEvents(Duration::zero()));
    loop_->HandleEvents();
  };
  run_iteration();
  EXPECT_EQ(handled_indexes.size(), 16U);

  watches.pop_back();
  std::this_thread::sleep_for(2ms);
  Duration queueing_delay{};
  Timer timer(*loop_, [&] { queueing_delay = loop_->GetQueueingDelay(); });
  timer.Defer();
  run_iteration();
  EXPECT_GE(queueing_delay, 2ms);
  EXPECT_EQ(loop_->GetWorkDeadline(), TimePoint::min());
  run_iteration();
  std::vector<size_t> expected_indexes(kDescriptorCount - 1);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_EQ(handled_indexes, expected_indexes);
}

TEST_F(UringLoopTest, ZeroDelayTimerWaitsForTheNextIteration) {
  std::vector<int> order;
  Timer zero_delay(*loop_, [&] { order.push_back(2); });
  Timer deferred(*loop_, [&] { order.push_back(1); });
  loop_->Post([&] {
    zero_delay.Start(Duration::zero());
    deferred.Defer();
  });
  ASSERT_TRUE(RunUntil([&] { return order.size() == 2; }));
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST_F(UringLoopTest, StopBeforeRunEndsRunButNotRunTask) {
  loop_->Stop();
  EXPECT_EQ(loop_->RunTask(ReturnAfterDelay(*loop_, 7)), 7);
  loop_->Run();
}

TEST_F(UringLoopTest, RunsFunctionsFromSeveralThreadsInPostingOrder) {
  constexpr int kPostCount = 2000;
  std::array<int, 4> next_values{};
  std::vector<std::jthread> threads;
  threads.reserve(next_values.size());
  for (int& next_value : next_values) {
    threads.emplace_back([this, &next_value] {
      for (int value = 0; value < kPostCount; ++value) {
        loop_->Post([&next_value, value] { EXPECT_EQ(next_value++, value); });
      }
    });
  }
  EXPECT_TRUE(RunUntil([&] { return std::ranges::min(next_values) == kPostCount; }));
}

TEST_F(UringLoopTest, SleepsWhenIdle) {
  rusage before{};
  rusage after{};
  ::getrusage(RUSAGE_THREAD, &before);
  const std::clock_t start_ticks = std::clock();
  RunFor(500ms);
  ::getrusage(RUSAGE_THREAD, &after);
  EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 20);
  EXPECT_LT(std::clock() - start_ticks, CLOCKS_PER_SEC / 4);
}

TEST_F(UringLoopTest, BusyTimeIncludesCallbacks) {
  loop_->Post([&] {
    std::this_thread::sleep_for(5ms);
    loop_->Stop();
  });
  loop_->Run();
  EXPECT_GE(loop_->GetBusyTime(), 5ms);
}

TEST_F(UringLoopTest, WatchCallbackMayDestroyEveryWatch) {
  const std::array events{FileDescriptor(::eventfd(1, 0)), FileDescriptor(::eventfd(1, 0))};
  std::vector<std::unique_ptr<Watch>> watches;
  int call_count = 0;
  const auto on_readable = [&] {
    if (++call_count == 3) watches.clear();
  };
  watches.reserve(events.size());
  for (const FileDescriptor& event : events) {
    watches.push_back(loop_->WatchReadable(event.Get(), on_readable).value());
  }
  ASSERT_TRUE(RunUntil([&] { return watches.empty(); }));
  RunFor(2ms);
  EXPECT_EQ(call_count, 3);
  EXPECT_FALSE(loop_->WatchReadable(-1, [] {}));
}

TEST_F(UringLoopTest, CountsEventsAndGeneratesDistinctValues) {
  for (const char* name : {"test.a", "test.b", "test.a"}) loop_->CountEvent(name);
  EXPECT_THAT(loop_->GetEventCounts(), ElementsAre(Pair("test.a", 2), Pair("test.b", 1)));
  std::set<uint64_t> values;
  for (int index = 0; index < 1000; ++index) values.insert(loop_->GenerateRandom());
  EXPECT_EQ(values.size(), 1000);
}

TEST(LoopThreadTest, NamesTheThreadAndDestroysObjectsOnItInReverseOrder) {
  struct Recorder {
    ~Recorder() { records.emplace_back(index, std::this_thread::get_id()); }
    std::vector<std::pair<int, std::thread::id>>& records;
    int index;
  };
  std::vector<std::pair<int, std::thread::id>> records;
  std::unique_ptr<LoopThread> thread = LoopThread::Start("a-name-longer-than-the-limit").value();
  const std::thread::id id = thread->Call([&] {
    std::array<char, 16> name{};
    ::pthread_getname_np(::pthread_self(), name.data(), name.size());
    EXPECT_STREQ(name.data(), "a-name-longer-t");
    for (const int index : {1, 2}) thread->Own(std::make_unique<Recorder>(records, index));
    return std::this_thread::get_id();
  });
  EXPECT_NE(id, std::this_thread::get_id());
  thread.reset();
  EXPECT_THAT(records, ElementsAre(Pair(2, id), Pair(1, id)));
}

}  // namespace
}  // namespace walbd
