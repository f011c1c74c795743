#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "protocol/store_client.h"
#include "replica/store_server.h"
#include "store/store.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/sim/runtime/disk.h"
#include "tests/sim/runtime/simulation.h"
#include "writer/writer.h"

namespace walbd::fuzz {

// Three production stores and store servers, one volume and its writer, in a simulation. The
// methods assume nothing about the cluster's health, and never wait for it without a limit.
class FuzzCluster {
 public:
  static constexpr uint64_t kVolumeSize = 2 * kMiB;

  // Everything needed to start a cluster again.
  struct Snapshot {
    VolumeLayout layout;
    std::array<sim::DiskImage, kReplicaCount> images;
  };

  // Returns formatted disks with an empty volume, whose members are at `host`:0, :1 and :2.
  static Snapshot CreateSnapshot(const std::string& host);
  // The address that the node listens on.
  static std::string GetNodeAddress(size_t index) { return fmt::format("node:{}", index); }

  // No node is running yet.
  explicit FuzzCluster(const Snapshot& snapshot);

  sim::Simulation& GetSimulation() { return simulation_; }
  sim::Disk& GetDisk(size_t index) { return *nodes_[index].disk; }
  Snapshot TakeSnapshot();

  // Does nothing if the node is running.
  Status StartNode(size_t index);
  void KillNode(size_t index);
  void CloseNode(size_t index);
  // Replaces the writer, and gives the new one a moment to attach.
  void StartWriter(AttachMode mode);
  // These three do nothing unless the writer is attached.
  void Write(uint64_t offset, uint64_t size);
  void WriteZeroes(uint64_t offset, uint64_t size);
  void Read(uint64_t offset, uint64_t size);
  // Sends the node a well-formed administrative request that `choice` selects.
  void SendAdminRequest(size_t index, uint8_t choice);

  // Performs the client operation or fault that `input` selects.
  void RunStep(FuzzInput& input);

 private:
  struct Node {
    std::optional<sim::Disk> disk;
    sim::Process* process = nullptr;
    std::unique_ptr<Store> store;
    std::unique_ptr<StoreServer> server;
  };

  template <typename Request>
  Task<> Call(size_t index, Request request);

  sim::Simulation simulation_;
  VolumeLayout layout_;
  std::array<Node, kReplicaCount> nodes_;
  StoreClient client_;
  std::unique_ptr<Writer> writer_;
  bool is_attached_ = false;
  bool has_wrapped_journal_ = false;
  uint8_t next_fill_value_ = 0;
  TaskGroup calls_;
};

}  // namespace walbd::fuzz
