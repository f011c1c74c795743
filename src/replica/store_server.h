#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/event_loop.h"
#include "protocol/activity_messages.h"
#include "replica/replica_options.h"
#include "store/store.h"

namespace walbd {

// Serves the replicas of one store to writers, peers and the controller, until it is destroyed.
// The store outlives it.
class StoreServer {
 public:
  static Result<std::unique_ptr<StoreServer>> Start(EventLoop& loop, Store& store,
                                                    const std::string& listen_address,
                                                    const ReplicaOptions& options);
  virtual ~StoreServer() = default;

  virtual StoreActivity GetActivity() const = 0;
  virtual std::vector<ReplicaStatus> GetReplicaStatuses() const = 0;
};

}  // namespace walbd
