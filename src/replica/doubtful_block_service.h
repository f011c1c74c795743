#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

#include "base/task.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"

namespace walbd {

// Lets an operator read and accept a replica's doubtful blocks: intact copies that a resync could
// prove neither current nor outdated. The store has their marks, and the Repairer reports them.
class DoubtfulBlockService {
 public:
  explicit DoubtfulBlockService(ReplicaCore& core) : core_(core) {}

  void UpdateBlock(uint64_t block, bool is_doubtful);
  bool Contains(uint64_t block) const { return blocks_.contains(block); }
  uint64_t CountBlocks() const { return blocks_.size(); }

  void Serve(ReadDoubtfulBlockRequest request, const ReplyAddress& client);
  void Serve(AcceptDoubtfulBlockRequest request, const ReplyAddress& client);
  // Destroys the copiers of the requests in progress. Their clients time out.
  void CancelRequests() {
    tasks_.CancelAll();
    accepting_block_.reset();
  }
  // A peer must not read such a block. Of two replicas that accept one block at once, at least one
  // then finds that the other may have it intact.
  bool IsAccepting(BlockRange range) const {
    return accepting_block_ && range.Contains(*accepting_block_);
  }

 private:
  Task<> ReadBlock(ReadDoubtfulBlockRequest request, ReplyAddress client);
  Task<> AcceptBlock(AcceptDoubtfulBlockRequest request, ReplyAddress client);
  Task<Status> WriteAcceptedBlock(AcceptDoubtfulBlockRequest request);
  // Returns an empty buffer if `block` is no longer doubtful.
  Task<Buffer> ReadContent(uint64_t block);
  Task<Status> ConfirmNoVoterHasBlock(uint64_t block);

  ReplicaCore& core_;
  absl::btree_set<uint64_t> blocks_;
  std::optional<uint64_t> accepting_block_;
  TaskGroup tasks_;
};

}  // namespace walbd
