#include "controller/repair_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "controller/assessment.h"
#include "metadata/registration.h"

namespace walbd {
namespace {

// Surveys are spaced so that their cost per second does not grow with the number of volumes.
constexpr size_t kIdleVolumesPerSecond = 1'000;
constexpr size_t kBusyVolumesPerSecond = 20'000;
// A node registers before it serves, so one survey after the change is not enough.
constexpr Duration kBusyPeriod = 15s;
constexpr size_t kMaxRunningRepairs = 1024;
constexpr size_t kMaxRunningMoves = 256;
constexpr Duration kRetryDelay = 3s;
// Repairs that finish within this time share one pass over the queue.
constexpr Duration kMinStartDelay = 5ms;
// A placement ranks every store, and only then is it known whether the best one has a free slot.
constexpr size_t kMaxPlacementsPerPass = 64;
// These are a multiple of the time that a pass takes, so that passes leave most of the event loop
// to the surveys, the repairs and the lease.
constexpr Duration kStartDelayPerQueuedRepair = 1us;
constexpr Duration kStartDelayPerRankedStore = 200ns;
constexpr Duration kIsolationTimeout = 2 * kLeaseTimeToLive;
// Balancing starts when a store's reserved fraction differs from the mean by the first share of
// that mean, and continues until all are within the second.
constexpr double kStartTolerance = 0.05;
constexpr double kStopTolerance = 0.02;
// Creations and deletions restart `rebalance_delay` for at most this multiple of it.
constexpr int kMaxChurnDelayFactor = 4;

}  // namespace

RepairScheduler::RepairScheduler(ClusterAccess cluster, const ControllerOptions& options)
    : cluster_(cluster),
      loop_(cluster.stores.GetLoop()),
      options_(options),
      interval_changed_(loop_),
      cache_(loop_, cluster.metadata, [this] { OnNodesChanged(); }),
      outages_(options.node_down_timeout),
      slow_nodes_(options.node_down_timeout),
      repair_slots_(options.max_repairs_per_node),
      move_slots_(options.max_moves_per_node),
      layout_update_slots_(options.max_repairs_per_node),
      context_{cluster, options.name, cache_, outages_, slow_nodes_, placer_},
      garbage_collector_(cluster, cache_, options),
      start_timer_(loop_, [this] { StartRepairs(); }) {
  tasks_.Spawn(RunSurveys());
}

std::optional<LeaderSummary> RepairScheduler::GetSummary() const {
  std::optional<LeaderSummary> summary = summary_;
  if (!summary) return summary;
  summary->is_mass_outage = outages_.IsMassOutage();
  summary->queued_repair_count = queue_.size();
  summary->running_repair_count = running_volume_names_.size();
  summary->failed_repair_count = failures_.size();
  return summary;
}

std::optional<OutageReport> RepairScheduler::GetOutageReport() const {
  if (!summary_) return std::nullopt;
  return OutageReport{replacement_delays_, outages_.GetAges()};
}

bool RepairScheduler::IsIsolated() const {
  return summary_ && isolation_start_time_ &&
         summary_->survey_time - *isolation_start_time_ >= kIsolationTimeout;
}

void RepairScheduler::OnNodesChanged() {
  epoch_keeper_.OnNodesChanged();
  DelayRebalancing();
  SurveyFrequently();
}

void RepairScheduler::DelayRebalancing() {
  rebalance_time_ = loop_.GetTime() + options_.rebalance_delay;
}

void RepairScheduler::SurveyFrequently() {
  busy_until_ = loop_.GetTime() + kBusyPeriod;
  interval_changed_.NotifyAll();
}

Task<> RepairScheduler::RunSurveys() {
  Result<OutageAges> ages = co_await ReadOutageAges(cluster_.metadata);
  while (!ages) {
    co_await Sleep(loop_, options_.survey_interval);
    ages = co_await ReadOutageAges(cluster_.metadata);
  }
  outages_.Inherit(std::move(*ages));
  while (true) {
    while (!cache_.IsLoaded()) co_await interval_changed_.Wait();
    const TimePoint start_time = loop_.GetTime();
    SurveyRequests requests = RequestAllReplicas(cache_.GetTopology());
    {
      const Survey survey =
          co_await SurveyStores(cluster_.stores, cache_.GetTopology(), std::move(requests));
      fault_monitor_.OnSurvey(survey, GetSurveyInterval(kIdleVolumesPerSecond));
      const bool is_confirmed = cache_.GetLossReports().empty();
      // It comes first, so that a volume which it deletes again is not repaired.
      co_await epoch_keeper_.TryConfirmCatalog(survey);
      const Placer previous_placer = std::exchange(placer_, Placer(cache_.GetTopology(), survey));
      placer_.InheritRefusals(previous_placer, loop_.GetTime());
      TrackOutages(survey);
      TrackIsolation(survey);
      TrackFlaps(survey);
      TrackSlowNodes(survey);
      QueueWork(survey);
      if (is_confirmed && cache_.GetLossReports().empty()) CollectGarbage(survey);
    }
    StartRepairs();
    while (loop_.GetTime() < GetNextSurveyTime(start_time)) {
      co_await interval_changed_.Wait(GetNextSurveyTime(start_time) - loop_.GetTime());
    }
  }
}

Duration RepairScheduler::GetSurveyInterval(size_t volumes_per_second) const {
  return Duration(1s) * std::ssize(cache_.GetVolumes()) / static_cast<int64_t>(volumes_per_second);
}

TimePoint RepairScheduler::GetNextSurveyTime(TimePoint last_start_time) const {
  const Duration interval = GetSurveyInterval(
      loop_.GetTime() < busy_until_ ? kBusyVolumesPerSecond : kIdleVolumesPerSecond);
  return std::min(last_start_time + std::max(options_.survey_interval, interval),
                  next_timeout_time_);
}

// A node without members does not count, so that retired nodes never add up to a mass outage.
void RepairScheduler::TrackOutages(const Survey& survey) {
  const Topology& topology = cache_.GetTopology();
  std::set<uint64_t> down_store_ids;
  std::set<uint64_t> maintained_store_ids;
  std::set<std::string> down_node_names;
  for (const auto& [store_id, location] : topology.GetStores()) {
    if (location.node_mode.is_in_maintenance) {
      maintained_store_ids.insert(store_id);
    } else if (survey.FindReply(store_id) != nullptr) {
      outages_.RecordAnswer(loop_.GetTime(), store_id);
    }
  }
  for (const auto& [name, record] : cache_.GetVolumes()) {
    for (const Member& member : record.layout.members) {
      const auto reply = survey.replies.find(member.store.store_id);
      if (reply == survey.replies.end() || reply->second) continue;
      const StoreLocation* location = topology.FindStore(reply->first);
      if (location == nullptr || !down_store_ids.insert(reply->first).second) continue;
      if (!location->node_mode.is_in_maintenance) down_node_names.insert(location->node_name);
    }
  }
  context_.write_only_store_ids.clear();
  for (const auto& [store_id, reply] : survey.write_only_replies)
    context_.write_only_store_ids.insert(store_id);
  const bool was_mass_outage = outages_.IsMassOutage();
  outages_.Update(loop_.GetTime(), down_store_ids, down_node_names.size(), cache_.GetNodeCount());
  outages_.RestartTimeouts(maintained_store_ids);
  if (!maintained_store_ids.empty()) maintenance_timer_.Start();
  UpdateReplacementDelays(down_store_ids);
  if (outages_.IsMassOutage() && !was_mass_outage) {
    loop_.CountEvent("controller.mass_outage");
    spdlog::warn("{} of {} nodes are unreachable; delaying the replacement of their replicas",
                 down_node_names.size(), cache_.GetNodeCount());
  }
  next_timeout_time_ = TimePoint::max();
  for (const uint64_t store_id : down_store_ids) {
    if (outages_.HasTimedOut(store_id)) continue;
    next_timeout_time_ =
        std::min(next_timeout_time_, loop_.GetTime() + outages_.GetRemainingTimeout(store_id));
  }
  // The stores that are left would be balanced among themselves, and again when the others return.
  if (!maintained_store_ids.empty() || next_timeout_time_ != TimePoint::max()) {
    DelayRebalancing();
  }
}

void RepairScheduler::TrackIsolation(const Survey& survey) {
  size_t live_count = 0;
  size_t silent_count = 0;
  for (const auto& [store_id, reply] : survey.replies) {
    const StoreLocation* location = cache_.GetTopology().FindStore(store_id);
    if (location == nullptr || !location->is_node_live) continue;
    ++live_count;
    silent_count += reply || survey.write_only_replies.contains(store_id) ? 0 : 1;
  }
  if (2 * silent_count <= live_count) return isolation_start_time_.reset();
  if (!isolation_start_time_) isolation_start_time_ = loop_.GetTime();
  SurveyFrequently();
}

void RepairScheduler::TrackFlaps(const Survey& survey) {
  const Topology& topology = cache_.GetTopology();
  FlapTracker& flaps = outages_.GetFlaps();
  const std::set<std::string> known_node_names = flaps.ListUnreliableNodeNames();
  const auto is_tracked = [&](const Member& member) {
    return outages_.IsDown(member.store.store_id) || flaps.HasDeficit(member.replica_id);
  };
  flaps.BeginSurvey(loop_.GetTime());
  for (const auto& [name, record] : cache_.GetVolumes()) {
    if (record.state == VolumeState::kActive &&
        std::ranges::any_of(record.layout.members, is_tracked)) {
      flaps.AddVolume(AssessVolume(record, topology, survey), topology);
    }
  }
  flaps.EndSurvey(cache_.GetNodeCount());
  for (const auto& [node_name, timeout] : flaps.GetRemainingTimeouts()) {
    const auto delay = replacement_delays_.find(node_name);
    if (delay == replacement_delays_.end()) continue;
    delay->second = std::min(delay->second, std::chrono::ceil<std::chrono::minutes>(timeout));
  }
  for (const std::string& node_name : flaps.ListUnreliableNodeNames()) {
    if (known_node_names.contains(node_name)) continue;
    loop_.CountEvent("controller.node_unreliable");
    spdlog::warn("node {} fails repeatedly; replacing its replicas that do not stay current",
                 node_name);
  }
}

void RepairScheduler::TrackSlowNodes(const Survey& survey) {
  const bool was_overloaded = slow_nodes_.IsClusterOverloaded();
  slow_nodes_.Update(loop_.GetTime(), cache_.GetTopology(), survey);
  std::set<std::string> avoided_node_names = outages_.GetFlaps().ListUnreliableNodeNames();
  avoided_node_names.merge(std::set(slow_nodes_.GetSlowNodeNames()));
  placer_.MarkSlowNodes(avoided_node_names);
  if (was_overloaded || !slow_nodes_.IsClusterOverloaded()) return;
  loop_.CountEvent("controller.cluster_overloaded");
  spdlog::warn(
      "many nodes have replicas that are too slow for their write rate; not replacing them");
}

void RepairScheduler::UpdateReplacementDelays(const std::set<uint64_t>& down_store_ids) {
  replacement_delays_.clear();
  for (const uint64_t store_id : down_store_ids) {
    const StoreLocation& location = *cache_.GetTopology().FindStore(store_id);
    if (location.node_mode.is_in_maintenance) continue;
    const auto delay = std::chrono::ceil<std::chrono::minutes>(
        location.node_mode.is_draining ? 0s : outages_.GetRemainingTimeout(store_id));
    auto& node_delay = replacement_delays_.try_emplace(location.node_name, delay).first->second;
    node_delay = std::min(node_delay, delay);
  }
}

void RepairScheduler::CollectGarbage(const Survey& survey) {
  std::set<std::string> names_without_space;
  for (const auto& [name, failure] : failures_) {
    if (failure.lacks_space) names_without_space.insert(name);
  }
  garbage_collector_.Collect(survey, names_without_space);
}

void RepairScheduler::QueueWork(const Survey& survey) {
  const Topology& topology = cache_.GetTopology();
  MovePlanner planner(topology, placer_);
  past_failures_ = std::exchange(failures_, {});
  queue_.clear();
  next_queue_index_ = 0;
  HealthSummary& health = summary_.emplace(LeaderSummary{.survey_time = loop_.GetTime()}).health;
  bool is_rebuilding = false;
  std::vector<const VolumeRecord*> active_records;
  std::vector<const VolumeRecord*> unrepairable_records;
  for (const auto& [name, record] : cache_.GetVolumes()) {
    bool is_movable = false;
    if (record.state == VolumeState::kActive) {
      const VolumeStatus volume = AssessVolume(record, topology, survey);
      health.AddVolume(volume);
      active_records.push_back(&record);
      const RepairPlan plan =
          PlanRepair(volume, topology, outages_, slow_nodes_, context_.is_rebuilding);
      if (plan.HasWork()) {
        QueueRepair(volume, plan);
      } else if (volume.health == Health::kUnavailable) {
        unrepairable_records.push_back(&record);
      }
      // A repair that has failed may be waiting for the space that rebalancing frees.
      is_rebuilding = is_rebuilding || (IsRebuild(volume, plan) && !failures_.contains(name));
      is_movable = IsMovable(volume, plan) && !running_volume_names_.contains(name);
    } else if (record.state == VolumeState::kRecovering) {
      health.AddVolume(AssessVolume(record, topology, survey));
    }
    planner.AddVolume(record, is_movable);
  }
  StartLayoutAdoptions(FindNewerLayouts(active_records, unrepairable_records, topology, survey));
  context_.is_rebuilding = is_rebuilding;
  if (is_rebuilding) DelayRebalancing();
  QueueMoves(planner);
  std::ranges::stable_sort(queue_, {}, [](const QueuedRepair& repair) {
    return std::tuple(repair.is_move, repair.current_replica_count, repair.retry_time,
                      !repair.has_started_replacement);
  });
}

void RepairScheduler::QueueRepair(const VolumeStatus& volume, const RepairPlan& plan) {
  const VolumeLayout& layout = volume.record.layout;
  QueuedRepair repair{.volume_name = layout.name,
                      .layout_hash = layout.ComputeHash(),
                      .current_replica_count = volume.current_replica_count,
                      .has_started_replacement = layout.members.size() > kReplicaCount,
                      .is_move = volume.record.move && AreVotersServing(volume),
                      .needs_layout_update = IsLayoutUpdate(plan)};
  for (const MemberStatus& member : volume.members) {
    if (CanVote(member)) repair.node_names.push_back(member.node_name);
  }
  if (plan.action == RepairAction::kAddLearner) {
    repair.replacement.replica_id = plan.member.replica_id;
    repair.placement = MakeReplacementRequest(layout, plan.member.replica_id, plan.purpose);
  }
  Enqueue(std::move(repair));
}

// After etcd was restored from a backup, a record may list only members that have been replaced or
// discarded. An adoption does not wait for a running repair, which would copy the discarded ones.
void RepairScheduler::StartLayoutAdoptions(const std::vector<NewerLayout>& layouts) {
  for (const NewerLayout& newer : layouts) {
    if (adopting_volume_ids_.size() < kMaxRunningRepairs &&
        adopting_volume_ids_.insert(newer.record->layout.volume_id).second) {
      tasks_.Spawn(AdoptLayout(*newer.record, newer.source));
    }
  }
}

// The next survey finds the layout again if this fails.
Task<> RepairScheduler::AdoptLayout(VolumeRecord record, Member source) {
  VolumeRepair repair(context_, record, repair_slots_, {}, {});
  const Status adopted = co_await repair.AdoptLayout(std::move(source));
  adopting_volume_ids_.erase(record.layout.volume_id);
  SurveyFrequently();
  if (adopted || adopted.error().code == ErrorCode::kConflict) co_return;
  spdlog::warn("cannot rewrite the outdated record of volume {} yet: {}", record.layout.name,
               adopted.error().message);
}

void RepairScheduler::QueueMoves(MovePlanner& planner) {
  for (const PlannedMove& planned : planner.GetDrainMoves()) QueueMove(planned);
  if (!context_.is_rebuilding) {
    for (const PlannedMove& planned : planner.GetClassMoves()) QueueMove(planned);
  }
  if (options_.rebalances && !context_.is_rebuilding) {
    for (const PlannedMove& planned : planner.PlanSpaceRelief()) QueueMove(planned);
  }
  // Stores are uneven in the middle of a bulk creation or deletion, and usually even after it. One
  // that never ends is the cluster's steady state.
  const size_t volume_count = cache_.GetVolumes().size();
  const size_t previous_count = std::exchange(surveyed_volume_count_, volume_count);
  if (std::max(volume_count, previous_count) > std::min(volume_count, previous_count) * 101 / 100) {
    const Duration delay = options_.rebalance_delay;
    if (loop_.GetTime() - churn_end_time_ > delay) churn_start_time_ = loop_.GetTime();
    churn_end_time_ = loop_.GetTime();
    if ((churn_end_time_ - churn_start_time_) / kMaxChurnDelayFactor < delay) DelayRebalancing();
  }
  if (!options_.rebalances || loop_.GetTime() < rebalance_time_) return;
  const std::vector<PlannedMove> moves =
      planner.PlanRebalancing(loop_, is_rebalancing_ ? kStopTolerance : kStartTolerance);
  for (const PlannedMove& planned : moves) QueueMove(planned);
  const bool is_unbalanced = std::ranges::any_of(moves, [](const PlannedMove& planned) {
    return planned.move.reason == MoveReason::kBalance;
  });
  if (std::exchange(is_rebalancing_, is_unbalanced) != is_unbalanced && is_unbalanced) {
    loop_.CountEvent("controller.rebalancing_started");
    spdlog::info("the stores are uneven; moving replicas");
  }
}

void RepairScheduler::QueueMove(const PlannedMove& planned) {
  const VolumeLayout& layout = planned.record->layout;
  QueuedRepair repair{.volume_name = layout.name,
                      .layout_hash = layout.ComputeHash(),
                      .current_replica_count = kReplicaCount,
                      .is_move = true,
                      .placement = planned.placement,
                      .replacement = {planned.move.replica_id, planned.move.reason}};
  for (const Member& member : layout.members) {
    repair.node_names.push_back(cache_.GetTopology().FindStore(member.store.store_id)->node_name);
  }
  Enqueue(std::move(repair));
}

void RepairScheduler::Enqueue(QueuedRepair repair) {
  const auto failure = past_failures_.find(repair.volume_name);
  if (failure != past_failures_.end()) {
    repair.retry_time = failure->second.retry_time;
    failures_.insert(*failure);
  }
  if (running_volume_names_.contains(repair.volume_name) ||
      (repair.retry_time && loop_.GetTime() < *repair.retry_time)) {
    return;
  }
  queue_.push_back(std::move(repair));
}

void RepairScheduler::ScheduleStart() {
  const size_t ranked_count = pass_placement_count_ * cache_.GetTopology().GetStores().size();
  start_timer_.StartOrKeepEarlier(
      std::max(kMinStartDelay, kStartDelayPerQueuedRepair * std::ssize(queue_) +
                                   kStartDelayPerRankedStore * static_cast<int64_t>(ranked_count)));
}

// A pass that has used up its placements is continued by the next one.
void RepairScheduler::StartRepairs() {
  std::vector<QueuedRepair> queue = std::exchange(queue_, {});
  queue_.reserve(queue.size());
  const size_t first_index = std::exchange(next_queue_index_, 0);
  std::optional<size_t> next_index;
  pass_placement_count_ = 0;
  for (size_t index = 0; index < queue.size(); ++index) {
    QueuedRepair& repair = queue[index];
    if (index >= first_index && !running_volume_names_.contains(repair.volume_name)) {
      if (!repair.placement || pass_placement_count_ < kMaxPlacementsPerPass) {
        if (TryStartRepair(repair)) continue;
      } else if (!next_index) {
        next_index = queue_.size();
      }
      StartLayoutUpdate(repair);
    }
    queue_.push_back(std::move(repair));
  }
  if (!next_index) return;
  loop_.CountEvent("controller.repair_pass_continued");
  next_queue_index_ = *next_index;
  ScheduleStart();
}

// A move that has a learner was admitted by an earlier leader, and copies in any case.
bool RepairScheduler::HasFreeSlot(const QueuedRepair& repair, const std::string& node_name) const {
  if (!repair.is_move) return repair_slots_.HasFreeSlot(node_name);
  return repair.has_started_replacement ||
         (move_slots_.HasFreeSlot(node_name) && repair_slots_.GetUsedCount(node_name) == 0);
}

bool RepairScheduler::TryStartRepair(QueuedRepair& repair) {
  const auto has_free_slot = [&](const std::string& name) { return HasFreeSlot(repair, name); };
  if (running_volume_names_.size() >= (repair.is_move ? kMaxRunningMoves : kMaxRunningRepairs) ||
      !std::ranges::all_of(repair.node_names, has_free_slot)) {
    return false;
  }
  const VolumeRecord* record = cache_.FindVolume(repair.volume_name);
  if (record == nullptr) return true;
  // A generation does not identify a layout: the name may have been reused, or etcd restored.
  if (repair.placement && record->layout.ComputeHash() == repair.layout_hash) {
    // A repair goes to the least busy node, which is fastest. A move goes to the emptiest store.
    PlacementRequest request = *repair.placement;
    request.get_node_activity = [&](const std::string& name) -> uint32_t {
      return repair.is_move ? !has_free_slot(name) : repair_slots_.GetUsedCount(name);
    };
    ++pass_placement_count_;
    const Result<std::vector<Member>> learners = placer_.PlaceReplicas(loop_, request);
    const StoreLocation* location =
        learners ? cache_.GetTopology().FindStore(learners->front().store.store_id) : nullptr;
    if (location != nullptr && !has_free_slot(location->node_name)) {
      loop_.CountEvent("controller.repair_target_busy");
      placer_.ReleaseReplicas(*learners, request.size_bytes);
      return false;
    }
    if (location != nullptr) {
      repair.replacement.learner = learners->front();
      repair.node_names.push_back(location->node_name);
    } else if (!learners && (repair.replacement.move_reason == MoveReason::kDrain ||
                             repair.replacement.move_reason == MoveReason::kClass)) {
      RecordFailure(repair, learners.error());
    }
  }
  // A repair without a store may have other work, and reports the cause itself.
  if (repair.replacement.move_reason && !repair.replacement.learner) return true;
  RepairSlots& slots = repair.is_move ? move_slots_ : repair_slots_;
  tasks_.Spawn(RunRepair(*record, std::move(repair), slots));
  return true;
}

// The repair keeps its rank in the queue, because every survey may plan the same update.
void RepairScheduler::StartLayoutUpdate(QueuedRepair& repair) {
  const auto has_free_slot = [this](const std::string& name) {
    return layout_update_slots_.HasFreeSlot(name);
  };
  if (!repair.needs_layout_update || !std::ranges::all_of(repair.node_names, has_free_slot)) return;
  repair.needs_layout_update = false;
  if (const VolumeRecord* record = cache_.FindVolume(repair.volume_name)) {
    tasks_.Spawn(RunRepair(*record, repair, layout_update_slots_));
  }
}

Task<> RepairScheduler::RunRepair(VolumeRecord record, QueuedRepair queued, RepairSlots& slots) {
  running_volume_names_.insert(queued.volume_name);
  VolumeRepair repair(context_, std::move(record), slots, queued.node_names, queued.replacement);
  const bool updates_layout_only = &slots == &layout_update_slots_;
  const Status status = co_await repair.Run(updates_layout_only);
  running_volume_names_.erase(queued.volume_name);
  next_queue_index_ = 0;
  if (!queue_.empty()) ScheduleStart();
  // The next survey retries a failed update, and the full repair reports the cause.
  if (updates_layout_only) co_return;
  if (status) {
    // The next survey deletes the old replica and plans further moves.
    if (queued.is_move && queue_.empty()) SurveyFrequently();
  } else if (status.error().code == ErrorCode::kConflict) {
    // A lost race or a busy node is no failure: the next survey queues the volume again.
    SurveyFrequently();
  } else {
    if (queued.is_move) DelayRebalancing();
    RecordFailure(queued, status.error());
  }
}

void RepairScheduler::RecordFailure(const QueuedRepair& repair, const Error& error) {
  Failure& failure = failures_[repair.volume_name];
  failure.retry_time = loop_.GetTime() + kRetryDelay;
  failure.lacks_space = error.code == ErrorCode::kNoSpace;
  if (std::exchange(failure.message, error.message) == error.message) return;
  spdlog::warn("cannot {} volume {} yet: {}", repair.is_move ? "move a replica of" : "repair",
               repair.volume_name, failure.message);
}

}  // namespace walbd
