#include "metrics/metric_set.h"

#include <limits>
#include <string>

#include "base/check.h"

namespace walbd {

MetricSet::Series& MetricSet::GetSeries(const MetricDefinition& metric, prometheus::MetricType type,
                                        const MetricLabels& labels) {
  Family& family = families_.try_emplace(metric.name, metric.help, type).first->second;
  WALBD_CHECK(family.type == type);
  return family.series[labels];
}

void MetricSet::Merge(const MetricSet& other) {
  for (const auto& [name, family] : other.families_) {
    for (const auto& [labels, addend] : family.series) {
      Series& series = GetSeries({name, family.help}, family.type, labels);
      series.value += addend.value;
      series.histogram += addend.histogram;
    }
  }
}

std::vector<prometheus::MetricFamily> MetricSet::Export(const MetricLabels& common_labels) const {
  std::vector<prometheus::MetricFamily> exported;
  for (const auto& [name, family] : families_) {
    exported.push_back({std::string(name), std::string(family.help), family.type});
    for (const auto& [labels, series] : family.series) {
      prometheus::ClientMetric& metric = exported.back().metric.emplace_back();
      for (const auto& [key, value] : common_labels) metric.label.push_back({key, value});
      for (const auto& [key, value] : labels) metric.label.push_back({key, value});
      metric.counter.value = metric.gauge.value = series.value;
      if (family.type != prometheus::MetricType::Histogram) continue;
      prometheus::ClientMetric::Histogram& histogram = metric.histogram;
      histogram.sample_sum = ConvertToNumber(series.histogram.GetTotal());
      for (const uint64_t count : series.histogram.GetBucketCounts()) {
        histogram.sample_count += count;
        const Duration upper_bound = DurationHistogram::GetUpperBound(histogram.bucket.size());
        histogram.bucket.push_back({histogram.sample_count, ConvertToNumber(upper_bound)});
      }
      histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
    }
  }
  return exported;
}

}  // namespace walbd
