#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "replica/replica_core.h"

namespace walbd {

// Compares blocks of a snapshot with the other voters'. Release 0.4.0 could preserve a later write
// in place of a snapshot's block, with a valid checksum, so only the peers can tell
// (journal/bugs/resumed_resync_corrupts_snapshot.md).
class SnapshotComparer {
 public:
  explicit SnapshotComparer(ReplicaCore& core) : core_(core) {}

  // Returns the blocks of `ranges` in which the next voter differs from `own_data`, and makes that
  // voter decide them too.
  Task<Result<std::vector<BlockRange>>> FindDifferences(uint64_t snapshot_id,
                                                        std::vector<BlockRange> ranges,
                                                        BlockData own_data);
  // Replaces each block of `ranges` in which all other voters agree against `own_data`, unless
  // their content is a later version. Returns the blocks that then agree with a voter.
  Task<std::vector<uint64_t>> DecideBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                           BlockData own_data);

 private:
  using Hashes = std::vector<std::optional<Hash128>>;

  std::vector<Member> ListOtherVoters() const;
  Task<Result<Hashes>> FetchHashes(Member peer, uint64_t snapshot_id,
                                   std::vector<BlockRange> ranges, bool is_disputed = false);
  // Returns the own blocks of the next snapshot, or else of the volume.
  Task<Result<BlockData>> ReadNextVersion(uint64_t snapshot_id, std::vector<BlockRange> ranges);
  Task<Status> ReplaceBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                             Hashes expected_hashes);

  ReplicaCore& core_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
};

}  // namespace walbd
