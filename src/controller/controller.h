#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "controller/admin.h"
#include "controller/health_summary.h"
#include "protocol/catalog_messages.h"

namespace walbd {

struct ControllerOptions {
  std::string name = "controller0";  // Unique among the cluster's controllers.
  std::string api_address;           // Published in its record.
  // The replicas of a store that has not answered for this long are replaced.
  Duration node_down_timeout = std::chrono::minutes(10);
  // A creation or deletion that has made no progress for this long is cleaned up.
  Duration abandoned_operation_timeout = 60s;
  // The time between surveys of the stores. It is longer in a large cluster that is healthy.
  Duration survey_interval = 1s;
  // The most volumes with a replica on one node that are repaired at once.
  uint32_t max_repairs_per_node = 8;
  // The same for moves of intact replicas.
  uint32_t max_moves_per_node = 4;
  // Whether replicas move to even out the stores and to separate failure domains.
  bool rebalances = true;
  // Rebalancing waits this long after a change of nodes, an outage, a maintenance or a rebuild.
  Duration rebalance_delay = 60s;
  // The least time for which a deleted volume's tombstone is kept.
  Duration tombstone_retention = std::chrono::hours(24);
  // Fails while the stores would refuse this controller, which must not keep a standby from
  // leading.
  std::function<Status()> check_certificate = [] { return Status(); };
  // `saved_epoch` is the last one that `save_epoch` was given, in any earlier process.
  CatalogEpoch saved_epoch;
  std::function<void(const CatalogEpoch&)> save_epoch = [](const CatalogEpoch& /*epoch*/) {};
};

// Competes for leadership and, while it leads, returns every volume to three current replicas,
// empties draining nodes and keeps the stores even.
// Safety never depends on there being one leader. It survives any outage of etcd or the stores.
// Destroying it is a crash.
class Controller {
 public:
  static std::unique_ptr<Controller> Start(ClusterAccess cluster, ControllerOptions options);
  virtual ~Controller() = default;

  virtual bool IsLeader() const = 0;
  // Absent unless it leads and has completed a survey.
  virtual std::optional<LeaderSummary> GetSummary() const = 0;
  // As of the last time that etcd answered.
  virtual size_t GetEtcdAlarmCount() const = 0;
  // Stops all work and makes one attempt to resign, so that another controller leads at once.
  virtual Task<Status> Stop() = 0;
};

}  // namespace walbd
