#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/catalog_cache.h"
#include "controller/controller.h"
#include "controller/garbage_collector.h"
#include "controller/volume_repair.h"

namespace walbd {

// The work of the leading controller, from its construction to its destruction. It surveys every
// store periodically and queues the volumes that need repair, the most endangered first. A survey
// is only a hint: each repair asks its volume's members again before it acts.
class RepairScheduler {
 public:
  RepairScheduler(ClusterAccess cluster, const ControllerOptions& options);

  // Absent until the first survey has completed.
  std::optional<LeaderSummary> GetSummary() const;

 private:
  struct QueuedRepair {
    std::string volume_name;
    std::vector<std::string> node_names;  // Of the members that take part.
    size_t current_replica_count = 0;
    bool has_failed = false;
    bool has_started_replacement = false;
  };

  struct Failure {
    TimePoint retry_time;
    std::string message;
  };

  void SurveyFrequently();
  Task<> RunSurveys();
  Duration GetSurveyInterval() const;
  void TrackOutages(const Survey& survey);
  void QueueRepairs(const Survey& survey);
  void StartRepairs();
  Task<> RunRepair(VolumeRecord record, std::vector<std::string> node_names);

  ClusterAccess cluster_;
  EventLoop& loop_;
  const Duration survey_interval_;
  TimePoint busy_until_;  // Until then, surveys are frequent even in a large cluster.
  Condition interval_changed_;
  CatalogCache cache_;
  OutageTracker outages_;
  Placer placer_;
  RepairSlots slots_;
  const RepairContext context_;
  GarbageCollector garbage_collector_;
  std::vector<QueuedRepair> queue_;  // Each volume at most once, and none that is running.
  std::set<std::string> running_volume_names_;
  std::map<std::string, Failure> failures_;  // Of the volumes that still need repair.
  std::optional<LeaderSummary> summary_;     // As of the last survey.
  Timer start_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd
