#include "io/loop_scheduler.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include "io/clock.h"
#include "io/file_descriptor.h"
#include "io/loop_assignment.h"
#include "io/thread.h"

namespace walbd {
namespace {

// A thread that is often preempted does not count as overloaded. While `is_loaded` is set, this
// clock counts all elapsed time as CPU time, so that the tests do not depend on other processes.
std::function<Duration()> MakeUnpreemptedClock(const std::atomic<bool>& is_loaded) {
  return [&is_loaded] {
    thread_local TimePoint last_time = ReadClock();
    thread_local Duration last_cpu_time = ReadThreadCpuTime();
    thread_local Duration total_time{};
    const TimePoint previous_time = std::exchange(last_time, ReadClock());
    const Duration previous_cpu_time = std::exchange(last_cpu_time, ReadThreadCpuTime());
    total_time += is_loaded ? last_time - previous_time : last_cpu_time - previous_cpu_time;
    return total_time;
  };
}

// A loop that computes in long iterations while `is_loaded` is set.
struct LoadedLoop {
  explicit LoadedLoop(const std::atomic<bool>& is_loaded)
      : loop(UringLoop::Create().value()), timer(*loop, [this, &is_loaded] {
          if (is_running.exchange(true)) has_overlapped = true;
          thread_id = std::this_thread::get_id();
          const Duration end_cpu_time = ReadThreadCpuTime() + 500us;
          while (is_loaded && ReadThreadCpuTime() < end_cpu_time) {
          }
          is_running = false;
          timer.Start(is_loaded ? 0ms : 2ms);
        }) {
    timer.Start(0ms);
    watch = loop->WatchReadable(event.Get(),
                                [this] {
                                  eventfd_t count = 0;
                                  ::eventfd_read(event.Get(), &count);
                                  received_count += count;
                                  handled_count = received_count;
                                })
                .value();
  }

  std::unique_ptr<UringLoop> loop;
  Timer timer;
  FileDescriptor event{::eventfd(0, EFD_NONBLOCK)};
  std::unique_ptr<Watch> watch;
  uint64_t received_count = 0;  // Not atomic, so that ThreadSanitizer checks each move of the loop.
  std::atomic<uint64_t> handled_count = 0;
  std::atomic<std::thread::id> thread_id;
  std::atomic<bool> is_running = false;
  std::atomic<bool> has_overlapped = false;
};

class LoopSchedulerTest : public ::testing::Test {
 protected:
  static constexpr size_t kLoopCount = 4;

  LoopSchedulerTest() {
    std::vector<UringLoop*> loops;
    while (loops.size() < kLoopCount) loops.push_back(loops_.emplace_back(is_loaded_).loop.get());
    scheduler_ = LoopScheduler::Start(
                     "test", loops,
                     {MakeUnpreemptedClock(is_loaded_), [this] { return idle_core_count_.load(); }})
                     .value();
  }

  size_t CountThreads() const {
    std::set<std::thread::id> thread_ids;
    for (const LoadedLoop& loaded : loops_) thread_ids.insert(loaded.thread_id);
    return thread_ids.size();
  }

