#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "load_generator/block_client.h"

namespace walbd::bench {

struct TargetOptions {
  std::vector<std::string> uris;
  std::vector<std::string> volume_names;
  uint32_t create_count = 0;
  uint64_t size_bytes = 512 * kMiB;
  std::string name_prefix = "bench";
  std::vector<std::string> gateway_names;  // Volumes use them in turn. Empty for the first gateway.
  bool uses_vhost_user = false;            // For the cluster's volumes.
  uint32_t queue_count = 1;
  // If not empty, the created volumes' replicas on this node are driven without a gateway.
  std::string only_node_name;
};

// The targets that the command line selects, and the volumes that were created for them.
class TargetSet {
 public:
  explicit TargetSet(uint32_t depth) : depth_(depth) {}

  // Fails early if `interrupt_count` becomes nonzero. Volumes may exist after a failure.
  Status AddTargets(const TargetOptions& options, const CommandLine& command_line,
                    const std::atomic<int>& interrupt_count);

  std::span<const Target> GetTargets() const { return targets_; }

  // Tries to delete every created volume, and returns the first failure.
  Status DeleteCreatedVolumes();

 private:
  Status AddReplicaTargets(const TargetOptions& options, uint64_t cluster_id);
  Status AddTarget(Result<Target> target, bool is_zeroed);
  Result<Target> CreateVolumeTarget(const TargetOptions& options, const std::string& name);

  uint32_t depth_;
  std::unique_ptr<ClusterClient> cluster_;
  std::vector<Target> targets_;
  std::vector<VolumeLayout> created_volumes_;
  std::vector<std::string> created_sockets_;
};

}  // namespace walbd::bench
