#include "controller/repair_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "controller/assessment.h"

namespace walbd {
namespace {

// Surveys are spaced so that their cost per second does not grow with the number of volumes.
constexpr size_t kIdleVolumesPerSecond = 1'000;
constexpr size_t kBusyVolumesPerSecond = 20'000;
// A node registers before it serves, so one survey after the change is not enough.
constexpr Duration kBusyPeriod = 15s;
constexpr size_t kMaxRunningRepairs = 1024;
constexpr Duration kRetryDelay = 3s;
// Repairs that finish within this time share one pass over the queue.
constexpr Duration kStartDelay = 5ms;

}  // namespace

RepairScheduler::RepairScheduler(ClusterAccess cluster, const ControllerOptions& options)
    : cluster_(cluster),
      loop_(cluster.stores.GetLoop()),
      survey_interval_(options.survey_interval),
      interval_changed_(loop_),
      cache_(loop_, cluster.metadata, [this] { SurveyFrequently(); }),
      outages_(options.node_down_timeout),
      slots_(options.max_repairs_per_node),
      context_{cluster, options.name, cache_, outages_, placer_, slots_},
      garbage_collector_(cluster, cache_, options.abandoned_operation_timeout),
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

void RepairScheduler::SurveyFrequently() {
  busy_until_ = loop_.GetTime() + kBusyPeriod;
  interval_changed_.NotifyAll();
}

Task<> RepairScheduler::RunSurveys() {
  while (true) {
    while (!cache_.IsLoaded()) co_await interval_changed_.Wait();
    const TimePoint start_time = loop_.GetTime();
    SurveyRequests requests = RequestAllReplicas(cache_.GetTopology());
    {
      const Survey survey =
          co_await SurveyStores(cluster_.stores, cache_.GetTopology(), std::move(requests));
      const Placer previous_placer = std::exchange(placer_, Placer(cache_.GetTopology(), survey));
      placer_.InheritRefusals(previous_placer, loop_.GetTime());
      TrackOutages(survey);
      QueueRepairs(survey);
      garbage_collector_.Collect(survey);
    }
    StartRepairs();
    while (loop_.GetTime() < start_time + GetSurveyInterval()) {
      co_await interval_changed_.Wait(start_time + GetSurveyInterval() - loop_.GetTime());
    }
  }
}

Duration RepairScheduler::GetSurveyInterval() const {
  const size_t volumes_per_second =
      loop_.GetTime() < busy_until_ ? kBusyVolumesPerSecond : kIdleVolumesPerSecond;
  const auto volume_count = static_cast<int64_t>(cache_.GetVolumes().size());
  return std::max(survey_interval_,
                  Duration(1s) * volume_count / static_cast<int64_t>(volumes_per_second));
}

// A node without members does not count, so that retired nodes never add up to a mass outage.
void RepairScheduler::TrackOutages(const Survey& survey) {
  std::set<uint64_t> down_store_ids;
  std::set<std::string> down_node_names;
  for (const auto& [name, record] : cache_.GetVolumes()) {
    for (const Member& member : record.layout.members) {
      const auto reply = survey.replies.find(member.store.store_id);
      if (reply == survey.replies.end() || reply->second) continue;
      const StoreLocation* location = cache_.GetTopology().FindStore(reply->first);
      if (location == nullptr || !down_store_ids.insert(reply->first).second) continue;
      down_node_names.insert(location->node_name);
    }
  }
  const bool was_mass_outage = outages_.IsMassOutage();
  outages_.Update(loop_.GetTime(), down_store_ids, down_node_names.size(), cache_.GetNodeCount());
  if (outages_.IsMassOutage() && !was_mass_outage) {
    loop_.CountEvent("controller.mass_outage");
    spdlog::warn("{} of {} nodes are unreachable; delaying the replacement of their replicas",
                 down_node_names.size(), cache_.GetNodeCount());
  }
}

void RepairScheduler::QueueRepairs(const Survey& survey) {
  const Topology& topology = cache_.GetTopology();
  std::map<std::string, Failure> failures;
  queue_.clear();
  HealthSummary& health = summary_.emplace(LeaderSummary{.survey_time = loop_.GetTime()}).health;
  for (const auto& [name, record] : cache_.GetVolumes()) {
    if (record.state != VolumeState::kActive) continue;
    const VolumeStatus volume = AssessVolume(record, topology, survey);
    health.AddVolume(volume);
    if (!PlanRepair(volume, topology, outages_).HasWork()) continue;
    const auto failure = failures_.find(name);
    const bool has_failed = failure != failures_.end();
    if (has_failed) failures.insert(*failure);
    if (running_volume_names_.contains(name) ||
        (has_failed && loop_.GetTime() < failure->second.retry_time)) {
      continue;
    }
    QueuedRepair& repair = queue_.emplace_back(name);
    repair.has_failed = has_failed;
    repair.current_replica_count = volume.current_replica_count;
    repair.has_started_replacement = volume.members.size() > kReplicaCount;
    for (const MemberStatus& member : volume.members) {
      if (CanVote(member)) repair.node_names.push_back(member.node_name);
    }
  }
  failures_ = std::move(failures);
  std::ranges::stable_sort(queue_, {}, [](const QueuedRepair& repair) {
    return std::tuple(repair.current_replica_count, repair.has_failed,
                      !repair.has_started_replacement);
  });
}

void RepairScheduler::StartRepairs() {
  std::erase_if(queue_, [this](const QueuedRepair& repair) {
    const auto has_free_slot = [this](const std::string& name) { return slots_.HasFreeSlot(name); };
    if (running_volume_names_.size() >= kMaxRunningRepairs ||
        !std::ranges::all_of(repair.node_names, has_free_slot)) {
      return false;
    }
    const VolumeRecord* record = cache_.FindVolume(repair.volume_name);
    if (record != nullptr) tasks_.Spawn(RunRepair(*record, repair.node_names));
    return true;
  });
}

Task<> RepairScheduler::RunRepair(VolumeRecord record, std::vector<std::string> node_names) {
  const std::string name = record.layout.name;
  running_volume_names_.insert(name);
  VolumeRepair repair(context_, std::move(record), node_names);
  const Status status = co_await repair.Run();
  running_volume_names_.erase(name);
  if (!queue_.empty()) start_timer_.StartOrKeepEarlier(kStartDelay);
  if (status) co_return;
  // A lost race or a busy node is no failure: the next survey queues the volume again.
  if (status.error().code == ErrorCode::kConflict) {
    SurveyFrequently();
    co_return;
  }
  Failure& failure = failures_[name];
  failure.retry_time = loop_.GetTime() + kRetryDelay;
  if (std::exchange(failure.message, status.error().message) != status.error().message) {
    spdlog::warn("cannot repair volume {} yet: {}", name, failure.message);
  }
}

}  // namespace walbd
