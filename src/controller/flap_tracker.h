#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/units.h"
#include "controller/cluster_status.h"
#include "controller/topology.h"

namespace walbd {

// Finds the replicas whose node fails repeatedly, each time for less than the timeout.
//
// From its first outage on, a replica has a *deficit*: the time for which it has not been current,
// less the time for which it has. It is *unreliable* from a further outage in which the deficit
// reaches the timeout, until the deficit is zero again. One outage, or a long resync after it,
// never makes it so. If many nodes flap, the timeout is longer, as in a mass outage.
class FlapTracker {
 public:
  explicit FlapTracker(Duration timeout) : base_timeout_(timeout) {}

  // One survey is a call of BeginSurvey, of AddVolume for each volume with a member that is
  // unreachable or has a deficit, and of EndSurvey.
  void BeginSurvey(TimePoint now) { survey_time_ = now; }
  void AddVolume(const VolumeStatus& volume, const Topology& topology);
  void EndSurvey(size_t node_count);
  // Forgets every deficit, as after a mass outage, whose cause is not one node.
  void Clear() { histories_.clear(); }

  bool HasDeficit(uint64_t replica_id) const { return histories_.contains(replica_id); }
  bool IsUnreliable(uint64_t replica_id) const;
  // Returns the nodes that have recently had an unreliable replica.
  std::set<std::string> ListUnreliableNodeNames() const;
  // By the name of each node that is in a repeated outage: the time until a replica is unreliable.
  std::map<std::string, Duration> GetRemainingTimeouts() const;

 private:
  struct History {
    std::string node_name;
    TimePoint survey_time;  // The next two are as of then.
    bool is_current = false;
    bool is_unreachable = false;
    Duration deficit{};
    uint32_t outage_count = 0;
    bool is_unreliable = false;

    bool IsInRepeatedOutage() const { return is_unreachable && outage_count > 1; }
  };

  const Duration base_timeout_;
  Duration timeout_ = base_timeout_;
  TimePoint survey_time_;
  std::map<uint64_t, History> histories_;              // By replica id.
  std::map<std::string, TimePoint> unreliable_times_;  // By node name: the last such survey.
};

}  // namespace walbd
