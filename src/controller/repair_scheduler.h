#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/catalog_cache.h"
#include "controller/controller.h"
#include "controller/epoch_keeper.h"
#include "controller/fault_monitor.h"
#include "controller/garbage_collector.h"
#include "controller/maintenance_timer.h"
#include "controller/move_planner.h"
#include "controller/newer_layouts.h"
#include "controller/replacement_delays.h"
#include "controller/volume_repair.h"

namespace walbd {

// The work of the leading controller, from its construction to its destruction. It surveys every
// store periodically and queues the volumes that need repair, the most endangered first, and then
// those with a replica to move. A survey is only a hint: each repair asks its volume's members
// again before it acts.
//
// Moves have slots of their own, so they never delay the start of a repair, and one starts only on
// nodes that take part in no repair. A repair that waits for a slot first updates its layout in a
// third set of slots, because clients and commands may be waiting for that layout.
class RepairScheduler {
 public:
  RepairScheduler(ClusterAccess cluster, const ControllerOptions& options);

  // Both return nothing until the first survey has ended.
  std::optional<LeaderSummary> GetSummary() const;
  std::optional<OutageReport> GetOutageReport() const;
  // Whether most stores of running nodes have not answered for longer than a dead node's lease.
  bool IsIsolated() const;

 private:
  struct QueuedRepair {
    std::string volume_name;
    uint64_t layout_hash = 0;             // Of the layout that the other fields were derived from.
    std::vector<std::string> node_names;  // Of the members that take part.
    size_t current_replica_count = 0;
    // Of its last failure. The oldest goes first, so that stalled repairs take turns.
    std::optional<TimePoint> retry_time;
    bool has_started_replacement = false;
    bool is_move = false;
    bool needs_layout_update = false;
    // Present if the first step adds a learner. Its store is chosen when the repair starts.
    std::optional<PlacementRequest> placement;
    Replacement replacement;
  };

  struct Failure {
    TimePoint retry_time;
    std::string message;
    bool lacks_space = false;
  };

  void OnNodesChanged();
  void SurveyFrequently();
  void DelayRebalancing();
  Task<> RunSurveys();
  Duration GetSurveyInterval(size_t volumes_per_second) const;
  TimePoint GetNextSurveyTime(TimePoint last_start_time) const;
  void TrackOutages(const Survey& survey);
  void TrackIsolation(const Survey& survey);
  void TrackFlaps(const Survey& survey);
  void TrackSlowNodes(const Survey& survey);
  void UpdateReplacementDelays(const std::set<uint64_t>& down_store_ids);
  void CollectGarbage(const Survey& survey);
  void QueueWork(const Survey& survey);
  void QueueRepair(const VolumeStatus& volume, const RepairPlan& plan);
  void StartLayoutAdoptions(const std::vector<NewerLayout>& layouts);
  Task<> AdoptLayout(VolumeRecord record, Member source);
  void QueueMoves(MovePlanner& planner);
  void QueueMove(const PlannedMove& planned);
  void Enqueue(QueuedRepair repair);
  void ScheduleStart();
  void StartRepairs();
  bool HasFreeSlot(const QueuedRepair& repair, const std::string& node_name) const;
  // Returns false if `repair` has to wait for a slot.
  bool TryStartRepair(QueuedRepair& repair);
  void StartLayoutUpdate(QueuedRepair& repair);
  Task<> RunRepair(VolumeRecord record, QueuedRepair queued, RepairSlots& slots);
  void RecordFailure(const QueuedRepair& repair, const Error& error);

  ClusterAccess cluster_;
  EventLoop& loop_;
  const ControllerOptions options_;
  TimePoint busy_until_;      // Until then, surveys are frequent even in a large cluster.
  TimePoint rebalance_time_;  // Until then, only drains move replicas.
  // When the next outage times out.
  TimePoint next_timeout_time_ = TimePoint::max();
  std::optional<TimePoint> isolation_start_time_;
  bool is_rebalancing_ = false;
  size_t surveyed_volume_count_ = 0;
  // The first and the last survey of the latest period in which that count kept changing.
  TimePoint churn_start_time_ = loop_.GetTime();
  TimePoint churn_end_time_ = loop_.GetTime();
  Condition interval_changed_;
  CatalogCache cache_;
  OutageTracker outages_;
  SlowNodeTracker slow_nodes_;
  ReplacementDelays replacement_delays_;
  Placer placer_;
  RepairSlots repair_slots_;
  RepairSlots move_slots_;
  RepairSlots layout_update_slots_;
  RepairContext context_;
  GarbageCollector garbage_collector_;
  EpochKeeper epoch_keeper_{cluster_, cache_};
  FaultMonitor fault_monitor_{cluster_.stores, cache_, [this] { SurveyFrequently(); }};
  MaintenanceTimer maintenance_timer_{cluster_.metadata};
  // Each volume at most once, and none that is running more than a layout update.
  std::vector<QueuedRepair> queue_;
  size_t next_queue_index_ = 0;  // Of the next pass. It is 0 once a slot has become free.
  size_t pass_placement_count_ = 0;
  std::set<std::string> running_volume_names_;
  std::set<uint64_t> adopting_volume_ids_;
  std::map<std::string, Failure> failures_;       // Of the volumes that still have work.
  std::map<std::string, Failure> past_failures_;  // `failures_` from before the last survey.
  std::optional<LeaderSummary> summary_;
  Timer start_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd
