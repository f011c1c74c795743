#pragma once

#include <prometheus/labels.h>
#include <prometheus/metric_family.h>

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "base/duration_histogram.h"
#include "metrics/metric_definitions.h"

namespace walbd {

using MetricLabels = prometheus::Labels;

// The samples of one scrape. Adding to a series that exists sums the values, so that the event
// loops of a process report one total. A duration is exported in seconds.
class MetricSet {
 public:
  void AddCounter(const MetricDefinition& metric, const MetricLabels& labels, auto value) {
    GetSeries(metric, prometheus::MetricType::Counter, labels).value += ConvertToNumber(value);
  }
  void AddGauge(const MetricDefinition& metric, const MetricLabels& labels, auto value) {
    GetSeries(metric, prometheus::MetricType::Gauge, labels).value += ConvertToNumber(value);
  }
  void AddHistogram(const MetricDefinition& metric, const MetricLabels& labels,
                    const DurationHistogram& value) {
    GetSeries(metric, prometheus::MetricType::Histogram, labels).histogram += value;
  }
  void Merge(const MetricSet& other);

  // `common_labels` are added to every series.
  std::vector<prometheus::MetricFamily> Export(const MetricLabels& common_labels) const;

 private:
  struct Series {
    double value = 0;
    DurationHistogram histogram;
  };
  struct Family {
    std::string_view help;
    prometheus::MetricType type = prometheus::MetricType::Untyped;
    std::map<MetricLabels, Series> series;
  };

  static double ConvertToNumber(Duration value) {
    return std::chrono::duration<double>(value).count();
  }
  static double ConvertToNumber(std::integral auto value) { return static_cast<double>(value); }

  Series& GetSeries(const MetricDefinition& metric, prometheus::MetricType type,
                    const MetricLabels& labels);

  std::map<std::string_view, Family> families_;
};

}  // namespace walbd
