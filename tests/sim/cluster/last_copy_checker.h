#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "tests/sim/cluster/snapshot_operator.h"

namespace walbd::sim {

// Knows which disks have each block of each volume and snapshot intact, by opening copies of the
// disks. It reports a violation if the last copy of a block disappears without a fault, or if a
// replica that may serve a snapshot has other content for it than an earlier check found.
class LastCopyChecker {
 public:
  LastCopyChecker(Cluster& cluster, const SnapshotOperator& snapshots)
      : cluster_(cluster), snapshots_(snapshots) {}

  // No fault has destroyed content of a disk since the last call of either function.
  void CheckCopies();
  // A fault may have destroyed content since then.
  void RecountCopies();
  // Returns whether the voters of `layout` would have every block if the disks had `images`, which
  // are in the order of the nodes.
  bool DoVotersHaveEveryBlock(const VolumeLayout& layout, const std::vector<DiskImage>& images);

 private:
  // The name of a volume, and the id of a snapshot or 0 for the volume's present content.
  using ContentId = std::pair<std::string, uint64_t>;
  using Hashes = std::vector<std::optional<Hash128>>;  // By block. Absent for a damaged one.
  using LostBlocks = std::set<std::pair<ContentId, uint64_t>>;

  struct ReplicaCopy {
    std::string volume_name;
    uint64_t replica_id = 0;
    std::string node_name;
    uint64_t commit_seq = 0;
    uint64_t last_seq = 0;
    bool may_serve = false;
    std::map<uint64_t, Hashes> contents;  // By the second half of a ContentId.
    std::set<uint64_t> committed_snapshot_ids;
  };

  // An empty `images` stands for the disks' present content. It omits suspect replicas.
  std::vector<ReplicaCopy> ReadDisks(const std::vector<DiskImage>& images);
  // Updates `expected_` from the replicas that may serve.
  void LearnContents(const std::vector<ReplicaCopy>& replicas);
  void LearnBlocks(const ReplicaCopy& replica, uint64_t snapshot_id, Hashes& expected);
  LostBlocks ListLostBlocks(const std::vector<ReplicaCopy>& replicas) const;

  Cluster& cluster_;
  const SnapshotOperator& snapshots_;
  std::map<ContentId, Hashes> expected_;
  LostBlocks lost_blocks_;  // At the last call.
};

}  // namespace walbd::sim
