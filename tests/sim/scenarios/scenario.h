#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "tests/sim/cluster/cluster.h"
#include "tests/sim/cluster/convergence.h"

namespace walbd::sim {

#ifdef __SANITIZE_ADDRESS__
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

// Node and gateway indexes.
inline constexpr size_t kA = 0;
inline constexpr size_t kB = 1;
inline constexpr size_t kC = 2;
inline constexpr size_t kFirstGateway = 0;
inline constexpr size_t kSecondGateway = 1;

inline constexpr uint64_t kJournalBlocks = kMinJournalSize / kBlockSize;
// A fault of one replica may delay a request by this much simulated time.
inline constexpr Duration kMaxStall = 100ms;

// A cluster that a test drives step by step. The checker sees every request, and a step that does
// not finish is a violation too. The destructor clears the faults, checks convergence and fails the
// test if there was any violation.
class Scenario : public Cluster {
 public:
  explicit Scenario(uint64_t seed, const ClusterOptions& options = {});
  ~Scenario();

  NodeHost& GetNode(size_t index) { return GetNodes()[index]; }
  NodeHost& GetMemberNode(const Member& member) {
    return *std::ranges::find(GetNodes(), member.store.address, &NodeHost::GetAddress);
  }
  GatewayHost& GetGateway(size_t index) { return GetGateways()[index]; }
  CheckedVolume& GetVolume(size_t index = 0) { return *GetVolumes().at(index); }
  uint64_t GetEventCount(std::string_view name) { return GetSimulation().GetEventCount(name); }

  // Records a violation that names `goal` unless `predicate` becomes true.
  void WaitUntil(std::string_view goal, const std::function<bool()>& predicate);

  Client& BeginAttach(size_t gateway_index, AttachMode mode = AttachMode::kClient,
                      const WorkloadOptions& options = {}, size_t volume_index = 0);
  Client& Attach(size_t gateway_index, AttachMode mode = AttachMode::kClient,
                 const WorkloadOptions& options = {}, size_t volume_index = 0);

  // Both return the id of the write.
  uint64_t BeginWrite(Client& client, uint64_t block);
  uint64_t WriteBlock(Client& client, uint64_t block);
  // Returns the id of the write that the block holds, or kZeroContent.
  uint64_t ReadBlock(Client& client, uint64_t block);
  // Writes [first_block, end_block) in ascending order, `pass_count` times.
  void WriteBlocks(Client& client, uint64_t first_block, uint64_t end_block, int pass_count = 1);
  // Writes block 0 in a new session of the first gateway, which stays for `replication_delay` so
  // that every running replica gets the write. Returns the id of the write.
  uint64_t WriteAndDetach(Duration replication_delay = 5s);
  void RunWorkload(Client& client, uint64_t request_count);
  void WaitUntilIdle(Client& client);

  void Partition(size_t gateway_index, std::initializer_list<size_t> node_indexes);
  // Raises the first volume's layout generation, through a rate limit that no scenario reaches.
  void ChangeLayout();
  // Commits a size increase of the first volume to etcd and sends it to no replica, as a resize
  // that is interrupted does. Returns the new layout.
  VolumeLayout CommitResize(uint64_t added_block_count);
  void CutAllPower();
  void StartNodes(std::initializer_list<size_t> node_indexes);
  // Keeps the node down until its peers have freed entries that it lacks, and leaves it down.
  void ForceResync(Client& client, NodeHost& node);
  void ForceResync(Client& client, size_t node_index) { ForceResync(client, GetNode(node_index)); }
  // Returns the status of a resync that has begun to copy.
  ReplicaStatus WaitUntilResyncing(size_t node_index);

  // Both run the simulation. The first returns nullopt if the node has no member that answers.
  std::optional<ReplicaStatus> FetchReplicaStatus(size_t node_index, size_t volume_index = 0);
  StoreStatistics FetchStatistics(size_t node_index);
};

// Runs each test with several seeds.
class ScenarioTest : public ::testing::TestWithParam<uint64_t> {
 public:
  static auto GetSeeds() { return ::testing::Range<uint64_t>(0, kIsSanitized ? 1 : 4); }
};

}  // namespace walbd::sim
