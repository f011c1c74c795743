#include "io/loop_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <set>
#include <thread>
#include <vector>

#include "io/clock.h"
#include "io/thread.h"
#include "tests/unit/io/dedicated_core_clock.h"

namespace walbd {
namespace {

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
  }

  std::unique_ptr<UringLoop> loop;
  Timer timer;
  std::atomic<std::thread::id> thread_id;
  std::atomic<bool> is_running = false;
  std::atomic<bool> has_overlapped = false;
};

class LoopPoolTest : public ::testing::Test {
 protected:
  static constexpr size_t kLoopCount = 4;

  LoopPoolTest() {
    std::vector<UringLoop*> loops;
    while (loops.size() < kLoopCount) loops.push_back(loops_.emplace_back(is_loaded_).loop.get());
    pool_ = LoopPool::Start("test", loops, MakeDedicatedCoreClock(is_loaded_)).value();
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
  std::deque<LoadedLoop> loops_;
  std::unique_ptr<LoopPool> pool_;
};

TEST_F(LoopPoolTest, IdleLoopsShareOneThreadAndRunPostedFunctions) {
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

TEST_F(LoopPoolTest, SpreadsUnderLoadAndContractsAfterwards) {
  for (int cycle = 0; cycle < 3; ++cycle) {
    is_loaded_ = true;
    ASSERT_TRUE(WaitForThreadCount(std::min(kLoopCount, CountUsableCores())));
    is_loaded_ = false;
    ASSERT_TRUE(WaitForThreadCount(1));
  }
  for (const LoadedLoop& loaded : loops_) EXPECT_FALSE(loaded.has_overlapped);
}

TEST(SelectLoopsToMoveTest, MovesHalfOfTheLoadButNeitherTheFirstNorAnIdleLoop) {
  using Indexes = std::vector<size_t>;
  EXPECT_EQ(SelectLoopsToMove(std::vector<Duration>{1ms, 0ms, 5ms, 2ms, 2ms}), Indexes{2});
  EXPECT_EQ(SelectLoopsToMove(std::vector<Duration>{5ms, 0ms, 3ms, 1ms}), (Indexes{2, 3}));
  EXPECT_EQ(SelectLoopsToMove(std::vector<Duration>{0ms, 5ms, 0ms}), Indexes{});
}

}  // namespace
}  // namespace walbd
