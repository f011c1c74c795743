#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "cli/cluster_client.h"
#include "metadata/volume_tracker.h"
#include "protocol/block_ranges.h"
#include "writer/snapshot_content.h"

namespace walbd {

// Reads a snapshot for a command, from any replica that has it. Its functions block. They fail
// after an interruption, after the snapshot's deletion, and if no replica answers for a minute.
class SnapshotCopier {
 public:
  // There are 1 to kMaxReadBlocks blocks in a batch.
  using BatchHandler = std::function<Status(std::span<const BlockRun> runs)>;
  // Returns a page of blocks that starts at `first_block`.
  using PageLister = std::function<Task<Result<BlockList>>(uint64_t first_block)>;

  // `client` outlives it.
  SnapshotCopier(ClusterClient& client, const VolumeLayout& layout, SnapshotRecord snapshot);

  // Passes the blocks that have data to `on_batch`, in ascending order. With a `base_snapshot_id`
  // it passes those that changed since that snapshot.
  Status CopyBlocks(uint64_t base_snapshot_id, const BatchHandler& on_batch);
  // The same for the blocks below `end_block` that `list_page` returns.
  Status CopyListedBlocks(const PageLister& list_page, uint64_t end_block,
                          const BatchHandler& on_batch);

 private:
  Task<Status> HandleFailure(SnapshotSource::Failure failure);

  ClusterClient& client_;
  VolumeTracker tracker_{client_.GetAccess().metadata};
  const uint64_t volume_id_;
  const std::string volume_name_;
  const SnapshotRecord snapshot_;
  SnapshotContent source_;
  TimePoint next_refresh_time_;
  TimePoint last_batch_time_;  // No request runs while a handler blocks.
};

}  // namespace walbd
