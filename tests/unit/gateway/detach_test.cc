#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

// The last client has closed its connection while a replica lacks 1,000 committed entries.
class DetachTest : public GatewayFixture {
 protected:
  DetachTest() {
    const auto client = Attach();
    disk.lag_entry_count = 1000;
  }

  void ReduceLagFor(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      --disk.lag_entry_count;
      simulation.RunFor(10ms);
    }
  }
};

TEST_F(DetachTest, WaitsUntilTheSlowestReplicaHasEveryEntry) {
  ReduceLagFor(300ms);
  EXPECT_NE(disk.writer, nullptr);
  disk.lag_entry_count = 0;
  simulation.RunFor(5ms);
  EXPECT_EQ(disk.writer, nullptr);
}

TEST_F(DetachTest, DoesNotWaitForASilentReplica) {
  simulation.RunFor(100ms);
  EXPECT_EQ(disk.writer, nullptr);
}

TEST_F(DetachTest, WaitIsBoundedDespiteProgress) {
  ReduceLagFor(600ms);
  EXPECT_EQ(disk.writer, nullptr);
}

}  // namespace
}  // namespace walbd::nbd
