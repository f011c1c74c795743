#pragma once

#include <cstdint>

#include "io/lifetime.h"
#include "replica/follower.h"
#include "replica/repairer.h"
#include "replica/replica_activity.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"

namespace walbd {

// Serves the reads and allocation queries of the writer that a replica follows. A read that it
// cannot serve now gets an empty DataReply, and the writer asks again.
class ReadService {
 public:
  // The arguments outlive the service.
  ReadService(ReplicaCore& core, Repairer& repairer, ReplicaActivity& activity)
      : core_(core), repairer_(repairer), activity_(activity) {}

  void OnRead(Follower& follower, const ReplyAddress& writer, const ReadRequest& request);

 private:
  Task<> SendDamagedData(ReplyAddress writer, DataReply reply, ReadCharge charge);

  ReplicaCore& core_;
  Repairer& repairer_;
  ReplicaActivity& activity_;
  uint64_t reading_block_count_ = 0;
  Lifetime lifetime_;  // The store, which has the callbacks, outlives a server that is stopping.
  TaskGroup tasks_;
};

}  // namespace walbd
