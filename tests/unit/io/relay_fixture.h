#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "io/clock.h"
#include "io/event_waiter.h"
#include "tests/unit/io/loop_fixture.h"

namespace walbd {

// The test's thread runs `loop_` and `peer_loop_`. It also runs `remote_loop_`, unless the test
// starts a thread for that.
class RelayFixture : public LoopFixture {
 protected:
  // Stops the thread before the members of a subclass are destroyed.
  void TearDown() override {
    if (!remote_thread_.joinable()) return;
    remote_loop_->Stop();
    remote_thread_.join();
  }

  void StartRemoteThread() {
    remote_thread_ = std::thread([this] { remote_loop_->Run(); });
  }

  // Runs the loops until `predicate` holds. Returns false after 60 s.
  [[nodiscard]] bool RunLoopsUntil(const std::function<bool()>& predicate) {
    std::vector<UringLoop*> loops = {peer_loop_.get()};
    if (!is_owner_stalled_) loops.push_back(loop_.get());
    if (!remote_thread_.joinable()) loops.push_back(remote_loop_.get());
    Timer predicate_timer(*peer_loop_, [] {});
    const TimePoint deadline = ReadClock() + 60s;
    while (!predicate()) {
      if (ReadClock() > deadline) return false;
      predicate_timer.StartOrKeepEarlier(1ms);
      for (const size_t index : waiter_.Wait(loops)) loops[index]->HandleEvents();
    }
    return true;
  }

  void RunLoopsFor(Duration duration) {
    EXPECT_TRUE(RunLoopsUntil([end = ReadClock() + duration] { return ReadClock() >= end; }));
  }

  const std::unique_ptr<UringLoop> remote_loop_ = UringLoop::Create().value();
  const std::unique_ptr<UringLoop> peer_loop_ = UringLoop::Create().value();
  bool is_owner_stalled_ = false;  // While it is set, `loop_` does not run.

 private:
  EventWaiter waiter_;
  std::thread remote_thread_;
};

// The parameter says whether `remote_loop_` has its own thread.
class ThreadCountFixture : public RelayFixture, public testing::WithParamInterface<bool> {
 public:
  static std::string FormatParameter(const testing::TestParamInfo<bool>& parameter) {
    return parameter.param ? "TwoThreads" : "OneThread";
  }

 protected:
  void SetUp() override {
    if (GetParam()) StartRemoteThread();
  }
};

}  // namespace walbd