  bool WaitForThreadCount(size_t count) const {
    const TimePoint deadline = ReadClock() + 120s;
    while (CountThreads() != count) {
      if (ReadClock() > deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  std::atomic<bool> is_loaded_ = false;
  std::atomic<int> idle_core_count_ = 0;
  std::deque<LoadedLoop> loops_;
  std::unique_ptr<LoopScheduler> scheduler_;
};

TEST_F(LoopSchedulerTest, IdleLoopsShareOneThreadAndRunPostedFunctions) {
  std::vector<std::thread::id> thread_ids;
  for (const LoadedLoop& loaded : loops_) {
    std::promise<std::thread::id> promise;
    std::future<std::thread::id> thread_id = promise.get_future();
    loaded.loop->Post([promise = std::move(promise)]() mutable {
      promise.set_value(std::this_thread::get_id());
    });
    thread_ids.push_back(thread_id.get());
  }
  EXPECT_EQ(std::ranges::count(thread_ids, thread_ids.front()), kLoopCount);
}

TEST_F(LoopSchedulerTest, SpreadsUnderLoadAndContractsAfterwards) {
  for (const int idle_core_count : {-8, 0, 64}) {
    idle_core_count_ = idle_core_count;
    is_loaded_ = true;
    ASSERT_TRUE(WaitForThreadCount(std::min(kLoopCount, CountUsableCores())));
    is_loaded_ = false;
    ASSERT_TRUE(WaitForThreadCount(1));
  }
  for (const LoadedLoop& loaded : loops_) EXPECT_FALSE(loaded.has_overlapped);
}

TEST_F(LoopSchedulerTest, SpreadsIdleLoopsOnRequestAndContractsAfterwards) {
  const TimePoint deadline = ReadClock() + 120s;
  ASSERT_TRUE(WaitForThreadCount(1));
  // Each call postpones the packing.
  for (; CountThreads() != std::min(kLoopCount, CountUsableCores());
       std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(ReadClock(), deadline);
    scheduler_->SpreadLoops();
  }
  ASSERT_TRUE(WaitForThreadCount(1));
  for (const LoadedLoop& loaded : loops_) EXPECT_FALSE(loaded.has_overlapped);
}

TEST_F(LoopSchedulerTest, LoopsHandleEveryEventWhileTheyMove) {
  const TimePoint deadline = ReadClock() + 120s;
  uint64_t sent_count = 0;
  for (int phase = 0; phase < 6; ++phase) {
    is_loaded_ = !is_loaded_;
    const size_t thread_count = is_loaded_ ? std::min(kLoopCount, CountUsableCores()) : 1;
    do {
      ++sent_count;
      for (const LoadedLoop& loaded : loops_) ::eventfd_write(loaded.event.Get(), 1);
      for (const LoadedLoop& loaded : loops_) {
        while (loaded.handled_count != sent_count) {
          ASSERT_LT(ReadClock(), deadline);
          std::this_thread::sleep_for(100us);
        }
      }
      ASSERT_LT(ReadClock(), deadline);
    } while (CountThreads() != thread_count);
  }
}

using ThreadIndexes = std::vector<size_t>;

TEST(AssignLoopsToThreadsTest, LightLoopsShareOneThread) {
  EXPECT_EQ(AssignLoopsToThreads(std::vector{0.1, 0.0, 0.3, 0.2}, 0, 4),
            (ThreadIndexes{0, 0, 0, 0}));
}

TEST(AssignLoopsToThreadsTest, UnevenLoopsAreBalancedOverTheFewestThreads) {
  EXPECT_EQ(AssignLoopsToThreads(std::vector{0.2, 0.6, 0.2, 0.2}, 0, 4),
            (ThreadIndexes{1, 0, 1, 1}));
}

TEST(AssignLoopsToThreadsTest, IdleLoopsStayBesideASaturatedLoop) {
  EXPECT_EQ(AssignLoopsToThreads(std::vector{0.001, 1.0, 0.0}, 0, 3), (ThreadIndexes{0, 0, 0}));
}

TEST(AssignLoopsToThreadsTest, ModerateLoadSpreadsOnlyOverAvailableCores) {
  const std::vector utilizations = {0.33, 0.32, 0.31, 0.3};
  EXPECT_EQ(AssignLoopsToThreads(utilizations, 8, 4), (ThreadIndexes{0, 1, 2, 3}));
  EXPECT_EQ(AssignLoopsToThreads(utilizations, 3, 4), (ThreadIndexes{0, 1, 2, 2}));
  EXPECT_EQ(AssignLoopsToThreads(utilizations, 1, 4), (ThreadIndexes{0, 1, 1, 0}));
}

TEST(AssignLoopsToThreadsTest, ThreadCountIsLimited) {
  EXPECT_EQ(AssignLoopsToThreads(std::vector{0.9, 0.8, 0.7, 0.6}, 0, 2),
            (ThreadIndexes{0, 1, 1, 0}));
}

}  // namespace
}  // namespace walbd
