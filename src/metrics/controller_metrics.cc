#include "metrics/service_metrics.h"

namespace walbd {
namespace {

void SampleHealth(const HealthSummary& summary, MetricSet& metrics) {
  for (uint8_t index = 0; const size_t count : summary.volume_counts) {
    metrics.AddGauge({"walbd_cluster_volumes", "Volumes by health"},
                     {{"health", std::string(GetHealthName(Health{index++}))}}, count);
  }
  for (uint8_t index = 0; const size_t count : summary.member_counts) {
    metrics.AddGauge({"walbd_cluster_replicas", "Replicas by condition"},
                     {{"condition", std::string(GetMemberConditionName(MemberCondition{index++}))}},
                     count);
  }
  metrics.AddGauge(
      {"walbd_cluster_single_copy_volumes", "Volumes with at most one current replica"}, {},
      summary.single_copy_count);
  metrics.AddGauge({"walbd_cluster_moves", "Replicas that are moving to another node"}, {},
                   summary.move_count);
}

void SampleController(const Controller& controller, TimePoint now, MetricSet& metrics) {
  metrics.AddGauge({"walbd_controller_leader", "1 if this controller leads the cluster"}, {},
                   controller.IsLeader());
  metrics.AddGauge({"walbd_etcd_alarms", "Alarms that make etcd refuse writes"}, {},
                   controller.GetEtcdAlarmCount());
  const std::optional<LeaderSummary> summary = controller.GetSummary();
  if (!summary) return;
  SampleHealth(summary->health, metrics);
  metrics.AddGauge({"walbd_controller_survey_age_seconds", "Age of the walbd_cluster_* values"}, {},
                   now - summary->survey_time);
  metrics.AddGauge({"walbd_cluster_mass_outage", "1 while a mass outage delays replacements"}, {},
                   summary->is_mass_outage);
  constexpr MetricName kRepairs{"walbd_controller_repairs", "Volume repairs by state"};
  metrics.AddGauge(kRepairs, {{"state", "queued"}}, summary->queued_repair_count);
  metrics.AddGauge(kRepairs, {{"state", "running"}}, summary->running_repair_count);
  metrics.AddGauge(kRepairs, {{"state", "failed"}}, summary->failed_repair_count);
}

}  // namespace

void AddControllerMetrics(LoopSampler& sampler, UringLoop& loop, const Controller& controller) {
  sampler.AddFunction(
      loop, [&](MetricSet& metrics) { SampleController(controller, loop.GetTime(), metrics); });
}

}  // namespace walbd
