#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "io/uring_loop.h"
#include "metadata/etcd_client.h"

namespace walbd {

// Runs a KeyValueStore on a real event loop.
class RealTimeFixture : public testing::Test {
 protected:
  template <typename T>
  T Await(Task<T> task) {
    return loop_->RunTask(std::move(task));
  }

  // Runs the loop until `predicate` holds. Returns false after 60 s.
  [[nodiscard]] bool PollUntil(const std::function<bool()>& predicate) {
    const TimePoint deadline = loop_->GetTime() + 60s;
    while (!predicate()) {
      if (loop_->GetTime() > deadline) return false;
      Await(Sleep(*loop_, 10ms));
    }
    return true;
  }

  void ConnectToEtcd(const EtcdOptions& options) {
    store_ = CreateEtcdClient(*loop_, options).value();
    WaitUntilServing();
  }

  void WaitUntilServing() {
    ASSERT_TRUE(PollUntil([this] { return Await(store_->Get("probe")).has_value(); }));
  }

  Result<Revision> Put(const std::string& key, const std::string& value, LeaseId lease_id = 0) {
    return Await(store_->Commit({.mutations = {{key, value, lease_id}}}));
  }

  // `key_count` is a multiple of kMaxTransactionSize.
  void PutNumberedKeys(const std::string& prefix, size_t key_count) {
    Transaction transaction;
    for (size_t index = 0; index < key_count; ++index) {
      transaction.mutations.push_back({fmt::format("{}{:05}", prefix, index), "value"});
      if (transaction.mutations.size() < kMaxTransactionSize) continue;
      ASSERT_TRUE(Await(store_->Commit(std::exchange(transaction, {}))));
    }
  }

  KeyValue Get(const std::string& key) { return Await(store_->Get(key)).value(); }

  // Appends the events to `events_`, and stores the watch's end in `watch_error_`.
  Task<> RecordEvents(std::string prefix, Revision after_revision) {
    WatchHandler on_event = [this](const WatchEvent& event) { events_.push_back(event); };
    watch_error_ = co_await store_->Watch(std::move(prefix), after_revision, std::move(on_event));
  }

  std::unique_ptr<UringLoop> loop_ = UringLoop::Create().value();
  std::unique_ptr<KeyValueStore> store_;
  std::vector<WatchEvent> events_;
  std::optional<Error> watch_error_;
  TaskGroup tasks_;
};

}  // namespace walbd
