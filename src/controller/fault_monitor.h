#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "controller/catalog_cache.h"
#include "controller/survey.h"

namespace walbd {

// Finds the faults that change no record in etcd while surveys are rare. It asks each store for its
// faulty replicas only, so a poll of a healthy cluster transfers and assesses no replica
// (journal/control-plane-scale.md).
class FaultMonitor {
 public:
  // `on_change` runs when a poll finds other faults than the last survey or poll did.
  FaultMonitor(StoreClient& client, CatalogCache& cache, std::move_only_function<void()> on_change);

  // Takes a survey of all replicas. The stores are polled if the next one is due only after more
  // than two poll intervals.
  void OnSurvey(const Survey& survey, Duration idle_survey_interval);

 private:
  // The ids of a store and of its faulty replica. Replica id 0 stands for the store itself.
  using Faults = std::set<std::pair<uint64_t, uint64_t>>;

  static Faults ListFaults(const Survey& survey);
  Duration GetPollInterval();
  Task<> PollRepeatedly(Faults known_faults);

  StoreClient& client_;
  CatalogCache& cache_;
  std::move_only_function<void()> on_change_;
  TaskGroup tasks_;
};

}  // namespace walbd
