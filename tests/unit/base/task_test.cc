#include "base/task.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

Task<std::unique_ptr<int>> ReturnAtOnce(int value) { co_return std::make_unique<int>(value); }

Task<int> WaitForValue(Callback<int>& callback) {
  Future<int> value;
  callback = value.MakeCallback();
  co_return co_await value;
}

// The use count of `token` shows whether the frame exists.
Task<> StoreValue(Callback<int>& callback, int& output,
                  [[maybe_unused]] std::shared_ptr<int> token = nullptr) {
  output = co_await WaitForValue(callback);
}

TEST(TaskTest, StartsWhenSpawnedAndResumesInsideTheCallback) {
  Callback<int> callback;
  int output = 0;
  Task<> task = StoreValue(callback, output);
  EXPECT_FALSE(callback);
  TaskGroup group;
  group.Spawn(std::move(task));
  EXPECT_EQ(group.GetTaskCount(), 1);
  callback(5);
  EXPECT_EQ(output, 5);
  EXPECT_EQ(group.GetTaskCount(), 0);
}

TEST(TaskTest, CancellationDestroysFramesAndIgnoresLateCallback) {
  const auto token = std::make_shared<int>();
  Callback<int> callback;
  int output = 0;
  TaskGroup group;
  group.Spawn(StoreValue(callback, output, token));
  EXPECT_EQ(token.use_count(), 2);
  group.CancelAll();
  EXPECT_EQ(token.use_count(), 1);
  callback(5);
  EXPECT_EQ(output, 0);
}

TEST(TaskTest, MillionSynchronousAwaitsUseConstantStack) {
  const auto add_ones = [](int& sum) -> Task<> {
    for (int index = 0; index < 1'000'000; ++index) sum += *co_await ReturnAtOnce(1);
  };
  int sum = 0;
  TaskGroup().Spawn(add_ones(sum));
  EXPECT_EQ(sum, 1'000'000);
}

TEST(FutureTest, KeepsTheFirstValueSetBeforeTheAwait) {
  const auto await_value = [](int& output) -> Task<> {
    Future<int> value;
    value.MakeCallback()(1);
    value.MakeCallback()(2);
    output = co_await value;
  };
  int output = 0;
  TaskGroup().Spawn(await_value(output));
  EXPECT_EQ(output, 1);
}

TEST(FutureTest, ResumedTaskMayReplaceTheRunningCallback) {
  const auto add_two_values = [](Callback<int>& callback, int& sum) -> Task<> {
    sum += co_await WaitForValue(callback);
    sum += co_await WaitForValue(callback);
  };
  Callback<int> callback;
  int sum = 0;
  TaskGroup group;
  group.Spawn(add_two_values(callback, sum));
  callback(1);
  callback(2);
  EXPECT_EQ(sum, 3);
}

}  // namespace
}  // namespace walbd
