#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/event_loop.h"
#include "io/stream_relay.h"
#include "protocol/activity_messages.h"
#include "replica/replica_options.h"
#include "store/store.h"

namespace walbd {

// Serves the replicas of one store to writers, peers and the controller, until it is destroyed.
// The store outlives it, and so does `relay`, which serves the connections unless it is null.
class StoreServer {
 public:
  static Result<std::unique_ptr<StoreServer>> Start(EventLoop& loop, Store& store,
                                                    const std::string& listen_address,
                                                    const ReplicaOptions& options,
                                                    StreamRelay* relay = nullptr);
  virtual ~StoreServer() = default;

  virtual StoreActivity GetActivity() const = 0;
  virtual std::vector<ReplicaStatus> GetReplicaStatuses() const = 0;
};

}  // namespace walbd
