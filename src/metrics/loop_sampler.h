#pragma once

#include <prometheus/collectable.h>

#include <functional>
#include <future>
#include <mutex>
#include <string>
#include <vector>

#include "io/uring_loop.h"
#include "metrics/metric_set.h"

namespace walbd {

// Collects the metrics of a process by running one function on each of its event loops, so the
// counters that those functions read need no synchronization. It is thread-safe.
//
// A loop that does not answer within the timeout is reported as unresponsive, with the values of
// its previous sample, so that no counter falls. It has at most one function queued.
class LoopSampler final : public prometheus::Collectable {
 public:
  using SampleFunction = std::function<void(MetricSet&)>;

  LoopSampler(MetricLabels common_labels, Duration timeout)
      : common_labels_(std::move(common_labels)), timeout_(timeout) {}

  // `loop` outlives the last call of Collect. What `sample` uses stays valid while `loop` runs.
  void AddLoop(UringLoop& loop, std::string name, SampleFunction sample);
  // Adds another function to a loop that AddLoop has added.
  void AddFunction(UringLoop& loop, SampleFunction sample) { AddLoop(loop, "", std::move(sample)); }

  std::vector<prometheus::MetricFamily> Collect() const override;

 private:
  struct Source {
    UringLoop* loop = nullptr;
    std::string name;
    std::vector<SampleFunction> functions;
    std::future<MetricSet> pending_sample;
    MetricSet last_sample;
  };

  void TakeAddedSources() const;
  static void RequestSample(Source& source);

  const MetricLabels common_labels_;
  const Duration timeout_;
  // AddLoop runs on a loop, so it must not wait for a scrape that waits for that loop.
  mutable std::mutex added_mutex_;
  mutable std::vector<Source> added_sources_;
  mutable std::mutex collect_mutex_;
  mutable std::vector<Source> sources_;
};

}  // namespace walbd
