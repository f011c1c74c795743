#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "io/concurrency.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"
#include "tests/unit/controller/stub_store.h"

namespace walbd {

// Stub stores and an in-memory etcd, in simulated time.
class StubClusterTest : public testing::Test {
 protected:
  // Adds nodes "node0", "node1"... With `nodes_per_rack` 0 they have no rack.
  void AddNodes(size_t node_count, size_t nodes_per_rack = 0, uint64_t reservable_bytes = kTiB) {
    for (size_t index = stores_.size(), end = index + node_count; index < end; ++index) {
      NodeRecord record{.name = fmt::format("node{}", index)};
      if (nodes_per_rack != 0) record.rack = fmt::format("rack{}", index / nodes_per_rack);
      record.stores.push_back({{index + 1, record.name + ":1"}, reservable_bytes});
      stores_.emplace_back(store_loop_, store_metadata_, record);
    }
    simulation_.RunFor(100ms);
  }

  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunTask(std::move(task));
  }

  Result<VolumeLayout> Create(const std::string& name, uint64_t size_bytes = kGiB) {
    return Await(CreateVolume(cluster_, {name, size_bytes}));
  }

  std::vector<VolumeLayout> CreateMany(size_t volume_count) {
    std::vector<VolumeSpec> specs(volume_count, {.size_bytes = kGiB});
    for (size_t index = 0; index < volume_count; ++index) specs[index].name = std::to_string(index);
    std::vector<VolumeLayout> layouts;
    for (auto& layout : Await(CreateVolumes(cluster_, specs))) layouts.push_back(layout.value());
    return layouts;
  }

  StubStore& GetStore(const Member& member) { return stores_.at(member.store.store_id - 1); }
  StubStore::Replica& GetReplica(const Member& member) {
    return GetStore(member).GetReplicas().at(member.replica_id);
  }

  size_t CountReplicas() {
    size_t replica_count = 0;
    for (StubStore& store : stores_) replica_count += store.GetReplicas().size();
    return replica_count;
  }

  // Returns the layouts that have a fourth member.
  std::vector<VolumeLayout> ListReplacements() {
    std::vector<VolumeLayout> layouts;
    const std::vector<VolumeRecord> records = Await(catalog_.ListVolumes()).value();
    for (const VolumeRecord& record : records) {
      if (record.layout.members.size() > kReplicaCount) layouts.push_back(record.layout);
    }
    return layouts;
  }

  // Cancels `task`, as a killed command would, when `store` receives a Request.
  template <typename Request, typename T>
  void InterruptAtRequest(StubStore& store, Task<T> task) {
    bool has_arrived = false;
    store.SetRequestHook([&](const Message& message) -> Status {
      if (!std::holds_alternative<Request>(message)) return {};
      has_arrived = true;
      return MakeError(ErrorCode::kUnavailable, "interrupted");
    });
    T result;
    TaskGroup tasks;
    tasks.Spawn(AssignResult(std::move(task), result));
    ASSERT_TRUE(simulation_.RunUntil([&] { return has_arrived; }));
    tasks.CancelAll();
    store.SetRequestHook(nullptr);
    simulation_.RunFor(10ms);
  }

  void StartController(ControllerOptions options = {}) {
    controller_ = Controller::Start(cluster_, std::move(options));
  }

  sim::Simulation simulation_;
  MemoryKeyValueServer server_{simulation_.CreateProcess("etcd")};
  sim::Process& store_loop_ = simulation_.CreateProcess("stores");
  MemoryKeyValueStore store_metadata_{store_loop_, server_};
  std::deque<StubStore> stores_;
  sim::Process& loop_ = simulation_.CreateProcess("admin");
  MemoryKeyValueStore metadata_{loop_, server_};
  Catalog catalog_{metadata_};
  StoreClient client_{loop_, 1};
  const LayoutKey layout_key_{1};
  ClusterAccess cluster_{metadata_, client_, layout_key_};
  std::unique_ptr<Controller> controller_;
};

}  // namespace walbd
