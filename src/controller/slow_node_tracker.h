#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/units.h"
#include "controller/cluster_status.h"
#include "controller/placement.h"
#include "controller/survey.h"
#include "controller/topology.h"

namespace walbd {

// Tracks the nodes whose replicas report that they are too slow for their write rate.
//
// A node is slow for kRetention after one of its replicas has been too slow for the timeout, so
// that no replica moves back to it. When many nodes are affected together, the likely cause is the
// load, which copying would raise.
class SlowNodeTracker {
 public:
  static constexpr Duration kRetention = std::chrono::hours(24);
  // A slow node counts toward an overload for this long after its last report.
  static constexpr Duration kOverloadRetention = std::chrono::hours(1);

  explicit SlowNodeTracker(Duration timeout) : timeout_(timeout) {}

  // `survey` asked for all replicas.
  void Update(TimePoint now, const Topology& topology, const Survey& survey);

  bool HasTimedOut(const ReplicaStatus& replica) const;

  // These are as of the last Update.
  const std::set<std::string>& GetSlowNodeNames() const { return slow_node_names_; }
  bool IsClusterOverloaded() const { return is_cluster_overloaded_; }
  // Whether a node without a member of `volume` is eligible for an automatic move of it.
  bool HasSpareNode(const VolumeStatus& volume) const;

 private:
  const Duration timeout_;
  std::map<uint64_t, TimePoint> report_times_;  // By store id: its last timed-out report.
  std::set<std::string> slow_node_names_;
  Placer placer_;  // Not the scheduler's, in which a repair's own learner may fill the spare node.
  bool is_cluster_overloaded_ = false;
};

}  // namespace walbd
