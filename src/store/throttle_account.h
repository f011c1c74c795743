#pragma once

#include <cstdint>

#include "store/replica_log.h"

namespace walbd {

// What a Throttle keeps for one replica. It is stored in the replica, so admission needs no lookup.
class ThrottleAccount {
 public:
  // `observer` outlives the account. If it is not null, it learns of the replica's turn.
  ThrottleAccount(uint64_t replica_id, ReplicaLog::Observer* const& observer)
      : replica_id_(replica_id), observer_(observer) {}

 private:
  friend class Throttle;

  const uint64_t replica_id_;
  ReplicaLog::Observer* const& observer_;
  int64_t virtual_time_ = 0;
  bool is_waiting_ = false;
};

}  // namespace walbd
