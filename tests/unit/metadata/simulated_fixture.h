#pragma once

#include <gtest/gtest.h>

#include "metadata/catalog.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd {

// A client of an etcd whose quota can be exceeded.
class QuotaLimitedStore final : public MemoryKeyValueStore {
 public:
  using MemoryKeyValueStore::MemoryKeyValueStore;

  void ExceedQuota() { is_quota_exceeded_ = true; }
  int GetRefusalCount() const { return refusal_count_; }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    if (!is_quota_exceeded_) co_return co_await MemoryKeyValueStore::Commit(std::move(transaction));
    ++refusal_count_;
    co_return MakeError(ErrorCode::kNoSpace, "database space exceeded");
  }

 private:
  bool is_quota_exceeded_ = false;
  int refusal_count_ = 0;
};

// An in-memory etcd in simulated time. Tests inject faults into `store_`, and observe through
// `catalog_`, whose client has none.
class SimulatedFixture : public testing::Test {
 protected:
  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunTask(std::move(task));
  }

  sim::Simulation simulation_;
  sim::Process& loop_ = simulation_.CreateProcess("client");
  MemoryKeyValueServer server_{simulation_.CreateProcess("etcd")};
  QuotaLimitedStore store_{loop_, server_};
  MemoryKeyValueStore reliable_store_{loop_, server_};
  Catalog catalog_{reliable_store_};
};

}  // namespace walbd
