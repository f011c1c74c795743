#include "metrics/service_metrics.h"

namespace walbd {
namespace {

void SampleHealth(const HealthSummary& summary, MetricSet& metrics) {
  for (uint8_t index = 0; const size_t count : summary.volume_counts) {
    metrics.AddGauge(GetMetric("walbd_cluster_volumes"),
                     {{"health", std::string(GetHealthName(Health{index++}))}}, count);
  }
  for (uint8_t index = 0; const size_t count : summary.member_counts) {
    metrics.AddGauge(GetMetric("walbd_cluster_replicas"),
                     {{"condition", std::string(GetMemberConditionName(MemberCondition{index++}))}},
                     count);
  }
  metrics.AddGauge(GetMetric("walbd_cluster_single_copy_volumes"), {}, summary.single_copy_count);
  metrics.AddGauge(GetMetric("walbd_cluster_moves"), {}, summary.move_count);
}

void SampleController(const Controller& controller, TimePoint now, MetricSet& metrics) {
  metrics.AddGauge(GetMetric("walbd_controller_leader"), {}, controller.IsLeader());
  metrics.AddGauge(GetMetric("walbd_etcd_alarms"), {}, controller.GetEtcdAlarmCount());
  const std::optional<LeaderSummary> summary = controller.GetSummary();
  if (!summary) return;
  SampleHealth(summary->health, metrics);
  metrics.AddGauge(GetMetric("walbd_controller_survey_age_seconds"), {},
                   now - summary->survey_time);
  metrics.AddGauge(GetMetric("walbd_cluster_mass_outage"), {}, summary->is_mass_outage);
  constexpr MetricDefinition kRepairs = GetMetric("walbd_controller_repairs");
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
