#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/export_router.h"
#include "gateway/nbd/server.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"
#include "tests/unit/gateway/memory_writer.h"
#include "tests/unit/gateway/nbd_test_client.h"
#include "tests/unit/gateway/simulated_worker.h"

namespace walbd::nbd {

// The production NBD server and export layer on a simulated network, with two workers, an in-memory
// catalog and in-memory volumes. The volume "disk" exists at the start.
class GatewayFixture : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeSize = 1 * kMiB;
  static constexpr size_t kWorkerCount = 2;

  GatewayFixture();

  MemoryVolume& CreateVolume(const std::string& name, uint64_t size_bytes = kVolumeSize);
  VolumeRecord GetRecord(const std::string& name);
  void UpdateRecord(const VolumeRecord& record);

  // Returns a client that has not read the greeting.
  std::unique_ptr<TestClient> Connect();
  // Returns a client that may send options.
  std::unique_ptr<TestClient> ConnectAndGreet();
  // Returns a client in the transmission phase, with all features or none.
  std::unique_ptr<TestClient> Attach(const std::string& name = "disk", bool has_features = true);

  MemoryBudget memory_budget;
  sim::Simulation simulation;
  sim::Process& gateway_process = simulation.CreateProcess("host");
  sim::Process& client_process = simulation.CreateProcess("host");
  MemoryKeyValueServer key_value_server{gateway_process};
  MemoryKeyValueStore key_value_store{gateway_process, key_value_server};
  Catalog catalog{key_value_store};
  std::map<uint64_t, MemoryVolume> volumes;  // By volume id.
  MemoryVolume& disk = CreateVolume("disk");
  std::map<std::string, size_t> worker_indexes;  // Of each volume's latest writer.
  std::vector<std::unique_ptr<SimulatedWorker>> workers;
  std::optional<ExportRouter> router;
  std::optional<Server> server;
};

}  // namespace walbd::nbd
