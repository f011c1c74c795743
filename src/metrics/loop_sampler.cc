#include "metrics/loop_sampler.h"

#include <algorithm>
#include <utility>

#include "io/clock.h"

namespace walbd {

void LoopSampler::AddLoop(UringLoop& loop, std::string name, SampleFunction sample) {
  const std::scoped_lock lock(added_mutex_);
  added_sources_.push_back({&loop, std::move(name), {std::move(sample)}});
}

void LoopSampler::TakeAddedSources() const {
  const std::scoped_lock lock(added_mutex_);
  for (Source& added : std::exchange(added_sources_, {})) {
    const auto source = std::ranges::find(sources_, added.loop, &Source::loop);
    if (source == sources_.end()) {
      sources_.push_back(std::move(added));
    } else {
      source->functions.push_back(std::move(added.functions.front()));
    }
  }
}

void LoopSampler::RequestSample(Source& source) {
  if (source.pending_sample.valid()) {
    if (source.pending_sample.wait_for(0s) != std::future_status::ready) return;
    source.last_sample = source.pending_sample.get();
  }
  std::packaged_task<MetricSet()> task(
      [&loop = *source.loop, name = source.name, functions = source.functions] {
        MetricSet metrics;
        metrics.AddCounter(GetMetric("walbd_loop_busy_seconds_total"), {{"loop", name}},
                           loop.GetBusyTime());
        for (const auto& [event, count] : loop.GetEventCounts()) {
          metrics.AddCounter(GetMetric("walbd_events_total"), {{"event", event}}, count);
        }
        for (const SampleFunction& sample : functions) sample(metrics);
        return metrics;
      });
  source.pending_sample = task.get_future();
  source.loop->Post(std::move(task));
}

std::vector<prometheus::MetricFamily> LoopSampler::Collect() const {
  const std::scoped_lock collect_lock(collect_mutex_);
  TakeAddedSources();
  const TimePoint deadline = ReadClock() + timeout_;
  std::ranges::for_each(sources_, RequestSample);
  MetricSet metrics;
  for (Source& source : sources_) {
    const bool has_answered =
        source.pending_sample.wait_until(deadline) == std::future_status::ready;
    if (has_answered) source.last_sample = source.pending_sample.get();
    metrics.Merge(source.last_sample);
    metrics.AddGauge(GetMetric("walbd_loop_responsive"), {{"loop", source.name}}, has_answered);
  }
  return metrics.Export(common_labels_);
}

}  // namespace walbd
