#pragma once

#include <gtest/gtest.h>

#include "metadata/catalog.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd {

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
  MemoryKeyValueStore store_{loop_, server_};
  MemoryKeyValueStore reliable_store_{loop_, server_};
  Catalog catalog_{reliable_store_};
};

}  // namespace walbd
