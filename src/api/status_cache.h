#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "controller/admin.h"

namespace walbd::api {

// A survey of the cluster costs time in proportion to its volumes, so requests share one.
class StatusCache {
 public:
  struct Summary {
    nlohmann::ordered_json status;  // The schema Status.
    nlohmann::ordered_json nodes;   // An array of the schema Node, by name.
  };

  explicit StatusCache(ClusterAccess cluster)
      : cluster_(cluster), refreshed_(cluster.stores.GetLoop()) {}

  // Returns the result of a survey that ended at most 1 s ago.
  Task<Result<Summary>> GetSummary();

 private:
  Task<> Refresh();

  ClusterAccess cluster_;
  Result<Summary> summary_;
  TimePoint expiry_time_;
  Condition refreshed_;
  TaskGroup refresh_task_;
};

}  // namespace walbd::api
