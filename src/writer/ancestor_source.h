#pragma once

#include <cstdint>
#include <vector>

#include "io/lifetime.h"
#include "writer/ancestor_access.h"
#include "writer/snapshot_source.h"

namespace walbd {

// The SnapshotSource of one ancestor of a clone. It follows the ancestor's members in the catalog,
// so no read waits for etcd. After a failure it presents tickets, which only a confined gateway
// needs.
class AncestorSource {
 public:
  // `client` and `clone_layout` outlive the source. See AncestorReader for `on_failure`.
  AncestorSource(StoreClient& client, const VolumeLayout& clone_layout, Ancestor ancestor,
                 LayoutLookup find_layout, SnapshotSource::FailureHandler on_failure);

  uint64_t GetSnapshotId() const { return ancestor_.snapshot_id; }
  uint64_t GetBlockCount() const { return ancestor_.size_bytes / kBlockSize; }

  Task<Result<BlockData>> ReadBlocks(std::vector<BlockRange> ranges, ReadPriority priority);
  Task<Result<BlockList>> ListBlocks(uint64_t first_block);

 private:
  Task<Status> HandleFailure(SnapshotSource::Failure failure);
  void RenewTicketIfDue();
  Task<> FetchTicket(Member member);

  StoreClient& client_;
  const VolumeLayout& clone_layout_;
  const Ancestor ancestor_;
  const LayoutLookup find_layout_;  // It may own the watch.
  const SnapshotSource::FailureHandler on_failure_;
  SnapshotSource source_;
  TimePoint next_refresh_time_;
  TimePoint ticket_renewal_time_ = TimePoint::max();
  TaskGroup ticket_requests_;
  Lifetime lifetime_;
};

}  // namespace walbd
