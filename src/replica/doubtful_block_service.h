#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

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
  uint64_t CountBlocks() const { return blocks_.size(); }

  void Serve(ReadDoubtfulBlockRequest request, const ReplyAddress& client);
  void Serve(AcceptDoubtfulBlockRequest request, const ReplyAddress& client);
  // Destroys the copiers of the requests in progress. Their clients time out.
  void CancelRequests() { tasks_.CancelAll(); }

 private:
  Task<> ReadBlock(ReadDoubtfulBlockRequest request, ReplyAddress client);
  Task<> AcceptBlock(AcceptDoubtfulBlockRequest request, ReplyAddress client);
  // Returns an empty buffer if `block` is no longer doubtful.
  Task<Buffer> ReadContent(uint64_t block);
  Task<Status> ConfirmNoVoterHasBlock(uint64_t block);

  ReplicaCore& core_;
  absl::btree_set<uint64_t> blocks_;
  TaskGroup tasks_;
};

}  // namespace walbd
