// Operations that are interrupted at any time, and then repeated.

#include <gmock/gmock.h>

#include "admin/operations.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class RepeatedOperationTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
  }

  // Cancels `task` after `delay`, as a killed process would. Returns whether it had finished.
  template <typename T>
  bool InterruptAfter(Duration delay, Task<T> task) {
    TaskResult<T> result;
    TaskGroup tasks;
    tasks.Spawn(StoreResult(std::move(task), result));
    simulation_.RunFor(delay);
    return result.has_value();
  }
};

TEST_F(RepeatedOperationTest, CreationResizeAndDeletionSucceedAfterAnyInterruption) {
  StartController();
  int interruption_count = 0;
  bool has_interrupted = true;
  for (Duration delay = 0us; has_interrupted; delay += 100us) {
    const CreateVolumeOperation creation{"vm", kGiB, {.labels = {{"tenant", "a"}}}, false, true};
    has_interrupted = !InterruptAfter(delay, ExecuteOperation(cluster_, creation));
    const VolumeLayout layout = Await(ExecuteOperation(cluster_, creation)).value();
    EXPECT_EQ(Await(ExecuteOperation(cluster_, creation)).value(), layout);

    const ResizeVolumeOperation resize{"vm", 2 * kGiB};
    has_interrupted |= !InterruptAfter(delay, ExecuteOperation(cluster_, resize));
    EXPECT_EQ(Await(ExecuteOperation(cluster_, resize)).value().size_bytes, 2 * kGiB);

    const DeleteVolumesOperation deletion{.layouts = {layout}, .allows_missing = true};
    has_interrupted |= !InterruptAfter(delay, ExecuteOperation(cluster_, deletion));
    ASSERT_TRUE(Await(ExecuteOperation(cluster_, deletion))[0]);
    EXPECT_TRUE(Await(catalog_.ListVolumes())->empty());
    interruption_count += has_interrupted ? 1 : 0;
  }
  EXPECT_GT(interruption_count, 10);
  EXPECT_TRUE(simulation_.RunUntil([this] { return CountReplicas() == 0; }));
}

TEST_F(RepeatedOperationTest, ExistingVolumeMustMatchTheRequest) {
  CreateVolumeOperation creation{"vm", kGiB, {.labels = {{"tenant", "a"}}}, false, true};
  ASSERT_TRUE(Await(ExecuteOperation(cluster_, creation)));
  creation.settings.labels["tenant"] = "b";
  EXPECT_EQ(Await(ExecuteOperation(cluster_, creation)).error().code, ErrorCode::kAlreadyExists);
  creation.settings = {};
  EXPECT_TRUE(Await(ExecuteOperation(cluster_, creation)));
  creation.size_bytes = 2 * kGiB;
  EXPECT_EQ(Await(ExecuteOperation(cluster_, creation)).error().code, ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace walbd
