#pragma once

#include <cstdint>

#include "base/task.h"
#include "protocol/admin_messages.h"
#include "replica/replica.h"
#include "replica/reply_address.h"
#include "replica/scrubber.h"
#include "replica/store_context.h"

namespace walbd {

// Makes a learner out of a suspect replica, on a store that has no room for both.
//
// The learner has a new id and an empty voting position, so it answers for nothing that the suspect
// replica promised or acknowledged. It keeps the committed log, which is a prefix of every later
// log, and the blocks. Its resync compares every block by hash and overwrites those that differ.
class ReplicaSeeder {
 public:
  // All arguments outlive it.
  ReplicaSeeder(StoreContext& context, ReplicaMap& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  // Returns false, and sends nothing, unless the store has a replica of `request`'s volume that is
  // suspect or no longer a member.
  bool TrySeed(const CreateReplicaRequest& request, const ReplyAddress& client);

 private:
  Task<> Seed(uint64_t suspect_id, CreateReplicaRequest request, ReplyAddress client);
  // Destroys the replica's object, with its tasks, and creates it again.
  void RestartReplica(uint64_t replica_id);

  StoreContext& context_;
  ReplicaMap& replicas_;
  Scrubber& scrubber_;
  TaskGroup tasks_;
};

}  // namespace walbd
