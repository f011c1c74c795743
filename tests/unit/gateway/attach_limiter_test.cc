#include "gateway/attach_limiter.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "tests/sim/runtime/simulation.h"

namespace walbd {
namespace {

constexpr size_t kLimit = AttachLimiter::kMaxAdmittedCount;

class AttachLimiterTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 3 * kLimit; ++index) {
      attaches_.emplace_back().Spawn(Attach(index));
    }
    simulation_.RunFor(1ms);
  }

  Task<> Attach(size_t index) {
    AttachLimiter::Permit permit(limiter_);
    co_await permit.WaitUntilAdmitted();
    admitted_indexes_.push_back(index);
    co_await Sleep(loop_, 1000s);
  }

  sim::Simulation simulation_;
  sim::Process& loop_ = simulation_.CreateProcess("gateway");
  AttachLimiter limiter_{loop_};
  std::vector<size_t> admitted_indexes_;
  std::deque<TaskGroup> attaches_;
};

TEST_F(AttachLimiterTest, AnEndedAttachAdmitsTheNextThatStillWaits) {
  EXPECT_EQ(admitted_indexes_.size(), kLimit);
  attaches_[kLimit].CancelAll();
  attaches_[0].CancelAll();
  simulation_.RunFor(1ms);
  EXPECT_EQ(admitted_indexes_.size(), kLimit + 1);
  EXPECT_EQ(admitted_indexes_.back(), kLimit + 1);
}

TEST_F(AttachLimiterTest, AttachesThatNeverEndDoNotBlockTheOthers) {
  simulation_.RunFor(AttachLimiter::kPermitLifetime);
  EXPECT_EQ(admitted_indexes_.size(), 2 * kLimit);
  simulation_.RunFor(AttachLimiter::kPermitLifetime);
  EXPECT_EQ(admitted_indexes_.size(), 3 * kLimit);
}

}  // namespace
}  // namespace walbd
