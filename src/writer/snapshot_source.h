#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "base/task.h"
#include "protocol/ancestor_ticket.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

namespace walbd {

// Reads one snapshot, without a clone's inherited blocks (see SnapshotContent), from its members.
// It needs no epoch and no quorum, and repeats a request for as long as no member answers it. It
// outlives its tasks, which may run concurrently.
class SnapshotSource {
 public:
  struct Failure {
    Error error;
    Duration elapsed{};             // Since the request began.
    uint64_t base_snapshot_id = 0;  // That of ListBlocks.
  };
  // Runs after each failed attempt. It may call SetMembers. An error that it returns ends the
  // request.
  using FailureHandler = std::function<Task<Status>(Failure)>;

  // `members` may be empty at first. `client` outlives the source.
  SnapshotSource(StoreClient& client, uint64_t snapshot_id, std::vector<Member> members,
                 FailureHandler on_failure);

  void SetMembers(std::vector<Member> members);
  void SetTicket(const AncestorTicket& ticket) { ticket_ = ticket; }

  // `ranges` has at most kMaxReadBlocks. The result has no damaged block: if every voter has one
  // damaged, the error is kCorruption.
  Task<Result<BlockData>> ReadBlocks(std::vector<BlockRange> ranges, ReadPriority priority);
  // Returns a page from `first_block` on, as ListSnapshotBlocksRequest defines it: the blocks with
  // data if `base_snapshot_id` is 0, and else those that changed since that snapshot.
  Task<Result<BlockList>> ListBlocks(uint64_t base_snapshot_id, uint64_t first_block);

 private:
  struct CachedPage {
    uint64_t base_snapshot_id = 0;
    uint64_t first_block = 0;
    BlockList list;
  };

  template <typename T>
  Task<Result<T>> RunWithRetries(std::function<Task<Result<T>>()> start_attempt,
                                 uint64_t base_snapshot_id);

  StoreClient& client_;
  const uint64_t snapshot_id_;
  const FailureHandler on_failure_;
  AncestorTicket ticket_;
  Duration mean_latency_{};       // Of the recent reads that have succeeded.
  std::vector<Member> members_;   // In the order in which they are asked.
  std::deque<CachedPage> pages_;  // The newest is first. A client may ask for one extent at a time.
};

}  // namespace walbd
